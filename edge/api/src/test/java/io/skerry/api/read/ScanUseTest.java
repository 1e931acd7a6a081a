package io.skerry.api.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.promql.Query;
import io.skerry.promql.model.QueryMemory;
import io.skerry.promql.syntax.QueryTimes;
import io.skerry.query.protocol.ReadTask;
import io.skerry.series.Selection;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A storage node can tell from a task what each of its scans is used for. */
final class ScanUseTest {
  @ParameterizedTest
  @CsvSource({
    "sum(rate(m[5m])), COUNTERS",
    "increase(m[5m]), COUNTERS",
    "irate(m[5m]), COUNTERS",
    "resets(m[5m]), COUNTERS",
    "rate((m * 8)[5m:]), COUNTER_INSTANTS",
    "rate(sum(m * 8)[5m:]), COUNTER_INSTANTS",
    "resets(sum(max_over_time(m[1m]))[5m:]), COUNTER_WINDOWS",
    "rate(sum(count_over_time(m[1m]))[5m:]), SUMS",
    "rate(vector(1)[5m:]) + m, INSTANTS",
    "delta((m * 8)[5m:]), INSTANTS",
    "m, INSTANTS",
    "m[5m], POINTS",
    "delta(m[5m]), TRENDS",
    "min_over_time(m[5m]), MINIMA"
  })
  void theFunctionDecides(String text, Selection.Use use) {
    Query query = Query.plan(text, QueryTimes.instant(0), 1, new QueryMemory(1 << 20).newBudget());
    ReadTask task =
        ReadTask.CODEC.decode(
            Slice.of(ReadTask.CODEC.encode(ReadTask.Evaluate.of(query.fragments()))));

    assertThat(task.selections())
        .map(each -> each.withMatchers(each.matchers()).use())
        .containsExactly(use);
  }
}
