package io.skerry.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.bench.Bench;
import io.skerry.bench.Report;
import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.Background;
import io.skerry.systemtests.harness.LocalCluster;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;

/** Writes that run behind an operator's actions, which they must not notice. */
final class SteadyLoad {
  private final Bench bench;
  private final Future<Report> writing;

  SteadyLoad(LocalCluster cluster, String options) throws IOException, InterruptedException {
    bench = cluster.bench(options + " --shuffled --duration 20m --no-retry --no-flush");
    writing = Background.call(bench::write);
    Await.until("writes flow", () -> bench.tally().points() > 0);
  }

  /**
   * Prints how long an action took, and the longest wait of a write meanwhile. Returns the first,
   * in seconds.
   */
  double time(String action, Callable<?> steps) throws Exception {
    var worstWait = bench.tally().watchWorstWait();
    long began = System.nanoTime();
    steps.call();
    double seconds = (System.nanoTime() - began) / 1e9;
    // Writes that were held up are answered just after the action ends.
    Thread.sleep(1_000);
    bench.tally().unwatch(worstWait);
    System.out.printf(
        "%s: %.2f s, worst write wait %.0f ms%n", action, seconds, worstWait.get() / 1e3);
    return seconds;
  }

  /** Stops, and checks that no write failed and that every point reads back. */
  void finish() throws Exception {
    bench.stop();
    Report report = writing.get();
    System.out.println(report.text());
    assertThat(report.clientErrors()).as(report.text()).isZero();
    check();
  }

  @Override
  public String toString() {
    return writing.state() + ", answered with " + bench.tally().statuses();
  }

  void check() throws IOException, InterruptedException {
    var verdict = bench.check();
    assertThat(verdict.passed()).as(verdict.text()).isTrue();
    assertThat(verdict.points()).isPositive();
  }
}
