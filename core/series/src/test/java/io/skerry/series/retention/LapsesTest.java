package io.skerry.series.retention;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.series.Matcher;
import io.skerry.series.Selection;
import io.skerry.series.SeriesKey;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LapsesTest {
  private static final long HOUR = 3_600_000;
  private static final long DAY = 24 * HOUR;
  private static final long START = 1_800_000_000_000L;

  private static final List<Matcher> MATCHERS =
      List.of(
          Matcher.metric("pmu"),
          Matcher.equal("db", "billing"),
          Matcher.equal("db", ""),
          new Matcher(Matcher.Type.NOT_EQUAL, "db", "billing"),
          new Matcher(Matcher.Type.NOT_EQUAL, "site", ""),
          new Matcher(Matcher.Type.REGEX, "db", "billing|grid"),
          new Matcher(Matcher.Type.REGEX, "db", "grid|"),
          new Matcher(Matcher.Type.NOT_REGEX, "db", "billing|grid"),
          new Matcher(Matcher.Type.REGEX, "db", "bill.*"),
          new Matcher(Matcher.Type.REGEX, "site", "(?i)zürich-[0-9]+"),
          new Matcher(Matcher.Type.NOT_REGEX, "site", ".*rich.*|oslo"));

  private final List<SeriesKey> keys = keys();
  private ClusterSettings settings = ClusterSettings.NONE;

  private long wall = START;

  @Test
  void maskedFormerRulesCloseTheSameTimesAndGiveTheSameWarnings() {
    SplittableRandom random = new SplittableRandom(1);
    var hourly = new RollupPeriods(List.of(new RollupPeriods.Kept(HOUR, 700 * DAY)));
    int closed = 0;
    for (int round = 0; round < 100; round++) {
      Policy policy =
          Policy.KEEP_ALL.withPeriod(9 * DAY, random.nextBoolean() ? hourly : RollupPeriods.NONE);
      for (int rule = 0; rule < 3; rule++) {
        policy =
            policy.withRule(
                anySelector(random),
                random.nextLong(1, 20) * DAY,
                random.nextBoolean() ? hourly : RollupPeriods.NONE);
      }
      settings =
          settings.with(
              FormerRollups.SETTING,
              new FormerRollups(List.of(new FormerRollups.Former(List.of(policy), START))));
      var clear = new RolledUpTimes(settings);
      settings = FormerRollups.maskingRemovedRules(settings, "salt");
      assertThat(FormerRollups.maskingRemovedRules(settings, "another salt")).isSameAs(settings);
      assertThat(new String(settings.values().get(FormerRollups.SETTING.name()), ISO_8859_1))
          .doesNotContain("bill", "grid", "rich", "oslo");

      var masked = new RolledUpTimes(settings);
      for (SeriesKey key : keys) {
        for (long day = 0; day < 20; day++) {
          long nanos = (START - day * DAY - 1) * 1_000_000;
          boolean wasClosed = clear.byFormerRules(key).contains(nanos);
          assertThat(masked.byFormerRules(key).contains(nanos)).isEqualTo(wasClosed);
          closed += wasClosed ? 1 : 0;
        }
        Selection one =
            Selection.of(
                Stream.of("__name__", "db", "site")
                    .map(name -> Matcher.equal(name, key.toLabels().get(name)))
                    .toArray(Matcher[]::new));
        if (one.matchers().stream().noneMatch(Matcher::matchesEmpty)) {
          assertThat(masked.within(one)).isEqualTo(clear.within(one));
        }
      }
    }
    assertThat(closed).isGreaterThan(1_000);
  }

  @Test
  void storedValuesTellWhetherAPatternMeetsAMaskedRule() throws IOException {
    var hourly = new RollupPeriods(List.of(new RollupPeriods.Kept(HOUR, 700 * DAY)));
    Policy policy =
        Policy.KEEP_ALL.withRule(Selector.of(List.of(Matcher.equal("site", "oslo"))), DAY, hourly);
    var former = new FormerRollups(List.of(new FormerRollups.Former(List.of(policy), START)));
    var times =
        new RolledUpTimes(
            FormerRollups.maskingRemovedRules(
                settings.with(FormerRollups.SETTING, former), "salt"));
    Selection pattern = Selection.of(new Matcher(Matcher.Type.REGEX, "site", "o.*"));

    assertThat(times.mayBeMetBy(pattern, _ -> List.of("odda"))).isFalse();
    assertThat(times.mayBeMetBy(pattern, _ -> List.of())).isFalse();
    assertThat(times.mayBeMetBy(pattern, _ -> List.of("odda", "oslo"))).isTrue();
    Selection others = Selection.of(new Matcher(Matcher.Type.NOT_EQUAL, "site", "oslo"));
    assertThat(times.mayBeMetBy(others, _ -> List.of("odda"))).isFalse();
    assertThat(times.mayBeMetBy(Selection.of(Matcher.equal("db", "grid")), _ -> List.of()))
        .isTrue();
  }

  @Test
  void theRulesThatAnEarlierReleaseMaskedLeaveEverySeriesItsCutoff() {
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 300; round++) {
      Cutoffs clear = new Cutoffs(List.of(anyPolicy(random), anyPolicy(random)), START);
      List<Lapses.MaskedRule> rules = new ArrayList<>();
      List<Policy> bare = new ArrayList<>();
      for (Policy policy : clear.policies()) {
        for (Policy.Rule rule : policy.rules()) {
          var selector = AuditLine.MaskedSelector.of(rule.selector(), "salt");
          rules.add(new Lapses.MaskedRule(bare.size(), "salt", selector, rule.periodMillis()));
        }
        bare.add(new Policy(policy.periodMillis(), List.of()));
      }
      var lapse = new Lapses.Lapse(1, bare, START, rules);
      settings = settings.with(Lapses.SETTING, new Lapses(List.of(lapse)));
      assertThat(new String(settings.values().get(Lapses.SETTING.name()), ISO_8859_1))
          .doesNotContain("bill", "grid", "rich", "oslo");

      Cutoffs masked = settings.get(Lapses.SETTING).list().getFirst().cutoffs();
      assertThat(masked.latestNanos()).isEqualTo(clear.latestNanos());
      assertThat(masked.earliestNanos()).isEqualTo(clear.earliestNanos());
      assertThat(masked.namesMetrics()).isEqualTo(clear.namesMetrics());
      for (SeriesKey key : keys) {
        assertThat(masked.of(key))
            .as("%s under %s", key, clear.policies())
            .isEqualTo(clear.of(key));
        if (masked.of(key) != masked.ordinaryNanos() && !masked.singlesOutMetric(key.metric())) {
          assertThat(masked.singlesOutKey(key.bytes(), key.offset(), key.length())).isTrue();
          assertThat(masked.stepsPerKey()).isPositive();
        }
      }
    }
  }

  @Test
  void lapsesHideAllThatFilesCouldDropAndNothingElse() {
    for (int seed = 0; seed < 40; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      settings = ClusterSettings.NONE;
      long[] dropped = new long[keys.size()];
      Arrays.fill(dropped, Cutoffs.NEVER);
      for (int step = 0; step < 80; step++) {
        takeAnyStep(random);
        if (step == seed) {
          numberTheLapses();
        }
        Cutoffs purgeable = retention().purgeable();
        Cutoffs visible = retention().visible();
        List<Cutoffs> lapses =
            Lapses.inForce(settings).list().stream().map(Lapses.Lapse::cutoffs).toList();
        for (int at = 0; at < dropped.length; at++) {
          SeriesKey key = keys.get(at);
          dropped[at] = Math.max(dropped[at], purgeable.of(key));
          long lapsed = lapses.stream().mapToLong(each -> each.of(key)).max().orElse(Cutoffs.NEVER);
          String where = "seed %d, step %d, %s".formatted(seed, step, key);
          assertThat(Math.max(lapsed, purgeable.of(key))).as(where).isEqualTo(dropped[at]);
          if (visible.of(key) < dropped[at]) {
            assertThat(warns(dropped[at] - 1)).as(where).isTrue();
          }
        }
      }
    }
  }

  @Test
  void aPurgeAloneBringsNoWarning() {
    Selector removed = Selector.of(List.of(Matcher.equal("db", "billing")));
    Selector kept = Selector.of(List.of(Matcher.equal("db", "grid")));
    change(new Policy(DAY, List.of()).withRule(removed, 9 * DAY).withRule(kept, 9 * DAY));
    run(2 * DAY);
    change(retention().policy().withoutRule(removed));
    settings = RetentionGaps.withoutRemovedRules(settings, wall);
    assertThat(warns((wall - 5 * DAY) * 1_000_000)).isFalse();
  }

  @Test
  void aPurgeLeavesNoValueOfARemovedRuleInTheSettings() {
    Selector removed = Selector.of(List.of(Matcher.equal("db", "billing")));
    for (boolean numbered : new boolean[] {true, false}) {
      for (long period : new long[] {HOUR, 9 * DAY}) {

        change(new Policy(DAY, List.of()).withRule(removed, period));
        run(2 * DAY);
        change(retention().policy().withoutRule(removed));
        if (numbered) {
          numberTheLapses();
        }
        settings = RetentionGaps.withoutRemovedRules(settings, wall);
        Deletes deletes = settings.get(Deletes.SETTING);
        settings =
            settings.with(Deletes.SETTING, deletes.reached(deletes.lastId(), deletes.lastId()));
        assertThat(settings.values().values())
            .noneMatch(coded -> new String(coded, ISO_8859_1).contains("billing"));
      }
    }
  }

  @Test
  void undoingAMistakeWithinTheGraceDeletesNothing() {
    change(new Policy(9 * DAY, List.of()));
    run(2 * DAY);
    change(new Policy(DAY, List.of()));
    run(HOUR);
    change(new Policy(9 * DAY, List.of()));
    assertThat(settings.get(Deletes.SETTING).list()).isEmpty();
  }

  /** Stores them as 0.6.0 did. */
  private void numberTheLapses() {
    List<Lapses.Lapse> numbered = new ArrayList<>();
    for (Lapses.Lapse lapse : Lapses.inForce(settings).list()) {
      numbered.add(new Lapses.Lapse(numbered.size() + 1, lapse.policies(), lapse.clockMillis()));
    }
    settings =
        settings.with(Deletes.SETTING, Deletes.NONE).with(Lapses.SETTING, new Lapses(numbered));
  }

  private void takeAnyStep(SplittableRandom random) {
    Policy policy = retention().policy();
    switch (random.nextInt(9)) {
      case 0 -> change(policy.withPeriod(anyPeriod(random)));
      case 1 -> change(policy.withRule(anySelector(random), anyPeriod(random)));
      case 2 ->
          policy.rules().stream()
              .findFirst()
              .ifPresent(rule -> change(policy.withoutRule(rule.selector())));
      case 3 -> settings = RetentionGaps.withoutRemovedRules(settings, wall);
      case 4 -> wall -= random.nextLong(5 * DAY);
      default -> run(random.nextLong(1, 30) * HOUR);
    }
  }

  private boolean warns(long nanos) {
    return RetentionGaps.of(settings).warningFor(nanos, nanos).isPresent();
  }

  private Retention retention() {
    return settings.get(Retention.SETTING);
  }

  private void change(Policy policy) {
    Retention next = RetentionChange.NONE.applyTo(retention().withPolicy(policy), wall);
    settings = RetentionGaps.withRetention(settings, next, wall);
  }

  private void run(long millis) {
    wall += millis;
    settings = RetentionGaps.withRetention(settings, retention().advance(millis, wall), wall);
  }

  private static Policy anyPolicy(SplittableRandom random) {
    Policy policy = new Policy(anyPeriod(random), List.of());
    for (int rules = random.nextInt(4); rules > 0; rules--) {
      policy = policy.withRule(anySelector(random), anyPeriod(random));
    }
    return policy;
  }

  private static Selector anySelector(SplittableRandom random) {
    return Selector.of(
        random.ints(random.nextInt(1, 3), 0, MATCHERS.size()).mapToObj(MATCHERS::get).toList());
  }

  private static long anyPeriod(SplittableRandom random) {
    return random.nextInt(8) == 0 ? Policy.FOREVER : random.nextLong(1, 20) * DAY;
  }

  private static List<SeriesKey> keys() {
    List<SeriesKey> keys = new ArrayList<>();
    for (String metric : List.of("pmu", "meter")) {
      for (String db : List.of("", "billing", "bills", "grid")) {
        for (String site : List.of("", "oslo", "ZÜRICH-7", "zürich-")) {
          byte[] key = (label("db", db) + label("site", site)).getBytes(UTF_8);
          keys.add(new SeriesKey().set(metric, key, 0, key.length));
        }
      }
    }
    return keys;
  }

  private static String label(String name, String value) {
    return value.isEmpty()
        ? ""
        : (char) name.length() + name + (char) value.getBytes(UTF_8).length + value;
  }
}
