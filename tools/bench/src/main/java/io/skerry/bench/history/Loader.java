package io.skerry.bench.history;

import io.skerry.bench.grid.History;
import io.skerry.bench.grid.MeterDay;
import io.skerry.bench.store.ConnectionPool;
import io.skerry.bench.store.Store;
import io.skerry.bench.store.StoreKind;
import io.skerry.bench.wire.Body;
import io.skerry.bench.wire.HistoryFormat;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntConsumer;

/** Sends a history in the order in which it would have arrived, as fast as the store takes it. */
public final class Loader {
  private static final int WRITERS = 12;
  private static final int DAYS_A_REQUEST = 80;

  private final History history;
  private final Store store;
  private final ConnectionPool connections;
  private final HistoryFormat format;

  /** A meter's day, as it reads after so many corrections. */
  record Delivery(int meter, int day, int corrections) {}

  public Loader(History history, Store store, ConnectionPool connections) {
    this.history = history;
    this.store = store;
    this.connections = connections;
    this.format =
        store.kind() == StoreKind.SKERRY ? HistoryFormat.LINE_PROTOCOL : HistoryFormat.JSON_LINES;
  }

  /**
   * Returns the points sent, corrections included. Skerry would have flushed by age as the days
   * passed, so it is told to.
   */
  public long load(int flushDays, IntConsumer dayEnded) throws IOException, InterruptedException {
    Map<Integer, List<Delivery>> due = new HashMap<>();
    long points = 0;
    try (ExecutorService writers = Executors.newFixedThreadPool(WRITERS)) {
      for (int day = history.firstDay(); day < history.endDay() || !due.isEmpty(); day++) {
        if (day < history.endDay()) {
          schedule(day, due);
        }
        points += sendAll(due.getOrDefault(day, List.of()), writers);
        due.remove(day);
        if (store.kind() == StoreKind.SKERRY && day % flushDays == 0) {
          store.kind().flush(store.client());
        }
        dayEnded.accept(day);
      }
    }
    store.kind().flush(store.client());
    return points;
  }

  private void schedule(int day, Map<Integer, List<Delivery>> due) {
    for (int meter = 0; meter < history.meters(); meter++) {
      due.computeIfAbsent(history.sentOn(meter, day), _ -> new ArrayList<>())
          .add(new Delivery(meter, day, 0));
      if (history.isCorrected(meter, day)) {
        due.computeIfAbsent(history.correctedOn(meter, day), _ -> new ArrayList<>())
            .add(new Delivery(meter, day, 1));
      }
    }
  }

  private long sendAll(List<Delivery> all, ExecutorService writers)
      throws IOException, InterruptedException {
    List<Future<Long>> requests = new ArrayList<>();
    for (int from = 0; from < all.size(); from += DAYS_A_REQUEST) {
      List<Delivery> some = all.subList(from, Math.min(all.size(), from + DAYS_A_REQUEST));
      requests.add(writers.submit(() -> send(some)));
    }
    long points = 0;
    try {
      for (Future<Long> request : requests) {
        points += request.get();
      }
    } catch (ExecutionException e) {
      writers.shutdownNow();
      throw new IOException(e.getMessage(), e);
    }
    return points;
  }

  /** Sends one request until it is acknowledged, and returns its points. */
  long send(List<Delivery> deliveries) throws IOException, InterruptedException {
    Body body = new Body();
    MeterDay readings = new MeterDay(history);
    long rows = 0;
    for (Delivery delivery : deliveries) {
      readings.fill(delivery.meter, delivery.day, delivery.corrections);
      format.append(delivery.meter, history.site(delivery.meter), readings, body);
      rows += readings.count();
    }
    connections.postUntilStored(format.path, "", body);
    return rows * MeterDay.Quantity.values().length;
  }
}
