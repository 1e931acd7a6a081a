package io.skerry.api.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.promql.Query;
import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.model.QueryMemory;
import io.skerry.promql.pipeline.Partial;
import io.skerry.promql.syntax.CalendarStep;
import io.skerry.promql.syntax.QueryTimes;
import io.skerry.query.protocol.Chunks;
import io.skerry.query.protocol.ReadTask;
import io.skerry.series.Labels;
import java.time.Period;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a short query makes a gateway build counts against the query's memory. */
class QueryChargesTest {
  private static final CalendarStep MONTH = new CalendarStep(Period.ofMonths(1), ZoneOffset.UTC);
  private static final QueryTimes CENTURIES = new QueryTimes(0, 9_000_000_000_000L, 0, MONTH);

  private final QueryBudget budget = new QueryMemory(16 << 20).newBudget();

  @Test
  void aPlanForEachRunOfEqualSteps() {
    assertThatThrownBy(() -> Query.plan(sumOf("a", 20), CENTURIES, 1, budget))
        .hasMessageContaining("8 MiB of memory");
  }

  @Test
  void planningEndsWithItsQuery() {
    budget.cancel();
    assertThatThrownBy(() -> Query.plan("1", CENTURIES, 1, budget))
        .hasMessageContaining("cancelled");
  }

  @Test
  void aMatcherThatIsCarriedToEachSelector() {
    String text = "a{m='%s'}+%s".formatted("x".repeat(50_000), sumOf("a", 200));

    assertThatThrownBy(() -> Query.plan(text, QueryTimes.instant(0), 1, budget))
        .hasMessageContaining("8 MiB of memory");
    Query query = Query.plan(text, QueryTimes.instant(0), 1, new QueryMemory(1 << 30).newBudget());
    assertThatThrownBy(() -> ReadTask.Evaluate.of(query.fragments()))
        .hasMessageContaining("limit of 8 MiB");
  }

  @Test
  void eachDistinctMetricName() {
    ByteWriter chunk = new ByteWriter();
    for (int series = 0; series < 1_000; series++) {
      Labels labels = Labels.of("__name__", "Ω".repeat(1_000) + series % 500, "id", "" + series);
      Chunks.writePartial(0, new Partial(labels, Partial.NO_NANOS, new double[1]), chunk);
    }
    budget.reserve(chunk.size());

    List<Partial> all =
        Chunks.readPartials(new ArrayList<>(List.of(chunk.slice())), 1, budget).getFirst();

    assertThat(all.get(500).labels().metric()).isSameAs(all.getFirst().labels().metric());
    assertThat(budget.reservedBytes()).isBetween(1_000_000L, 1_500_000L);
  }

  private static String sumOf(String term, int count) {
    return String.join("+", Collections.nCopies(count, term));
  }
}
