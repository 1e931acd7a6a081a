package io.skerry.promql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.skerry.promql.plan.Result;
import io.skerry.promql.syntax.QueryTimes;
import io.skerry.series.Labels;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code count_values} writes its label on each series, and groups afterwards. */
class CountValuesTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void withoutDropsTheLabelThatWasWritten(boolean pushDown) {
    for (String grouping : List.of("(id, v) ('v', m)", "(id) ('__name__', m)")) {
      assertThat(answer("count_values without " + grouping, pushDown))
          .extracting(Result.Series::labels, series -> series.values()[0])
          .containsExactly(tuple(Labels.of("site", "s1"), 3.0));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aNameThatIsWrittenStaysThoughAFunctionDroppedTheOldOne(boolean pushDown) {
    assertThat(answer("count_values('__name__', abs(m))", pushDown))
        .extracting(series -> series.labels().metric(), series -> series.values()[0])
        .containsExactly(tuple("1", 1.0), tuple("2", 2.0));
  }

  private static List<Result.Series> answer(String query, boolean pushDown) {
    var store = new TestStore();
    for (int id = 1; id <= 3; id++) {
      store.add(Labels.of("__name__", "m", "id", "m" + id, "site", "s1"), 0, Math.min(id, 2));
    }
    var shards = store.shards(2, new Random(1));
    return Results.series(
        TestStore.run(query, QueryTimes.instant(0), pushDown, shards, TestStore.budget()).result());
  }
}
