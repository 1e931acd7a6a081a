package io.skerry.api.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.promql.Query;
import io.skerry.promql.model.QueryMemory;
import io.skerry.promql.syntax.QueryTimes;
import io.skerry.query.protocol.ReadTask;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A storage node can tell from a task which of its scans are of counters. */
final class CounterReadsTest {
  @ParameterizedTest
  @CsvSource({
    "sum(rate(m[5m])), true",
    "increase(m[5m]), true",
    "irate(m[5m]), true",
    "resets(m[5m]), true",
    "m, false",
    "m[5m], false",
    "delta(m[5m]), false",
    "min_over_time(m[5m]), false"
  })
  void onlyFunctionsThatLookForResetsAskForCounters(String text, boolean ofCounters) {
    Query query = Query.plan(text, QueryTimes.instant(0), 1, new QueryMemory(1 << 20).newBudget());
    ReadTask task =
        ReadTask.CODEC.decode(ReadTask.CODEC.encode(ReadTask.Evaluate.of(query.fragments())));

    assertThat(task.selections())
        .map(each -> each.withMatchers(each.matchers()).ofCounters())
        .containsExactly(ofCounters);
  }
}
