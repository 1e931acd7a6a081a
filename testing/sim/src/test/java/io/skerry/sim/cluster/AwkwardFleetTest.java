package io.skerry.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.Role;
import io.skerry.control.admin.AdminRequest;
import io.skerry.promql.model.Row;
import io.skerry.promql.plan.Result;
import io.skerry.promql.syntax.QueryTimes;
import io.skerry.rows.BatchBuilder;
import io.skerry.rows.Keys;
import io.skerry.rows.Schema;
import io.skerry.series.Matcher;
import io.skerry.series.retention.RetentionChange;
import io.skerry.series.retention.Selector;
import io.skerry.testkit.SimHost;
import java.math.BigInteger;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Wide scans and the result cache answer as an ordinary scan does, for each way in which they hand
 * series to groups, and on values, names and retention that their shortcuts must notice.
 */
final class AwkwardFleetTest {
  private static final long NOW = Writers.NOW_NANOS / 1_000_000;
  private static final long INTERVAL = 5_000;
  private static final int DEVICES = 90;
  private static final Selector ZONE = Selector.of(List.of(Matcher.equal("zone", "1")));
  private static final List<String> PANELS =
      List.of(
          "m_v_x",
          "sum(huge)",
          "avg by (zone) (huge)",
          "min by (zone) (m_v_x)",
          "max by (site, zone) (m_v_x{zone=~'.+'})",
          "stddev by (zone) (m_v_x)",
          "quantile by (zone) (0.3, m_v_x)",
          "count(m_v_x{zone!=''})",
          "topk(3, m_v_x > 0)",
          "sum by (device) (2 * m_v_x > 500)",
          "sum by (zone) (timestamp(m_v_x))",
          "max by (device) (rate(m_v_x[40s]))",
          "sum by (zone) (count_over_time(m_v_x[5m]))",
          "sum by (device) (last_over_time(m_v_x[1m] offset 20s))",
          "sum by (device) (rate(m_v_x[20s] anchored))",
          "sum by (device) (max_over_time(m_v_x[1m:20s]))",
          "count by (zone) (m_v_x and on (site, device) huge)");

  /** What a run has besides late points, odd values, deletes, moves, splits and crashes. */
  enum Trait {
    NOTHING,
    PAIR,
    SPELLINGS,
    RETENTION
  }

  private PairedCluster test;
  private Random random;
  private Trait trait;
  private long now = NOW - 3_600_000;
  private int crashes;
  private long counter;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noShortcutChangesAnAnswer(long seed) {
    random = new Random(seed * 0x9e3779b97f4a7c15L);
    trait = Trait.values()[(int) (seed % Trait.values().length)];
    test =
        new PairedCluster(
            seed,
            1,
            cluster -> {
              cluster.setDay(Duration.ofDays(1));
              cluster.readAtFullSize();
            });
    for (int round = 0; round < 10; round++) {
      writeARound();
    }
    for (int step = 0; step < 30; step++) {
      writeARound();
      switch (random.nextInt(20)) {
        case 0, 1, 2, 3 -> test.operator.flush(PairedCluster.PATIENCE);
        case 4, 5 -> test.operator.moveAnyRegion();
        case 6 -> crash();
        case 7, 8 -> crashInAMove();
        case 9 -> deleteSome();
        default -> {}
      }
      if (step == 20) {
        test.operator.splitAnyRegion();
      } else if (trait == Trait.RETENTION && step % 5 == 0) {
        keepZoneFrom(step % 15 == 0 ? now - 20_000_000 : now - INTERVAL);
      }
      PANELS.forEach(this::compare);
    }
    assertThat(
            test.world.hosts(Role.STORAGE).stream()
                .map(SimHost::metrics)
                .mapToDouble(it -> it.value("skerry_storage_wide_scans_total", "outcome", "served"))
                .sum())
        .isGreaterThan(20);
  }

  private void crashInAMove() {
    test.operator.moveAnyRegion();
    test.world.runFor(Duration.ofMillis(random.nextInt(150)));
    crash();
  }

