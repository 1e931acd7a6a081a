package io.skerry.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.RevisionMarks;
import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.SettingsStore;
import io.skerry.control.admin.AdminRequest.HoldRollups;
import io.skerry.control.admin.AdminRequest.HoldRollups.Step;
import io.skerry.promql.plan.PushDown;
import io.skerry.promql.plan.Result;
import io.skerry.promql.syntax.QueryTimes;
import io.skerry.rows.BatchBuilder;
import io.skerry.rows.Keys;
import io.skerry.rows.Schema;
import io.skerry.series.Matcher;
import io.skerry.series.SeriesKey;
import io.skerry.series.retention.RolledUpTimes;
import io.skerry.series.retention.RollupHolds;
import io.skerry.series.retention.RollupPeriods;
import io.skerry.sim.cluster.RevisionsModel.Cell;
import io.skerry.sim.cluster.RevisionsModel.Row;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * An exact export is imported into a cluster with another partition label, in any order, while both
 * move, split and crash, and the receiver's rule changes. Every query then answers the same in
 * both, and sums agree with the {@link RevisionsModel}: at once, and after further rollups.
 */
final class CopiedRollupsModelTest {
  private static final long HOUR = Duration.ofHours(1).toMillis();
  private static final long DAY = 24 * HOUR;
  private static final long BUCKET = 6 * HOUR;
  private static final long RAW = 5 * DAY;
  private static final long LONG_GRACE = DAY;
  private static final long NOW = Writers.NOW_NANOS / 1_000_000;
  private static final long FIRST = (NOW / DAY - 7) * DAY;

  /** Compaction rolls up to here. The raw period begins 8 hours later. */
  private static final long DUE = FIRST + 2 * DAY;

  private static final long LAST = FIRST + 3 * DAY;
  private static final int METERS = 10;
  private static final int PAIRS = 3;

  private static final List<String> QUERIES =
      List.of(
          "kwh",
          "skewed",
          "increase(skewed[6h])",
          "sum_over_time(skewed[6h])",
          "count_over_time(skewed[1h])",
          "increase(kwh[12h])",
          "avg_over_time(kwh[5h])",
          "min_over_time(kwh[6h])",
          "max_over_time(kwh[6h])",
          "first_over_time(kwh[6h])",
          "consumption(kwh[6h])",
          "quantile_over_time(0.5, kwh[1d])",
          "timestamp(kwh)",
          "sum by (site) (count_over_time(kwh[6h]))");

