package io.skerry.promql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.promql.model.QueryException;
import io.skerry.promql.model.QueryMemory;
import io.skerry.promql.plan.Result;
import io.skerry.promql.syntax.QueryTimes;
import io.skerry.series.Labels;
import io.skerry.series.SeriesSnapshot;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class JoinTest {
  private static final QueryTimes HOURS = new QueryTimes(0, 7_200_000, 120_000);

  private final Random random = new Random(1);

  @Test
  void joinsInRegionsWithCarriedFiltersEqualPlainOnes() {
    int answered = 0;
    for (int round = 0; round < 60; round++) {
      TestStore store = churningAssets();
      List<SeriesSnapshot> together = store.shards(1, random);
      List<SeriesSnapshot> apart = store.shards(5, random);
      for (int query = 0; query < 60; query++) {
        String marked = wrapped(join(2));
        String text = marked.replace("$", "");
        List<Result.Series> plain;
        try {
          // No filter is carried through a unary plus.
          plain = answer(marked.replace("$", "+"), false, together);
        } catch (QueryException e) {
          assertThat(e.kind()).as(text).isEqualTo(QueryException.Kind.EXECUTION);
          continue;
        }
        try {
          Results.assertSame(answer(text, true, apart), plain, true, 1e-9);
        } catch (AssertionError | QueryException e) {
          throw new AssertionError(text, e);
        }
        answered += plain.isEmpty() ? 0 : 1;
      }
    }
    assertThat(answered).isGreaterThan(1000);
  }

  /** Walking every partner at every step of every series would take hours. */
  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void partnersThatCameAndWentTogetherCostAsMuchAsOne() {
    var times = new QueryTimes(0, 2_000 * 600_000L, 600_000);
    var store = new TestStore();
    for (int id = 0; id < 20_000; id++) {
      store.add(Labels.of("__name__", "p", "zone", "z", "id", "" + id), 0, 1);
      store.add(Labels.of("__name__", "m", "zone", "z", "id", "" + id), 1_200_000, 1);
    }
    store.add(Labels.of("__name__", "p", "zone", "z", "id", "later"), 1_800_000, 3);
    String text = "sum(last_over_time(m[100d]) * on (zone) group_left p)";

    Result sum =
        TestStore.run(text, times, true, store.shards(1, random), TestStore.budget()).result();

    assertThat(Results.series(sum).getFirst().values()).containsExactly(60_000);
    store.add(Labels.of("__name__", "m", "zone", "z", "id", "early"), 0, 1);
    assertThatThrownBy(
            () -> TestStore.run(text, times, true, store.shards(1, random), TestStore.budget()))
        .hasMessageContaining("found duplicate series");
  }

  @Test
  void aFilterReachesTheOtherSideOnlyWhereItCannotChangeTheAnswer() {
    assertThat(selectors("a{site='1',x='2'} * on (site) sum by (site) (rate(b[5m]))"))
        .containsExactlyInAnyOrder("a,1,2", "b,1");
    assertThat(selectors("a unless on (site) b{site='1'}")).containsExactly("a", "b,1");
    assertThat(selectors("a{site='1'} or b")).containsExactly("a,1", "b");
    assertThat(selectors("a{site='1'} * on (site) topk(1, b)")).containsOnly("a,1", "b");
    assertThat(selectors("a{replica='1'} * b")).containsOnly("a,1", "b");
  }

  @Test
  void aFleetIsJoinedInTheMemoryOfOneRegionsKeys() {
    var store = new TestStore();
    for (int id = 0; id < 20_000; id++) {
      Labels meter = Labels.of("zone", "z" + id / 50, "id", "m" + id);
      store.add(meter.with("__name__", "kw"), 0, 2);
      store.add(meter.with("__name__", "asset").with("tariff", "t" + id % 4), 0, 1);
    }
    String text = "sum by (tariff) (kw * on (id, zone) group_left (tariff) asset)";
    var times = new QueryTimes(0, 280_000, 1000);
    List<SeriesSnapshot> shards = store.shards(10, random);
    var memory = new QueryMemory(4 << 20);
    assertThat(
            Results.series(TestStore.run(text, times, true, shards, memory.newBudget()).result()))
        .hasSize(4)
        .allSatisfy(series -> assertThat(series.values()).hasSize(281).containsOnly(10_000));
  }

  @Test
  void aRegionRefusesWhatIsAmbiguous() {
    var store = new TestStore();
    store.add(Labels.of("__name__", "one", "zone", "x", "tariff", "t"), 0, 1);
    store.add(Labels.of("__name__", "two", "zone", "x", "tariff", "a"), 0, 1);
    store.add(Labels.of("__name__", "two", "zone", "x", "tariff", "b"), 0, 1);
    List<SeriesSnapshot> shards = store.shards(2, random);
    assertThatThrownBy(() -> answer("sum(one * on (zone) group_left two)", true, shards))
        .hasMessageContaining("duplicate series for the match group {zone=\"x\"} on the right");
    assertThatThrownBy(() -> answer("sum(two * on (zone) one)", true, shards))
        .hasMessageContaining("must be explicit");
    assertThatThrownBy(() -> answer("sum(two * on (zone) group_left (tariff) one)", true, shards))
        .hasMessageContaining("grouping labels must ensure unique matches");
  }

  /** Each device changes its other labels three times, and some have no zone. */
  private TestStore churningAssets() {
    var store = new TestStore();
    for (int id = 0; id < 12; id++) {
      Labels device = Labels.of("zone", pick("x", "y", "z", ""), "id", "" + id);
      for (String metric : List.of("a", "b", "c")) {
        for (int era = 0; era < 4; era++) {
          Labels labels =
              device
                  .with("__name__", metric)
                  .with("tariff", pick("", "day", "night"))
                  .with("build", pick("1", "2"));
          for (int minute = random.nextInt(30); minute < 24; minute += 2) {
            store.add(labels, (30L * era + minute) * 60_000, random.nextInt(4));
          }
        }
      }
    }
    return store;
  }

  private String join(int depth) {
    String matching =
        pick(" on (id, zone) ", " on (id, zone) ", " ignoring (tariff, build) ", " on (id) ");
    String operator =
        random.nextInt(3) == 0
            ? pick("and", "unless", "or") + pick(matching, " on (zone) ", " ")
            : pick("*", "-", ">=", "== bool")
                + matching
                + pick("", "group_left () ", "group_left (tariff) ", "group_right (tariff) ");
    return "($(" + side(depth - 1) + ") " + operator + "$(" + side(depth - 1) + "))";
  }

  private String side(int depth) {
    String filter = pick("", "", "", "{zone='x'}", "{zone!='y'}", "{id=~'1.*'}", "{tariff='day'}");
    String inner = depth > 0 && random.nextBoolean() ? join(depth) : pick("a", "b", "c") + filter;
    return random.nextInt(3) == 0 ? wrapped(inner) : inner;
  }

  private String wrapped(String inner) {
    return pick(
            "#",
            "(# > 1)",
            "(2 * #)",
            "abs(#)",
            "sum by (tariff) (#)",
            "max without (build, tariff) (#)",
            "topk by (zone) (2, #)",
            "topk(3, #)",
            "(# + scalar(count(c)))",
            "count_over_time(#[40m:2m])")
        .replace("#", inner);
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private static List<Result.Series> answer(
      String text, boolean pushDown, List<SeriesSnapshot> shards) {
    return Results.series(
        TestStore.run(text, HOURS, pushDown, shards, TestStore.budget()).result());
  }

  private static List<String> selectors(String text) {
    return TestStore.plan(text, HOURS, true, TestStore.budget()).fragments().stream()
        .map(it -> it.matchers().stream().map(m -> m.value()).collect(Collectors.joining(",")))
        .toList();
  }
}
