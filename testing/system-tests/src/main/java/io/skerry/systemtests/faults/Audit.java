package io.skerry.systemtests.faults;

import io.skerry.bench.Bench;
import io.skerry.bench.Report;
import io.skerry.bench.check.Verdict;
import io.skerry.bench.store.StoreClient;
import io.skerry.systemtests.harness.Background;
import io.skerry.systemtests.history.Event;
import io.skerry.systemtests.history.Expectation;
import io.skerry.systemtests.history.Findings;
import io.skerry.systemtests.history.History;
import io.skerry.systemtests.history.HistoryChecker;
import io.skerry.systemtests.history.Promise;
import io.skerry.systemtests.history.Recorder;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.stream.Collectors;

/**
 * The clients of a promise check: the recorder, and beside it a bulk load with moves that makes the
 * cluster flush, trim and compact. Neither retries, so that every refusal can be checked.
 */
final class Audit {
  static final int WRITERS = 8;

  private final Archive archive;
  private final Bench bench;
  private final Future<Report> load;
  private final Recorder recorder;

  interface Epilogue {
    void run() throws IOException, InterruptedException;
  }

  Audit(List<URI> urls, String loadOptions, long seed) throws IOException, InterruptedException {
    this(urls, loadOptions, seed, WRITERS);
  }

  Audit(List<URI> urls, String loadOptions, long seed, int writers)
      throws IOException, InterruptedException {
    String gateways = urls.stream().map(URI::toString).collect(Collectors.joining(","));
    String options = "--url " + gateways + " --no-flush --seed " + seed + " " + loadOptions;
    this.archive = new Archive(bench(options + " --duration 3s --check-threads 1"));
    this.bench = bench(options + " --duration 24h --no-retry");
    this.load = Background.call(bench::write);
    this.recorder = new Recorder(urls, System.getenv("SKERRY_TOKEN"), seed, writers);
  }

  /** Reads all that the stopped clients wrote from a cluster that was restored from the store. */
  void checkRestored(StoreClient restored) throws IOException, InterruptedException {
    recorder.readAll(Promise.RESTORABLE, restored);
    Verdict verdict = bench.check(restored);
    System.out.println("restored: " + verdict.text());
    History history = recorder.history();
    history.add(
        new Event.Ruling(history.now(), Promise.RESTORABLE, verdict.passed(), verdict.text()));
  }

  private static Bench bench(String options) throws IOException {
    return Bench.of(options.split("\\s+", -1));
  }

  /** How the bulk load's writes have been answered so far. */
  Map<String, Long> loadStatuses() {
    return bench.tally().statuses();
  }

  Recorder recorder() {
    return recorder;
  }

  /** Stops the clients, checks everything, prints the findings and returns whether all is well. */
  boolean finish(Path historyFile) throws IOException, InterruptedException, ExecutionException {
    return finish(historyFile, () -> {});
  }

  /** The same, with one more step once the clients have stopped and read everything. */
  boolean finish(Path historyFile, Epilogue epilogue)
      throws IOException, InterruptedException, ExecutionException {
    bench.stop();
    History history;
    try {
      history = recorder.finish();
    } finally {
      recorder.history().save(historyFile);
    }
    System.out.println(load.get().text());
    Verdict verdict = bench.check();
    System.out.println(verdict.text());
    boolean archiveIntact = archive.finish();
    try {
      epilogue.run();
    } finally {
      history.save(historyFile);
    }
    HistoryChecker checker = new HistoryChecker(history);
    System.out.println(
        checker.describe(new Event.Fault("whole run", 0, history.now(), Expectation.OUTAGE)));
    Findings findings = checker.check();
    System.out.println(findings.text());
    return archiveIntact && verdict.passed() && verdict.points() > 0 && findings.broken().isEmpty();
  }
}
