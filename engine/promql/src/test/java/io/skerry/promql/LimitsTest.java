package io.skerry.promql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.model.QueryException;
import io.skerry.promql.model.QueryMemory;
import io.skerry.promql.syntax.Parser;
import io.skerry.promql.syntax.QueryTimes;
import io.skerry.series.SeriesSnapshot;
import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class LimitsTest {
  private static final QueryTimes NOW = QueryTimes.instant(900_000);
  private final List<SeriesSnapshot> shards =
      new RandomQueries(new Random(1)).store().shards(2, new Random(1));

  @Test
  void mistakesGetAnErrorThatNamesTheCause() {
    refused("sum(a", "1:6: parse error: unexpected end of input");
    refused("a{zone=x}", "expected a quoted label value");
    refused("a{zone=~'\\d'}", "write \\\\ for a backslash");
    refused("a{zone=~'(?=x)'}", "error parsing regexp");
    refused("rate(a)", "expected type range vector, got instant vector");
    refused("rate(sum(a)[5m])", "a subquery is [range:step]");
    refused("rat(a[5m])", "unknown function with name \"rat\"");
    refused("a[5min]", "bad number or duration syntax");
    refused("{zone=~'.*'}", "at least one non-empty matcher");
    refused("rate(a[5m] anchored)", "not supported");
    refused("1 > 2", "BOOL");
    refused("sum_over_time(nope(a)[1ms:1h])", "unknown function");
  }

  @Test
  void oversizedQueriesAreRefusedBeforeTheyRun() {
    refused("(".repeat(20_000), "nested more than 100");
    refused("(".repeat(90) + "a" + ("+a".repeat(100) + ")").repeat(90), "nested more than 256");
    refused("a" + "+a".repeat(20_000), "nested more than 256");
    refused("a[" + "-".repeat(20_000) + "1]", "nested more than 100");
    refused(" ".repeat(70_000), "longer than");
    refused("sum_over_time(a[1y:1s])", "more than 1000000 steps");
    refused("a[999y]", "bad number or duration");
  }

  @Test
  void theDeepestQueriesFitOnASmallStack() throws Exception {
    for (String wrapper :
        List.of(
            "sort(X)",
            "sum(X)",
            "absent(X)",
            "vector(scalar(X))",
            "last_over_time(X[1m:])",
            "X or b")) {
      var task =
          new FutureTask<>(
              () -> {
                for (String text = "sum(a)"; ; text = wrapper.replace("X", text)) {
                  TestStore.run(text, NOW, true, shards, TestStore.budget());
                }
              });
      Thread.ofPlatform().stackSize(512 << 10).start(task);
      assertThatThrownBy(task::get).hasMessageContaining("nested more than");
    }
  }

  @Test
  void aValueThatDoublesWithEachCallRunsOutOfBudget() {
    String text = "label_join(".repeat(60) + "a" + ",'id','','id','id')".repeat(60);
    refused(text, "MiB of memory");
  }

  @Test
  void theExpressionsOfRelabelingAreChargedToTheQuery() {
    String text = "label_replace(".repeat(20) + "a" + ",'id','$1','id','(x{1000}){18}')".repeat(20);
    refused(text, "MiB of memory");
  }

  @Test
  void aSelectorThatIsTooLargeCanStillNameAStoredOne() {
    String text = "a{id=~`" + ".?\\Q\\E{1000}".repeat(12) + "`}";
    refused(text, "too large");
    assertThatThrownBy(() -> Parser.parseSelector(text)).hasMessageContaining("too large");
    assertThat(Parser.parseStoredSelector(text).getLast().matches("m1")).isTrue();
  }

  @Test
  void largeQueriesLeaveMemoryForSmallOnes() {
    var memory = new QueryMemory(64 << 20);
    memory.newBudget().reserve(30 << 20);
    assertThatThrownBy(() -> memory.newBudget().reserve(30 << 20))
        .hasMessageContaining("other queries");
    memory.newBudget().reserve(18 << 20);
    assertThat(
            Results.series(TestStore.run("sum(a)", NOW, true, shards, memory.newBudget()).result()))
        .hasSize(1);
  }

  @Test
  void aClosedBudgetStopsTheQuery() {
    QueryBudget budget = TestStore.budget();
    budget.close();
    assertThatThrownBy(() -> TestStore.run("sum(a)", NOW, true, shards, budget))
        .hasMessageContaining("cancelled");
  }

  private void refused(String text, String cause) {
    assertThatThrownBy(
            () -> TestStore.run(text, NOW, true, shards, new QueryMemory(8 << 20).newBudget()))
        .isInstanceOf(QueryException.class)
        .hasMessageContaining(cause);
  }
}