  private final RevisionsModel model = new RevisionsModel();
  private Random random;
  private int counter;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 6));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theCopyAnswersAsTheOriginal(long seed) throws IOException {
    random = new Random(seed);
    PairedCluster original = start(seed, "site");
    fill(original);
    // In a long grace the points at rolled-up times are still raw, with their copies and revisions.
    boolean hasBuckets = seed % 3 != 2;
    keepRollups(original, 100, hasBuckets ? 1_000 : LONG_GRACE);
    if (hasBuckets) {
      Exports.awaitRollups(original, DUE);
      delete(original);
      disturb(original);
    }
    List<String> lines = Exports.of(original, Long.MAX_VALUE);
    assertThat(lines.stream().anyMatch(line -> line.contains("buckets"))).isEqualTo(hasBuckets);

    PairedCluster copy = start(seed + 1_000, "meter");
    keepRollups(copy, 100, 1_000);
    copy.change(new HoldRollups(seed, Step.BEGIN_IMPORT));
    Collections.shuffle(lines, random);
    for (int request = 0; request < 4; request++) {
      Exports.send(
          copy, lines.subList(request * lines.size() / 4, (request + 1) * lines.size() / 4));
      keepRollups(copy, 101 + request, 1_000);
      disturb(copy);
      copy.world.runFor(Duration.ofSeconds(90));
    }
    compare(original, copy);

    copy.change(new HoldRollups(seed, Step.END));
    keepRollups(original, 100, 1_000);
    Exports.awaitRollups(original, DUE);
    Exports.awaitRollups(copy, DUE);
    delete(original, copy);
    disturb(copy);
    compare(original, copy);
  }

  @Test
  void aHoldLastsWhileItIsRenewedAndRollupsThenGoOn() throws IOException {
    random = new Random(0);
    PairedCluster test = start(0, "site");
    fill(test);
    test.change(new HoldRollups(7, Step.BEGIN));
    keepRollups(test, 100, 1_000);
    for (int renewals = 0; renewals < 2; renewals++) {
      test.world.runFor(RollupHolds.TERM.multipliedBy(2).dividedBy(3));
      test.change(new HoldRollups(7, Step.RENEW));
    }
    assertThat(Exports.hasRawPoints(test, DUE)).isTrue();
    test.world.runFor(RollupHolds.TERM);
    Exports.awaitRollups(test, DUE);
    test.change(new HoldRollups(7, Step.RENEW));
    assertThat(settingsOf(test).get(RollupHolds.SETTING).ids()).isEmpty();
  }

  @Test
  void importedTimesStayClosedThoughTheRuleChangesInItsGrace() throws IOException {
    PairedCluster test = start(0, "site");
    keepRollups(test, 100, LONG_GRACE);
    test.change(new HoldRollups(7, Step.BEGIN_IMPORT));
    test.change(new HoldRollups(7, Step.END));
    test.keepRollups(50 * DAY, new RollupPeriods.Kept(BUCKET, 100 * DAY), LONG_GRACE);
    test.world.runFor(Duration.ofMinutes(3));
    SeriesKey any = new SeriesKey().set("kwh", new byte[0], 0, 0);
    assertThat(new RolledUpTimes(settingsOf(test)).timesOf(any).contains(FIRST * 1_000_000))
        .isTrue();
  }

  private static PairedCluster start(long seed, String partitionBy) {
    return new PairedCluster(seed, partitionBy, 1, each -> each.setDay(Duration.ofDays(1)));
  }

  private static ClusterSettings settingsOf(PairedCluster test) throws IOException {
    return SettingsStore.load(test.world.store());
  }

  private static void keepRollups(PairedCluster test, int days, long graceMillis) {
    test.keepRollups(RAW, new RollupPeriods.Kept(BUCKET, days * DAY), graceMillis);
  }

  private void fill(PairedCluster test) {
    writeSkewedPair(test);
    for (int round = 0; round < 6; round++) {
      var batch = new BatchBuilder();
      List<Row> rows = new ArrayList<>();
      for (int count = 0; count < 150; count++) {
        int meter = random.nextInt(1 + random.nextInt(METERS));
        int revision = random.nextInt(4) == 0 ? 1 + random.nextInt(3) : 0;
        String replica =
            meter < PAIRS && revision == 0 ? List.of("", "a", "b").get(random.nextInt(3)) : "";
        // A pair's samples are so far apart that the model can judge each alone.
        long step = meter < PAIRS ? 3 * HOUR : HOUR / 4;
        long millis = FIRST + step * (1 + random.nextLong((LAST - FIRST) / step));
        rows.add(new Row(new Cell(meter, millis, revision, replica), ++counter));
        Slice key = keyOf(meter, replica);
        batch.row(
            Schema.of("kwh"),
            revision == 0 ? key : RevisionMarks.after(key, revision),
            millis * 1_000_000,
            meter % 2 == 0 ? (Object) counter : (Object) (double) counter);
      }
      test.write(batch);
      model.write(rows);
      delete(test);
      disturb(test);
    }
  }

  /** It gets buckets for each kind of reader, and notes on the samples after them. */
  private void writeSkewedPair(PairedCluster test) {
    var batch = new BatchBuilder();
    long step = HOUR / 6;
    int gap = 10 + random.nextInt(200);
    for (int index = 1; FIRST + index * step <= LAST; index++) {
      long nanos = (FIRST + index * step) * 1_000_000;
      if (index < gap || index > gap + 20) {
        batch.row(Schema.of("skewed"), keyOf(0, "a"), nanos, 1_000.0 + index);
      }
      batch.row(Schema.of("skewed"), keyOf(0, "b"), nanos + 5_000_000_000L, 997.0 + index);
    }
    test.write(batch);
  }

  private static Slice keyOf(int meter, String replica) {
    return Keys.encode(Map.of("meter", "" + meter, "replica", replica, "site", "s" + meter % 4));
  }

  /** Takes a whole bucket of one meter. */
  private void delete(PairedCluster... clusters) {
    int meter = random.nextInt(METERS);
    long after = FIRST + BUCKET * random.nextInt(12);
    List<Matcher> matchers = List.of(Matcher.metric("kwh"), Matcher.equal("meter", "" + meter));
    for (PairedCluster test : clusters) {
      test.delete(matchers, after + 1, after + BUCKET, "id" + ++counter);
    }
    model.delete(
        cell -> cell.meter() == meter && after < cell.millis() && cell.millis() <= after + BUCKET);
  }

  private void disturb(PairedCluster test) {
    switch (random.nextInt(4)) {
      case 0 -> test.operator.flush(PairedCluster.PATIENCE);
      case 1 -> test.operator.moveAnyRegion();
      case 2 -> test.operator.splitAnyRegion();
      default -> test.crashAStorageNode(random.nextInt(5));
    }
  }

  private void compare(PairedCluster original, PairedCluster copy) {
    for (String query : QUERIES) {
      Map<String, Double> expected = ask(original, query, HOUR, false);
      assertThat(expected).as(query).isNotEmpty();
      assertThat(ask(copy, query, HOUR, random.nextBoolean())).as(query).isEqualTo(expected);
    }
    Map<String, Double> sums = new TreeMap<>();
    model
        .shown(_ -> true)
        .forEach(
            (meter, readings) ->
                readings.forEach(
                    (millis, value) ->
                        sums.merge(
                            "{meter=\"%d\"} %d"
                                .formatted(meter, Math.ceilDiv(millis, BUCKET) * BUCKET),
                            value,
                            Double::sum)));
    assertThat(ask(copy, "sum by (meter) (sum_over_time(kwh[6h]))", BUCKET, true)).isEqualTo(sums);
  }

  private static Map<String, Double> ask(
      PairedCluster test, String query, long step, boolean cached) {
    Map<String, Double> values = new TreeMap<>();
    var pushDown = new PushDown(true, test.world.cluster().partitionBy(), "replica");
    for (Result.Series series :
        test.ask(query, new QueryTimes(FIRST, LAST, step), pushDown, cached)) {
      for (int at = 0; at < series.millis().length; at++) {
        values.put(series.labels() + " " + series.millis()[at], series.values()[at]);
      }
    }
    return values;
  }
}
