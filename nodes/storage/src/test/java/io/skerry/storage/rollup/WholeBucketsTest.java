package io.skerry.storage.rollup;

import static io.skerry.storage.rollup.RolledUpRegion.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.rows.Rows;
import io.skerry.series.Matcher;
import io.skerry.series.Points;
import io.skerry.series.RollupMark;
import io.skerry.series.RollupMark.Column;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import io.skerry.series.retention.Policy;
import io.skerry.series.retention.RollupPeriods;
import io.skerry.series.retention.Selector;
import io.skerry.storage.manifest.RulePurge;
import java.io.IOException;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A bucket is one interval to reads, deletes, expiry and later rewrites, however it is stored. */
final class WholeBucketsTest {
  private static final long MINUTE = 60_000;
  private static final long HOUR = 60 * MINUTE;
  private static final long DAY = 24 * HOUR;
  private static final long START = Instant.parse("2026-03-10T00:00:00Z").toEpochMilli();
  private static final long APRIL = Instant.parse("2026-04-01T00:00:00Z").toEpochMilli();
  private static final long NOW = START + 100 * DAY;

  private RolledUpRegion region = new RolledUpRegion(16 << 20);

  private void writeOnes(String meter, long first, long last, long interval) throws IOException {
    for (long millis = first; millis <= last; millis += interval) {
      region.write("kwh", meter, "", millis, 1.0);
    }
    region.flush();
  }

  private void rollUpTo(long resolution) throws IOException {
    var kept = List.of(new RollupPeriods.Kept(resolution, Policy.FOREVER));
    region.rollUp(Policy.KEEP_ALL.withPeriod(DAY, RollupPeriods.after(DAY, kept)), NOW);
  }

  private Collection<Double> sum(long after, long through) {
    return region
        .query("sum_over_time(kwh[" + (through - after) + "ms])", through, through, HOUR)
        .getOrDefault("m", new TreeMap<>())
        .values();
  }

  private Set<Long> times(Selection selection) {
    return region.points(selection, ScanGuard.NONE).getOrDefault("m", new TreeMap<>()).keySet();
  }

  private Set<Long> dryRun(long first, long last) {
    return times(
        Selection.of().between(first * MILLI, last * MILLI).withUse(Selection.Use.REMOVAL));
  }

  @Test
  void aDeleteBeforeTheFinalizeTakesTheWholeOfTheBucketsThatItCuts() throws IOException {
    writeOnes("m", START + MINUTE, START + 3 * HOUR, MINUTE);
    writeOnes("slow", START + HOUR / 2, START + HOUR, HOUR / 2);
    rollUpTo(HOUR);
    region.deleteAsLeader("m", START + HOUR / 2, START + DAY, false);
    region.deleteAsLeader("slow", START + 40 * MINUTE, START + 50 * MINUTE, false);
    assertThat(region.listedMeters()).isEmpty();
    region.purge();
    assertThat(region.files()).isEmpty();
  }

  /** The delete ends so many milliseconds after the bucket's last sample. */
  @ParameterizedTest
  @ValueSource(longs = {-5 * HOUR, 0, 1, 999, 2500})
  void theTwinsOfADeletedBucketGoWithIt(long beyond) throws IOException {
    long end = NOW - DAY - 6 * HOUR;
    for (long millis = end - HOUR; millis <= end + HOUR; millis += MINUTE) {
      for (String meter : millis <= end ? List.of("m", "ended") : List.of("m")) {
        region.write("kwh", meter, "a", millis, 1.0);
        region.write("kwh", meter, "b", millis + 2000, 1.0);
      }
      region.write("kwh", "m", "c", millis + 4000, 1.0);
    }
    region.flush();
    rollUpTo(6 * HOUR);
    assertThat(times(Selection.of())).hasSize(61).startsWith(end, end + MINUTE);
    region.deleteAsLeader("m", START, end + beyond, true);
    region.deleteAsLeader("ended", START, end + beyond, true);
    assertThat(times(Selection.of())).hasSize(60).startsWith(end + MINUTE);
    region.purge();
    assertThat(region.storedMeters()).containsExactly("m");
  }

