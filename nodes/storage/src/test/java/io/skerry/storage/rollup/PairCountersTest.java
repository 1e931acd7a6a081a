package io.skerry.storage.rollup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.skerry.rows.ReplicaMarks;
import io.skerry.series.LabelKeys;
import io.skerry.series.Matcher;
import io.skerry.series.Points;
import io.skerry.series.RollupMark;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import io.skerry.series.SeriesKey;
import io.skerry.series.retention.Policy;
import io.skerry.series.retention.RollupPeriods;
import java.io.IOException;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What readers of counters, exports and restores get of a pair whose second replica is offset. */
final class PairCountersTest {
  private static final long SECOND = 1_000;
  private static final long HOUR = 3_600 * SECOND;
  private static final long START = Instant.parse("2026-03-10T00:00:00Z").toEpochMilli();

  private final RolledUpRegion region = new RolledUpRegion(16 << 20);

  /** b's clock is 5 s ahead, and its sample fills the one scrape that a missed. */
  @ParameterizedTest
  @CsvSource({"rate, 1", "increase, 50", "irate, 1", "resets, 0"})
  void aSubqueryOfASelectorSeesNoResetAtAChangeOfReplica(String function, double right)
      throws IOException {
    for (int scrape = 0; scrape < 60; scrape++) {
      if (scrape != 30) {
        region.write("kwh", "m", "a", START + scrape * SECOND, 1e6 + scrape);
      }
      region.write("kwh", "m", "b", START + (scrape + 5) * SECOND, 1e6 + scrape);
    }
    region.flush();
    assertThat(at(function + "(kwh[50s:1s])", 55)).isCloseTo(right, within(1e-9));
    assertThat(at(function + "((kwh * 8)[50s:1s])", 55)).isCloseTo(8 * right, within(1e-9));
    // Any other reader may have a gauge, and gets the sample.
    assertThat(at("min_over_time(kwh[2s:1s])", 30)).isEqualTo(1e6 + 25);
  }

  /** A reader of counters alone would end the series at a's marker, though b's next is not due. */
  @Test
  void suchASubqueryStillWaitsForTheOtherReplicaAfterAStaleMarker() throws IOException {
    for (int scrape = 0; scrape < 10; scrape++) {
      region.write("kwh", "m", "a", START + 15L * scrape * SECOND, 1.0 * scrape);
      region.write("kwh", "m", "b", START + (15L * scrape + 5) * SECOND, 1.0 * scrape);
    }
    region.write("kwh", "m", "a", START + 150 * SECOND, Double.longBitsToDouble(Points.STALE_BITS));
    region.flush();
    assertThat(at("resets(kwh[5s:1s])", 158)).isZero();
  }

  @Test
  void aRestoreGetsTheNotesOfBucketsAndAnExportAVoidInPlaceOfWhatTheyHide() throws IOException {
    for (long millis = START + 15 * SECOND; millis < START + 2 * HOUR; millis += 15 * SECOND) {
      region.write("kwh", "m", "a", millis - SECOND, 1.0);
      region.write("kwh", "m", "b", millis + 2 * SECOND, 1.0);
    }
    region.flush();
    var hourly = List.of(new RollupPeriods.Kept(HOUR, Policy.FOREVER));
    region.rollUp(
        Policy.KEEP_ALL.withPeriod(HOUR, RollupPeriods.after(HOUR, hourly)),
        START + 2 * HOUR + SECOND);
    long twinNanos = (START + HOUR + 2 * SECOND) * RolledUpRegion.MILLI;

    Map<String, Points> restored = copies(Selection.Use.RESTORE);
    Points notes = restored.get("HIDES");
    assertThat(notes.timestamps()[0] + notes.values()[0]).isEqualTo(twinNanos);
    assertThat(restored.get("b").timestamps()[0]).isEqualTo(twinNanos);
    assertThat(restored.get("b").number(0)).isEqualTo(1);

    Map<String, Points> flattened = copies(Selection.Use.POINTS);
    assertThat(flattened).containsOnlyKeys("", "a", "b");
    assertThat(flattened.get("b").values()[0]).isEqualTo(ReplicaMarks.VOID_BITS);
    assertThat(flattened.get("b").number(1)).isEqualTo(1);
  }

  /** The correction is above the next reading, and only earlier samples show that clocks agree. */
  @Test
  void aRollupHidesNoSampleBehindACorrectionThatFollowsItAndADeleteStillTakesThatSample()
      throws IOException {
    for (int minute = 40; minute < 80; minute++) {
      if (minute != 62) {
        region.write("kwh", "m", "a", START + 60L * minute * SECOND, 10.0 * minute);
      }
      region.write("kwh", "m", "b", START + (60L * minute - 6) * SECOND, 10.0 * minute - 1);
    }
    region.flush();
    region.write("kwh", "m", "", START + 61 * 60 * SECOND, 625.0);
    region.flush();
    String query = "resets(kwh[30m])";
    assertThat(at(query, 90 * 60)).isEqualTo(1);

    var hourly = List.of(new RollupPeriods.Kept(HOUR, Policy.FOREVER));
    region.rollUp(
        Policy.KEEP_ALL.withPeriod(HOUR, RollupPeriods.after(HOUR, hourly)),
        START + 2 * HOUR + SECOND);
    assertThat(at(query, 90 * 60)).isEqualTo(1);
    region.delete("m", START + 61 * 60 * SECOND + 1, START + 62 * 60 * SECOND, false);
    assertThat(at(query, 90 * 60)).isZero();
  }

