package io.skerry.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.influxdb.client.InfluxDBClient;
import com.influxdb.client.InfluxDBClientFactory;
import com.influxdb.client.domain.WritePrecision;
import com.influxdb.client.write.Point;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.skerry.bench.Bench;
import io.skerry.bench.check.ExportReader;
import io.skerry.bench.check.Verdict;
import io.skerry.bench.load.Mover;
import io.skerry.bench.load.Pacer;
import io.skerry.bench.load.Tally;
import io.skerry.bench.store.StoreClient;
import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.Programs;
import io.skerry.systemtests.harness.Scale;
import io.skerry.testkit.Installed;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Stock agents write through a stream of moves, and drop nothing. */
class RealClientsTest {
  private static final int SECONDS = Scale.pick(3, 60);
  private static final int METERS = Scale.pick(200, 10_000);

  @TempDir private static Path dir;

  private static LocalCluster cluster;
  private Mover mover;
  private Pacer moves;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = LocalCluster.start(dir, "--storage 3 --regions 12");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void startMoves() {
    mover = new Mover(cluster.client(), new Tally(), 1, false);
    moves = new Pacer(5, _ -> mover.moveOne());
  }

  @AfterEach
  void stopMoves() {
    moves.close();
  }

  @Test
  void influxJavaClient() throws Exception {
    long start = System.currentTimeMillis();
    int rounds = 10 * SECONDS;
    try (InfluxDBClient influx =
        InfluxDBClientFactory.create(
            cluster.url().toString(), "any".toCharArray(), "org", "grid")) {
      assertThat(influx.enableGzip().ping()).isTrue();
      for (int round = 0; round < rounds; round++) {
        List<Point> points = new ArrayList<>();
        for (int meter = 0; meter < METERS; meter++) {
          points.add(
              Point.measurement("influx")
                  .addTag("site", "Sør, bay=" + meter)
                  .addField("kw", meter + round / 8.0)
                  .time(start + round, WritePrecision.MS));
        }
        influx.getWriteApiBlocking().writePoints(points);
        Thread.sleep(Duration.ofMillis(100));
      }
    }
    int points = 0;
    try (ExportReader export = cluster.export("influx_kw{db=\"grid\"}")) {
      while (export.next()) {
        int meter = Integer.parseInt(export.labels().get("site").replace("Sør, bay=", ""));
        for (int index = 0; index < export.size(); index++, points++) {
          assertThat(export.value(index))
              .isEqualTo(meter + (export.timestamp(index) - start) / 8.0);
        }
      }
    }
    assertThat(points).isEqualTo(rounds * METERS);
    assertMoved("the InfluxDB client", points);
  }

  @Test
  void vmagent() throws Exception {
    Installed.require("vmagent");
    String address = "127.0.0.1:" + Programs.freePort();
    List<String> command =
        List.of(
            "vmagent",
            "-httpListenAddr=" + address,
            "-remoteWrite.url=" + cluster.url() + "/api/v1/write",
            "-remoteWrite.tmpDataPath=" + dir.resolve("vmagent"));
    try (var _ = Programs.start(dir.resolve("vmagent.log"), command)) {
      awaitAnswer(address, "/health");
      // vmagent's parallel queues reorder requests, so it could not carry corrections faithfully.
      String load =
          "--url http://%s --series %d --rate %d --duration %ds --orderly --no-flush"
              .formatted(address, 20 * METERS, 50 * METERS, SECONDS);
      Bench bench = Bench.of(load.split(" ", -1));
      assertThat(bench.write().clientErrors()).isZero();
      Await.until(
          "vmagent has delivered every point", () -> bench.check(cluster.client()).passed());
      Verdict verdict = bench.check(cluster.client());
      assertThat(verdict.points()).isEqualTo(bench.tally().points());
      assertMoved("vmagent", verdict.points());
    }
  }

