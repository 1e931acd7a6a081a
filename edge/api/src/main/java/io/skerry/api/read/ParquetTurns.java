package io.skerry.api.read;

import io.skerry.promql.model.QueryBudget;
import java.io.IOException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Parquet writers share a third of the query memory, and half of the cores. More would fail each
 * other, or keep so many pages waiting that collections hold up every request. So they wait.
 */
final class ParquetTurns {
  @FunctionalInterface
  interface Export {
    void run() throws IOException;
  }

  private static final long STOP_POLL_MILLIS = 200;

  /** However few the cores, so that a slow client or two do not stop the others. */
  private static final int TURNS_BY_CORES_MIN = 4;

  private final Semaphore turns;

  ParquetTurns(long queryMemoryBytes, int cores) {
    int byCores = Math.max(TURNS_BY_CORES_MIN, cores / 2);
    long count = Math.min(byCores, queryMemoryBytes / 3 / ParquetRows.WORKING_BYTES);
    turns = new Semaphore(Math.clamp(count, 1, ReadApi.EXPORTS_MAX), true);
  }

  /** Runs an export in its turn, unless its budget is stopped first. */
  void run(QueryBudget budget, Export export) throws IOException {
    try {
      while (!turns.tryAcquire(STOP_POLL_MILLIS, TimeUnit.MILLISECONDS)) {
        budget.check();
      }
    } catch (InterruptedException stopping) {
      Thread.currentThread().interrupt();
      throw new IOException(stopping);
    }
    try {
      export.run();
    } finally {
      turns.release();
    }
  }
}
