package io.skerry.promql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.promql.model.QueryException;
import io.skerry.promql.plan.Lookbacks;
import io.skerry.promql.plan.PushDown;
import io.skerry.promql.plan.Result;
import io.skerry.promql.syntax.Parser;
import io.skerry.promql.syntax.QueryTimes;
import io.skerry.series.Labels;
import io.skerry.series.Matcher;
import io.skerry.series.SeriesSnapshot;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

class LookbacksTest {
  private static final long LONGEST = 400_000;
  private static final List<String> SELECTORS =
      List.of(
          "a",
          "b{zone='x'}",
          "{zone=~'x|y'}",
          "{le='1',zone!='y'}",
          "{id=~'1.*'}",
          "{__name__=~'a.*',zone=''}");

  @Property(tries = 200, seed = "1", shrinking = ShrinkingMode.OFF)
  void eachSeriesCountsAsIfItWentStaleAfterItsOwnLookback(@ForAll long seed) {
    var random = new Random(seed);
    var queries = new RandomQueries(random);
    List<Lookbacks.Rule> rules =
        Stream.generate(() -> SELECTORS.get(random.nextInt(SELECTORS.size())))
            .limit(random.nextInt(1, 5))
            .map(text -> rule(text, random.nextLong(1, LONGEST)))
            .toList();
    long otherwise = random.nextLong(1, LONGEST);
    TestStore store = queries.store();
    var marked =
        store.goingStaleAfter(labels -> periodOf(labels, rules, otherwise)).shards(1, random);
    var plain = store.shards(3, random);
    for (int round = 0; round < 10; round++) {
      String text = queries.query();
      QueryTimes times = queries.times();
      // A stale marker does not end an anchor.
      if (!text.contains("anchored") && !text.contains("smoothed")) {
        var expected = answer(text, times, Lookbacks.of(LONGEST), PushDown.NONE, marked);
        var pushDown = TestStore.BY_ZONE.withoutJoinsByKey();
        var actual = answer(text, times, new Lookbacks(otherwise, rules), pushDown, plain);
        assertThat(actual.isPresent()).as(text).isEqualTo(expected.isPresent());
        expected.ifPresent(series -> Results.assertSame(actual.orElseThrow(), series, true, 1e-9));
      }
    }
  }

  @Test
  void anchorsAndSmoothingReachAsFarAsEachSeriesLookback() {
    var store = new TestStore();
    for (String kind : List.of("meter", "feeder")) {
      store.add(Labels.of("__name__", "x", "kind", kind), 0, 0);
      store.add(Labels.of("__name__", "x", "kind", kind), 900_000, 90);
    }
    var shards = store.shards(1, new Random(1));
    var lookbacks = new Lookbacks(60_000, List.of(rule("{kind='meter'}", 1_200_000)));
    for (var each : List.of("x @ 450 smoothed == 45", "changes(x[1m] anchored @ 900) == 1")) {
      assertThat(
              answer(each, QueryTimes.instant(0), lookbacks, TestStore.BY_ZONE, shards)
                  .orElseThrow())
          .as(each)
          .extracting(series -> series.labels().get("kind"))
          .containsExactly("meter");
    }
  }

  @Test
  void aSelectorThatNamesItsMetricIsNotDividedByRulesOnNames() {
    var lookbacks =
        new Lookbacks(5, List.of(rule("{__name__=~'meter_.*'}", 20), rule("sub_mw", 1)));
    for (var each : List.of(rule("meter_kwh{site='a'}", 20), rule("sub_mw", 1), rule("up", 5))) {
      assertThat(lookbacks.divide(each.matchers(), "")).containsExactly(each);
    }
  }

  @Test
  void aPairIsNeverReadApartForARuleOnItsReplicaLabel() {
    var lookbacks =
        new Lookbacks(5, List.of(rule("{replica='a'}", 20), rule("up{replica!='b'}", 9)));
    assertThat(lookbacks.divide(List.of(Matcher.metric("up")), "replica"))
        .containsExactly(rule("up", 9));
  }

  @Test
  void rulesThatMultiplyAreRefused() {
    var rules = IntStream.range(0, 8).mapToObj(n -> rule("{a%d='1',b%<d='1'}".formatted(n), 9 + n));
    var lookbacks = new Lookbacks(5, rules.toList());
    assertThatThrownBy(() -> lookbacks.divide(List.of(), "")).hasMessageContaining("over 128");
  }

  private static Lookbacks.Rule rule(String selector, long millis) {
    return new Lookbacks.Rule(Parser.parseSelector(selector), millis);
  }

  private static long periodOf(Labels labels, List<Lookbacks.Rule> rules, long otherwise) {
    return rules.stream()
        .filter(rule -> rule.matchers().stream().allMatch(matcher -> matcher.matches(labels)))
        .mapToLong(Lookbacks.Rule::millis)
        .max()
        .orElse(otherwise);
  }

  private static Optional<List<Result.Series>> answer(
      String text,
      QueryTimes times,
      Lookbacks lookbacks,
      PushDown pushDown,
      List<SeriesSnapshot> shards) {
    try {
      var budget = TestStore.budget();
      var query = Query.planInSlices(text, times, lookbacks, pushDown, 1, budget);
      return Optional.of(Results.series(TestStore.run(query, shards, budget).result()));
    } catch (QueryException e) {
      assertThat(e.kind()).as("%s: %s", text, e).isEqualTo(QueryException.Kind.EXECUTION);
      return Optional.empty();
    }
  }
}
