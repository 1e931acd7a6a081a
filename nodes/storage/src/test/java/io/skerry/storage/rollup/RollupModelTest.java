package io.skerry.storage.rollup;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.series.Matcher;
import io.skerry.series.Points;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.retention.Policy;
import io.skerry.series.retention.RollupPeriods;
import io.skerry.series.retention.Selector;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Queries of whole buckets give what a plain calculation gives from the points that were written.
 */
final class RollupModelTest {
  private static final long MINUTE = 60_000;
  private static final long HOUR = 60 * MINUTE;

  /** A month ends within the data. */
  private static final long START = Instant.parse("2026-01-31T18:00:00Z").toEpochMilli();

  private static final long END = START + 14 * HOUR;
  private static final double STALE = Double.longBitsToDouble(Points.STALE_BITS);
  private static final Selector RULE = Selector.of(List.of(Matcher.metric("kwh")));
  private static final Selection ALL = RULE.compile();
  private static final List<String> FUNCTIONS =
      List.of(
          "sum_over_time",
          "count_over_time",
          "avg_over_time",
          "min_over_time",
          "max_over_time",
          "first_over_time",
          "last_over_time",
          "increase",
          "delta",
          "anchored",
          "latest");

  private final Map<String, NavigableMap<Long, Double>> model = new TreeMap<>();

  /** What a reader of counters sees of the pairs. */
  private final Map<String, NavigableMap<Long, Double>> counters = new TreeMap<>();

