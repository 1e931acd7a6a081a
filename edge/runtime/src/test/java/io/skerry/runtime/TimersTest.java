package io.skerry.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.env.Loop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class TimersTest {
  private record Known(long dueAfter, Runnable task, Loop.Timer timer) {}

  /** The clock overflows on the way, and some timers are cancelled twice or after their time. */
  @Test
  void runLikeASortedList() {
    var random = new Random(1);
    var timers = new Timers();
    long origin = Long.MAX_VALUE - 5_000;
    List<Known> all = new ArrayList<>();
    List<Known> waiting = new ArrayList<>();
    for (long now = 0; now < 10_000; now++) {
      for (int added = random.nextInt(4); added > 0; added--) {
        long dueAfter = now + random.nextInt(200);
        Runnable task = new ArrayList<>()::clear;
        all.add(new Known(dueAfter, task, timers.add(origin + dueAfter, task)));
        waiting.add(all.getLast());
      }
      if (!all.isEmpty()) {
        Known cancelled = all.get(all.size() - 1 - random.nextInt(Math.min(all.size(), 300)));
        cancelled.timer.cancel();
        waiting.remove(cancelled);
      }
      waiting.sort(Comparator.comparingLong(Known::dueAfter));
      while (!waiting.isEmpty() && waiting.getFirst().dueAfter < now) {
        assertThat(timers.takeDue(origin + now)).isSameAs(waiting.removeFirst().task);
      }
      assertThat(timers.takeDue(origin + now)).isNull();
      assertThat(timers.delayNanos(origin + now))
          .isEqualTo(waiting.isEmpty() ? Long.MAX_VALUE : waiting.getFirst().dueAfter - now);
    }
  }
}
