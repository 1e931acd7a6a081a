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
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.stream.Collectors;

/**
 * The clients of a promise check: the recorder, and beside it bulk loads with moves that make the
 * cluster flush, trim and compact. None retries, so that every refusal can be checked.
 */
final class Audit {
  static final int WRITERS = 8;

  private final Archive archive;
  private final List<Bulk> loads = new ArrayList<>();
  private final Recorder recorder;

  private record Bulk(Bench bench, Future<Report> writing) {}

  interface Epilogue {
    void run() throws IOException, InterruptedException;
  }

  /** Each load has its options of {@code skerry bench}. The first also makes the archive. */
  Audit(List<URI> urls, List<String> loadOptions, long seed, int writers)
      throws IOException, InterruptedException {
    String gateways = urls.stream().map(URI::toString).collect(Collectors.joining(","));
    String options = "--url " + gateways + " --no-flush --seed " + seed + " ";
    this.archive =
        new Archive(bench(options + loadOptions.getFirst() + " --duration 3s --check-threads 1"));
    for (String load : loadOptions) {
      Bench bench =
          bench(options + load + " --duration 24h --no-retry --name bulk" + System.nanoTime());
      loads.add(new Bulk(bench, Background.call(bench::write)));
    }
    this.recorder = new Recorder(urls, System.getenv("SKERRY_TOKEN"), seed, writers);
  }

  /** Reads all that the stopped clients wrote from a cluster that was restored from the store. */
  void checkRestored(StoreClient restored) throws IOException, InterruptedException {
    recorder.readAll(Promise.RESTORABLE, restored);
    History history = recorder.history();
    for (Bulk load : loads) {
      Verdict verdict = load.bench.check(restored);
      System.out.println("restored: " + verdict.text());
      history.add(
          new Event.Ruling(history.now(), Promise.RESTORABLE, verdict.passed(), verdict.text()));
    }
  }

  private static Bench bench(String options) throws IOException {
    return Bench.of(options.split("\\s+", -1));
  }

  /** How the bulk loads' writes have been answered so far. */
  Map<String, Long> loadStatuses() {
    Map<String, Long> all = new TreeMap<>();
    for (Bulk load : loads) {
      load.bench.tally().statuses().forEach((status, count) -> all.merge(status, count, Long::sum));
    }
    return all;
  }

  /** Runs an action, during which every write of the bulk loads must be acknowledged. */
  void refusingNothing(Scenario.Action action) throws Exception {
    Map<String, Long> before = loadStatuses();
    action.run();
    Map<String, Long> after = loadStatuses();
    before.remove("204");
    after.remove("204");
    if (!after.equals(before)) {
      throw new AssertionError("the bulk loads' failures rose from " + before + " to " + after);
    }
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
    loads.forEach(load -> load.bench.stop());
    History history;
    try {
      history = recorder.finish();
    } finally {
      recorder.history().save(historyFile);
    }
    boolean intact = true;
    for (Bulk load : loads) {
      System.out.println(load.writing.get().text());
      Verdict verdict = load.bench.check();
      System.out.println(verdict.text());
      intact &= verdict.passed() && verdict.points() > 0;
    }
    intact &= archive.finish();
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
    return intact && findings.broken().isEmpty();
  }
}