  private Random random = new Random(0);
  private RolledUpRegion region = new RolledUpRegion(1);

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("skerry.seeds", 25));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void rollupsAnswerAsTheRawPointsDid(long seed) throws IOException {
    random = new Random(seed);
    region = new RolledUpRegion(pick(64 << 10, 16 << 20));
    write();
    var others = region.points(Selection.of(Matcher.metric("other")), ScanGuard.NONE);
    long raw = shownPoints();
    for (long clock = START + 3 * HOUR;
        clock < END + 3 * HOUR;
        clock += random.nextLong(6 * HOUR)) {
      Policy policy = anyPolicy();
      for (int steps = 0; region.rollUpOnce(policy, clock); steps++) {
        assertThat(steps).isLessThan(3);
        check();
      }
      if (random.nextBoolean()) {
        long edge = START + random.nextInt(14) * HOUR;
        delete(edge + 1, edge + HOUR);
        check();
      }
      switch (random.nextInt(4)) {
        case 0 -> region.mergeAll();
        case 1 -> region.purge();
        default -> {}
      }
    }
    check();
    assertThat(shownPoints()).isLessThan(raw * 9 / 10);
    assertThat(region.points(Selection.of(Matcher.metric("other")), ScanGuard.NONE))
        .isEqualTo(others);
  }

  private long pick(long... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private Policy anyPolicy() {
    long raw = pick(20 * MINUTE, HOUR, 2 * HOUR);
    var fine = new RollupPeriods.Kept(pick(5 * MINUTE, 15 * MINUTE), pick(3 * HOUR, 7 * HOUR));
    var coarse = new RollupPeriods.Kept(HOUR, Policy.FOREVER);
    var kept = random.nextInt(4) == 0 ? List.of(coarse) : List.of(fine, coarse);
    return Policy.KEEP_ALL.withRule(RULE, raw, RollupPeriods.after(raw, kept));
  }

  private void write() throws IOException {
    List<Runnable> writes = new ArrayList<>();
    for (int meter = 0; meter < 4; meter++) {
      addWrites("m" + meter, meter == 0 ? 30_000 : pick(MINUTE, 4 * MINUTE, 15 * MINUTE), writes);
    }
    addPair("p0", writes);
    addPair("p1", writes);
    // Some are late, and all are spread over a few files.
    for (int late = 0; late < writes.size() / 20; late++) {
      Collections.swap(writes, random.nextInt(writes.size()), random.nextInt(writes.size()));
    }
    for (int at = 0; at < writes.size(); at++) {
      writes.get(at).run();
      if (random.nextInt(2000) == 0 || at == writes.size() - 1) {
        region.write("other", "x", "", START + at * 5_000L, 1.0);
        region.flush();
        long from = random.nextLong(START, END);
        delete(from, from + random.nextLong(HOUR));
      }
    }
    // Which of a pair's samples show is for other tests to say.
    Selection pairs = Selection.of(Matcher.anyOf("meter", List.of("p0", "p1")));
    model.putAll(region.points(pairs, ScanGuard.NONE));
    counters.putAll(region.points(pairs.withUse(Selection.Use.COUNTERS), ScanGuard.NONE));
  }

  private void addWrites(String meter, long interval, List<Runnable> writes) {
    NavigableMap<Long, Double> points = new TreeMap<>();
    model.put(meter, points);
    long jitter = pick(1, 3_000);
    boolean isCounter = random.nextBoolean();
    long level = 0;
    for (long time = START; time < END; time += interval * (random.nextInt(150) == 0 ? 40 : 1)) {
      level =
          isCounter && random.nextInt(50) > 0 ? level + random.nextInt(900) : random.nextInt(900);
      long millis = time + random.nextLong(jitter);
      for (int copy = random.nextInt(30) == 0 ? 1 : 0; copy >= 0; copy--) {
        Object value =
            switch (random.nextInt(200)) {
              case 0 -> "text";
              case 1, 2 -> STALE;
              case 3 -> Double.NaN;
              case 4, 5, 6 -> (Object) (level / 100);
              default -> (level + copy - (isCounter ? 0 : 300)) / 100.0;
            };
        writes.add(
            () -> {
              region.write("kwh", meter, "", millis, value);
              points.compute(
                  millis, (_, _) -> value instanceof Number number ? number.doubleValue() : null);
            });
      }
    }
  }

  /** The second's clock may be so far off that the counter falls where it takes over. */
  private void addPair(String meter, List<Runnable> writes) {
    long phase = pick(0, 55_000, 20_000);
    for (String replica : List.of("a", "b")) {
      long offset = phase + (replica.equals("a") ? 0 : pick(0, 9_000, -9_000, 200_000));
      for (int scrape = 0; scrape < 14 * 60; scrape += random.nextInt(60) == 0 ? 12 : 1) {
        long millis = START + scrape * MINUTE + offset;
        double value = 1000 + scrape;
        writes.add(() -> region.write("kwh", meter, replica, millis, value));
      }
    }
  }

  private void delete(long first, long last) {
    String meter = "m" + random.nextInt(4);
    region.delete(meter, first, last);
    Objects.requireNonNull(model.get(meter)).subMap(first, true, last, true).clear();
  }

  private long shownPoints() {
    return region.points(ALL, ScanGuard.NONE).values().stream().mapToLong(Map::size).sum();
  }

  private void check() {
    FUNCTIONS.forEach(this::checkWholeBuckets);
    checkCutBuckets();
    long from = random.nextLong(START - HOUR, END) * RolledUpRegion.MILLI;
    Selection some = ALL.between(from, from + random.nextLong(9 * HOUR) * RolledUpRegion.MILLI);
    var exported = region.points(some, ScanGuard.inParts(7));
    assertThat(exported).isEqualTo(region.points(some, ScanGuard.NONE));
    exported.forEach(
        (meter, points) ->
            assertThat(
                    Objects.requireNonNull(model.get(meter))
                        .entrySet()
                        .containsAll(points.entrySet()))
                .as("%s shows only what was written", meter)
                .isTrue());
  }

  private void checkWholeBuckets(String function) {
    long range = function.equals("latest") ? RolledUpRegion.LOOKBACK : pick(1, 1, 2, 16) * HOUR;
    String text =
        switch (function) {
          case "latest" -> "kwh";
          case "anchored" -> "increase(kwh[" + range + "ms] anchored)";
          default -> function + "(kwh[" + range + "ms])";
        };
    long start = START + pick(0, random.nextInt(15)) * HOUR;
    long end = pick(start, END + HOUR, END + HOUR);
    var answer = region.query(text, start, end, HOUR);
    boolean ofCounter = function.equals("increase") || function.equals("anchored");
    model.forEach(
        (meter, usual) -> {
          var points = ofCounter ? counters.getOrDefault(meter, usual) : usual;
          for (long time = start; time <= end; time += HOUR) {
            Double expected = calculate(function, points, time - range, time);
            Double actual = answer.getOrDefault(meter, new TreeMap<>()).get(time);
            if (expected == null || actual == null || !(Math.abs(expected - actual) < 1e-7)) {
              assertThat(actual)
                  .as("%s of %s at %s", text, meter, Instant.ofEpochMilli(time))
                  .isEqualTo(expected);
            }
          }
        });
  }

  /** Windows that tile time count each point once, and a step does not depend on the others. */
  private void checkCutBuckets() {
    long range = pick(7 * MINUTE, 100 * MINUTE);
    String text = "count_over_time(kwh[" + range + "ms])";
    var answer = region.query(text, START - HOUR, END + 3 * HOUR, range);
    long time = START - HOUR + random.nextLong((END - START) / range) * range;
    var alone = region.query(text, time, time, range);
    model.forEach(
        (meter, points) -> {
          var counts = Objects.requireNonNull(answer.get(meter));
          assertThat(counts.values().stream().mapToDouble(each -> each).sum())
              .as("the count of %s", meter)
              .isEqualTo(calculate("count_over_time", points, 0, Long.MAX_VALUE));
          assertThat(alone.getOrDefault(meter, new TreeMap<>()).get(time))
              .isEqualTo(counts.get(time));
        });
  }

  private static boolean isStale(double value) {
    return Double.doubleToRawLongBits(value) == Points.STALE_BITS;
  }

  private static NavigableMap<Long, Double> numbers(
      NavigableMap<Long, Double> points, long after, long through) {
    NavigableMap<Long, Double> window = new TreeMap<>(points.subMap(after, false, through, true));
    window.values().removeIf(RollupModelTest::isStale);
    return window;
  }

  private static @Nullable Double calculate(
      String function, NavigableMap<Long, Double> points, long after, long through) {
    NavigableMap<Long, Double> window = numbers(points, after, through);
    if (window.isEmpty()
        || (function.equals("latest") && isStale(points.floorEntry(through).getValue()))) {
      return null;
    }
    var values = window.values().stream().mapToDouble(each -> each);
    return switch (function) {
      case "sum_over_time" -> values.sum();
      case "count_over_time" -> (double) window.size();
      case "avg_over_time" -> values.sum() / window.size();
      case "min_over_time" -> values.filter(each -> !Double.isNaN(each)).min().orElse(Double.NaN);
      case "max_over_time" -> values.filter(each -> !Double.isNaN(each)).max().orElse(Double.NaN);
      case "first_over_time" -> window.firstEntry().getValue();
      case "latest", "last_over_time" -> window.lastEntry().getValue();
      case "anchored" -> {
        Optional.ofNullable(numbers(points, Long.MIN_VALUE, after).lastEntry())
            .ifPresent(anchor -> window.put(anchor.getKey(), anchor.getValue()));
        yield change(window, true);
      }
      default ->
          window.size() < 2
              ? null
              : extrapolated(window, after, through, function.equals("increase"));
    };
  }

  private static double change(NavigableMap<Long, Double> window, boolean ofCounter) {
    double previous = window.firstEntry().getValue();
    double change = window.lastEntry().getValue() - previous;
    for (double value : window.values()) {
      change += ofCounter && value < previous ? previous : 0;
      previous = value;
    }
    return change;
  }

  private static double extrapolated(
      NavigableMap<Long, Double> window, long after, long through, boolean ofCounter) {
    double change = change(window, ofCounter);
    double span = (window.lastKey() - window.firstKey()) / 1e3;
    double gap = span / (window.size() - 1);
    double head = (window.firstKey() - after) / 1e3;
    double tail = (through - window.lastKey()) / 1e3;
    head = head < 1.1 * gap ? head : gap / 2;
    tail = tail < 1.1 * gap ? tail : gap / 2;
    if (ofCounter && change > 0 && window.firstEntry().getValue() >= 0) {
      head = Math.min(head, span * window.firstEntry().getValue() / change);
    }
    return change * (head + span + tail) / span;
  }
}
