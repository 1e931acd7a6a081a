package io.skerry.series.retention;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.series.Matcher;
import io.skerry.series.SeriesKey;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RetentionTest {
  private static final long MINUTE = 60_000;
  private static final long HOUR = 60 * MINUTE;
  private static final long DAY = 24 * HOUR;
  private static final long START = 1_800_000_000_000L;
  private static final List<String> METRICS = List.of("a", "b", "ab", "c");

  private Retention retention = RetentionChange.period(90 * DAY).applyTo(Retention.KEEP_ALL, START);
  private long wall = START;

  @Test
  void onlyWhatALongerPeriodUncoversAfterTheGraceMayHaveGaps() {
    run(HOUR);
    assertThat(mayHaveGaps(lengthened(), 100 * DAY)).as("within the grace").isFalse();

    run(2 * DAY);
    ClusterSettings longer = lengthened();
    assertThat(mayHaveGaps(longer, 100 * DAY)).isTrue();
    assertThat(mayHaveGaps(longer, 90 * DAY + HOUR)).as("still recoverable").isFalse();
    assertThat(mayHaveGaps(longer, 400 * DAY)).as("still hidden").isFalse();
    assertThat(mayHaveGaps(RetentionGaps.withRetention(longer, retention, wall), 100 * DAY))
        .as("hidden again")
        .isFalse();
  }

  private ClusterSettings lengthened() {
    return RetentionGaps.withRetention(
        ClusterSettings.NONE.with(Retention.SETTING, retention),
        RetentionChange.period(365 * DAY).applyTo(retention, wall),
        wall);
  }

  @Test
  void aLengtheningAfterTheGraceIsADelete() {
    run(HOUR);
    assertThat(lengthened().has(Deletes.SETTING)).as("within the grace").isFalse();
    run(2 * DAY);
    ClusterSettings longer = lengthened();

    assertThat(longer.has(Lapses.SETTING)).isFalse();
    assertThat(Lapses.inForce(longer).closed())
        .map(Cutoffs::latestNanos)
        .containsExactly(retention.purgeable().latestNanos());
    Deletes deletes = longer.get(Deletes.SETTING);
    assertThat(Lapses.inForce(longer.with(Deletes.SETTING, deletes.reached(deletes.lastId(), 0))))
        .isEqualTo(Lapses.NONE);
  }

  @Test
  void whatWasDroppedIsRememberedThroughAnyNumberOfShorterPeriodsInOneGrace() {
    run(2 * DAY);
    long dropped = retention.purgeable().latestNanos();
    ClusterSettings settings = ClusterSettings.NONE.with(Retention.SETTING, retention);
    for (int days : new int[] {89, 88, 87, 86, 85, 84, 83, 82, 81, 365}) {
      Retention next =
          RetentionChange.period(days * DAY).applyTo(settings.get(Retention.SETTING), wall);
      settings = RetentionGaps.withRetention(settings, next, wall);
    }
    assertThat(mayHaveGaps(settings, 100 * DAY)).isTrue();
    assertThat(Lapses.inForce(settings).list())
        .map(lapse -> lapse.cutoffs().latestNanos())
        .containsExactly(dropped);
  }

  private boolean mayHaveGaps(ClusterSettings settings, long ageMillis) {
    long nanos = (wall - ageMillis) * 1_000_000;
    return RetentionGaps.of(settings).warningFor(nanos, nanos).isPresent();
  }

  @Test
  void aClockThatJumpsAYearExpiresNothingMoreThanTheTimeThatPasses() {
    wall += 365 * DAY;
    run(3 * DAY);
    assertThat(cutoffMillis(retention.visible())).isEqualTo(START + 3 * DAY - 90 * DAY);
    wall -= 365 * DAY;
    run(HOUR);
    assertThat(retention.clock().timeMillis()).isEqualTo(wall);
  }

  @Test
  void aShortStopIsMadeUpAndALongOneWaitsForTheOperator() {
    wall += 2 * HOUR;
    run(2 * HOUR);
    assertThat(retention.clock().timeMillis()).isEqualTo(wall);
    wall += 7 * DAY;
    run(2 * DAY);
    assertThat(retention.clock().timeMillis()).isEqualTo(wall - 7 * DAY);
    long before = cutoffMillis(retention.visible());
    retention = retention.withClockAt(wall);
    run(DAY - MINUTE);
    assertThat(retention.clock().timeMillis()).isEqualTo(wall);
    assertThat(cutoffMillis(retention.purgeable())).isLessThanOrEqualTo(before);
  }

  @Test
  void aClockThatBeganAheadGoesBackSoThatWritesAreTakenAgain() {
    wall -= 365 * DAY;
    run(MINUTE);
    assertThat(cutoffMillis(retention.visible())).isEqualTo(wall - 90 * DAY);
  }

  @Test
  void filesFollowReadsByTheGracePeriodAndLittleMore() {
    run(5 * DAY);
    assertThat(cutoffMillis(retention.visible()) - cutoffMillis(retention.purgeable()))
        .isBetween(DAY, DAY + HOUR + MINUTE);
    assertThat(retention.clock().readings()).hasSizeLessThan(30);
  }

  @Test
  void ofTheRulesThatMatchTheLongestCounts() {
    Policy policy =
        new Policy(30 * DAY, List.of())
            .withRule(regex("a.*"), DAY)
            .withRule(regex(".*b"), 90 * DAY);
    Cutoffs cutoffs = new Cutoffs(List.of(policy), START);
    assertThat(METRICS.stream().map(metric -> (START - cutoffs.of(key(metric)) / 1_000_000) / DAY))
        .containsExactly(1L, 90L, 90L, 30L);
  }

  /** Under any changes and clocks, a point that a read could show within a day is still stored. */
  @Test
  void whatWasVisibleWithinTheGracePeriodIsNeverPurgeable() {
    SplittableRandom random = new SplittableRandom(1);
    List<Cutoffs> shown = new ArrayList<>();
    for (int step = 0; step < 5_000; step++) {
      Policy old = retention.policy();
      Selector selector = regex(List.of("a.*", ".*b", "a").get(random.nextInt(3)));
      long period = random.nextInt(8) == 0 ? Policy.FOREVER : random.nextLong(1, 20) * DAY;
      switch (random.nextInt(100)) {
        case 0 -> retention = retention.withPolicy(old.withPeriod(period));
        case 1 -> retention = retention.withPolicy(old.withRule(selector, period));
        case 2 -> retention = retention.withPolicy(old.withoutRule(selector));
        case 3 -> wall += random.nextLong(-30 * DAY, 30 * DAY);
        case 4 -> retention = retention.withClockAt(wall);
        default -> {}
      }
      shown.add(retention.visible());
      Cutoffs purgeable = retention.purgeable();
      for (String metric : METRICS) {
        long earliest =
            shown.subList(Math.max(0, shown.size() - 48), shown.size()).stream()
                .mapToLong(visible -> visible.of(key(metric)))
                .min()
                .orElseThrow();
        assertThat(purgeable.of(key(metric))).as("step %s", step).isLessThanOrEqualTo(earliest);
      }
      wall += 30 * MINUTE;
      retention = retention.advance(30 * MINUTE, wall);
    }
    var stored = ClusterSettings.NONE.with(Retention.SETTING, retention);
    assertThat(stored.get(Retention.SETTING)).isEqualTo(retention);
  }

  private void run(long millis) {
    for (long ran = 0; ran < millis; ran += MINUTE) {
      wall += MINUTE;
      retention = retention.advance(MINUTE, wall);
    }
  }

  private static long cutoffMillis(Cutoffs cutoffs) {
    return cutoffs.earliestNanos() / 1_000_000;
  }

  private static Selector regex(String metrics) {
    return Selector.of(List.of(new Matcher(Matcher.Type.REGEX, "__name__", metrics)));
  }

  private static SeriesKey key(String metric) {
    return new SeriesKey().set(metric, new byte[0], 0, 0);
  }
}
