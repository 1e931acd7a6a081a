package io.skerry.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.RevisionMarks;
import io.skerry.base.bytes.Slice;
import io.skerry.promql.plan.Result;
import io.skerry.promql.syntax.QueryTimes;
import io.skerry.rows.BatchBuilder;
import io.skerry.rows.Keys;
import io.skerry.rows.Schema;
import io.skerry.series.Matcher;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Rules and panels of a whole fleet agree with a model, whether wide scans serve them or not,
 * through late points, corrections, HA pairs, revisions, deletes, flushes, moves, splits and
 * crashes.
 */
final class FleetReadsTest {
  private static final long START = Writers.NOW_NANOS / 1_000_000 / 60_000 * 60_000 - 3_600_000;
  private static final long INTERVAL = 5_000;
  private static final long LOOKBACK = 100_000;
  private static final int DEVICES = 160;
  private static final int ZONES = 3;
  private static final int PAIR = 7;
  private static final int REVISED = 12;

  /** A sum by zone, of each device's latest reading or of all in the window. */
  private record Panel(String text, long windowMillis, boolean addsAll, int steps) {}

  private static final List<Panel> PANELS =
      List.of(
          new Panel("sum by (zone) (power{zone=~'0|1|2'})", LOOKBACK, false, 1),
          new Panel("sum by (zone) (power)", LOOKBACK, false, 4),
          new Panel("sum by (zone) (sum_over_time(power{site!='x'}[30s]))", 30_000, true, 1),
          new Panel("sum by (zone) (sum_over_time(power[30s]))", 30_000, true, 3));

  /** By device and time. */
  private final Map<Integer, NavigableMap<Long, Long>> plain = new HashMap<>();

  private final NavigableMap<Long, Long> revised = new TreeMap<>();
  private PairedCluster test;
  private Random random;
  private boolean hasMarks;
  private long now = START;
  private long counter;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 8));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyReadAgreesWithTheModel(long seed) {
    random = new Random(seed);
    hasMarks = seed % 2 == 1;
    test =
        new PairedCluster(
            seed,
            1,
            cluster -> {
              cluster.setDay(Duration.ofDays(1));
              if (seed / 4 % 2 == 1) {
                cluster.readAtFullSize();
              }
            });
    for (int step = 0; step < 45; step++) {
      writeARound();
      switch (random.nextInt(24)) {
        case 0, 1, 2 -> test.operator.flush(PairedCluster.PATIENCE);
        case 3, 4 -> test.operator.moveAnyRegion();
        case 5 -> test.crashAStorageNode(random.nextInt(5));
        case 6 -> {
          if (step > 25) {
            test.operator.splitAnyRegion();
          }
        }
        case 7 -> delete();
        default -> {}
      }
      PANELS.forEach(this::check);
    }
  }

  /** Some devices are silent for long, so that only files have them. */
  private void writeARound() {
    now += INTERVAL;
    var batch = new BatchBuilder();
    for (int device = 0; device < DEVICES; device++) {
      if (device % 10 != 9 || random.nextInt(12) == 0) {
        add(batch, device, now);
      }
      if (random.nextInt(15) == 0) {
        add(batch, device, now - INTERVAL * random.nextInt(random.nextBoolean() ? 3 : 200));
      }
    }
    test.write(batch);
  }

  private void add(BatchBuilder batch, int device, long millis) {
    long value = ++counter;
    boolean revises = hasMarks && device == REVISED && random.nextInt(3) == 0;
    for (String replica : hasMarks && device == PAIR ? List.of("a", "b") : List.of("")) {
      Slice key =
          Keys.encode(
              Map.of(
                  "device", "" + device,
                  "replica", replica,
                  "site", "s" + device % 8,
                  "zone", "" + device % ZONES));
      key = revises ? RevisionMarks.after(key, 1) : key;
      if (device % 2 == 0) {
        batch.row(Schema.of("voltage", "power"), key, millis * 1_000_000, 230L, value);
      } else {
        batch.row(Schema.of("power"), key, millis * 1_000_000, value);
      }
    }
    (revises ? revised : plain.computeIfAbsent(device, _ -> new TreeMap<>())).put(millis, value);
  }

  private void delete() {
    int device = 20 + random.nextInt(DEVICES - 20);
    long from = now - INTERVAL * random.nextInt(10);
    test.delete(List.of(Matcher.equal("device", "" + device)), from, now, "id" + ++counter);
    plain.getOrDefault(device, new TreeMap<>()).subMap(from, true, now, true).clear();
  }

  private void check(Panel panel) {
    long end = now - INTERVAL * random.nextInt(4);
    var times = new QueryTimes(end - 2 * INTERVAL * (panel.steps - 1), end, 2 * INTERVAL);
    Map<String, Double> expected = new TreeMap<>();
    for (int device = 0; device < DEVICES; device++) {
      NavigableMap<Long, Long> points = new TreeMap<>(plain.getOrDefault(device, new TreeMap<>()));
      points.putAll(device == REVISED ? revised : Map.of());
      for (long at = times.startMillis(); at <= end; at += times.stepMillis()) {
        String cell = device % ZONES + " at " + at;
        points.subMap(at - panel.windowMillis, false, at, true).descendingMap().values().stream()
            .limit(panel.addsAll ? Long.MAX_VALUE : 1)
            .forEach(value -> expected.merge(cell, (double) value, Double::sum));
      }
    }
    assertThat(ask(panel, times, List.of())).as("wide: %s", panel).isEqualTo(expected);
    assertThat(ask(panel, times, List.of(Panels.ORDINARY_SCAN)))
        .as("ordinary: %s", panel)
        .isEqualTo(expected);
  }

  private Map<String, Double> ask(Panel panel, QueryTimes times, List<Matcher> scope) {
    Map<String, Double> found = new TreeMap<>();
    for (Result.Series series :
        test.ask(panel.text, times, PairedCluster.BY_SITE, random.nextBoolean(), scope)) {
      for (int step = 0; step < series.millis().length; step++) {
        found.put(
            series.labels().get("zone") + " at " + series.millis()[step], series.values()[step]);
      }
    }
    return found;
  }
}
