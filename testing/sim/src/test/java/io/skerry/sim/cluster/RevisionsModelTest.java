package io.skerry.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.base.RevisionMarks;
import io.skerry.base.bytes.Slice;
import io.skerry.control.admin.AdminRequest;
import io.skerry.control.admin.AdminRequest.HoldRollups.Step;
import io.skerry.lsm.FileStore;
import io.skerry.promql.plan.PushDown;
import io.skerry.promql.plan.Result;
import io.skerry.promql.syntax.QueryTimes;
import io.skerry.query.protocol.Chunks;
import io.skerry.query.protocol.ReadTask;
import io.skerry.rows.BatchBuilder;
import io.skerry.rows.Keys;
import io.skerry.rows.Schema;
import io.skerry.series.Bucket;
import io.skerry.series.LabelKeys;
import io.skerry.series.Matcher;
import io.skerry.series.Points;
import io.skerry.series.Selection;
import io.skerry.series.SeriesKey;
import io.skerry.series.retention.Cutoffs;
import io.skerry.series.retention.RollupPeriods;
import io.skerry.sim.cluster.RevisionsModel.Cell;
import io.skerry.sim.cluster.RevisionsModel.Row;
import io.skerry.storage.backup.Backup;
import io.skerry.storage.backup.BackupScan;
import io.skerry.storage.backup.Copier;
import io.skerry.storage.backup.Workforce;
import io.skerry.testkit.SimWorld;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Revisions, resends in any order and HA pairs agree with the {@link RevisionsModel} through
 * deletes, restores, moves, splits, crashes and rollups: cached or not, and at every {@code
 * max_revision}. A selector that takes in a pair is joined, and any other is merged.
 */
final class RevisionsModelTest {
  private static final long DAY = Duration.ofDays(1).toMillis();
  private static final long STEP = DAY / 8;
  private static final int TIMES = 8;
  private static final long FIRST = (Writers.NOW_NANOS / 1_000_000 / DAY - 9) * DAY + STEP;
  private static final long LAST = FIRST + (TIMES - 1) * STEP;

  /** No reading lies between, so a bill here has to search for the one that it starts from. */
  private static final long MUCH_LATER = LAST + 7 * DAY;

  private static final int METERS = 200;
  private static final int PAIRS = 3;

  /** Most rows go to so many of the first meters, and so meet each other. */
  private static final int BUSY = 12;

  private static final int STEPS = 50;

  /** A query of a selector, and its value at a time from a meter's readings, if it has one. */
  private record Panel(
      String text,
      QueryTimes times,
      BiFunction<NavigableMap<Long, Double>, Long, @Nullable Double> value) {}

  private static final QueryTimes ALL_TIMES = new QueryTimes(FIRST, LAST, STEP);
  private static final Panel LATEST =
      new Panel("kwh{%s}", new QueryTimes(LAST, LAST, STEP), NavigableMap::get);
  private static final Panel SUM =
      new Panel(
          "sum_over_time(kwh{%s}[1d])",
          new QueryTimes(LAST, LAST, STEP),
          (all, at) -> sumOf(all.subMap(at - DAY, false, at, true)));
  private static final Panel BILL =
      new Panel(
          "delta(kwh{%s}[1h] anchored)",
          new QueryTimes(MUCH_LATER, MUCH_LATER, STEP), RevisionsModelTest::billOf);
  private static final List<Panel> PANELS =
      List.of(
          LATEST,
          SUM,
          BILL,
          new Panel("kwh{%s}", ALL_TIMES, NavigableMap::get),
          new Panel(
              "sum by (meter) (sum_over_time(kwh{%s}[6h]))",
              ALL_TIMES, (all, at) -> sumOf(all.subMap(at - 2 * STEP, false, at, true))));

  private record Scope(String matchers, Predicate<Cell> selects) {}

