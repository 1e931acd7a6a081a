package io.skerry.systemtests.harness;

import java.io.IOException;
import java.time.Duration;

/** Polls for a state that a cluster should reach. */
public final class Await {
  /** Generous, since tests share small machines. Promised times are checked where they apply. */
  private static final Duration LIMIT = Duration.ofMinutes(2);

  private static final Duration PERIOD = Duration.ofMillis(100);

  /** A state. Failing to find out counts as not there yet. */
  public interface Condition {
    boolean holds() throws IOException, InterruptedException;
  }

  private Await() {}

  public static void until(String state, Condition condition) throws InterruptedException {
    long deadline = System.nanoTime() + LIMIT.toNanos();
    IOException lastFailure = null;
    while (System.nanoTime() < deadline) {
      try {
        if (condition.holds()) {
          return;
        }
      } catch (IOException e) {
        lastFailure = e;
      }
      Thread.sleep(PERIOD);
    }
    throw new AssertionError("waited " + LIMIT.toSeconds() + " s until " + state, lastFailure);
  }
}