  /**
   * b's clock is three scrapes behind, and a misses four around a restart. So b's first sample
   * after the buckets shows with the peak, unless it is corrected to a value that is a peak itself.
   */
  @ParameterizedTest
  @CsvSource({"11", "15", "0", "10005", "20000"})
  void aCorrectionJustAfterTheBucketsCountsAsIfNothingWereRolledUp(double corrected)
      throws IOException {
    long end = START + 5 * HOUR;
    var raw = new RolledUpRegion(16 << 20);
    for (RolledUpRegion each : List.of(region, raw)) {
      for (int n = -50; n < 50; n++) {
        double value = n < 2 ? 10_000 + 10 * n : 10 * (n - 2) + 1;
        if (n < 0 || n >= 4) {
          each.write("kwh", "m", "a", end + (300L * n + 288) * SECOND, value);
        }
        each.write("kwh", "m", "b", end + (300L * (n - 3) + 290) * SECOND, value);
      }
      each.flush();
    }
    var fine = List.of(new RollupPeriods.Kept(HOUR / 6, Policy.FOREVER));
    var hourly = List.of(new RollupPeriods.Kept(HOUR, Policy.FOREVER));
    // The first ends a bucket earlier, and the last only makes the buckets coarser.
    region.rollUp(policyOf(HOUR, fine), end + HOUR - HOUR / 6 + SECOND);
    region.rollUp(policyOf(HOUR, fine), end + HOUR + SECOND);
    region.rollUp(policyOf(HOUR, hourly), end + HOUR + SECOND);
    assertThat(copies(Selection.Use.RESTORE).get("b").timestamps()[0])
        .isEqualTo((end + 290 * SECOND) * RolledUpRegion.MILLI);
    String query = "increase(kwh[30m])";
    long at = end + HOUR / 2;
    assertThat(region.query(query, at, at, SECOND)).isEqualTo(raw.query(query, at, at, SECOND));

    for (RolledUpRegion each : List.of(region, raw)) {
      each.write("kwh", "m", "", end + 290 * SECOND, corrected);
      each.flush();
    }

    assertThat(region.query(query, at, at, SECOND)).isEqualTo(raw.query(query, at, at, SECOND));
    region.deleteAsLeader("m", START + 1, end, true);
    assertThat(copies(Selection.Use.RESTORE)).doesNotContainKey("NEIGHBOURS");
  }

  private static Policy policyOf(long rawMillis, List<RollupPeriods.Kept> kept) {
    return Policy.KEEP_ALL.withPeriod(rawMillis, RollupPeriods.after(rawMillis, kept));
  }

  /** The second rollup meets only buckets, and so has nothing but their notes to go by. */
  @ParameterizedTest
  @CsvSource({"10, false", "40, true"})
  void rollupsKeepTheDoubtAboutPollsThatAreRarerThanDeclared(int minutesApart, boolean doubted)
      throws IOException {
    long day = 24 * HOUR;
    for (long millis = START + HOUR; millis < START + 3 * day; millis += day) {
      region.write("kwh", "m", "a", millis, 1.0);
      region.write("kwh", "m", "b", millis + 60L * minutesApart * SECOND, 1.0);
    }
    region.flush();
    assertThat(warns(START, START + 3 * day)).isEqualTo(doubted);

    var kept =
        List.of(new RollupPeriods.Kept(HOUR, 5 * day), new RollupPeriods.Kept(day, Policy.FOREVER));
    Policy policy = Policy.KEEP_ALL.withPeriod(HOUR, RollupPeriods.after(HOUR, kept));
    for (long clockMillis : List.of(START + 4 * day, START + 12 * day)) {
      region.rollUp(policy, clockMillis);
      assertThat(copies(Selection.Use.RESTORE)).doesNotContainKeys("a", "b");
      assertThat(warns(START + day, START + 2 * day)).isEqualTo(doubted);
      assertThat(warns(START + 3 * day, START + 4 * day)).isFalse();
    }
    region.delete("m", START + day + 1, START + 2 * day);
    assertThat(warns(START + day + 1, START + 2 * day)).isFalse();
    assertThat(warns(START, START + day)).isEqualTo(doubted);
  }

  private boolean warns(long fromMillis, long toMillis) {
    var heard = new AtomicBoolean();
    var guard =
        new ScanGuard() {
          @Override
          public void check() {}

          @Override
          public void onRarePolls() {
            heard.set(true);
          }
        };
    long milli = RolledUpRegion.MILLI;
    var _ = region.points(Selection.of().between(fromMillis * milli, toMillis * milli), guard);
    return heard.get();
  }

  /** By replica, or by the name of a column of notes. */
  private Map<String, Points> copies(Selection.Use use) {
    Map<String, Points> all = new HashMap<>();
    Selection stored = Selection.of(Matcher.COPIES_FOR_IMPORT).withUse(use);
    for (SeriesCursor series = region.view().open(stored, ScanGuard.NONE); series.next(); ) {
      SeriesKey key = series.key();
      RollupMark notes = RollupMark.of(key.bytes(), key.offset(), key.length());
      String name =
          notes != null
              ? notes.column().name()
              : LabelKeys.text(
                  key.bytes(), LabelKeys.findReplica(key.bytes(), key.offset(), key.length()));
      all.computeIfAbsent(name, _ -> new Points()).addAll(series.points());
    }
    return all;
  }

  private double at(String query, int second) {
    long millis = START + second * SECOND;
    return region.query(query, millis, millis, SECOND).get("m").get(millis);
  }
}
