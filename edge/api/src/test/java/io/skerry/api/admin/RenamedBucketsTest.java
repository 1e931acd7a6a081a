package io.skerry.api.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.series.Condition;
import io.skerry.series.Matcher;
import io.skerry.series.retention.Policy;
import io.skerry.series.retention.Selector;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RenamedBucketsTest {
  private static final Matcher GRID = Matcher.equal("db", "grid");
  private static final Matcher RAW = Matcher.equal("rp", "raw");
  private static final Matcher OLD = Matcher.equal("db", "grid/raw");
  private static final Matcher PMU = Matcher.metric("pmu");
  private static final Matcher FAST = Matcher.equal("kind", "fast");

  @Test
  void theNewNameGetsTheLongerPeriodsOfTheOld() {
    assertThat(added(100, rule(1, GRID))).containsExactly(rule(100, GRID, RAW));
    assertThat(added(100, rule(200, OLD))).containsExactly(rule(200, GRID, RAW));
    assertThat(added(100, rule(200, OLD, PMU))).containsExactly(rule(200, GRID, RAW, PMU));
    assertThat(added(100, rule(1, GRID), rule(7, OLD))).containsExactly(rule(7, GRID, RAW));
  }

  @Test
  void theDefaultIsCopiedOnlyForSeriesThatAShorterRuleWouldTake() {
    assertThat(added(100, rule(1, GRID, PMU))).containsExactly(rule(100, GRID, RAW, PMU));
    assertThat(added(100, rule(1, GRID, PMU), rule(2, GRID))).containsExactly(rule(100, GRID, RAW));
    assertThat(added(200, rule(1, GRID, PMU), rule(100, GRID, RAW, PMU))).isEmpty();
  }

  @Test
  void nothingIsShortenedOrOverruled() {
    assertThat(added(100, rule(1, PMU))).isEmpty();
    assertThat(added(100, rule(1, OLD))).isEmpty();
    assertThat(added(100, rule(200, GRID))).isEmpty();
    assertThat(added(100, rule(1, GRID), rule(7, GRID, RAW))).isEmpty();
  }

  @Test
  void aPeriodBelowTheDefaultIsCopiedOnlyForSeriesThatAShorterRuleWouldTake() {
    assertThat(added(100, rule(30, OLD), rule(1, GRID, FAST)))
        .containsExactly(rule(30, GRID, RAW, FAST));
    assertThat(added(100, rule(30, OLD, PMU), rule(1, FAST)))
        .containsExactly(rule(30, GRID, RAW, PMU, FAST));
    assertThat(added(100, rule(30, OLD, Matcher.equal("kind", "slow")), rule(1, FAST))).isEmpty();
  }

  @Test
  void eachBucketGetsOneRuleIfExactOnesWouldNotFit() {
    List<String> buckets = IntStream.range(0, 8).mapToObj(n -> "grid/r" + n).toList();
    Policy policy =
        new Policy(
            100,
            IntStream.range(0, 8)
                .mapToObj(n -> rule(1, GRID, Matcher.equal("kind", "k" + n)))
                .toList());
    assertThat(RenamedBuckets.rulesFor(buckets.subList(0, 6), policy)).hasSize(48);
    assertThat(RenamedBuckets.rulesFor(buckets, policy))
        .isEqualTo(
            IntStream.range(0, 8)
                .mapToObj(n -> rule(100, GRID, Matcher.equal("rp", "r" + n)))
                .toList());
  }

  @Test
  void everySeriesKeepsThePeriodsOfBothNamesAndASecondStartAddsNothing() {
    Random random = new Random(1);
    List<Matcher> tags = Stream.of("a", "b", "c").map(tag -> Matcher.equal(tag, "1")).toList();
    for (int round = 0; round < 2000; round++) {
      Policy policy = new Policy(1 + random.nextInt(6), List.of());
      for (int n = random.nextInt(8); n > 0; n--) {
        List<Matcher> matchers = new ArrayList<>(subset(tags, random.nextInt(8)));
        matchers.addAll(subset(List.of(GRID, OLD), random.nextInt(matchers.isEmpty() ? 1 : 0, 3)));
        policy = policy.withRule(Selector.of(matchers), 1 + random.nextInt(6));
      }
      for (int n = random.nextBoolean() ? 55 : 0; n > 0; n--) {
        policy = policy.withRule(Selector.of(List.of(Matcher.equal("db", "other" + n))), 1);
      }
      Policy next = policy;
      for (Policy.Rule rule : RenamedBuckets.rulesFor(List.of("grid/raw"), policy)) {
        next = next.withRule(rule.selector(), rule.periodMillis());
      }
      assertThat(next.rules()).hasSizeLessThanOrEqualTo(Policy.RULES_MAX);
      assertThat(RenamedBuckets.rulesFor(List.of("grid/raw"), next)).isEmpty();
      for (int bits = 0; bits < 8; bits++) {
        List<Matcher> series = subset(tags, bits);
        assertThat(period(next, series, GRID, RAW))
            .as("%s under %s", series, policy)
            .isGreaterThanOrEqualTo(period(policy, series, OLD))
            .isGreaterThanOrEqualTo(period(policy, series, GRID, RAW));
      }
    }
  }

  private static List<Matcher> subset(List<Matcher> all, int bits) {
    return all.stream().filter(each -> (bits >> all.indexOf(each) & 1) == 1).toList();
  }

  private static long period(Policy policy, List<Matcher> tags, Matcher... name) {
    List<Condition> labels =
        Stream.concat(tags.stream(), Stream.of(name)).map(Condition::of).toList();
    return policy.rules().stream()
        .filter(rule -> labels.containsAll(rule.selector().conditions()))
        .mapToLong(Policy.Rule::periodMillis)
        .max()
        .orElse(policy.periodMillis());
  }

  private static List<Policy.Rule> added(long period, Policy.Rule... rules) {
    return RenamedBuckets.rulesFor(List.of("grid/raw"), new Policy(period, List.of(rules)));
  }

  private static Policy.Rule rule(long period, Matcher... matchers) {
    return new Policy.Rule(Selector.of(List.of(matchers)), period);
  }
}
