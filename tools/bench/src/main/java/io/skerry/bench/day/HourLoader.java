package io.skerry.bench.day;

import io.skerry.bench.answers.Feed;
import io.skerry.bench.answers.Selection;
import io.skerry.bench.answers.Selection.Label;
import io.skerry.bench.day.Catalogue.Panel;
import io.skerry.bench.day.ReadClient.Request;
import io.skerry.bench.grid.EarlierHour;
import io.skerry.bench.grid.Fleet;
import io.skerry.bench.grid.Grid;
import io.skerry.bench.store.ConnectionPool;
import io.skerry.bench.store.Store;
import io.skerry.bench.wire.Body;
import io.skerry.bench.wire.Encoder;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Brings a store to where it would be after an hour of the day. It writes each sender's {@link
 * EarlierHour} in that sender's protocol, has the store flush it, and opens each board once.
 */
final class HourLoader {
  private static final int WRITERS = 96;
  private static final int READERS = 8;
  private static final int POINTS_PER_REQUEST = 20_000;

  /** Neighbouring devices, from {@code first} up to but without {@code end}. */
  private record Piece(Agent agent, Grid grid, Fleet fleet, int first, int end) {}

  private final Map<Traffic, EarlierHour> hours = new HashMap<>();
  private final List<Piece> pieces = new ArrayList<>();
  private final Set<List<Panel>> openBoards = new LinkedHashSet<>();
  private long points;

  /** Plans an hour that ends now, for the boards that are open in the run's first minutes. */
  HourLoader(Plan plan, String name) {
    if (plan.cold()) {
      return;
    }
    long endMillis = System.currentTimeMillis() / 1000 * 1000;
    List<Traffic> all = Traffic.of(plan);
    all.forEach(traffic -> hours.put(traffic, EarlierHour.before(endMillis)));
    List<Feed> feeds =
        all.stream().map(t -> new Feed(t.grid(plan, name, endMillis, hourOf(t)), 0)).toList();
    var catalogue = new Catalogue(feeds, List.of(name));
    long lastNanos =
        Math.min(Boards.ATTENTION_SPAN.toNanos(), Duration.ofSeconds(plan.seconds()).toNanos());
    for (Boards.Engineer engineer : Boards.engineers(plan, 1)) {
      openBoards.add(Catalogue.board(engineer.watches(catalogue, 0)));
      for (long nanos : new long[] {0, lastNanos}) {
        for (Selection.Devices shown : engineer.watches(catalogue, nanos).devices()) {
          hourOf(all.get(feeds.indexOf(shown.feed())))
              .watch(
                  shown.fleet(), shown.fleet().site(shown.first()), engineer.label() == Label.ZONE);
        }
      }
    }
    for (int number = 0; number < plan.readersOfAllNodes(Boards.OF_THE_FLEET); number++) {
      openBoards.add(catalogue.fleetBoard(number));
    }
    for (int index = 0; index < all.size(); index++) {
      cut(all.get(index).agent(), feeds.get(index).grid());
    }
    Collections.shuffle(pieces, new Random(plan.seed()));
  }

  EarlierHour hourOf(Traffic traffic) {
    return hours.getOrDefault(traffic, EarlierHour.NONE);
  }

  long points() {
    return points;
  }

  private void cut(Agent agent, Grid grid) {
    for (Fleet fleet : grid.fleets()) {
      int first = 0;
      long size = 0;
      for (int end = 1; end <= fleet.devices(); end++) {
        size += (long) fleet.earlierPasses(end - 1) * grid.fields().size();
        if (size >= POINTS_PER_REQUEST || end == fleet.devices()) {
          pieces.add(new Piece(agent, grid, fleet, first, end));
          points += size;
          first = end;
          size = 0;
        }
      }
    }
  }

  void load(Store store, ConnectionPool proxy) throws IOException, InterruptedException {
    Queue<Piece> left = new ConcurrentLinkedQueue<>(pieces);
    Callable<Boolean> writer = () -> sendAll(left, proxy);
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Boolean> done : threads.invokeAll(Collections.nCopies(WRITERS, writer))) {
        done.get();
      }
    } catch (ExecutionException e) {
      throw new IOException("could not load the earlier hour: " + e.getCause(), e);
    }
    store.kind().flush(store.client());
  }

  /** The answers are checked, but not timed. */
  void openBoards(ReadClient client) {
    try (ExecutorService threads = Executors.newFixedThreadPool(READERS)) {
      for (List<Panel> board : openBoards) {
        threads.execute(
            () ->
                board.forEach(
                    panel -> client.send(Request.ofPanel(panel, 0, System.currentTimeMillis()))));
      }
    }
  }

  private static boolean sendAll(Queue<Piece> left, ConnectionPool proxy)
      throws IOException, InterruptedException {
    Map<Agent, Encoder> encoders = new HashMap<>();
    try {
      for (Piece piece = left.poll(); piece != null; piece = left.poll()) {
        Grid grid = piece.grid;
        Encoder encoder = encoders.computeIfAbsent(piece.agent, agent -> agent.plainEncoder(grid));
        Body body = encoder.encodeEarlierHour(piece.fleet, piece.first, piece.end);
        proxy.postUntilStored(piece.agent.path, piece.agent.headers(encoder), body);
      }
      return true;
    } finally {
      // After a failure, the other writers stop too.
      left.clear();
    }
  }
}
