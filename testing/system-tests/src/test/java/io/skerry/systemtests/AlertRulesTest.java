package io.skerry.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.skerry.bench.load.Mover;
import io.skerry.bench.load.Pacer;
import io.skerry.bench.load.Tally;
import io.skerry.bench.store.StoreClient;
import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.Background;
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
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * A real vmalert evaluates two rules a site through moves and the loss of a storage node. A site's
 * feeders are spread over regions, so a region that is missed or counted twice fires an alert.
 */
class AlertRulesTest {
  private static final int SITES = Scale.pick(50, 1000);
  private static final int FEEDERS = 8;
  private static final int RULES_PER_GROUP = 20;
  private static final int INTERVAL_SECONDS = Scale.pick(1, 5);
  private static final int ROUNDS = Scale.pick(3, 6);
  private static final int SAGGING_SITE = 37;

  @TempDir private Path dir;

  private final Set<String> fired = new ConcurrentSkipListSet<>();
  private volatile boolean sagging;
  private volatile boolean writing = true;

  @Test
  void onlyThePlantedSagFires() throws Exception {
    Installed.require("vmalert");
    HttpServer alertmanager = startAlertmanager();
    String address = "127.0.0.1:" + Programs.freePort();
    var vmalert = new StoreClient(List.of(URI.create("http://" + address)), null);
    try (LocalCluster cluster =
        LocalCluster.start(dir, "--storage 4 --regions " + Scale.pick(16, 200))) {
      writeReadings(cluster, System.currentTimeMillis() - 60_000);
      Future<Void> writer = Background.call(() -> keepWriting(cluster));
      var mover = new Mover(cluster.client(), new Tally(), 1, false);
      List<String> command =
          List.of(
              "vmalert",
              "-httpListenAddr=" + address,
              "-rule=" + writeRules(),
              "-datasource.url=" + cluster.url(),
              "-external.url=http://" + address,
              "-notifier.url=http://127.0.0.1:" + alertmanager.getAddress().getPort());
      try (var _ = new Pacer(5, _ -> mover.moveOne());
          var _ = Programs.start(dir.resolve("vmalert.log"), command)) {
        awaitRounds(vmalert);
        cluster.nodes("storage").getFirst().kill();
        awaitRounds(vmalert);
        assertThat(fired).isEmpty();

        sagging = true;
        Await.until("the sag is reported", () -> !fired.isEmpty());
        awaitRounds(vmalert);
        assertThat(fired).containsExactly("VoltageSag s" + SAGGING_SITE);
        assertThat(counter(vmalert, "vmalert_execution_errors_total")).isZero();
        long epochs =
            cluster
                .client()
                .get("/admin/regions")
                .valueStream()
                .mapToLong(region -> region.get("epoch").asLong() - 1)
                .sum();
        double retries =
            cluster.nodes("gateway").getFirst().metric("skerry_gateway_read_retries_total");
        System.out.printf(
            "vmalert: %d rules, %d evaluations, %d changes of leader, %.0f regions asked for"
                + " again%n",
            2 * SITES, counter(vmalert, "vmalert_execution_total"), epochs, retries);
        assertThat(retries).isPositive();
      } finally {
        writing = false;
      }
      writer.get();
    } finally {
      alertmanager.stop(0);
    }
  }

  private Path writeRules() throws IOException {
    var yaml = new StringBuilder("groups:\n");
    for (int site = 0; site < SITES; site++) {
      if (2 * site % RULES_PER_GROUP == 0) {
        yaml.append(
            "- name: from-%d\n  interval: %ds\n  rules:\n".formatted(site, INTERVAL_SECONDS));
      }
      yaml.append(
          """
            - alert: VoltageSag
              expr: min by (site) (min_over_time(feeder_voltage{site="SITE"}[30s])) < 207
            - alert: WrongFeederCount
              expr: count by (site) (feeder_voltage{site="SITE"}) != %d or absent(feeder_voltage{site="SITE"})
          """
              .formatted(FEEDERS)
              .replace("SITE", "s" + site));
    }
    return Files.writeString(dir.resolve("rules.yml"), yaml);
  }

  private Void keepWriting(LocalCluster cluster) throws Exception {
    while (writing) {
      writeReadings(cluster, System.currentTimeMillis());
      Thread.sleep(Duration.ofMillis(500));
    }
    return null;
  }

  private void writeReadings(LocalCluster cluster, long millis) throws Exception {
    var random = new Random(millis);
    var lines = new StringBuilder();
    for (int site = 0; site < SITES; site++) {
      for (int feeder = 0; feeder < FEEDERS; feeder++) {
        double volts =
            sagging && site == SAGGING_SITE && feeder == 3
                ? 188.5
                : random.nextInt(2075, 2450) / 10.0;
        lines.append(
            "feeder,site=s%d,feeder=f%d voltage=%s %d000000\n"
                .formatted(site, feeder, volts, millis));
      }
    }
    assertThat(cluster.write(lines.toString()).statusCode()).isEqualTo(204);
  }

  private static void awaitRounds(StoreClient vmalert) throws InterruptedException {
    var target = new AtomicLong(-1);
    Await.until(
        "every rule has been evaluated some more times",
        () -> {
          long done = counter(vmalert, "vmalert_execution_total");
          target.compareAndSet(-1, done + 2L * SITES * ROUNDS);
          return done >= target.get();
        });
  }

  private static long counter(StoreClient vmalert, String name) throws IOException {
    try (var metrics = vmalert.open("GET", "/metrics")) {
      return new String(metrics.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> line.startsWith(name + " "))
          .mapToLong(line -> Long.parseLong(line.substring(name.length() + 1)))
          .findAny()
          .orElseThrow();
    }
  }

  private HttpServer startAlertmanager() throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            for (JsonNode alert : JsonMapper.shared().readTree(exchange.getRequestBody())) {
              fired.add(
                  alert.at("/labels/alertname").asString()
                      + " "
                      + alert.at("/labels/site").asString());
            }
            exchange.sendResponseHeaders(200, -1);
          }
        });
    server.start();
    return server;
  }
}
