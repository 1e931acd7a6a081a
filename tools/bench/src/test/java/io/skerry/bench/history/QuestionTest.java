package io.skerry.bench.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.bench.grid.History;
import io.skerry.bench.store.StoreKind;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class QuestionTest {
  private final Model model =
      new Model(new Loaded(new History(200, 20_000, 20_030, 1), 0), StoreKind.SKERRY);
  private final Loaded.Days days = model.loaded().lastYear();

  @Test
  void anAnswerFromBeforeACorrectionIsWrongOnItsDay() throws IOException {
    List<String> points = rightPoints();
    assertThat(wrongIn(points)).isZero();
    model.correct();
    assertThat(wrongIn(points)).isOne();
    assertThat(wrongIn(rightPoints())).isZero();
  }

  @Test
  void aMissingOrAnExtraStepIsWrong() throws IOException {
    List<String> points = rightPoints();
    assertThat(wrongIn(points.subList(1, points.size()))).isOne();
    points.add("[1,\"1\"]");
    assertThat(wrongIn(points)).isOne();
  }

  private List<String> rightPoints() {
    List<String> points = new ArrayList<>();
    for (double[] series : model.answer(Scope.FLEET, Measure.DAILY_POWER, 0, days).values()) {
      for (int step = 0; step < series.length; step++) {
        long seconds = days.startSeconds() + (step + 1) * History.DAY_SECONDS;
        points.add("[" + seconds + ",\"" + series[step] + "\"]");
      }
    }
    return points;
  }

  private long wrongIn(List<String> points) throws IOException {
    String json = "{\"data\":{\"result\":[{\"metric\":{},\"values\":" + points + "}]}}";
    Checks checks = new Checks();
    new Question.Graph("", Scope.FLEET, Measure.DAILY_POWER)
        .check(new ByteArrayInputStream(json.getBytes(UTF_8)), model, 0, days, checks);
    return checks.wrong;
  }
}