  @Test
  void theLongestKeysRollUpBesideOthers() throws IOException {
    String longest = "l".repeat(Rows.MAX_KEY_BYTES - "meter".length() - 3);
    writeOnes(longest, START + MINUTE, START + HOUR, MINUTE);
    writeOnes("m", START + MINUTE, START + HOUR, MINUTE);
    rollUpTo(HOUR);
    region.mergeAll();
    assertThat(sum(START, START + HOUR)).containsExactly(60.0);
    assertThat(region.points(Selection.of(), ScanGuard.NONE)).containsOnlyKeys(longest, "m");
  }

  @Test
  void readsAndDeletesFindABucketBetweenItsFirstAndLastPoint() throws IOException {
    writeOnes("m", START + 15 * MINUTE, START + DAY, 15 * MINUTE);
    rollUpTo(DAY);
    assertThat(sum(START + 9 * HOUR, START + 17 * HOUR)).containsExactly(32.0);
    assertThat(dryRun(START + 9 * HOUR, START + 17 * HOUR)).containsExactly(START + DAY);
    region.delete("m", START + 9 * HOUR, START + 17 * HOUR);
    assertThat(sum(START, START + DAY)).isEmpty();
    region.purge();
    assertThat(region.files()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 20, 50, 60})
  void aDeleteOfAnyOfItsMinutesLeavesNothingOfABucket(int minute) throws IOException {
    writeOnes("m", START + 10 * MINUTE, START + 40 * MINUTE, MINUTE);
    rollUpTo(HOUR);
    long cut = START + minute * MINUTE;
    assertThat(dryRun(cut, cut)).containsExactly(START + 40 * MINUTE);
    region.delete("m", cut, cut);
    assertThat(region.listedMeters()).isEmpty();
    region.purge();
    assertThat(region.files()).isEmpty();
  }

  @Test
  void aDeleteFromBeforeTheFinalizeSparesWhatItSparedUntilItIsRepeated() throws IOException {
    writeOnes("m", START + 10 * MINUTE, START + 40 * MINUTE, MINUTE);
    rollUpTo(HOUR);
    region.delete("m", START + 50 * MINUTE, NOW, false);
    region.purge();
    assertThat(sum(START, START + HOUR)).containsExactly(31.0);
    region.delete("m", START + 20 * MINUTE, NOW, false);
    region.purge();
    assertThat(sum(START, START + HOUR)).isEmpty();
    region.delete("m", START + 20 * MINUTE, NOW);
    region.purge();
    assertThat(region.files()).isEmpty();
  }

  @Test
  void bucketsWaitForAResolutionThatIsAMultipleOfTheirs() throws IOException {
    writeOnes("m", START + MINUTE, START + 6 * HOUR, MINUTE);
    rollUpTo(10 * MINUTE);
    rollUpTo(15 * MINUTE);
    assertThat(sum(START, START + 6 * HOUR)).containsExactly(360.0);
    assertThat(times(Selection.of())).hasSize(36);
    rollUpTo(HOUR);
    assertThat(sum(START, START + 6 * HOUR)).containsExactly(360.0);
    assertThat(times(Selection.of())).hasSize(6);
  }

