package io.skerry.storage.rollup;

import static io.skerry.storage.rollup.RolledUpRegion.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.rows.Rows;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import io.skerry.series.retention.Policy;
import io.skerry.series.retention.RollupPeriods;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Deletes, expiry and changes of rule, in any order, leave what they would of a plain list of
 * readings, each of which knows its bucket.
 */
final class RemovalModelTest {
  private static final long MINUTE = 60_000;
  private static final long HOUR = 60 * MINUTE;

  /** A month ends within the data. */
  private static final long START = Instant.parse("2026-01-31T20:00:00Z").toEpochMilli();

  private static final long END = START + 8 * HOUR;
  private static final String PAIR = "pair";
  private static final String LARGE = "large";
  private static final String LONGEST = "l".repeat(Rows.MAX_KEY_BYTES - "meter".length() - 3);

  /** A raw one has a resolution of a millisecond. */
  private record Reading(long millis, long value, long resolution) {
    long bucketEnd() {
      return Math.ceilDiv(millis, resolution) * resolution;
    }

    boolean isCutBy(long first, long last) {
      return first <= bucketEnd() && bucketEnd() - resolution < last;
    }
  }

  private final Map<String, List<Reading>> model = new TreeMap<>();
  private Random random = new Random(0);
  private RolledUpRegion region = new RolledUpRegion(1);

  @ParameterizedTest
  @MethodSource("io.skerry.storage.rollup.RollupModelTest#seeds")
  void whatIsLeftIsWhatTheModelHas(long seed) throws IOException {
    random = new Random(seed);
    region = new RolledUpRegion(pick(64 << 10, 16 << 20));
    for (String meter : List.of("a", "b", "c", PAIR, LARGE, LONGEST)) {
      write(meter);
    }
    for (long clock = START; clock < END + 4 * HOUR; clock += random.nextLong(HOUR)) {
      switch (random.nextInt(8)) {
        case 0, 1, 2 -> rollUp(clock);
        case 3, 4, 5 -> delete();
        case 6 -> expire(START + (clock - START) / 2);
        default -> {
          region.purge();
          assertThat(region.storedMeters()).isEqualTo(model.keySet());
        }
      }
      check();
    }
    for (String meter : List.copyOf(model.keySet())) {
      Objects.requireNonNull(model.get(meter)).stream()
          .mapToLong(Reading::bucketEnd)
          .distinct()
          .forEach(end -> region.delete(meter, end, end));
    }
    region.purge();
    assertThat(region.files()).as("what earlier removals have left behind").isEmpty();
  }

