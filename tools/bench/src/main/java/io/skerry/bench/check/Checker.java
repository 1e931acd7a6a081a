package io.skerry.bench.check;

import io.skerry.bench.check.Verdict.Violation;
import io.skerry.bench.grid.Grid;
import io.skerry.bench.store.StoreClient;
import io.skerry.bench.store.StoreKind;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/** Reads a run back, several exports at a time, and compares every point with the ledger. */
public final class Checker {
  /** A read may fail while a store recovers. Only a wrong answer is a violation. */
  private static final int ATTEMPTS = 15;

  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private final StoreClient client;
  private final StoreKind store;
  private final Grid grid;
  private final byte[] outcomes;

  public Checker(StoreClient client, StoreKind store, Ledger ledger) {
    this(client, store, ledger, new Grid(ledger.workload()));
  }

  /** For a grid that has an earlier hour beside the ledger's batches. */
  public Checker(StoreClient client, StoreKind store, Ledger ledger, Grid grid) {
    this.client = client;
    this.store = store;
    this.grid = grid;
    this.outcomes = ledger.outcomes();
  }

  /** Checks {@code sampledSites} sites of each kind of device, or with 0 the whole grid. */
  public Verdict check(int threads, int sampledSites) throws IOException, InterruptedException {
    if (store == StoreKind.QUESTDB) {
      return countRows();
    }
    long start = System.nanoTime();
    ExecutorService pool = Executors.newFixedThreadPool(threads);
    try {
      List<Portion> portions =
          sampledSites == 0 ? Portion.everyZone(grid) : Portion.sampledSites(grid, sampledSites);
      List<Future<Verdict>> verdicts =
          portions.stream().map(portion -> pool.submit(() -> check(portion))).toList();
      Verdict total = new Verdict(0, Map.of(), List.of(), 0);
      for (Future<Verdict> verdict : verdicts) {
        total = total.plus(verdict.get(), (System.nanoTime() - start) / 1e9);
      }
      return total;
    } catch (ExecutionException e) {
      throw new IOException("could not read the points back: " + e.getCause(), e);
    } finally {
      pool.shutdownNow();
    }
  }

  private Verdict check(Portion portion) throws IOException, InterruptedException {
    for (int attempt = 1; ; attempt++) {
      var check = new ZoneCheck(grid, outcomes, store == StoreKind.VICTORIA_METRICS, portion);
      String path = "/api/v1/export?match%5B%5D=" + StoreClient.escape(portion.selector());
      try (ExportReader export = new ExportReader(client.download(path))) {
        return check.check(export);
      } catch (IOException e) {
        if (attempt == ATTEMPTS) {
          throw e;
        }
        Thread.sleep(RETRY_DELAY);
      }
    }
  }

  /** QuestDB has no export of this form, so it is held only to the number of its rows. */
  private Verdict countRows() throws IOException {
    long rows = 0;
    for (String table : List.of("meter", "substation")) {
      String sql =
          "select count() from %s where grid = '%s'".formatted(table, grid.workload().name());
      rows += StoreKind.sqlNumber(client, sql);
    }
    long points = rows * grid.workload().fields();
    long written =
        IntStream.range(0, outcomes.length)
            .filter(b -> (outcomes[b] & Ledger.WRITTEN) != 0)
            .count();
    long missing = written * grid.workload().pointsPerBatch() - points;
    return missing <= 0
        ? new Verdict(points, Map.of(), List.of(), 0)
        : new Verdict(points, Map.of(Violation.MISSING, missing), List.of("by row count"), 0);
  }
}
