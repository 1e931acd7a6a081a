package io.skerry.bench.load;

import io.skerry.bench.store.StoreClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Moves random regions through the admin API, each to the other node that leads the fewest, or to
 * the one that the controller chooses.
 */
public final class Mover {
  private static final Duration PLACEMENT_LIFETIME = Duration.ofSeconds(5);

  /** Writes that a move held up may end a little after the move itself. */
  private static final Duration AFTERMATH = Duration.ofMillis(200);

  /**
   * How the moves went.
   *
   * @param pause the write pause that the store reports
   * @param worstWait for each move, the longest wait of any write that ended during it or just
   *     after
   */
  public record Result(
      long completed, long failed, String firstFailure, Percentiles pause, Percentiles worstWait) {}

  private record Move(String region, String target) {}

  private final StoreClient client;
  private final Tally writes;
  private final Random random;
  private final boolean controllerChooses;
  private final Histogram pauses = Percentiles.newHistogram();
  private final Histogram worstWaits = Percentiles.newHistogram();
  private final Map<String, String> leaders = new TreeMap<>();
  private final List<String> nodes = new ArrayList<>();
  private final Set<String> moving = new HashSet<>();
  private long placementExpiresNanos = System.nanoTime();
  private long failed;
  private String firstFailure = "";

  public Mover(StoreClient client, Tally writes, long seed, boolean controllerChooses) {
    this.controllerChooses = controllerChooses;
    this.client = client;
    this.writes = writes;
    this.random = new Random(seed);
  }

  /** Makes one move. Several threads may do so at once. */
  public void moveOne() {
    Move move = null;
    LongAccumulator worstWait = writes.watchWorstWait();
    try {
      if (placementIsDue()) {
        // A lost gateway may hold these calls for minutes, and no other move must wait for them.
        place(client.get("/admin/regions"), client.get("/admin/nodes"));
      }
      move = choose();
      if (move != null) {
        String to = controllerChooses ? "" : "?to=" + move.target;
        JsonNode done = client.post("/admin/regions/" + move.region + "/move" + to);
        pauses.recordValue((long) (done.path("pause_ms").asDouble(0) * 1000));
        LockSupport.parkNanos(AFTERMATH.toNanos());
        worstWaits.recordValue(worstWait.get());
      }
    } catch (IOException e) {
      fail(e);
    } finally {
      writes.unwatch(worstWait);
      release(move);
    }
  }

  private synchronized boolean placementIsDue() {
    boolean due = System.nanoTime() >= placementExpiresNanos;
    if (due) {
      placementExpiresNanos = System.nanoTime() + PLACEMENT_LIFETIME.toNanos();
    }
    return due;
  }

  private synchronized @Nullable Move choose() {
    List<String> idle = leaders.keySet().stream().filter(id -> !moving.contains(id)).toList();
    if (idle.isEmpty() || nodes.size() < 2) {
      return null;
    }
    String region = idle.get(random.nextInt(idle.size()));
    Map<String, Integer> led = new HashMap<>();
    leaders.values().forEach(node -> led.merge(node, 1, Integer::sum));
    Collections.shuffle(nodes, random);
    String target =
        nodes.stream()
            .filter(node -> !node.equals(leaders.get(region)))
            .min(Comparator.comparing(node -> led.getOrDefault(node, 0)))
            .orElseThrow();
    moving.add(region);
    leaders.put(region, target);
    return new Move(region, target);
  }

  private synchronized void place(JsonNode regions, JsonNode members) {
    leaders.clear();
    for (JsonNode region : regions) {
      leaders.put(region.path("id").asString(), region.path("leader").asString(""));
    }
    nodes.clear();
    for (JsonNode node : members) {
      if (node.path("role").asString().equals("storage")
          && node.path("state").asString().equals("up")) {
        nodes.add(node.path("id").asString());
      }
    }
  }

  private synchronized void fail(IOException cause) {
    if (failed++ == 0) {
      firstFailure = String.valueOf(cause.getMessage());
    }
    placementExpiresNanos = System.nanoTime();
  }

  private synchronized void release(@Nullable Move move) {
    if (move != null) {
      moving.remove(move.region);
    }
  }

  public synchronized Result result() {
    return new Result(
        pauses.getTotalCount(),
        failed,
        firstFailure,
        Percentiles.of(pauses),
        Percentiles.of(worstWaits));
  }
}
