package io.skerry.systemtests.faults;

import io.skerry.bench.check.ExportReader;
import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.Background;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.history.Event;
import io.skerry.systemtests.history.History;
import io.skerry.systemtests.history.Promise;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;

/**
 * An HA pair that sends throughout a run. A scrape's value is its number. Like Prometheus, each
 * replica sends in order, repeats a request until it succeeds, and is down now and then.
 */
final class Pair {
  private static final int DEVICES = 32;
  private static final Duration INTERVAL = Duration.ofMillis(250);
  private static final Duration OFFSET = Duration.ofMillis(60);

  private final LocalCluster cluster;
  private final History history;
  private final Instant origin = Instant.now();
  private final Set<Integer> acknowledged = ConcurrentHashMap.newKeySet();
  private final List<Future<Boolean>> replicas = new ArrayList<>();
  private volatile boolean stopped;

  /** Sets the replica label, and starts both replicas. */
  Pair(LocalCluster cluster, History history, long seed) throws IOException {
    this.cluster = cluster;
    this.history = history;
    cluster.client().post("/admin/replica-label?interval=1m&name=replica");
    for (int replica : List.of(0, 1)) {
      replicas.add(Background.call(() -> send(replica, new Random(2 * seed + replica))));
    }
  }

  /** Once back, a replica takes three scrapes at least. Fewer do not tell a reader the interval. */
  private boolean send(int replica, Random random) throws InterruptedException {
    List<URI> gateways = cluster.client().urls();
    for (int scrape = 0, inARow = 0; !stopped; scrape++) {
      if (inARow++ >= 3 && random.nextInt(8) == 0) {
        scrape += List.of(1, 1, 2, 5, 20).get(random.nextInt(5));
        inARow = 1;
      }
      Instant time = origin.plus(INTERVAL.multipliedBy(scrape)).plus(OFFSET.multipliedBy(replica));
      Thread.sleep(Duration.between(Instant.now(), time));
      StringBuilder lines = new StringBuilder();
      for (int device = 0; device < DEVICES; device++) {
        lines.append(
            "pair,device=%d,replica=r%d n=%di %d000000\n"
                .formatted(device, replica, scrape, time.toEpochMilli()));
      }
      Await.until(
          "a pair's write is taken",
          () -> {
            URI gateway = gateways.get(random.nextInt(gateways.size()));
            return cluster.write(gateway, lines.toString()).statusCode() == 204;
          });
      acknowledged.add(scrape);
    }
    return true;
  }

  /** Reads every device, and rules on what it shows. */
  void check() throws InterruptedException {
    long start = history.now();
    Set<Integer> due = Set.copyOf(acknowledged);
    Map<Map<String, String>, List<Integer>> shown = new HashMap<>();
    Await.until(
        "the pair is read",
        () -> {
          shown.clear();
          try (ExportReader export = cluster.export("pair_n")) {
            while (export.next()) {
              var scrapes =
                  shown.computeIfAbsent(Map.copyOf(export.labels()), _ -> new ArrayList<>());
              for (int index = 0; index < export.size(); index++) {
                scrapes.add((int) export.value(index));
              }
            }
          }
          return true;
        });
    rule(start, due.isEmpty() || shown.size() == DEVICES, "it has " + shown.size() + " series");
    shown.forEach(
        (labels, scrapes) -> {
          Set<Integer> missing = new TreeSet<>(due);
          scrapes.forEach(missing::remove);
          int repeats = scrapes.size() - Set.copyOf(scrapes).size();
          rule(
              start,
              missing.isEmpty() && repeats == 0,
              "%s lacks %d scrapes %s, and repeats %d"
                  .formatted(labels, missing.size(), missing.stream().limit(3).toList(), repeats));
        });
  }

  void finish() throws InterruptedException, ExecutionException {
    stopped = true;
    for (Future<Boolean> replica : replicas) {
      replica.get();
    }
    rule(
        history.now(),
        !acknowledged.isEmpty(),
        "it had " + acknowledged.size() + " scrapes acknowledged");
    check();
  }

  private void rule(long start, boolean kept, String what) {
    history.add(new Event.Ruling(start, Promise.PAIRS_SHOW_ONCE, kept, "the pair: " + what));
  }
}
