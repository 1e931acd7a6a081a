package io.skerry.cli.admin;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;

/** Prints a line on standard error every few seconds while some work runs. */
final class ProgressLines {
  private static final Duration INTERVAL = Duration.ofSeconds(2);

  interface Work<T> {
    T run() throws IOException;
  }

  private ProgressLines() {}

  static <T> T during(Work<T> work, Callable<String> progress) throws IOException {
    Thread reporter = Thread.ofPlatform().daemon().start(() -> report(progress));
    try {
      return work.run();
    } finally {
      reporter.interrupt();
    }
  }

  private static void report(Callable<String> progress) {
    while (true) {
      try {
        Thread.sleep(INTERVAL);
        System.err.println(progress.call());
      } catch (InterruptedException done) {
        return;
      } catch (Exception unknown) {
        System.err.println("waiting: " + unknown.getMessage());
      }
    }
  }
}
