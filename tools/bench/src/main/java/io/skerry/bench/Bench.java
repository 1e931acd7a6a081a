package io.skerry.bench;

import io.skerry.bench.check.Checker;
import io.skerry.bench.check.Ledger;
import io.skerry.bench.check.Verdict;
import io.skerry.bench.grid.Grid;
import io.skerry.bench.load.Mover;
import io.skerry.bench.load.Pacer;
import io.skerry.bench.load.Querier;
import io.skerry.bench.load.Schedule;
import io.skerry.bench.load.Tally;
import io.skerry.bench.load.Tempo;
import io.skerry.bench.load.Trace;
import io.skerry.bench.load.Writer;
import io.skerry.bench.store.FileMeter;
import io.skerry.bench.store.HealthChecks;
import io.skerry.bench.store.ProcessMeter;
import io.skerry.bench.store.Store;
import io.skerry.bench.store.StoreClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;

/**
 * One run of the load generator: {@link #write}, then {@link #check} as often as wanted.
 *
 * {@snippet :
 * Bench bench = Bench.of("--url", url, "--series", "1M", "--rate", "500k", "--duration", "5m");
 * Report report = bench.write();
 * Verdict verdict = bench.check();
 * }
 */
public final class Bench {
  private static final int PROGRESS_SECONDS = 5;

  private final BenchOptions options;
  private final Ledger ledger;
  private final Grid grid;
  private final StoreClient client;
  private final ProcessMeter meter;
  private final FileMeter files;
  private volatile Tally tally = new Tally();
  private volatile @Nullable Schedule running;
  private volatile boolean stopped;

  Bench(BenchOptions options, Ledger ledger) throws IOException {
    this.options = options;
    this.ledger = ledger;
    this.grid = new Grid(ledger.workload());
    Store store = options.store.open();
    this.client = store.client();
    this.meter = store.meter();
    this.files = store.files();
  }

  /** Prepares a run from the options of {@code skerry bench}. */
  public static Bench of(String... arguments) throws IOException {
    BenchOptions options = new BenchOptions();
    new CommandLine(options).setOverwrittenOptionsAllowed(true).parseArgs(arguments);
    return new Bench(options, new Ledger(options.workload()));
  }

  /**
   * Writes for the whole duration, then lets the store finish. A second call carries on with the
   * batches after the first call's.
   */
  public Report write() throws IOException, InterruptedException {
    stopped = false;
    var shared = new Writer.Shared(client, ledger, !options.noRetry);
    List<Writer> writers =
        IntStream.range(0, options.connections())
            .mapToObj(number -> new Writer(shared, options.newEncoder(grid), number))
            .toList();
    try {
      if (options.warmup.isPositive()) {
        runPhase(writers, options.warmup, Long.MAX_VALUE);
        // Copying the writers' buffers, of up to a gigabyte, out of the young generation stops
        // every writer. Here, between the phases, no request is waiting.
        System.gc();
      }
      return runPhase(writers, options.duration, options.points);
    } finally {
      writers.forEach(Writer::disconnect);
    }
  }

  /** Ends {@link #write} early, from another thread. Requests under way still complete. */
  public void stop() {
    stopped = true;
    Schedule schedule = running;
    if (schedule != null) {
      schedule.stop();
    }
  }

  /** Reads everything back and compares each point with what the store answered. */
  public Verdict check() throws IOException, InterruptedException {
    return check(client);
  }

  /** Checks through other URLs than were written to, as when an agent stands in between. */
  public Verdict check(StoreClient reader) throws IOException, InterruptedException {
    return new Checker(reader, options.store.kind, ledger)
        .check(options.checkThreads, options.checkSites);
  }

  /** Returns the live counts of the current phase. */
  public Tally tally() {
    return tally;
  }

  /** Counts the CPU time of one more process, such as a node that was started again. */
  public void watch(long pid, String role) {
    meter.watch(pid, role);
  }

  private Report runPhase(List<Writer> writers, Duration duration, long maxPoints)
      throws IOException, InterruptedException {
    tally = new Tally();
    Trace trace = options.trace == null ? null : tally.trace(options.trace);
    Mover mover = new Mover(client, tally, options.seed + options.shard, options.chosenTargets);
    Querier querier = new Querier(client, grid);
    files.takeCounts();
    meter.reset();
    double generatorCpuBefore = ProcessMeter.ownCpuSeconds();
    Tempo tempo = options.tempo(ledger.workload().pointsPerBatch());
    long start = System.nanoTime();
    Schedule schedule = new Schedule(ledger, tempo, start, duration, maxPoints);
    running = schedule;
    if (stopped) {
      schedule.stop();
    }
    long written;
    try (var _ = new Pacer(options.movesPerSecond, _ -> mover.moveOne());
        var _ = new Pacer(options.queriesPerSecond, querier::askOne)) {
      runWriters(writers, schedule, trace);
      written = System.nanoTime();
    } finally {
      schedule.stop();
    }
    double generatorCpu = ProcessMeter.ownCpuSeconds() - generatorCpuBefore;
    if (trace != null) {
      trace.save();
    }
    if (!options.noFlush) {
      options.store.kind.flush(client);
      meter.awaitIdle();
    }
    meter.sample();
    return new Report(
        tally.points(),
        tally.bytes(),
        (written - start) / 1e9,
        (System.nanoTime() - written) / 1e9,
        meter.cpuSecondsByRole(),
        meter.peakBytesByRole(),
        files.takeCounts(),
        generatorCpu,
        tally.waits(),
        tally.statuses(),
        tally.firstErrors(),
        schedule.unsent(),
        mover.result(),
        querier.result());
  }

  private void runWriters(List<Writer> writers, Schedule schedule, @Nullable Trace trace)
      throws IOException, InterruptedException {
    CompletableFuture<Void> all = Writer.startAll(writers, schedule, tally);
    try (var _ = checkHealth(writers)) {
      watch(all, writers, schedule, trace);
    }
  }

  private HealthChecks checkHealth(List<Writer> writers) {
    return new HealthChecks(
        options.healthChecks ? client.urls() : List.of(),
        (url, ready) -> {
          client.setReady(url, ready);
          writers.forEach(Writer::abortIfUnready);
        });
  }

  private void watch(
      CompletableFuture<Void> all, List<Writer> writers, Schedule schedule, @Nullable Trace trace)
      throws IOException, InterruptedException {
    for (int second = 1; !finishesWithinASecond(all); second++) {
      if (trace != null) {
        trace.save();
      }
      meter.sample();
      writers.forEach(writer -> writer.abortIfOverdue(schedule));
      if (options.progress && second % PROGRESS_SECONDS == 0) {
        System.err.printf(
            "%4d s  %,d points  p99 %.1f ms  %s%n",
            second, tally.points(), tally.waits().p99(), tally.statuses());
      }
    }
  }

  private static boolean finishesWithinASecond(CompletableFuture<Void> writers)
      throws InterruptedException {
    try {
      writers.get(1, TimeUnit.SECONDS);
      return true;
    } catch (TimeoutException stillWriting) {
      return false;
    } catch (ExecutionException e) {
      throw new IllegalStateException("a writer failed", e);
    }
  }
}
