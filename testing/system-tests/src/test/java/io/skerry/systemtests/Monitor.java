package io.skerry.systemtests;

import io.skerry.bench.store.StoreClient;
import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.Programs;
import io.skerry.testkit.Installed;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tools.jackson.databind.JsonNode;

/**
 * A real Prometheus that scrapes a cluster, with the shipped rules. An alert waits a second for
 * each minute of its {@code for}, and rates are over 15 s. The threshold for topics follows their
 * budget.
 */
final class Monitor implements AutoCloseable {
  static final int TOPIC_BUDGET_MIB = 4;

  /** Keeps a fault going. */
  interface Fault {
    void repeat() throws IOException, InterruptedException;
  }

  private final StoreClient client;
  private final Programs.Running prometheus;

  /** Returns once every node has been scraped. With TLS, {@code dir} has the {@code cert.pem}. */
  Monitor(Path dir, LocalCluster cluster) throws IOException, InterruptedException {
    Installed.require("prometheus");
    Files.writeString(
        dir.resolve("alerts.yml"),
        Files.readString(Path.of("../../deploy/alerts.yml"))
            .replace("for: 30s", "for: 1s")
            .replaceAll("for: (\\d+)m", "for: $1s")
            .replaceAll("(rate\\([^\\[]+)\\[\\d+m]", "$1[15s]")
            .replace("2^30", TOPIC_BUDGET_MIB + " * 2^20"));
    String scheme = cluster.url().getScheme();
    String settings =
        """
        global: {scrape_interval: 1s, evaluation_interval: 500ms}
        rule_files: [alerts.yml]
        scrape_configs:
          - {job_name: skerry, scheme: %s, tls_config: {%s}, static_configs: [{targets: %s}]}
        """
            .formatted(
                scheme,
                scheme.equals("https") ? "ca_file: cert.pem" : "",
                cluster.nodes().stream()
                    .map(node -> "'" + node.url().getAuthority() + "'")
                    .toList());
    String address = "127.0.0.1:" + Programs.freePort();
    client = new StoreClient(List.of(URI.create("http://" + address)), null);
    prometheus =
        Programs.start(
            dir.resolve("prometheus.log"),
            List.of(
                "prometheus",
                "--config.file=" + Files.writeString(dir.resolve("prometheus.yml"), settings),
                "--storage.tsdb.path=" + dir.resolve("prometheus"),
                "--web.listen-address=" + address));
    Await.until("every node is scraped", () -> query("up == 1").size() == cluster.nodes().size());
  }

  /** Waits until no alert is pending or firing. */
  void awaitQuiet() throws InterruptedException {
    Await.until(
        "no alert is raised", () -> query("ALERTS or count_over_time(up[1h]) < 3").isEmpty());
  }

  void await(String... alerts) throws InterruptedException {
    await(() -> {}, alerts);
  }

  /** Waits until each of these alerts, named without its prefix, has fired. */
  void await(Fault fault, String... alerts) throws InterruptedException {
    Set<String> fired = new HashSet<>();
    long startMillis = System.currentTimeMillis();
    for (String alert : alerts) {
      Await.until(
          alert + " fires",
          () -> {
            long millis = System.currentTimeMillis() - startMillis + 1;
            query("last_over_time(ALERTS{alertstate='firing'}[" + millis + "ms])")
                .forEach(series -> fired.add(series.at("/metric/alertname").asString()));
            if (!fired.contains("Skerry" + alert)) {
              fault.repeat();
            }
            return fired.contains("Skerry" + alert);
          });
    }
  }

  private JsonNode query(String text) throws IOException {
    return client.get("/api/v1/query?query=" + StoreClient.escape(text)).at("/data/result");
  }

  @Override
  public void close() {
    prometheus.close();
  }
}