  @Test
  void prometheus() throws Exception {
    Installed.require("prometheus");
    AtomicInteger scrapes = new AtomicInteger();
    HttpServer exporter =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    exporter.createContext("/metrics", exchange -> expose(exchange, scrapes.incrementAndGet()));
    exporter.start();
    String address = "127.0.0.1:" + Programs.freePort();
    try (var _ = startPrometheus(address, exporter.getAddress().getPort())) {
      Await.until("Prometheus has scraped enough", () -> scrapes.get() > SECONDS + 1);
      exporter.stop(1);
      StoreClient prometheus = awaitAnswer(address, "/-/ready");
      // Scrapes follow one another, so the last good one is stored once a failed one shows.
      Await.until(
          "Prometheus has missed a scrape",
          () ->
              prometheus
                  .get("/api/v1/query?query=up")
                  .at("/data/result/0/value/1")
                  .asString("")
                  .equals("0"));
      List<String> scraped = samplesIn(prometheus);
      assertThat(scraped.size()).isGreaterThanOrEqualTo(METERS);
      Await.until("Prometheus has delivered", () -> samplesInSkerry().size() >= scraped.size());
      assertThat(samplesInSkerry()).isEqualTo(scraped);
      assertMoved("Prometheus", scraped.size());
    } finally {
      exporter.stop(0);
    }
  }

  private static Programs.Running startPrometheus(String address, int exporterPort)
      throws IOException {
    String settings =
        """
        global: {scrape_interval: 1s}
        scrape_configs:
          - job_name: meters
            static_configs: [{targets: ["127.0.0.1:%d"]}]
        remote_write:
          - url: %s/api/v1/write
            queue_config: {batch_send_deadline: 500ms}
        """
            .formatted(exporterPort, cluster.url());
    return Programs.start(
        dir.resolve("prometheus.log"),
        List.of(
            "prometheus",
            "--config.file=" + Files.writeString(dir.resolve("prometheus.yml"), settings),
            "--storage.tsdb.path=" + dir.resolve("prometheus"),
            "--web.listen-address=" + address));
  }

  private static void expose(HttpExchange exchange, int scrape) throws IOException {
    StringBuilder text = new StringBuilder();
    for (int meter = 0; meter < METERS; meter++) {
      text.append("scraped_kw{meter=\"%d\"} %s\n".formatted(meter, meter + scrape / 3.0));
    }
    byte[] body = text.toString().getBytes(UTF_8);
    exchange.sendResponseHeaders(200, body.length);
    exchange.getResponseBody().write(body);
    exchange.close();
  }

  /** Prometheus's own database is the truth about what it scraped. */
  private static List<String> samplesIn(StoreClient prometheus) throws IOException {
    List<String> samples = new ArrayList<>();
    String path = "/api/v1/query?query=" + StoreClient.escape("scraped_kw[1h]");
    for (JsonNode series : prometheus.get(path).at("/data/result")) {
      for (JsonNode sample : series.path("values")) {
        long millis = Math.round(sample.path(0).asDouble() * 1000);
        double value = Double.parseDouble(sample.path(1).asString());
        samples.add(series.at("/metric/meter").asString() + " " + millis + " " + value);
      }
    }
    return samples.stream().sorted().toList();
  }

  /** Leaves out the stale markers that follow the exporter's end, as the query above does. */
  private static List<String> samplesInSkerry() throws IOException {
    List<String> samples = new ArrayList<>();
    try (ExportReader export = cluster.export("scraped_kw")) {
      while (export.next()) {
        for (int index = 0; index < export.size(); index++) {
          if (!Double.isNaN(export.value(index))) {
            String meter = export.labels().get("meter");
            samples.add(meter + " " + export.timestamp(index) + " " + export.value(index));
          }
        }
      }
    }
    return samples.stream().sorted().toList();
  }

  private static StoreClient awaitAnswer(String address, String path) throws InterruptedException {
    StoreClient client = new StoreClient(List.of(URI.create("http://" + address)), null);
    Await.until(
        address + " answers",
        () -> {
          client.open("GET", path).close();
          return true;
        });
    return client;
  }

  private void assertMoved(String client, long points) {
    long completed = mover.result().completed();
    System.out.printf("%s delivered all %,d points through %d moves%n", client, points, completed);
    assertThat(completed).isPositive();
  }
}
