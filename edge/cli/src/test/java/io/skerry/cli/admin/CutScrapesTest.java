package io.skerry.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.RevisionMarks;
import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.ClusterSettings;
import io.skerry.rows.ReplicaMarks;
import io.skerry.series.Labels;
import io.skerry.series.Points;
import io.skerry.series.Selection;
import io.skerry.series.SeriesKey;
import io.skerry.series.retention.Policy;
import io.skerry.series.retention.Retention;
import io.skerry.series.retention.RollupPeriods;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.LongPredicate;
import org.junit.jupiter.api.Test;

/** The model knows which scrape each sample is of, which the code has to tell from times alone. */
class CutScrapesTest {
  private static final long MILLI = 1_000_000;
  private static final long HOUR = 3_600_000 * MILLI;
  private static final long DAY = 24 * HOUR;
  private static final long START = 20_000 * DAY;
  private static final int HOURS = 8;
  private static final Slice SERIES = Slice.of(Labels.of("__name__", "m", "id", "x").key());
  private static final List<Slice> COPIES =
      List.of(RevisionMarks.after(SERIES, 1), SERIES, copyOf("a"), copyOf("b"), copyOf("c"));

  /** Its time in each copy that has it, in the order of their rank. */
  private record Scrape(Map<Slice, Long> times) {
    long shown() {
      return times.values().iterator().next();
    }
  }

  @Test
  void aPieceKeepsAllOfTheScrapesThatShowInItAndNoneOfTheOthers() {
    assertThat(leftOutAt(START + 30 * DAY, true)).isGreaterThan(100);
  }

  @Test
  void timesThatAreOpenToWritesKeepEverySample() {
    assertThat(leftOutAt(START + DAY / 2, false)).isZero();
  }

  private static int leftOutAt(long nowNanos, boolean isRolledUp) {
    var hourly =
        new RollupPeriods(List.of(new RollupPeriods.Kept(HOUR / MILLI, 700 * DAY / MILLI)));
    Policy policy = Policy.KEEP_ALL.withPeriod(DAY / MILLI, hourly);
    ClusterSettings settings =
        ClusterSettings.NONE.with(
            Retention.SETTING, Retention.KEEP_ALL.withPolicy(policy).withClockAt(nowNanos / MILLI));
    int leftOut = 0;
    for (int seed = 0; seed < 1000; seed++) {
      var random = new Random(seed);
      List<Scrape> scrapes = scrapes(random);
      long first = random.nextLong(1, HOURS - 1);
      // A bucket takes in the whole millisecond at its end.
      long from = START + first * HOUR + MILLI;
      long to = START + random.nextLong(first + 1, HOURS) * HOUR + MILLI - 1;
      long slack = isRolledUp && random.nextBoolean() ? HOUR / 2 : 1;
      Selection asked =
          Selection.of().between(from + random.nextLong(slack), to - random.nextLong(slack));
      var range = new RestoredRange(asked, settings, settings);
      var cuts = new CutScrapes(range, HOUR, List.of(asked.between(from, to)));
      for (Selection near : cuts.nearBounds()) {
        List<Long> shown = scrapes.stream().map(Scrape::shown).toList();
        cuts.see(key(SERIES), points(shown, within(near.minNanos(), near.maxNanos())));
      }
      LongPredicate inside = within(from, to);
      for (Slice copy : COPIES) {
        Points stored = points(timesOf(copy, scrapes), inside);
        List<Scrape> own =
            scrapes.stream().filter(each -> !isRolledUp || inside.test(each.shown())).toList();
        Points kept = cuts.of(key(copy), stored);
        assertThat(Arrays.copyOf(kept.timestamps(), kept.size()))
            .as("seed %d, copy %d", seed, COPIES.indexOf(copy))
            .isEqualTo(timesOf(copy, own).stream().mapToLong(t -> t).filter(inside).toArray());
        leftOut += stored.size() - kept.size();
      }
    }
    return leftOut;
  }

  /** Replicas are skewed and jitter, have gaps or are absent, and some scrapes are corrected. */
  private static List<Scrape> scrapes(Random random) {
    long step = HOUR / List.of(1, 4, 60).get(random.nextInt(3));
    long phase = random.nextLong(-step / 4, step / 4);
    long[] skews = random.longs(COPIES.size(), -step / 6, step / 6).toArray();
    double[] shares = {0.1, 0.1, 0, 0, 0};
    for (int rank = 2; rank < shares.length; rank++) {
      shares[rank] = List.of(0.0, 0.5, 0.9, 1.0).get(random.nextInt(4));
    }
    List<Scrape> scrapes = new ArrayList<>();
    for (long due = START + phase; due <= START + HOURS * HOUR; due += step) {
      Map<Slice, Long> times = new LinkedHashMap<>();
      for (int rank = 0; rank < shares.length; rank++) {
        if (random.nextDouble() < shares[rank]) {
          long nanos = due + skews[rank] + random.nextLong(-step / 20, step / 20);
          // A correction is at the time of the revision, if there is one.
          times.put(COPIES.get(rank), rank == 1 ? times.getOrDefault(COPIES.get(0), nanos) : nanos);
        }
      }
      if (!times.isEmpty()) {
        scrapes.add(new Scrape(times));
      }
    }
    return scrapes;
  }

  private static List<Long> timesOf(Slice copy, List<Scrape> scrapes) {
    return scrapes.stream()
        .filter(each -> each.times().containsKey(copy))
        .map(each -> each.times().get(copy))
        .toList();
  }

  private static LongPredicate within(long from, long to) {
    return nanos -> from <= nanos && nanos <= to;
  }

  private static Points points(List<Long> times, LongPredicate wanted) {
    var points = new Points();
    times.stream().filter(wanted::test).forEach(nanos -> points.addFloat(nanos, 1));
    return points;
  }

  private static SeriesKey key(Slice stored) {
    return new SeriesKey().set("m", stored.array(), stored.offset(), stored.length());
  }

  private static Slice copyOf(String replica) {
    Labels sent = Labels.of("__name__", "m", "id", "x", "replica", replica);
    return ReplicaMarks.replaceLabel("replica".getBytes(UTF_8), Slice.of(sent.key().clone()));
  }
}
