package io.skerry.bench.load;

import io.skerry.bench.grid.Fleet;
import io.skerry.bench.grid.Grid;
import io.skerry.bench.grid.Mix;
import io.skerry.bench.store.StoreClient;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;
import org.HdrHistogram.Histogram;

/** Asks what an alert rule would: each device's lowest recent voltage, at a random site. */
public final class Querier {
  /**
   * How the queries went.
   *
   * @param empty answers with no series, which would make the latency meaningless
   */
  public record Result(long failed, long empty, String firstFailure, Percentiles latency) {}

  private final StoreClient client;
  private final Grid grid;
  private final Fleet fleet;
  private final Histogram latencies = Percentiles.newHistogram();
  private final AtomicLong asked = new AtomicLong();
  private final AtomicLong failed = new AtomicLong();
  private final AtomicLong empty = new AtomicLong();
  private volatile String firstFailure = "";

  public Querier(StoreClient client, Grid grid) {
    this.client = client;
    this.grid = grid;
    this.fleet =
        grid.fleets().stream()
            .filter(candidate -> candidate.kind() == Fleet.Kind.FEEDER)
            .findFirst()
            .orElse(grid.fleets().getFirst());
  }

  /** Sends one query, and counts its latency from {@code dueNanos}. */
  public void askOne(long dueNanos) {
    int site = Mix.below(Mix.of(grid.workload().seed(), asked.getAndIncrement()), fleet.sites());
    String query =
        "min by (device) (min_over_time(%s_voltage{grid=\"%s\",site=\"%c%d\"}[1m]))"
            .formatted(
                fleet.kind().measurement(),
                grid.workload().name(),
                fleet.kind().letter(),
                grid.labelNumber(site));
    try {
      if (client
          .get("/api/v1/query?query=" + StoreClient.escape(query))
          .at("/data/result")
          .isEmpty()) {
        empty.incrementAndGet();
      }
      latencies.recordValue((System.nanoTime() - dueNanos) / 1000);
    } catch (IOException e) {
      if (failed.getAndIncrement() == 0) {
        firstFailure = String.valueOf(e.getMessage());
      }
    }
  }

  public Result result() {
    return new Result(failed.get(), empty.get(), firstFailure, Percentiles.of(latencies));
  }
}
