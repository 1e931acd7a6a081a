package io.skerry.series.retention;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.series.Matcher;
import io.skerry.series.Selection;
import io.skerry.series.SeriesKey;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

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

  private long closedBefore(String metric) {
    return Stream.concat(
            Stream.of(new RollupCutoffs(retention().visible())),
            settings.get(FormerRollups.SETTING).closed().stream())
        .mapToLong(each -> each.of(series(metric)))
        .reduce(retention().visible().of(series(metric)), Math::max);
  }

  @Test
  void whatMayBeRolledUpStaysClosedAndWarnedOfThroughAnyChanges() {
    record Rolled(String metric, long resolution) {}
    int checked = 0;
    for (int seed = 0; seed < 12; seed++) {
      var random = new Random(seed);
      settings = ClusterSettings.NONE;
      Map<Rolled, Long> until = new HashMap<>();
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
        var warned = new RolledUpTimes(settings);
        for (var each : until.entrySet()) {
          String metric = each.getKey().metric;
          assertThat(closedBefore(metric)).isGreaterThanOrEqualTo(each.getValue());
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
    var kept =
        Stream.of(
                new RollupPeriods.Kept(15 * MINUTE, random.nextInt(100, 200) * DAY),
                new RollupPeriods.Kept(
                    60 * MINUTE, random.nextBoolean() ? 900 * DAY : Policy.FOREVER))
            .filter(_ -> random.nextBoolean())
            .toList();
    long raw = random.nextInt(4) == 0 ? Policy.FOREVER : random.nextInt(1, 90) * DAY;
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
    set(SELECTORS.getFirst(), Policy.FOREVER, Optional.empty());
    assertThat(closedBefore("a")).isEqualTo(Cutoffs.NEVER);
  }

  @Test
  void rolledUpTimesOpenAgainOnlyOnceTheirRollupsHaveExpired() {
    Selector rule = SELECTORS.getFirst();
    set(rule, DAY, Optional.of(HOURLY));
    run(2 * DAY);
    set(rule, Policy.FOREVER, Optional.empty());
    assertThat(closedBefore("a")).isEqualTo((NOW - DAY) * 1_000_000);
    set(rule, DAY, Optional.of(RollupPeriods.NONE));
    run(2 * DAY);
    set(rule, Policy.FOREVER, Optional.empty());
    assertThat(closedBefore("a")).isEqualTo(Cutoffs.NEVER);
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
