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
import org.junit.jupiter.api.Test;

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

  private static ReadTask.Evaluate sumOf(int selectors) {
    String text = String.join("+", Collections.nCopies(selectors, "m"));
    return ReadTask.Evaluate.of(
        Query.plan(text, QueryTimes.instant(0), 1, new QueryMemory(1 << 20).newBudget())
            .fragments());
  }
}
