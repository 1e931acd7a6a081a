package io.skerry.systemtests;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.bench.store.StoreClient;
import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.NodeProcess;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Writes and queries of random shapes, as large as the limits allow, on small heaps. Each is
 * refused with a cause, or survives replay, flush, merge and rollup, and no node ends. {@code
 * -Dskerry.shapes=7,8} runs other seeds.
 */
class GrownRequestsTest {
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private static final long HOUR_MILLIS = 3_600_000;
  private static final List<Integer> SEEDS =
      Stream.of(System.getProperty("skerry.shapes", "1,3,5,7,44").split(","))
          .map(Integer::valueOf)
          .toList();

  private final long firstMillis = (System.currentTimeMillis() / HOUR_MILLIS - 3) * HOUR_MILLIS;
  private final Map<String, Integer> probes = new LinkedHashMap<>();
  private LocalCluster cluster;

  @BeforeEach
  void start(@TempDir Path dir) throws Exception {
    cluster =
        LocalCluster.start(
            dir, "--small --storage 1 --regions 1 --controllers 1 --deletion-delay 1s");
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void writes() throws Exception {
    String marker =
        IntStream.range(0, 10)
            .mapToObj(back -> "marker v=1 %d000000\n".formatted(firstMillis - back))
            .collect(joining());
    await("a small write", () -> cluster.write(marker).statusCode() == 204);
    NodeProcess storage = cluster.nodes("storage").getFirst();
    for (int seed : SEEDS) {
      if (writeLargest(WriteShape.of(seed))) {
        assertNoNodeEnded();
        storage.kill();
        storage.start();
        await("the region", () -> liftHold(storage));
        awaitProbes("the replay of shape " + seed);
        await("a flush", () -> cluster.client().post("/admin/flush") != null);
      }
    }
    cluster.client().post("/admin/retention?period=2h&rollup=1h:1y&grace=1s&confirm=true");
    await("the rollups", () -> query("marker_v[1d]").at("/0/values").size() < 10);
    awaitProbes("the rolled-up points");
  }

  /** The test's own kills would get the region held. */
  private boolean liftHold(NodeProcess storage) throws IOException, InterruptedException {
    storage.awaitReady();
    cluster.move(0, storage);
    return cluster.client().get("/admin/regions").at("/0/state").asString().equals("active");
  }

  /** Halves the request until it is within the limits, and says whether it was stored. */
  private boolean writeLargest(WriteShape shape) throws InterruptedException {
    for (int rows = Integer.MAX_VALUE; rows > 0; ) {
      WriteShape.Write write = shape.write(cluster.url(), firstMillis, rows);
      List<HttpResponse<String>> answers = new ArrayList<>();
      await(
          "a final answer to " + shape,
          () -> answers.add(send(write.request())) && answers.getLast().statusCode() < 503);
      HttpResponse<String> answer = answers.getLast();
      System.out.printf(
          "%d rows of %s: %d %.200s%n", write.rows(), shape, answer.statusCode(), answer.body());
      if (answer.statusCode() < 300) {
        probes.put(shape.probe(), write.probePoints());
        return true;
      }
      assertThat(answer.statusCode()).as(answer.body()).isEqualTo(413);
      rows = write.rows() / 2;
    }
    return false;
  }

  @Test
  void queries() throws Exception {
    for (int seed : SEEDS) {
      HttpRequest query = queryOf(new SplittableRandom(seed));
      List<CompletableFuture<HttpResponse<String>>> crowd =
          Stream.generate(() -> HTTP.sendAsync(query, HttpResponse.BodyHandlers.ofString()))
              .limit(60)
              .toList();
      for (var answer : crowd) {
        assertThat(answer.join().statusCode()).as(answer.join().body()).isIn(200, 400, 422, 503);
      }
      System.out.printf("query %d: %.200s%n", seed, crowd.getFirst().join().body());
      await("a small write", () -> cluster.write("a,m=m1 v=1").statusCode() == 204);
    }
    await("a small query", () -> query("vector(1)").size() == 1);
  }

  /** A sum of as many terms as its runs of equal steps allow, of which the first has a list. */
  private HttpRequest queryOf(SplittableRandom random) {
    int months = WriteShape.pick(random, 4, 100, 3_000);
    int length = Math.min(60_000, 240_000 / months);
    List<String> terms =
        List.of("a", "a", "time()", "a{m=~'.*x.+'}", "sum(a)", "rate(a[1d:1h])", "a*on(m)a");
    String term = terms.get(random.nextInt(terms.size()));
    String list =
        IntStream.rangeClosed(0, WriteShape.pick(random, 0, length / 12))
            .mapToObj(meter -> "m" + meter)
            .collect(joining("|", "a{m=~'", "'}"));
    int count = Math.max(1, (length - list.length()) / (term.length() + 1));
    int each = (int) Math.sqrt(count);
    String group = "+(" + String.join("+", Collections.nCopies(each, term)) + ")";
    String form =
        "timeout=5s&start=0&end=%d&step=%s&query=%s"
            .formatted(
                months * 2_629_800L,
                random.nextInt(4) == 0 ? "30d" : "1mo",
                StoreClient.escape(list + group.repeat(count / each)));
    return HttpRequest.newBuilder(cluster.url().resolve("/api/v1/query_range"))
        .header("Content-Type", "application/x-www-form-urlencoded")
        .timeout(Duration.ofSeconds(90))
        .POST(HttpRequest.BodyPublishers.ofString(form))
        .build();
  }

  private void awaitProbes(String state) throws InterruptedException {
    for (var probe : probes.entrySet()) {
      List<JsonNode> counts = new ArrayList<>();
      await(state, () -> counts.add(query("count_over_time(" + probe.getKey() + "[1d])")));
      assertThat(counts.getFirst().at("/0/value/1").asInt(0)).as(state).isEqualTo(probe.getValue());
    }
  }

  private JsonNode query(String text) throws IOException {
    String path = "/api/v1/query?time=" + firstMillis / 1_000 + "&query=";
    return cluster.client().get(path + StoreClient.escape(text)).at("/data/result");
  }

  private static HttpResponse<String> send(HttpRequest request)
      throws IOException, InterruptedException {
    return HTTP.send(request, HttpResponse.BodyHandlers.ofString());
  }

  private void await(String state, Await.Condition condition) throws InterruptedException {
    Await.until(
        state,
        () -> {
          assertNoNodeEnded();
          return condition.holds();
        });
  }

  private void assertNoNodeEnded() throws IOException {
    for (NodeProcess node : cluster.nodes()) {
      if (!node.isAlive()) {
        throw new AssertionError(node + " has ended: " + node.output());
      }
    }
  }
}
