package io.skerry.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.skerry.bench.store.StoreClient;
import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.Programs;
import io.skerry.testkit.Installed;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Two Prometheus servers scrape one target, and write through a gateway each. */
class PairTest {
  @TempDir private Path dir;

  @Test
  void oneReplicaIsShownAtATimeAndTheOtherTakesOverWhenItIsKilled() throws Exception {
    Installed.require("prometheus");
    // The target gives each replica other values, so that the data shows which one is read.
    // It stamps them by the second, so that a scrape's time does not depend on the machine's load.
    HttpServer target =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    target.createContext(
        "/",
        exchange -> {
          boolean isFirst = exchange.getRequestURI().getPath().equals("/a");
          long millis = Instant.now().getEpochSecond() * 1000 + (isFirst ? 0 : 300);
          String sample = (isFirst ? "1 " : "10 ") + millis;
          byte[] body = "kw{m=\"1\"} ?\nkw{m=\"2\"} ?\n".replace("?", sample).getBytes(UTF_8);
          exchange.sendResponseHeaders(200, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    target.start();
    int port = target.getAddress().getPort();
    int first = Programs.freePort();
    try (LocalCluster cluster =
            LocalCluster.start(
                dir,
                "--small --storage 1 --gateways 2 --controllers 1 --regions 2 --replica-interval 1m"
                    + " --replica-label replica");
        Programs.Running a = prometheus("a", cluster, 0, port, first)) {
      Await.until("the first replica is stored", () -> query(cluster, "sum(kw)").equals("2"));
      try (Programs.Running _ = prometheus("b", cluster, 1, port, Programs.freePort())) {
        Await.until(
            "the second is stored too",
            () -> cluster.nodes("gateway").get(1).metric("skerry_gateway_points_total") > 40);
        assertThatOnlyTheFirstShows(cluster, first);
        a.process().destroyForcibly().waitFor();
        Await.until("the second takes over", () -> query(cluster, "sum(kw)").equals("20"));
      }
      JsonNode series = cluster.client().get("/api/v1/query?query=kw%5B5m%5D").at("/data/result");
      assertThat(series).hasSize(2).allMatch(each -> !each.get("metric").has("replica"));
      List<JsonNode> points = series.get(0).get("values").valueStream().toList();
      assertThat(points).map(point -> point.get(1).asInt()).contains(1).endsWith(10);
      for (int next = 1; next < points.size(); next++) {
        assertThat(points.get(next).get(0).asDouble() - points.get(next - 1).get(0).asDouble())
            .isLessThan(30);
      }
      assertThatTheSecondOnlyFillsGaps(
          points, recordOfTheFirst(first, series.get(0).at("/metric/m").asString()));
      String url = "--url=" + cluster.url();
      assertThat(Programs.run(Programs.skerry(), "replica-label", "none", url))
          .contains("no replica label");
      assertThat(cluster.write("plain,replica=c v=1").statusCode()).isEqualTo(204);
      assertThat(cluster.client().get("/api/v1/label/replica/values").get("data")).hasSize(1);
    } finally {
      target.stop(0);
    }
  }

  /** Holds all that shows so far against the first replica's own record of what it scraped. */
  private static void assertThatOnlyTheFirstShows(LocalCluster cluster, int port)
      throws IOException, InterruptedException {
    StoreClient own = new StoreClient(List.of(URI.create("http://127.0.0.1:" + port)), null);
    String time = Instant.now().toString();
    for (String meter : List.of("1", "2")) {
      String selector = "kw{m=\"" + meter + "\"}[5m]";
      List<Double> scraped = timesOf(pointsOf(own, selector, time), 1);
      String last = BigDecimal.valueOf(scraped.getLast()).toPlainString();
      Await.until(
          "all of the first's scrapes show",
          () -> timesOf(pointsOf(cluster.client(), selector, last), 1).equals(scraped));
      List<JsonNode> shown = pointsOf(cluster.client(), selector, last);
      assertThatTheSecondOnlyFillsGaps(shown, scraped);
    }
  }

  /** All that the dead replica had scraped. It is started again on its data, with nothing to do. */
  private List<Double> recordOfTheFirst(int port, String meter)
      throws IOException, InterruptedException {
    StoreClient own = new StoreClient(List.of(URI.create("http://127.0.0.1:" + port)), null);
    String time = Instant.now().toString();
    try (Programs.Running _ = prometheus("a", "global: {}", port)) {
      Await.until("the first has read its disk", () -> !pointsOf(own, "kw[5m]", time).isEmpty());
      return timesOf(pointsOf(own, "kw{m=\"" + meter + "\"}[5m]", time), 1);
    }
  }

  private static List<JsonNode> pointsOf(StoreClient from, String selector, String time)
      throws IOException {
    String path = "/api/v1/query?query=" + StoreClient.escape(selector) + "&time=" + time;
    return from.get(path).at("/data/result/0/values").valueStream().toList();
  }

  /**
   * Each second shows once. Up to the first replica's last that shows, its every scrape does, and
   * the other shows only in a second that it missed, as it may on a busy machine.
   */
  private static void assertThatTheSecondOnlyFillsGaps(
      List<JsonNode> points, List<Double> scraped) {
    assertThat(points).map(point -> Math.floor(point.get(0).asDouble())).doesNotHaveDuplicates();
    List<Double> first = timesOf(points, 1);
    assertThat(scraped).startsWith(first.toArray(Double[]::new));
    assertThat(points.getFirst().get(0).asDouble()).isEqualTo(scraped.getFirst());
  }

  private static List<Double> timesOf(List<JsonNode> points, int value) {
    return points.stream()
        .filter(point -> point.get(1).asInt() == value)
        .map(point -> point.get(0).asDouble())
        .toList();
  }

  private Programs.Running prometheus(
      String replica, LocalCluster cluster, int gateway, int port, int ownPort) throws IOException {
    String settings =
        """
        global: {scrape_interval: 1s, external_labels: {replica: %s}}
        scrape_configs:
          - {job_name: meters, metrics_path: /%1$s, static_configs: [targets: ['127.0.0.1:%d']]}
        remote_write:
          - {url: '%s', queue_config: {batch_send_deadline: 1s}}
        """
            .formatted(
                replica, port, cluster.client().urls().get(gateway).resolve("/api/v1/write"));
    return prometheus(replica, settings, ownPort);
  }

  private Programs.Running prometheus(String replica, String settings, int ownPort)
      throws IOException {
    return Programs.start(
        dir.resolve(replica + ".log"),
        List.of(
            "prometheus",
            "--config.file=" + Files.writeString(dir.resolve(replica + ".yml"), settings),
            "--storage.tsdb.path=" + dir.resolve("prometheus-" + replica),
            "--web.listen-address=127.0.0.1:" + ownPort));
  }

  private static String query(LocalCluster cluster, String query) throws IOException {
    JsonNode answer = cluster.client().get("/api/v1/query?query=" + StoreClient.escape(query));
    return answer.at("/data/result/0/value/1").asString("");
  }
}
