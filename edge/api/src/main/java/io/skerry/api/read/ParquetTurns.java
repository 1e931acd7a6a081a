package io.skerry.api.read;

import io.skerry.promql.model.QueryBudget;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Parquet writers share a third of the query memory, and half of the cores. More would fail each
 * other, or keep so many pages waiting that collections hold up every request. So they wait.
 */
final class ParquetTurns {
  @FunctionalInterface
  interface Export {
    void run() throws IOException;
  }

  private static final class Waiter {
    final ReadLimits limits;
    boolean hasTurn;

    Waiter(ReadLimits limits) {
      this.limits = limits;
    }
  }

  private static final long STOP_POLL_MILLIS = 200;

  /** However few the cores, so that a slow client or two do not stop the others. */
  private static final int TURNS_BY_CORES_MIN = 4;

  private final ExportPlaces turns;
  private final Deque<Waiter> waiting = new ArrayDeque<>();

  ParquetTurns(long queryMemoryBytes, int cores) {
    int byCores = Math.max(TURNS_BY_CORES_MIN, cores / 2);
    long count = Math.min(byCores, queryMemoryBytes / 3 / ParquetRows.WORKING_BYTES);
    turns = new ExportPlaces(Math.clamp(count, 1, ReadApi.EXPORTS_MAX), 0);
  }

  /** Runs an export in its turn, unless its budget is stopped first. */
  void run(ReadLimits limits, QueryBudget budget, Export export) throws IOException {
    var waiter = new Waiter(limits);
    try {
      await(waiter, budget);
      export.run();
    } finally {
      leave(waiter);
    }
  }

  private synchronized void await(Waiter waiter, QueryBudget budget) throws IOException {
    waiting.add(waiter);
    giveTurns();
    try {
      while (!waiter.hasTurn) {
        budget.check();
        wait(STOP_POLL_MILLIS);
      }
    } catch (InterruptedException stopping) {
      Thread.currentThread().interrupt();
      throw new IOException(stopping);
    }
  }

  private synchronized void leave(Waiter waiter) {
    waiting.remove(waiter);
    if (waiter.hasTurn) {
      turns.release(waiter.limits);
      giveTurns();
      notifyAll();
    }
  }

  /** In order of arrival, passing over those whose tokens may have no more. */
  private void giveTurns() {
    waiting.forEach(each -> each.hasTurn = turns.tryTake(each.limits));
    waiting.removeIf(each -> each.hasTurn);
  }
}
