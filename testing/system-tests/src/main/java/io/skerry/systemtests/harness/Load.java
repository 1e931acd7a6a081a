package io.skerry.systemtests.harness;

import io.skerry.bench.Bench;
import io.skerry.bench.Report;
import io.skerry.bench.check.Verdict;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;

/** The writes of {@code skerry bench}, running beside a test. */
public final class Load {
  private final Bench bench;
  private final Future<Report> writing;

  private Load(Bench bench) {
    this.bench = bench;
    this.writing = Background.call(bench::write);
  }

  public static Load start(Bench bench) {
    return new Load(bench);
  }

  /** Writes that run behind an operator's actions, and must not notice. Returns once they flow. */
  public static Load steady(LocalCluster cluster, String options)
      throws IOException, InterruptedException {
    Load load = start(cluster.bench(options + " --shuffled --duration 20m --no-retry --no-flush"));
    Await.until("writes flow", () -> load.bench.tally().points() > 0);
    return load;
  }

  /** Writers that send as fast as they are answered, and never resend. */
  public static Load flood(LocalCluster cluster, String options) throws IOException {
    return start(cluster.bench("--no-retry --no-flush --duration 1h " + options));
  }

  public static Report writeFor(Bench bench, Duration duration)
      throws InterruptedException, ExecutionException {
    Load load = start(bench);
    Thread.sleep(duration);
    return load.finish();
  }

  /** Requires that some points were written, and that what is stored agrees with every answer. */
  public static void requireIntact(Bench bench) throws IOException, InterruptedException {
    if (readBack(bench).points() == 0) {
      throw new AssertionError("no point was read back");
    }
  }

  private static Verdict readBack(Bench bench) throws IOException, InterruptedException {
    Verdict verdict = bench.check();
    System.out.println(verdict.text());
    if (!verdict.passed()) {
      throw new AssertionError("WRONG ANSWER: " + verdict.text());
    }
    return verdict;
  }

  public long answered(String status) {
    return bench.tally().statuses().getOrDefault(status, 0L);
  }

  /**
   * Prints how long an action took, and the longest wait of a write meanwhile. Returns the first,
   * in seconds.
   */
  public double time(String action, Callable<?> steps) throws Exception {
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

  /** Sends no more. Requests under way still get their answers. */
  public void stop() {
    bench.stop();
  }

  /** Stops, and waits for every answer. */
  public Report finish() throws InterruptedException, ExecutionException {
    stop();
    return writing.get();
  }

  /** Stops, and requires that no write failed and that every point reads back. */
  public void finishWithoutErrors() throws IOException, InterruptedException, ExecutionException {
    Report report = finish();
    System.out.println(report.text());
    if (report.clientErrors() != 0) {
      throw new AssertionError(report.text());
    }
    check();
  }

  /**
   * Stops, and requires that every answer was one of these, and that what is stored agrees with
   * each. It waits for a cluster that cannot be read yet.
   */
  public void finishWithOnly(String writers, List<String> allowed)
      throws InterruptedException, ExecutionException {
    Report report = finish();
    System.out.printf("  the %s got %s%n", writers, report.statuses());
    Await.until("the " + writers + " are read back", () -> readBack(bench).passed());
    if (!allowed.containsAll(report.statuses().keySet())) {
      throw new AssertionError(
          "the %s may get only %s, and got %s: %s"
              .formatted(writers, allowed, report.statuses(), report.firstErrors()));
    }
  }

  public void check() throws IOException, InterruptedException {
    requireIntact(bench);
  }

  @Override
  public String toString() {
    return writing.state() + ", answered with " + bench.tally().statuses();
  }
}