  private static final Scope EVERY_METER = new Scope("", _ -> true);
  private static final List<Scope> SCOPES =
      List.of(
          EVERY_METER,
          new Scope("kind='solo'", cell -> cell.meter() >= PAIRS),
          new Scope("meter='5'", cell -> cell.meter() == 5),
          new Scope("replica=''", cell -> cell.replica().isEmpty()),
          new Scope("replica='b'", cell -> cell.replica().equals("b")));

  private final RevisionsModel model = new RevisionsModel();
  private final List<List<Row>> sent = new ArrayList<>();
  private List<Row> backedUp = List.of();
  private List<Integer> revisions;
  private PairedCluster test;
  private Random random;
  private int counter;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 6));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyReadAgreesWithTheModel(long seed) throws IOException {
    random = new Random(seed);
    // A file with many revisions is read in another way.
    revisions =
        seed % 3 == 2 ? List.of(0, 1, 2, 3, 4, 5, 6, 7, 10, 128, 253, 255) : List.of(0, 1, 10, 255);
    test = new PairedCluster(seed, 1, cluster -> cluster.setDay(Duration.ofDays(1)));
    send(IntStream.range(BUSY, METERS).mapToObj(meter -> row(meter, 0)).toList());
    for (int step = 0; step < STEPS; step++) {
      // A simulated cache is small, so one panel is asked both before and after the step.
      Panel panel = pick(PANELS);
      Scope scope = pick(SCOPES);
      int highest = pick(revisions);
      check(panel, scope, highest);
      takeAStep();
      check(panel, scope, highest);
      PANELS.forEach(each -> check(each, pick(SCOPES), pick(revisions)));
      checkListing(pick(revisions));
    }
    revisions.forEach(highest -> PANELS.forEach(panel -> check(panel, pick(SCOPES), highest)));
    backUp();
    assertThat(test.cachedSteps()).isPositive();
    assertThatRollupsKeepWhatShowed();
    assertThatNoRollupComesBetweenARestoresRequests();
  }

  private void takeAStep() throws IOException {
    switch (random.nextInt(20)) {
      case 0, 1, 2 -> test.operator.flush(PairedCluster.PATIENCE);
      case 3 -> test.operator.moveAnyRegion();
      case 4 -> test.operator.splitAnyRegion();
      case 5 -> test.crashAStorageNode(random.nextInt(5));
      case 6, 7 -> delete();
      case 8 -> backUp();
      case 9 -> write(backedUp);
      case 10, 11, 12, 13 -> write(pick(sent));
      default -> send(Stream.generate(this::anyRow).limit(1 + random.nextInt(80)).toList());
    }
  }

  private Row anyRow() {
    int meter = random.nextInt(random.nextInt(4) == 0 ? METERS : BUSY);
    return row(meter, random.nextBoolean() ? 0 : pick(revisions));
  }

  private Row row(int meter, int revision) {
    String replica = meter < PAIRS && revision == 0 ? pick(List.of("", "a", "b")) : "";
    long millis = random.nextInt(TIMES + 1) == 0 ? MUCH_LATER : anyTime();
    return new Row(new Cell(meter, millis, revision, replica), ++counter);
  }

  private long anyTime() {
    return FIRST + STEP * random.nextInt(TIMES);
  }

  private void send(List<Row> rows) {
    sent.add(rows);
    write(rows);
  }

  private void write(List<Row> rows) {
    var batch = new BatchBuilder();
    for (Row row : rows) {
      Cell cell = row.cell();
      Slice key =
          Keys.encode(
              Map.of(
                  "kind",
                  cell.meter() < PAIRS ? "pair" : "solo",
                  "meter",
                  "" + cell.meter(),
                  "replica",
                  cell.replica(),
                  "site",
                  "s" + cell.meter() % 7));
      key = cell.revision() == 0 ? key : RevisionMarks.after(key, cell.revision());
      batch.row(Schema.of("kwh"), key, cell.millis() * 1_000_000, row.value());
    }
    if (!rows.isEmpty()) {
      test.write(batch);
      model.write(rows);
    }
  }

  /** A revision goes with the copy that has no replica. */
  private void delete() {
    int meter = random.nextInt(BUSY);
    long from = anyTime();
    long to = from + STEP * pick(List.of(0, 1, 100));
    List<Matcher> matchers = new ArrayList<>(List.of(Matcher.equal("meter", "" + meter)));
    List<String> replicas =
        random.nextBoolean() ? List.of("", "a", "b") : List.of(pick(List.of("", "a")));
    if (replicas.size() == 1) {
      matchers.add(Matcher.equal("replica", replicas.getFirst()).asOnReplica());
    }
    test.delete(matchers, from, to, "id" + ++counter);
    model.delete(
        cell ->
            cell.meter() == meter
                && from <= cell.millis()
                && cell.millis() <= to
                && replicas.contains(cell.replica()));
  }

  /** A restore gets all that is stored, and needs no order between it. */
  private void backUp() throws IOException {
    test.operator.awaitSettled(Duration.ofMinutes(2));
    test.operator.flush(PairedCluster.PATIENCE);
    test.world.cluster().format(test.world.store());
    var backups = new SimWorld(0, test.world.cluster()).store();
    new Backup(new Copier(test.world.store(), backups, Workforce.SERIAL)).run(0);
    List<Row> rows = new ArrayList<>();
    new BackupScan(backups, backups.copy(), FileStore::forOneJob, OptionalLong.empty())
        .run(List.of(Selection.of()), Cutoffs.NONE, Workforce.SERIAL, () -> sinkInto(rows));
    Map<Cell, Double> restored = new HashMap<>();
    rows.forEach(row -> assertThat(restored.put(row.cell(), row.value())).isNull());
    assertThat(restored).isEqualTo(model.stored());
    Collections.shuffle(rows, random);
    backedUp = rows;
  }

  private static BackupScan.Sink sinkInto(List<Row> rows) {
    return new BackupScan.Sink() {
      @Override
      public void add(SeriesKey key, Points part) {
        long mark = LabelKeys.findReplica(key.bytes(), key.offset(), key.length());
        for (int at = 0; at < part.size(); at++) {
          var cell =
              new Cell(
                  Integer.parseInt(key.toLabels().get("meter")),
                  part.timestamps()[at] / 1_000_000,
                  RevisionMarks.of(key.bytes(), key.offset(), key.length()),
                  LabelKeys.text(key.bytes(), mark));
          rows.add(new Row(cell, part.number(at)));
        }
      }

      @Override
      public void addBuckets(SeriesKey key, List<Bucket> buckets) {
        throw new AssertionError("nothing is rolled up yet");
      }

      @Override
      public void finish() {}
    };
  }

  /** Afterwards a bill that starts from a rollup cannot be had at a lower revision. */
  private void assertThatRollupsKeepWhatShowed() throws IOException {
    send(
        List.of(
            new Row(new Cell(5, LAST, 1, ""), ++counter),
            new Row(new Cell(5, MUCH_LATER, 0, ""), ++counter)));
    backUp();
    keepRollupsFor(100);
    awaitRollups();
    assertThatThrownBy(() -> check(BILL, new Scope("meter='5'", _ -> true), 0))
        .hasMessageContaining("which is rolled up");
  }

  /** Each change of the rule would have the raw points rolled up that have come so far. */
  private void assertThatNoRollupComesBetweenARestoresRequests() {
    test.delete(List.of(Matcher.metric("kwh")), 0, MUCH_LATER, "all");
    model.delete(_ -> true);
    test.change(new AdminRequest.HoldRollups(1, Step.BEGIN));
    for (int request = 0; request < 3; request++) {
      write(backedUp.subList(request * backedUp.size() / 3, (request + 1) * backedUp.size() / 3));
      keepRollupsFor(101 + request);
      test.world.runFor(Duration.ofMinutes(2));
    }
    test.change(new AdminRequest.HoldRollups(1, Step.END));
    awaitRollups();
  }

  private void keepRollupsFor(int days) {
    test.keepRollups(5 * DAY, new RollupPeriods.Kept(DAY / 4, days * DAY), 1_000);
  }

  private void awaitRollups() {
    test.operator.flush(PairedCluster.PATIENCE);
    for (int waits = 0; hasRawPoints(); waits++) {
      assertThat(waits).as("waits for rollups").isLessThan(60);
      check(SUM, EVERY_METER, RevisionMarks.HIGHEST);
      test.world.runFor(Duration.ofSeconds(10));
    }
    check(SUM, EVERY_METER, RevisionMarks.HIGHEST);
    check(BILL, EVERY_METER, RevisionMarks.HIGHEST);
  }

  /** A limit that no gateway has refused passes over revisions only while those are raw. */
  private boolean hasRawPoints() {
    return !ask(SUM, "", 0, false).equals(ask(SUM, "", RevisionMarks.HIGHEST, false));
  }

  private void check(Panel panel, Scope scope, int highest) {
    Map<String, Double> expected = new TreeMap<>();
    model
        .shown(scope.selects.and(cell -> cell.revision() <= highest))
        .forEach(
            (meter, readings) -> {
              QueryTimes times = panel.times;
              for (long at = times.startMillis(); at <= times.endMillis(); at += STEP) {
                Double value = panel.value.apply(readings, at);
                if (value != null) {
                  expected.put(meter + " " + at, value);
                }
              }
            });
    for (boolean cached : new boolean[] {true, false}) {
      assertThat(ask(panel, scope.matchers, highest, cached))
          .as(
              "%s up to revision %d, cached %s",
              panel.text.formatted(scope.matchers), highest, cached)
          .isEqualTo(expected);
    }
  }

  private Map<String, Double> ask(Panel panel, String matchers, int highest, boolean cached) {
    Map<String, Double> values = new TreeMap<>();
    PushDown pushDown = cached || random.nextBoolean() ? PairedCluster.BY_SITE : PushDown.NONE;
    for (Result.Series series :
        test.ask(panel.text.formatted(matchers), panel.times, pushDown, cached, upTo(highest))) {
      for (int at = 0; at < series.millis().length; at++) {
        String place = series.labels().get("meter") + " " + series.millis()[at];
        assertThat(values.put(place, series.values()[at])).isNull();
      }
    }
    return values;
  }

  /** A meter with nothing but higher revisions is not listed, and no other is listed twice. */
  private void checkListing(int highest) {
    Selection all = Selection.of().and(upTo(highest)).withNeed(Selection.Need.LABELS);
    List<Slice> chunks =
        test.read(new ReadTask.ListSeries(List.of(ReadTask.Filter.of(all))), false);
    assertThat(chunks.stream().flatMap(chunk -> Chunks.readLabels(chunk).stream()))
        .map(labels -> Integer.valueOf(labels.get("meter")))
        .containsExactlyInAnyOrderElementsOf(
            model.shown(cell -> cell.revision() <= highest).keySet());
  }

  /** The highest stands for a read with no limit. */
  private static List<Matcher> upTo(int highest) {
    return highest == RevisionMarks.HIGHEST ? List.of() : List.of(Matcher.upToRevision(highest));
  }

  private static @Nullable Double sumOf(NavigableMap<Long, Double> readings) {
    return readings.values().stream().reduce(Double::sum).orElse(null);
  }

  private static @Nullable Double billOf(NavigableMap<Long, Double> readings, long at) {
    Double last = readings.get(at);
    Map.Entry<Long, Double> before = readings.lowerEntry(at);
    return last == null ? null : (Double) (before == null ? 0 : last - before.getValue());
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
