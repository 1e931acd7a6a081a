package io.skerry.systemtests.faults;

import static io.skerry.systemtests.history.Expectation.BYSTANDER;
import static io.skerry.systemtests.history.Expectation.RESUMES_IN_10_S;

import io.skerry.bench.store.StoreClient;
import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.Background;
import io.skerry.systemtests.harness.Load;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.NodeProcess;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** One region, sender, query or machine misbehaves, and the recorded clients must not suffer. */
final class NeighbourScenarios {
  private static final Duration LENGTH = Duration.ofSeconds(15);
  private static final String ONE_REGION = "--series 20k --rate 600k --connections 200 --batch 100";
  private static final String FIRST_WRITER = "any{grid=\"\",zone=\"\",writer=\"0\"}";
  private static final int GREEDY_CLIENTS = 32;

  /** It drops the metrics' names, so if it ends in time it fails on equal label sets. */
  private static final String REFUSED_QUERY = "quantile_over_time(0.9, {grid!=\"\"}[1h])";

  /** It keeps the names, and evaluates every series at every step. */
  private static final String SERVED_QUERY = "sum by (__name__) (last_over_time({grid!=\"\"}[1h]))";

  /** Too short for any node to be given up. */
  private static final Duration STOPPED = Duration.ofMillis(400);

  private final LocalCluster cluster;
  private int floods;

  private interface Trouble {
    void befall(int hotRegion) throws IOException, InterruptedException;
  }

  private interface Request {
    void send() throws IOException, InterruptedException;
  }

  NeighbourScenarios(LocalCluster cluster) {
    this.cluster = cluster;
  }

  List<Scenario> all() {
    return List.of(
        new Scenario("hot-region", BYSTANDER, () -> heat(_ -> {})),
        new Scenario("hot-region-move", BYSTANDER, () -> heat(this::move)),
        new Scenario("hot-region-kill-leader", RESUMES_IN_10_S, () -> heat(this::killLeader)),
        new Scenario(
            "greedy-queries", BYSTANDER, () -> pester(() -> queryEverything(REFUSED_QUERY, 1))),
        new Scenario("greedy-served-queries", BYSTANDER, this::askServedQueries),
        new Scenario("greedy-writes", BYSTANDER, this::sendLargeRequests),
        new Scenario(
            "crawling-storage",
            BYSTANDER,
            () -> crawl(cluster.regionLeader(regionOf(FIRST_WRITER)))),
        new Scenario("crawling-log", BYSTANDER, () -> crawl(cluster.topicLeader(0))));
  }

  /** Floods the region of a recorded writer until the flood is refused, and then some more. */
  private void heat(Trouble trouble) throws Exception {
    int region = regionOf(FIRST_WRITER);
    String grid;
    do {
      grid = "hot" + ++floods;
    } while (regionOf("any{grid=\"%s\",zone=\"z0\",writer=\"\"}".formatted(grid)) != region);
    Load flood = Load.flood(cluster, ONE_REGION + " --name " + grid);
    try {
      Await.until("the flood is refused", () -> flood.answered("503") > 0);
      trouble.befall(regionOf(FIRST_WRITER));
      Thread.sleep(LENGTH);
    } finally {
      flood.stop();
    }
    flood.finishWithOnly("hot writes", List.of("204", "503"));
  }

  /** The move may fail for lack of room. */
  private void move(int region) throws IOException {
    List<NodeProcess> nodes = cluster.nodes("storage");
    NodeProcess next = nodes.get((nodes.indexOf(cluster.regionLeader(region)) + 1) % nodes.size());
    try {
      System.out.printf("  the move paused writes for %.0f ms%n", cluster.move(region, next));
    } catch (IOException refused) {
      System.out.println("  " + refused.getMessage());
    }
  }

  private void killLeader(int region) throws IOException, InterruptedException {
    OutageScenarios.restartTogether(List.of(cluster.regionLeader(region)));
  }

  private void askServedQueries() throws Exception {
    if (pester(() -> queryEverything(SERVED_QUERY, 30)) == 0) {
      throw new AssertionError("no query over everything was served");
    }
  }

  private void queryEverything(String query, int stepSeconds) throws IOException {
    long now = System.currentTimeMillis() / 1000;
    String path =
        "/api/v1/query_range?step=%d&start=%d&end=%d&query=".formatted(stepSeconds, now - 600, now);
    try (InputStream answer = cluster.client().open("GET", path + StoreClient.escape(query))) {
      answer.transferTo(OutputStream.nullOutputStream());
    }
  }

  private void sendLargeRequests() throws Exception {
    String line = "greedy,zone=greedy,k=" + "v".repeat(100) + " f=1\n";
    String body = line.repeat((20 << 20) / line.length());
    pester(
        () -> {
          if (cluster.write(body).statusCode() != 204) {
            throw new IOException("refused");
          }
        });
  }

  /** Many clients send one request after another, whatever they are told. Counts the served. */
  private static long pester(Request request) throws Exception {
    long endNanos = System.nanoTime() + LENGTH.toNanos();
    AtomicLong served = new AtomicLong();
    AtomicLong failed = new AtomicLong();
    Background.share(
        GREEDY_CLIENTS,
        GREEDY_CLIENTS,
        _ -> {
          while (System.nanoTime() < endNanos) {
            try {
              request.send();
              served.incrementAndGet();
            } catch (IOException refused) {
              if (failed.getAndIncrement() == 0) {
                System.out.println("  first failure: " + refused.getMessage());
              }
            }
          }
        });
    System.out.printf("  %d were served and %d failed%n", served.get(), failed.get());
    return served.get();
  }

  /** The node runs for a tenth of the time. */
  private static void crawl(NodeProcess node) throws IOException, InterruptedException {
    long endNanos = System.nanoTime() + LENGTH.toNanos();
    while (System.nanoTime() < endNanos) {
      node.freeze();
      Thread.sleep(STOPPED);
      node.thaw();
      Thread.sleep(STOPPED.dividedBy(9));
    }
  }

  private int regionOf(String series) throws IOException {
    String path = "/admin/locate?series=" + StoreClient.escape(series);
    return cluster.client().get(path).path("region").asInt();
  }
}