  /** 0.7.0 made the quarter that ends at 00:30 of the buckets that end at 00:20 and 00:30. */
  @Test
  void aBucketThatWasJoinedAcrossItsStartStillCounts() throws IOException {
    for (long[] ends : new long[][] {{1, 10}, {11, 30}}) {
      long count = ends[1] - ends[0] + 1;
      Map.<Column, Object>of(
              Column.COUNT, count,
              Column.SUM, (double) count,
              Column.FIRST, 1.0,
              Column.LAST, 1.0,
              Column.MIN, 1.0,
              Column.MAX, 1.0,
              Column.FALLS, 0.0)
          .forEach(
              (column, value) ->
                  region.writeColumn(
                      "m",
                      new RollupMark(15 * MINUTE, RollupMark.Readers.ALL, column),
                      START + ends[column == Column.FIRST ? 0 : 1] * MINUTE,
                      value));
    }
    region.flush();
    assertThat(sum(START, START + HOUR)).containsExactly(30.0);
    rollUpTo(HOUR);
    assertThat(sum(START, START + HOUR)).containsExactly(30.0);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 30})
  void aMonthsLastBucketIsOne(int minutesBeforeMidnight) throws IOException {
    writeOnes("m", APRIL - 2 * HOUR + MINUTE, APRIL + HOUR, MINUTE);
    rollUpTo(HOUR);
    assertThat(times(Selection.of())).containsExactly(APRIL - HOUR, APRIL, APRIL + HOUR);
    assertThat(times(Selection.of().between(0, (APRIL - 1) * MILLI))).containsExactly(APRIL - HOUR);
    long cut = APRIL - minutesBeforeMidnight * MINUTE;
    assertThat(dryRun(cut, cut)).containsExactly(APRIL);
    region.delete("m", cut, cut);
    region.purge();
    assertThat(sum(APRIL - HOUR, APRIL)).isEmpty();
    assertThat(sum(APRIL - 2 * HOUR, APRIL + HOUR)).containsExactly(120.0);
  }

  @Test
  void aBucketExpiresAtItsEnd() throws IOException {
    writeOnes("m", START + MINUTE, START + 2 * DAY, MINUTE);
    rollUpTo(DAY);
    writeOnes("raw", START + DAY + HOUR, START + DAY + 2 * HOUR, MINUTE);
    region.expireBy(Policy.KEEP_ALL.withPeriod(DAY), START + 3 * DAY);
    for (int round = 0; round < 2; round++) {
      assertThat(sum(START, START + 2 * DAY)).containsExactly(1440.0);
      assertThat(region.listedMeters()).containsExactly("m");
      assertThat(region.points(Selection.of(), ScanGuard.NONE)).containsOnlyKeys("m");
      region.mergeAll();
    }
    var merged = region.files();
    region.purge();
    assertThat(region.files()).as("nothing is left to purge").isEqualTo(merged);

    region.expireBy(Policy.KEEP_ALL.withPeriod(DAY), START + 3 * DAY + 1);
    assertThat(region.listedMeters()).isEmpty();
    region.mergeAll();
    assertThat(region.files()).isEmpty();
  }

  @Test
  void aRulesPurgeComesBackForABucketThatItSpared() throws IOException {
    writeOnes("m", START + MINUTE, START + HOUR, MINUTE);
    rollUpTo(DAY);
    Policy policy = Policy.KEEP_ALL.withRule(Selector.of(List.of(Matcher.metric("kwh"))), DAY);
    var rules = new RulePurge();
    for (long cutoff : List.of(START + 2 * HOUR, START + DAY + HOUR)) {
      assertThat(region.storedMeters()).containsExactly("m");
      region.expireBy(policy, cutoff + DAY);
      region.purgeDue(rules);
    }
    assertThat(region.files()).isEmpty();
  }

  @Test
  void aPairStillEndsOnceItIsRolledUp() throws IOException {

    for (int scrape = 40; scrape > 0; scrape--) {
      region.write("kwh", "m", "a", APRIL - 2_000 - scrape * 15_000L, 1.0);
      region.write("kwh", "m", "b", APRIL + 3_000 - scrape * 15_000L, 1.0);
    }
    region.write("kwh", "m", "a", APRIL - 2_000, Double.longBitsToDouble(Points.STALE_BITS));
    region.flush();
    rollUpTo(MINUTE);
    assertThat(region.query("kwh", APRIL + MINUTE, APRIL + MINUTE, MINUTE)).isEmpty();
  }

  @Test
  void aBucketsLastPointKeepsItsType() throws IOException {
    long large = 1L << 60;
    for (int minute = 1; minute <= 60; minute++) {
      region.write("kwh", "m", "", START + minute * MINUTE, large + minute);
    }
    region.flush();
    rollUpTo(15 * MINUTE);
    rollUpTo(HOUR);
    SeriesCursor series = region.view().open(Selection.of(), ScanGuard.NONE);
    assertThat(series.next()).isTrue();
    assertThat(series.points().kinds()[0]).isEqualTo(Points.INTEGER);
    assertThat(series.points().values()[0]).isEqualTo(large + 60);
  }

  /** The other replica's next sample is overdue 10.5 s after the hour. */
  @ParameterizedTest
  @ValueSource(longs = {-2_000, 2_000})
  void aPairEndsWhenItsRawPointsDid(long markerMillis) throws IOException {
    for (long end : List.of(START, APRIL)) {
      region = new RolledUpRegion(16 << 20);
      for (int scrape = 40; scrape > 0; scrape--) {
        region.write("kwh", "m", "a", end + markerMillis - scrape * 15_000L, 1.0);
        region.write("kwh", "m", "b", end + 3_000 - scrape * 15_000L, 1.0);
      }
      region.write("kwh", "m", "a", end + markerMillis, Double.longBitsToDouble(Points.STALE_BITS));
      region.flush();
      var ofRawPoints = region.query("kwh", end, end + MINUTE, 5_000);
      assertThat(ofRawPoints.get("m")).containsOnlyKeys(end, end + 5_000, end + 10_000);
      var kept = List.of(new RollupPeriods.Kept(5_000, Policy.FOREVER));
      Policy policy = Policy.KEEP_ALL.withPeriod(1_000, RollupPeriods.after(1_000, kept));
      for (long clock : List.of(end + 2_000, NOW)) {
        region.rollUp(policy, clock);
        assertThat(region.query("kwh", end, end + MINUTE, 5_000)).isEqualTo(ofRawPoints);
      }
    }
  }

  @Test
  void anExtremeFirstValueSwallowsNoLaterReset() throws IOException {
    for (int minute = 1; minute <= 60; minute++) {
      region.write("kwh", "m", "", START + minute * MINUTE, minute == 1 ? 1e300 : minute % 25);
    }
    region.flush();
    var ofRawPoints = region.query("increase(kwh[1h])", START + HOUR, START + HOUR, HOUR);
    rollUpTo(HOUR);
    assertThat(region.query("increase(kwh[1h])", START + HOUR, START + HOUR, HOUR))
        .isEqualTo(ofRawPoints);
  }

  @Test
  void aFewReadingsAreSummarisedToo() throws IOException {
    for (int quarter = 1; quarter <= 4; quarter++) {
      region.write("kwh", "m", "", START + quarter * HOUR / 4, 1.0 * quarter);
    }
    region.flush();
    rollUpTo(HOUR);
    assertThat(times(Selection.of())).containsExactly(START + HOUR);
    assertThat(region.query("kwh", START, START + HOUR, 15 * MINUTE).get("m"))
        .doesNotContainValue(2.0)
        .doesNotContainValue(3.0);
    assertThat(sum(START, START + HOUR)).containsExactly(10.0);
  }

  /** A file is made in memory, so its points show what was held at once. */
  @ParameterizedTest
  @ValueSource(strings = {"", "a"})
  void extremeValuesAreRolledUpAndReadInPieces(String replica) throws IOException {
    int heapBytes = 256 << 10;
    int count = 100_000;
    region = new RolledUpRegion(heapBytes);
    for (int at = 1; at <= count; at++) {
      region.write("kwh", "m", replica, START + at * 20L, at % 40 < 5 ? 50.0 : 1.7e308);
    }
    region.flush();
    for (long resolution : List.of(HOUR, DAY)) {
      rollUpTo(resolution);
      assertThat(region.files()).allMatch(file -> 2 * Long.BYTES * file.points() < heapBytes);
      SeriesCursor series =
          region.view().open(Selection.of().withUse(Selection.Use.SUMS), ScanGuard.inParts(1000));
      assertThat(series.next()).isTrue();
      long seen = 0;
      do {
        assertThat(series.points().size() + series.buckets().size()).isLessThanOrEqualTo(2000);
        seen += series.points().size() + series.buckets().stream().mapToLong(b -> b.count()).sum();
      } while (series.nextPart());
      assertThat(seen).isEqualTo(count);
    }
  }
}
