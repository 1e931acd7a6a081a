package io.skerry.api.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class StormPacerTest {
  private static final int FLEET = StormPacer.shapeOf("sum(power{site=~\"a.+\"}[1h])");

  private final Deque<Runnable> timers = new ArrayDeque<>();
  private final StormPacer pacer = new StormPacer(timers::add);
  private final List<Integer> started = new ArrayList<>();

  @Test
  void anotherQueryPassesAStormWhichStartsInOrderAtThePace() {
    storm(300);
    pacer.add(StormPacer.shapeOf("power{device=\"d1\"}"), () -> started.add(-1));
    assertThat(started).hasSize(StormPacer.UNPACED + 1).endsWith(-1);

    started.removeLast();
    while (!timers.isEmpty()) {
      int before = started.size();
      timers.remove().run();
      assertThat(started).hasSize(before + 1);
    }
    assertThat(started).isEqualTo(IntStream.range(0, 300).boxed().toList());
  }

  @Test
  void quickQueriesDoNotWaitForThePace() {
    storm(300);
    IntStream.range(0, 300).forEach(_ -> pacer.end(FLEET));
    assertThat(started).hasSize(300);
    storm(StormPacer.UNPACED);
    assertThat(started).hasSize(300 + StormPacer.UNPACED);
  }

  @Test
  void aCrowdedGatewayStartsThemAll() {
    storm(300);
    pacer.startAll();
    assertThat(started).hasSize(300);
  }

  private void storm(int count) {
    for (int query = 0; query < count; query++) {
      int number = query;
      String text = "sum(power{site=~\"s%d.*\"}[%dh])".formatted(query, query);
      pacer.add(StormPacer.shapeOf(text), () -> started.add(number));
    }
  }
}
