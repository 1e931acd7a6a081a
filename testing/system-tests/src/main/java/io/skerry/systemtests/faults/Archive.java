package io.skerry.systemtests.faults;

import io.skerry.bench.Bench;
import io.skerry.bench.check.Verdict;
import io.skerry.systemtests.harness.Background;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;

/**
 * Points written before the faults, and exported again and again during them. These exports last
 * long enough for nodes to die half way, and one that broke off must never look complete.
 */
final class Archive {
  private static final Duration REST = Duration.ofMillis(500);

  private final Bench bench;
  private final Future<Boolean> reading;
  private volatile boolean finishing;

  Archive(Bench bench) throws IOException, InterruptedException {
    this.bench = bench;
    bench.write();
    this.reading = Background.call(this::keepReading);
  }

  private boolean keepReading() throws InterruptedException {
    int complete = 0;
    while (!finishing) {
      try {
        Verdict verdict = bench.check();
        if (!verdict.passed()) {
          System.out.println("  an export of the archive was wrong: " + verdict.text());
          return false;
        }
        complete++;
      } catch (IOException outage) {
        // A fault may cost an answer.
      }
      Thread.sleep(REST);
    }
    System.out.printf("archive    read back whole %d times%n", complete);
    return complete > 0;
  }

  /** Stops reading, and returns whether every complete export was right. */
  boolean finish() throws InterruptedException, ExecutionException {
    finishing = true;
    return reading.get();
  }
}
