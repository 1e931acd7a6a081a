package io.skerry.series.retention;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.series.Matcher;
import io.skerry.series.Selection;
import io.skerry.series.SeriesKey;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RollupRulesTest {
  private static final long MINUTE = 60_000;
  private static final long DAY = 24 * 60 * MINUTE;
  private static final long NOW = 20_000 * DAY;

  private static final List<String> METRICS = List.of("a", "b", "ab", "x");
  private static final List<Selector> SELECTORS =
      Stream.of(".*a.*", ".*b.*", "ab")
          .map(names -> Selector.of(List.of(new Matcher(Matcher.Type.REGEX, "__name__", names))))
          .toList();
  private static final RollupPeriods HOURLY =
      new RollupPeriods(List.of(new RollupPeriods.Kept(60 * MINUTE, 700 * DAY)));

  private ClusterSettings settings = ClusterSettings.NONE;
  private long now = NOW;

  private Retention retention() {
    return settings.get(Retention.SETTING);
  }

  private void store(Retention next) {
    // As once the deletes of lapses are purged.
    settings = RetentionGaps.withRetention(settings, next, now).with(Deletes.SETTING, Deletes.NONE);
  }

  private void set(Selector rule, long raw, Optional<RollupPeriods> rollups) {
    store(
        new RetentionChange(
                Optional.of(rule), Optional.of(raw), false, Optional.empty(), false, rollups)
            .applyTo(retention(), now));
  }

  private void run(long millis) {
    now += millis;
    store(retention().advance(Math.max(0, millis), now));
  }

  private static SeriesKey series(String metric) {
    return new SeriesKey().set(metric, new byte[0], 0, 0);
  }

  private TimeRanges closedTimes(RolledUpTimes rolledUp, String metric) {
    Cutoffs visible = retention().visible();
    long cutoff =
        Math.max(visible.of(series(metric)), new RollupCutoffs(visible).of(series(metric)));
    TimeRanges closed = rolledUp.byFormerRules(series(metric));
    return cutoff == Cutoffs.NEVER ? closed : closed.with(Long.MIN_VALUE, cutoff - 1);
  }

  private long closedBefore(String metric) {
    return Stream.concat(
            Stream.of(new RollupCutoffs(retention().visible())),
            settings.get(FormerRollups.SETTING).closed().stream())
        .mapToLong(each -> each.of(series(metric)))
        .reduce(retention().visible().of(series(metric)), Math::max);
  }

  @Test
  void aLongerPeriodOpensTheTimesWhoseBucketsHadExpired() {
    set(SELECTORS.getFirst(), DAY, Optional.of(HOURLY));
    run(2 * DAY + 30 * MINUTE);
    run(2 * DAY);
    long expiry = retention().purgeable().of(series("a"));
    set(SELECTORS.getFirst(), Policy.FOREVER, Optional.of(RollupPeriods.NONE));
    long oldestBucket = Rollup.bucketStart(expiry, 60 * MINUTE);
    TimeRanges closed = closedTimes(new RolledUpTimes(settings), "a");
    assertThat(closed.contains(oldestBucket)).isTrue();
    assertThat(closed.contains(oldestBucket - 1)).isFalse();
  }

  @Test
  void aFormerRuleIsForgottenOnceTheLongerPeriodHasCaughtUp() {
    set(SELECTORS.getFirst(), DAY, Optional.of(HOURLY));
    run(2 * DAY);
    set(SELECTORS.getFirst(), 10 * DAY, Optional.empty());
    for (int day = 0; day < 12; day++) {
      assertThat(closedBefore("a")).isGreaterThanOrEqualTo((NOW - DAY) * 1_000_000);
      run(DAY);
    }
    assertThat(settings.get(FormerRollups.SETTING).list()).isEmpty();
  }

  @Test
  void whatMayBeRolledUpStaysClosedAndWarnedOfThroughAnyChanges() {
    record Rolled(String metric, long resolution) {}
    int checked = 0;
    for (int seed = 0; seed < 12; seed++) {
      var random = new Random(seed);
      settings = ClusterSettings.NONE;
      Map<Rolled, Long> until = new HashMap<>();
      Map<Rolled, Long> since = new HashMap<>();
      for (int step = 0; step < 150; step++) {
        change(random);
        var due = new RollupCutoffs(retention().purgeable());
        for (String metric : METRICS) {
          due.levels()
              .forEach(
                  level ->
                      until.merge(
                          new Rolled(metric, level.resolutionMillis()),
                          due.dueNanos(series(metric), level),
                          Math::max));
        }
        until
            .entrySet()
            .removeIf(each -> each.getValue() <= due.expiry().of(series(each.getKey().metric)));
        since.keySet().retainAll(until.keySet());
        until
            .keySet()
            .forEach(each -> since.merge(each, due.expiry().of(series(each.metric)), Math::max));
        var warned = new RolledUpTimes(settings);
        for (var each : until.entrySet()) {
          String metric = each.getKey().metric;
          assertThat(closedBefore(metric)).isGreaterThanOrEqualTo(each.getValue());
          long oldest = Objects.requireNonNull(since.get(each.getKey()));
          assertThat(List.of(oldest, oldest / 2 + each.getValue() / 2, each.getValue() - 1))
              .as("seed %d, step %d, %s", seed, step, each)
              .allMatch(closedTimes(warned, metric)::contains);
          if (each.getValue() > retention().visible().of(series(metric))) {
            assertThat(warned.within(Selection.of(Matcher.metric(metric))))
                .as("seed %d, step %d, %s", seed, step, each)
                .anyMatch(
                    reach ->
                        reach.resolutionMillis() >= each.getKey().resolution
                            && reach.untilNanos() >= each.getValue());
            checked++;
          }
        }
      }
    }
    assertThat(checked).isGreaterThan(1000);
  }

  private void change(Random random) {
    if (random.nextInt(3) == 0) {
      run(List.of(DAY / 2, 2 * DAY, 2 * DAY, -DAY).get(random.nextInt(4)));
      return;
    }
    Optional<Selector> rule = SELECTORS.stream().skip(random.nextInt(4)).findFirst();
    boolean remove = rule.isPresent() && random.nextInt(4) == 0;
    var drawn =
        Stream.of(
                new RollupPeriods.Kept(15 * MINUTE, random.nextInt(100, 200) * DAY),
                new RollupPeriods.Kept(
                    60 * MINUTE, random.nextBoolean() ? 900 * DAY : Policy.FOREVER))
            .filter(_ -> random.nextBoolean())
            .toList();
    long raw = random.nextInt(4) == 0 ? Policy.FOREVER : random.nextInt(1, 90) * DAY;
    var kept = drawn.stream().filter(each -> each.periodMillis() > raw).toList();
    store(
        new RetentionChange(
                rule,
                Optional.of(raw).filter(_ -> !remove),
                remove,
                Optional.empty(),
                false,
                Optional.of(new RollupPeriods(kept)))
            .applyTo(retention(), now));
  }

  @Test
  void aMistakeThatIsUndoneWithinTheGraceRollsUpNothingAndClosesNothing() {
    set(SELECTORS.getFirst(), DAY, Optional.of(HOURLY));
    run(DAY / 2);
    assertThat(closedBefore("a")).isEqualTo((now - DAY) * 1_000_000);
    assertThat(new RollupCutoffs(retention().purgeable()).latestNanos()).isEqualTo(Cutoffs.NEVER);
    set(SELECTORS.getFirst(), Policy.FOREVER, Optional.of(RollupPeriods.NONE));
    assertThat(closedBefore("a")).isEqualTo(Cutoffs.NEVER);
  }

  @Test
  void rolledUpTimesOpenAgainOnlyOnceTheirRollupsHaveExpired() {
    Selector rule = SELECTORS.getFirst();
    set(rule, DAY, Optional.of(HOURLY));
    run(2 * DAY);
    set(rule, Policy.FOREVER, Optional.of(RollupPeriods.NONE));
    assertThat(closedBefore("a")).isEqualTo((NOW - DAY) * 1_000_000);
    set(rule, DAY, Optional.of(RollupPeriods.NONE));
    run(2 * DAY);
    set(rule, Policy.FOREVER, Optional.empty());
    assertThat(closedBefore("a")).isEqualTo(Cutoffs.NEVER);
  }

  @Test
  void aPatternThatMayMatchASecondSpellingMeetsTheRollupsOfItsNameAsSent() {
    store(RetentionChange.period(30 * DAY).applyTo(retention(), now));
    set(Selector.of(List.of(Matcher.metric("a_b_c"))), DAY, Optional.of(HOURLY));
    var times = new RolledUpTimes(settings);
    for (Matcher name :
        List.of(
            Matcher.metric("a_b_c::a"),
            new Matcher(Matcher.Type.REGEX, "__name__", "a_b_c.+"),
            new Matcher(Matcher.Type.NOT_EQUAL, "__name__", "a_b_c"))) {
      assertThat(times.within(Selection.of(name))).as("%s", name).isNotEmpty();
    }
    assertThat(times.within(Selection.of(Matcher.metric("other")))).isEmpty();
  }

  @Test
  void aPurgeForgetsNoFormerRuleWhateverWasDeleted() {
    Selector jane = Selector.of(List.of(Matcher.equal("customer", "jane")));
    Selector some = Selector.of(List.of(Matcher.equal("customer", "jane"), Matcher.metric("a")));
    set(jane, DAY, Optional.of(HOURLY));
    run(2 * DAY);
    run(2 * DAY);
    store(retention().withPolicy(retention().policy().withoutRule(jane)));
    var all = new Deletion(List.of(jane), Long.MIN_VALUE, Long.MAX_VALUE);
    assertThat(formerAfterPurge(now, all)).hasSize(1);
    assertThat(formerAfterPurge(NOW, all)).hasSize(1);
    assertThat(formerAfterPurge(now, new Deletion(List.of(some), Long.MIN_VALUE, Long.MAX_VALUE)))
        .hasSize(1);
    long lastWeek = (NOW - 7 * DAY) * 1_000_000;
    assertThat(formerAfterPurge(now, new Deletion(List.of(jane), lastWeek, Long.MAX_VALUE)))
        .hasSize(1);
    assertThat(formerAfterPurge(now, new Deletion(List.of(jane), Long.MIN_VALUE, lastWeek)))
        .hasSize(1);
  }

  private List<FormerRollups.Former> formerAfterPurge(long askedAt, Deletion deletion) {
    Deletes deletes =
        Deletes.NONE.with(1, askedAt, deletion, Deletes.Reach.EVERYWHERE).reached(askedAt, 0);
    return RetentionGaps.withoutRemovedRules(settings.with(Deletes.SETTING, deletes), now)
        .get(FormerRollups.SETTING)
        .list();
  }

  @Test
  void aLongerRuleForASecondSpellingOpensNoneOfItsBuckets() {
    store(RetentionChange.period(DAY).applyTo(retention(), now));
    set(Selector.of(List.of(Matcher.metric("a_b_c"))), DAY, Optional.of(HOURLY));
    run(2 * DAY);
    run(2 * DAY);
    long rolledUp = new RollupCutoffs(retention().purgeable()).of(series("a_b_c::a"));
    set(Selector.of(List.of(Matcher.metric("a_b_c::a"))), 365 * DAY, Optional.empty());
    assertThat(closedBefore("a_b_c::a")).isEqualTo(rolledUp);
  }

  private static Matcher names(String pattern) {
    return new Matcher(Matcher.Type.REGEX, "__name__", pattern);
  }

  @ParameterizedTest
  @CsvSource({
    "meter_.+, billing_total, meter_kwh, true",
    "meter_.+, billing_.*, meter_kwh, true",
    ".+_kwh, billing_a_b, meter_kwh, true",
    "meter_.+, meter_a_b::meter, meter_a_b::meter, false",
    "meter_a_b, .+::meter, meter_a_b::meter, false",
    "meter_a_b, meter_a_b.+, meter_a_b::meter, false",
    ".+_b, meter_a_b::meter, meter_a_b::meter, false"
  })
  void onlyALongerRuleThatMayShareASeriesKeepsExpiredRollupsClosed(
      String rolling, String longer, String metric, boolean opens) {
    Selector rule = Selector.of(List.of(names(rolling)));
    store(RetentionChange.period(DAY).applyTo(retention(), now));
    set(rule, 30 * DAY, Optional.of(HOURLY));
    run(2 * DAY);
    set(Selector.of(List.of(names(longer))), 2000 * DAY, Optional.empty());
    run(2 * DAY);
    set(rule, 30 * DAY, Optional.of(RollupPeriods.NONE));
    run(2 * DAY);
    set(rule, 365 * DAY, Optional.empty());
    assertThat(
            closedTimes(new RolledUpTimes(settings), metric)
                .contains((NOW - 100 * DAY) * 1_000_000))
        .isEqualTo(!opens);
  }

  @Test
  void aRuleForAnotherMetricLengthensNothing() {
    set(Selector.of(List.of(Matcher.metric("aa"))), DAY, Optional.empty());
    run(2 * DAY);
    run(2 * DAY);
    set(Selector.of(List.of(Matcher.metric("bb"))), 30 * DAY, Optional.empty());
    assertThat(RetentionGaps.of(settings).warningFor(0, Long.MAX_VALUE)).isEmpty();
    set(Selector.of(List.of(names("a.*"))), 30 * DAY, Optional.empty());
    assertThat(RetentionGaps.of(settings).warningFor(0, Long.MAX_VALUE)).isPresent();
  }

  @Test
  void aPatternForOtherMetricsMeetsNoRollups() {
    set(Selector.of(List.of(Matcher.metric("grid_power_max"))), DAY, Optional.of(HOURLY));
    set(Selector.of(List.of(names("meter_.+"))), DAY, Optional.of(HOURLY));
    var times = new RolledUpTimes(settings);
    assertThat(times.within(Selection.of(names("node_.*")))).isEmpty();
    for (String pattern : List.of("m.+", "meter_k.*", "grid_power_max.+", ".+::grid")) {
      assertThat(times.within(Selection.of(names(pattern)))).as(pattern).isNotEmpty();
    }
  }

  @Test
  void aNewPeriodKeepsTheRollupsAndTheFinestOfTwoRulesCounts() {
    set(SELECTORS.get(0), DAY, Optional.of(HOURLY));
    set(SELECTORS.get(0), 30 * DAY, Optional.empty());
    set(SELECTORS.get(1), 90 * DAY, Optional.empty());
    Cutoffs visible = retention().visible();
    var rollups = new RollupCutoffs(visible);
    assertThat(rollups.of(series("a"))).isEqualTo(visible.nanosFor(30 * DAY));
    assertThat(rollups.of(series("ab"))).isEqualTo(visible.nanosFor(90 * DAY));
    assertThat(visible.of(series("ab"))).isEqualTo(visible.nanosFor(700 * DAY));
    assertThat(rollups.of(series("b"))).isEqualTo(Cutoffs.NEVER);
  }
}
