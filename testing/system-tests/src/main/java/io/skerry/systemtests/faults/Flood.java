package io.skerry.systemtests.faults;

import io.skerry.bench.Bench;
import io.skerry.bench.Report;
import io.skerry.bench.check.Verdict;
import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.Background;
import io.skerry.systemtests.harness.LocalCluster;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;

/** Writers that send as fast as they are answered, and never resend. */
final class Flood {
  private final String name;
  private final Bench bench;
  private final Future<Report> writing;

  /** Starts writing, with further options of {@code skerry bench}. */
  Flood(LocalCluster cluster, String name, String options) throws IOException {
    this.name = name;
    this.bench = cluster.bench("--no-retry --no-flush --duration 1h " + options);
    this.writing = Background.call(bench::write);
  }

  long answered(String status) {
    return bench.tally().statuses().getOrDefault(status, 0L);
  }

  /** Sends no more. Requests under way still get their answers. */
  void stop() {
    bench.stop();
  }

  /** Stops, and waits for every answer. */
  Report finish() throws InterruptedException, ExecutionException {
    stop();
    return writing.get();
  }

  /** Requires that every answer was one of these, and that what is stored agrees with each. */
  void check(List<String> allowed) throws InterruptedException, ExecutionException {
    Report report = finish();
    Await.until(
        "the " + name + " are read back",
        () -> {
          Verdict verdict = bench.check();
          System.out.printf("  the %s got %s; %s%n", name, report.statuses(), verdict.text());
          if (!verdict.passed()) {
            throw new AssertionError("WRONG ANSWER for the " + name + ": " + verdict.text());
          }
          return true;
        });
    if (!allowed.containsAll(report.statuses().keySet())) {
      throw new AssertionError(
          "the %s may get only %s, and got %s: %s"
              .formatted(name, allowed, report.statuses(), report.firstErrors()));
    }
  }
}