  private long pick(long... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private long anyTime() {
    long grain = pick(1, MINUTE, HOUR);
    return random.nextLong(START, END) / grain * grain;
  }

  private void write(String meter) throws IOException {
    List<Reading> readings = new ArrayList<>();
    long interval = pick(2 * MINUTE, 5 * MINUTE, 15 * MINUTE, HOUR);
    long first = pick(START, anyTime());
    long last = Math.min(END, first + pick(HOUR / 2, 2 * HOUR, 8 * HOUR));
    for (long millis = first; millis <= last; millis += interval) {
      long value = (meter.equals(LARGE) ? 1L << 60 : 0) + random.nextInt(1000);
      readings.add(new Reading(millis, value, 1));
      for (String replica : meter.equals(PAIR) ? List.of("a", "b") : List.of("")) {
        region.write("kwh", meter, replica, millis, value);
      }
    }
    model.put(meter, readings);
    region.flush();
  }

  private void rollUp(long clock) throws IOException {
    long resolution = pick(5 * MINUTE, 10 * MINUTE, 15 * MINUTE, HOUR);
    var kept = List.of(new RollupPeriods.Kept(resolution, Policy.FOREVER));
    region.rollUp(Policy.KEEP_ALL.withPeriod(MINUTE, RollupPeriods.after(MINUTE, kept)), clock);
    for (List<Reading> readings : model.values()) {
      readings.replaceAll(
          old -> {
            var rolled = new Reading(old.millis, old.value, resolution);
            return rolled.bucketEnd() < clock - MINUTE && resolution % old.resolution == 0
                ? rolled
                : old;
          });
    }
  }

  private void delete() throws IOException {
    long first = anyTime();
    long last = first + pick(0, MINUTE, HOUR, 8 * HOUR);
    var dryRun = Selection.of().between(first * MILLI, last * MILLI).withUse(Selection.Use.REMOVAL);
    assertThat(export(dryRun)).isEqualTo(lastOfBuckets(each -> each.isCutBy(first, last)));
    for (String meter : List.copyOf(model.keySet())) {
      if (random.nextInt(4) == 0) {
        region.deleteAsLeader(meter, first, last, random.nextBoolean());
        remove(meter, each -> each.isCutBy(first, last));
      }
    }
  }

  /** The period is lengthened again once the points have gone. */
  private void expire(long cutoff) throws IOException {
    region.expireBy(Policy.KEEP_ALL.withPeriod(HOUR), cutoff + HOUR);
    List.copyOf(model.keySet()).forEach(meter -> remove(meter, each -> each.bucketEnd() < cutoff));
    check();
    region.purge();
    region.expireBy(Policy.KEEP_ALL, 0);
  }

  private void remove(String meter, Predicate<Reading> gone) {
    Objects.requireNonNull(model.get(meter)).removeIf(gone);
    model.remove(meter, List.of());
  }

  private void check() {
    assertThat(region.listedMeters()).isEqualTo(model.keySet());
    assertThat(export(Selection.of())).isEqualTo(lastOfBuckets(_ -> true));
    long first = anyTime();
    long last = first + pick(MINUTE, HOUR);
    assertThat(export(Selection.of().between(first * MILLI, last * MILLI)))
        .isEqualTo(lastOfBuckets(each -> first <= each.millis && each.millis <= last));

    Map<String, Map<Long, Double>> sums = new TreeMap<>();
    model.forEach(
        (meter, readings) ->
            readings.forEach(
                each ->
                    sums.computeIfAbsent(meter, _ -> new TreeMap<>())
                        .merge(
                            Math.ceilDiv(each.millis, HOUR) * HOUR,
                            (double) each.value,
                            Double::sum)));
    sums.remove(LARGE);
    assertThat(region.query("sum_over_time(kwh{meter!='large'}[1h])", START, END, HOUR))
        .isEqualTo(sums);
  }

  private Map<String, Map<Long, Long>> lastOfBuckets(Predicate<Reading> wanted) {
    Map<String, Map<Long, Long>> all = new TreeMap<>();
    model.forEach(
        (meter, readings) -> {
          for (int at = 0; at < readings.size(); at++) {
            Reading each = readings.get(at);
            boolean isLast =
                at + 1 == readings.size() || readings.get(at + 1).millis > each.bucketEnd();
            if (isLast && wanted.test(each)) {
              all.computeIfAbsent(meter, _ -> new TreeMap<>()).put(each.millis, each.value);
            }
          }
        });
    return all;
  }

  private Map<String, Map<Long, Long>> export(Selection selection) {
    Map<String, Map<Long, Long>> all = new TreeMap<>();
    ScanGuard guard = random.nextBoolean() ? ScanGuard.NONE : ScanGuard.inParts(7);
    for (SeriesCursor series = region.view().open(selection, guard); series.next(); ) {
      Map<Long, Long> bits = new TreeMap<>();
      do {
        for (int at = 0; at < series.points().size(); at++) {
          assertThat(
                  bits.put(series.points().timestamps()[at] / MILLI, series.points().values()[at]))
              .isNull();
        }
      } while (series.nextPart());
      all.put(series.key().toLabels().get("meter"), bits);
    }
    return all;
  }
}
