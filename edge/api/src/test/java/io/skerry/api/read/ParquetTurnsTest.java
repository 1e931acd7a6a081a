package io.skerry.api.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.model.QueryException;
import io.skerry.promql.model.QueryMemory;
import java.io.IOException;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class ParquetTurnsTest {
  @ParameterizedTest(name = "{0} cores and memory for {1} writers run {2}")
  @CsvSource({"2, 300, 4", "16, 300, 8", "16, 9, 3", "16, 0, 1"})
  void onlySoManyRunAtOnceAndFailuresGiveTheirTurnsBack(int cores, long writers, int expected) {
    var turns = new ParquetTurns(writers * ParquetRows.WORKING_BYTES, cores);
    QueryBudget left = new QueryMemory(1 << 20).newBudget();
    left.cancel();

    // Each export begins another, until one has to wait, and finds that its client has left.
    for (int round = 0; round < 2; round++) {
      int[] running = {0};
      assertThatThrownBy(() -> nest(turns, left, running)).isInstanceOf(QueryException.class);
      assertThat(running[0]).isEqualTo(expected);
    }
  }

  private static void nest(ParquetTurns turns, QueryBudget budget, int[] running)
      throws IOException {
    turns.run(
        ExportPlacesTest.limits("only", 0),
        budget,
        () -> {
          running[0]++;
          nest(turns, budget, running);
        });
  }
}
