package io.skerry.bench.day;

import io.skerry.bench.load.Percentiles;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/**
 * What became of one class of request, by the second in which each fell due. A request that ends
 * late still counts where it began, so a backlog cannot slip out of the measured time.
 */
public final class Waits {
  /**
   * The requests that fell due in some seconds.
   *
   * @param waits of all writes, or of the reads that were answered
   * @param refused answers of 429 or 503
   * @param failed other errors, broken connections, and requests that could not even be sent
   * @param targetMillis the most that the p99 should be
   */
  public record Summary(
      String name, long due, Percentiles waits, long refused, long failed, int targetMillis) {
    public boolean meetsTarget() {
      return errors() == 0 && waits.p99() <= targetMillis;
    }

    long errors() {
      return refused + failed;
    }
  }

  private static final class Second {
    int[] waitMicros = new int[16];
    int waited;
    int due;
    int refused;
    int failed;
  }

  private final String name;
  private final int targetMillis;
  private final long startNanos;
  private final Second[] seconds;

  Waits(String name, int targetMillis, long startNanos, int seconds) {
    this.name = name;
    this.targetMillis = targetMillis;
    this.startNanos = startNanos;
    this.seconds = Stream.generate(Second::new).limit(seconds).toArray(Second[]::new);
  }

  /** Counts a request that has just ended, with its wait. */
  synchronized void waited(long dueNanos, int refusals, int failures) {
    addWait(count(dueNanos, refusals, failures), dueNanos);
  }

  private static void addWait(Second second, long sinceNanos) {
    if (second.waited == second.waitMicros.length) {
      second.waitMicros = Arrays.copyOf(second.waitMicros, 2 * second.waited);
    }
    second.waitMicros[second.waited++] =
        Math.clamp((System.nanoTime() - sinceNanos) / 1000, 0, Integer.MAX_VALUE);
  }

  /** Counts a read that has just ended. A quick error must not shorten the waits. */
  void read(long dueNanos, Outcome outcome) {
    read(dueNanos, dueNanos, outcome);
  }

  /** Counts a read whose turn came later than that of its group. */
  synchronized void read(long groupDueNanos, long dueNanos, Outcome outcome) {
    switch (outcome) {
      case ANSWERED -> addWait(count(groupDueNanos, 0, 0), dueNanos);
      case REFUSED -> count(groupDueNanos, 1, 0);
      case FAILED -> count(groupDueNanos, 0, 1);
    }
  }

  private Second count(long dueNanos, int refusals, int failures) {
    Second second =
        seconds[Math.clamp((dueNanos - startNanos) / 1_000_000_000, 0, seconds.length - 1)];
    second.due++;
    second.refused += refusals;
    second.failed += failures;
    return second;
  }

  Summary summary(int fromSecond, int toSecond) {
    return summary(IntStream.range(fromSecond, toSecond));
  }

  synchronized Summary summary(IntStream ofSeconds) {
    Histogram waits = new Histogram(3);
    long due = 0;
    long refused = 0;
    long failed = 0;
    for (Second second : ofSeconds.mapToObj(number -> seconds[number]).toList()) {
      Arrays.stream(second.waitMicros, 0, second.waited).forEach(waits::recordValue);
      due += second.due;
      refused += second.refused;
      failed += second.failed;
    }
    return new Summary(name, due, Percentiles.of(waits), refused, failed, targetMillis);
  }
}