  /** A region whose leaders die a fourth time in a row is held. */
  private void crash() {
    if (++crashes <= 3) {
      test.crashAStorageNode(random.nextInt(5));
    }
  }

  private void deleteSome() {
    var device = Matcher.equal("device", "" + random.nextInt(DEVICES));
    test.delete(List.of(device), now - INTERVAL * random.nextInt(10), now, "id" + ++counter);
  }

  private void writeARound() {
    now += INTERVAL;
    var batch = new BatchBuilder();
    for (int device = 0; device < DEVICES; device++) {
      if (device % 10 != 9 || random.nextInt(8) == 0) {
        add(batch, device, now);
      }
      if (random.nextInt(15) == 0) {
        add(batch, device, now - INTERVAL * random.nextInt(random.nextBoolean() ? 3 : 40));
      }
    }
    test.write(batch);
  }

  private void add(BatchBuilder batch, int device, long millis) {
    Slice key =
        Keys.encode(
            Map.of(
                "device",
                "" + device,
                "replica",
                trait == Trait.PAIR && device == 7 ? "r" + random.nextInt(2) : "",
                "site",
                "s" + device % 8,
                "zone",
                device == 5 ? "" : "" + device % 3));
    boolean isRival = trait == Trait.SPELLINGS && device % 7 == 0 && random.nextInt(20) == 0;
    Schema schema =
        isRival ? Schema.ofLine("m_v", List.of("x")) : Schema.ofLine("m", List.of("v_x"));
    batch.row(schema, key, millis * 1_000_000, value());
    if (device % 2 == 0) {
      batch.row(Schema.of("huge"), key, millis * 1_000_000, 1e305 * random.nextDouble());
    }
  }

  private Object value() {
    return switch (random.nextInt(400)) {
      case 0 -> Double.NaN;
      case 1 -> Double.POSITIVE_INFINITY;
      case 2 -> "off";
      case 3, 4, 5, 6 -> Row.ABSENT;
      case 7, 8, 9 -> BigInteger.valueOf(++counter);
      default -> {
        counter++;
        yield random.nextBoolean() ? (Object) counter : (Object) (counter + 0.5);
      }
    };
  }

  /** A longer period leaves hidden what has expired. */
  private void keepZoneFrom(long millis) {
    long period = NOW + test.world.nowNanos() / 1_000_000 - millis;
    var change =
        new RetentionChange(
            Optional.of(ZONE), Optional.of(period), false, Optional.of(1_000L), true);
    test.change(new AdminRequest.ChangeRetention(change, true, false));
    test.world.runFor(Duration.ofSeconds(5));
  }

  /** Points can expire between two reads, so the right answer is taken before and after. */
  private void compare(String panel) {
    long end = now - INTERVAL * random.nextInt(3);
    var times = new QueryTimes(end - INTERVAL * 3 * random.nextInt(2), end, INTERVAL);
    Map<String, Double> right = ask(panel, times, false, List.of(Panels.ORDINARY_SCAN));
    assertThat(right).as(panel).isNotEmpty();
    Map<String, Double> found = ask(panel, times, random.nextBoolean(), List.of());
    if (trait != Trait.RETENTION
        || right.equals(ask(panel, times, false, List.of(Panels.ORDINARY_SCAN)))) {
      assertThat(found)
          .as(panel)
          .usingRecursiveComparison()
          .withEqualsForType(AwkwardFleetTest::areClose, Double.class)
          .isEqualTo(right);
    }
  }

  /** Sums are taken in any order. */
  private static boolean areClose(Double found, Double right) {
    return found.equals(right) || Math.abs(found / right - 1) < 1e-9;
  }

  private Map<String, Double> ask(
      String panel, QueryTimes times, boolean cached, List<Matcher> scope) {
    Map<String, Double> values = new TreeMap<>();
    for (Result.Series series : test.ask(panel, times, PairedCluster.BY_SITE, cached, scope)) {
      for (int step = 0; step < series.millis().length; step++) {
        values.put(series.labels() + " at " + series.millis()[step], series.values()[step]);
      }
    }
    return values;
  }
}
