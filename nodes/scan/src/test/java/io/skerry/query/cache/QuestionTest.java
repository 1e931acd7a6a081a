package io.skerry.query.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.promql.Query;
import io.skerry.promql.model.QueryException;
import io.skerry.promql.model.QueryMemory;
import io.skerry.promql.pipeline.Pipeline;
import io.skerry.promql.plan.PushDown;
import io.skerry.promql.syntax.QueryTimes;
import io.skerry.query.protocol.ReadTask;
import io.skerry.testkit.RandomPromql;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class QuestionTest {
  private final Random random = new Random(1);

  /** Stored results keep only those two, so a part of a task that they miss would be a bug. */
  @Test
  void theShapeAndTimesOfAPlainQuestionTellItsWholeFormula() {
    int compared = 0;
    for (int query = 0; query < 3_000; query++) {
      String text = new RandomPromql(random).query();
      long step = 20_000L + random.nextInt(60_000);
      long start = random.nextInt(600_000);
      List<Question> later = questionsOf(text, start + step * random.nextInt(5), step);
      for (Question one : questionsOf(text, start, step)) {
        for (Question other : later) {
          if (one.isPlain
              && other.isPlain
              && one.shape.equals(other.shape)
              && one.stepsAlsoOf(other).count() > 0) {
            assertThat(one.hasSameFormulaAs(other)).as(text).isTrue();
            compared++;
          }
        }
      }
    }
    assertThat(compared).isGreaterThan(1_000);
  }

  private List<Question> questionsOf(String text, long start, long step) {
    var times = new QueryTimes(start, start + step * random.nextInt(20), step);
    var budget = new QueryMemory(1 << 30).newBudget();
    try {
      Query query =
          Query.plan(text, times, 100_000, new PushDown(true, List.of("site"), ""), budget);
      var task = ReadTask.Evaluate.of(query.fragments());
      return IntStream.range(0, task.isWorthCaching() ? task.pipelines().size() : 0)
          .mapToObj(fragment -> new Formula(task, fragment))
          .filter(formula -> !(formula.pipeline().output() instanceof Pipeline.KeptAsPartner))
          .map(Question::new)
          .toList();
    } catch (QueryException _) {
      return List.of();
    }
  }
}
