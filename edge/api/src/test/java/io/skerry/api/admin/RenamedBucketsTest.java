package io.skerry.api.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.series.Matcher;
import io.skerry.series.retention.Policy;
import io.skerry.series.retention.Selector;
import java.util.List;
import org.junit.jupiter.api.Test;

class RenamedBucketsTest {
  private static final Matcher GRID = Matcher.equal("db", "grid");
  private static final Matcher RAW = Matcher.equal("rp", "raw");
  private static final Matcher OLD = Matcher.equal("db", "grid/raw");
  private static final Matcher PMU = Matcher.metric("pmu");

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

  private static List<Policy.Rule> added(long period, Policy.Rule... rules) {
    return RenamedBuckets.rulesFor("grid/raw", new Policy(period, List.of(rules))).toList();
  }

  private static Policy.Rule rule(long period, Matcher... matchers) {
    return new Policy.Rule(Selector.of(List.of(matchers)), period);
  }
}
