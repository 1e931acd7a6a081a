package io.skerry.systemtests;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.bench.store.StoreClient;
import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.Programs;
import io.skerry.testkit.Installed;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The Grafana dashboard that ships in {@code deploy}, against a Prometheus that scrapes nodes. */
class DashboardTest {
  private static final Path DASHBOARD = Path.of("../../deploy/dashboard.json");

  @Test
  void everyPanelHasANumberToShow(@TempDir Path dir) throws Exception {
    Installed.require("prometheus");
    List<String> queries = JsonMapper.shared().readTree(DASHBOARD).findValuesAsString("expr");
    assertThat(queries).isNotEmpty();
    String address = "127.0.0.1:" + Programs.freePort();
    var prometheus = new StoreClient(List.of(URI.create("http://" + address)), null);
    try (var cluster = LocalCluster.start(dir, "--small --storage 2 --regions 2 --balance off");
        var scraper = scrape(cluster, dir, address)) {
      for (String query : queries) {
        String path =
            "/api/v1/query?query=" + StoreClient.escape(query.replace("$__rate_interval", "1m"));
        Await.until(
            query + " gives a number",
            () -> {
              scraper.checkAlive();
              assertThat(cluster.write("meter,site=a power=1").statusCode()).isEqualTo(204);
              cluster.client().get("/api/v1/query?query=meter_power");
              cluster.client().post("/admin/regions/0/move");
              JsonNode value = prometheus.get(path).at("/data/result/0/value/1");
              return !value.asString("NaN").equals("NaN");
            });
      }
    }
  }

  private static Programs.Running scrape(LocalCluster cluster, Path dir, String address)
      throws Exception {
    String targets =
        cluster.nodes().stream()
            .map(node -> "'" + node.url().getAuthority() + "'")
            .collect(joining(", "));
    String settings =
        """
        global: {scrape_interval: 1s}
        scrape_configs: [{job_name: skerry, static_configs: [{targets: [%s]}]}]
        """
            .formatted(targets);
    return Programs.start(
        dir.resolve("prometheus.log"),
        List.of(
            "prometheus",
            "--config.file=" + Files.writeString(dir.resolve("prometheus.yml"), settings),
            "--storage.tsdb.path=" + dir.resolve("prometheus"),
            "--web.listen-address=" + address));
  }
}
