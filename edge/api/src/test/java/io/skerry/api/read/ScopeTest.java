package io.skerry.api.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.promql.Query;
import io.skerry.promql.model.QueryMemory;
import io.skerry.promql.syntax.QueryTimes;
import io.skerry.query.protocol.ReadTask;
import io.skerry.query.protocol.ReplicaFilters;
import io.skerry.series.Condition;
import io.skerry.series.Matcher;
import io.skerry.series.Selection;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ScopeTest {
  private static final ReplicaFilters REPLICAS = new ReplicaFilters("replica");

  private final Scope scope =
      new Scope(List.of(List.of(new Condition(Matcher.Type.EQUAL, "id", "x".repeat(60_000)))));

  @Test
  void isNotCopiedToMoreSelectorsThanATaskHolds() {
    assertThat(scope.narrow(sumOf(100), REPLICAS).filters()).hasSize(100);
    assertThat(scope.narrow(sumOf(100).filters())).hasSize(100);
    assertThatThrownBy(() -> scope.narrow(sumOf(200), REPLICAS))
        .hasMessageContaining("limit of 8 MiB");
    assertThatThrownBy(() -> scope.narrow(sumOf(200).filters()))
        .hasMessageContaining("limit of 8 MiB");
  }

  @Test
  void everyPartGivesCopiesIfAnyAlternativeNamesTheReplica() {
    var ofSite = List.of(new Condition(Matcher.Type.EQUAL, "site", "x"));
    var ofReplica = List.of(new Condition(Matcher.Type.EQUAL, "replica", "a"));
    for (var alternatives : List.of(List.of(ofSite, ofReplica), List.of(ofReplica, ofSite))) {
      ReadTask task = REPLICAS.translate(new Scope(alternatives).narrow(sumOf(1), REPLICAS));
      assertThat(task.selections()).hasSize(2).allMatch(Selection::namesReplica);
    }
  }

  @Test
  @Timeout(value = 20, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aLongFilterIsRefusedBeforeItIsDivided() {
    var scope = new Scope(List.of(unequal("a", 15), unequal("b", 10_000), unequal("c", 1)));
    assertThatThrownBy(() -> scope.narrow(sumOf(1), REPLICAS)).hasMessageContaining("too many");
  }

  @Test
  void shortConditionsCountAsWhatTheyTakeOnANode() {
    var scope = new Scope(List.of(unequal("a", 1000)));
    assertThat(scope.narrow(sumOf(100), REPLICAS).filters()).hasSize(100);
    assertThatThrownBy(() -> scope.narrow(sumOf(200), REPLICAS))
        .hasMessageContaining("limit of 8 MiB");
  }

  @Test
  void aFilterIsCompiledOnceForAllSelectors() {
    var selections = scope.narrow(sumOf(2), REPLICAS).selections();
    assertThat(selections.getFirst().matchers().getLast())
        .isSameAs(selections.getLast().matchers().getLast());
  }

  private static List<Condition> unequal(String prefix, int count) {
    return IntStream.range(0, count)
        .mapToObj(n -> new Condition(Matcher.Type.NOT_EQUAL, prefix + n, "x"))
        .toList();
  }

  private static ReadTask.Evaluate sumOf(int selectors) {
    String text = String.join("+", Collections.nCopies(selectors, "m"));
    return ReadTask.Evaluate.of(
        Query.plan(text, QueryTimes.instant(0), 1, new QueryMemory(1 << 20).newBudget())
            .fragments());
  }
}
