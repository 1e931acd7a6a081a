package io.skerry.cli.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Has the collector look for flushed buffers at intervals, so that new ones reuse their memory. By
 * itself G1 looks only when the heap is nearly full, and then enlarges it, so a node with 100 MiB
 * in use would come to hold its whole heap. G1's own periodic collection runs only in an idle JVM.
 */
final class HeapSweeper {
  private static final String PERIOD_PROPERTY = "skerry.sweepHeapEvery";

  /** The JVM options that turn it on. Only under the first does a sweep let the node run on. */
  static final List<String> OPTIONS =
      List.of("-XX:+ExplicitGCInvokesConcurrent", "-D" + PERIOD_PROPERTY + "=PT60S");

  private HeapSweeper() {}

  static void startIfAsked() {
    String period = System.getProperty(PERIOD_PROPERTY);
    if (period != null) {
      long millis = Duration.parse(period).toMillis();
      // Nodes that started together would otherwise all sweep at once.
      long first = millis + ThreadLocalRandom.current().nextLong(millis);
      var _ =
          Executors.newSingleThreadScheduledExecutor(
                  Thread.ofPlatform().daemon().name("heap-sweeper").factory())
              .scheduleWithFixedDelay(System::gc, first, millis, MILLISECONDS);
    }
  }
}
