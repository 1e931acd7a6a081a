package io.skerry.sim.promises;

import io.skerry.sim.history.History;
import io.skerry.sim.history.Write;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.LongStream;

/**
 * P8: a lasting fault holds up clients once, for 10 s at most. That may begin late, since a link
 * matters only once a move or an election puts work on it.
 *
 * @param heldReadNanos when each read was sent that failed, or took longer than {@link #WAIT}
 */
public record ClientsPauseOnce(List<Long> heldReadNanos) implements Promise {
  public static final Duration WAIT = Duration.ofSeconds(2);
  private static final Duration PAUSE = Duration.ofSeconds(10);

  @Override
  public void check(History history) {
    LongSummaryStatistics held =
        LongStream.concat(
                history.writes().stream()
                    .filter(write -> write.acknowledgedNanos() - write.sentNanos() > WAIT.toNanos())
                    .mapToLong(Write::sentNanos),
                heldReadNanos.stream().mapToLong(Long::longValue))
            .summaryStatistics();
    if (held.getCount() > 0 && held.getMax() - held.getMin() > PAUSE.minus(WAIT).toNanos()) {
      throw new Violation(
          this,
          "requests of both %d and %d ms were held up"
              .formatted(held.getMin() / 1_000_000, held.getMax() / 1_000_000));
    }
  }
}
