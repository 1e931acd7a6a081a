package io.skerry.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.Programs;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The switch between the two ways of storing OTLP's names. */
class OtlpNamesTest {
  private LocalCluster cluster;

  @Test
  void aSwitchReachesEveryGatewayListsWhatItBearsOnAndLasts(@TempDir Path dir) throws Exception {
    String options =
        "--small --storage 1 --controllers 1 --gateways 2 --partition-by host.name,site";
    try (LocalCluster started = LocalCluster.start(dir, options)) {
      cluster = started;
      for (String rule : List.of("{site='a'}", "{'meter.id'='1'}", "{__name__=~'jobs.*'}")) {
        skerry("retention", "forever", "--match", rule);
      }
      assertThat(skerry("otlp")).contains("(exact)");
      send("a.sent");

      assertThat(skerry("otlp", "--names", "prometheus"))
          .contains("(prometheus)", "meter.id", "jobs.*", "the partition label host.name")
          .doesNotContain("site");
      send("b.sent");
      for (String wrong : List.of("", "?names=Exact", "?names=exact&dry_run=true")) {
        assertThatThrownBy(() -> cluster.client().post("/admin/otlp" + wrong))
            .hasMessageContaining("400");
      }
      cluster.killAll();
      cluster.reopen();
      send("c.sent");
      skerry("otlp", "--names", "exact");
      send("d.sent");

      JsonNode names = cluster.client().get("/api/v1/label/__name__/values").path("data");
      assertThat(names.valueStream().map(JsonNode::asString))
          .containsExactly("a.sent", "b_sent_bytes_total", "c_sent_bytes_total", "d.sent");
    }
  }

  @Test
  void anUpgradedClusterKeepsItsNamesAndWarnsUntilANamingIsChosen(@TempDir Path dir)
      throws Exception {
    try (LocalCluster _ = startSaved("0.9.0-upgraded", dir)) {
      cluster.client().post("/admin/upgrade/finalize");
      assertThat(skerry("otlp")).contains("(prometheus)");
      assertThat(post("g1", counter("jobs.total"))).contains("'jobs.total' would share");
      assertThat(skerry("otlp", "--names", "prometheus")).contains("(prometheus)");
      assertThat(post("g1", withCommandLine(counter("jobs.total")))).isEqualTo("{}");
      assertThat(seriesOf("jobs_bytes_total"))
          .contains("process_command_line")
          .doesNotContain("hunter2");
      assertThat(skerry("otlp", "--names", "exact")).contains("(exact)");
    }
  }

  @Test
  void aProcessKeepsItsSeriesThroughAFinalizeAndARestore(@TempDir Path dir) throws Exception {
    String request = withCommandLine(counter("orders"));
    String series;
    try (LocalCluster _ = startSaved("0.9.0", dir)) {
      assertThat(post("g1", request)).isEqualTo("{}");
      series = seriesOf("orders");
      cluster.client().post("/admin/upgrade/finalize");
      assertThat(post("g1", request)).isEqualTo("{}");
      assertThat(seriesOf("orders")).isEqualTo(series).contains("otel_resource");
      skerry("backup", "--to=" + dir.resolve("copy"));
    }
    String store = "--store=" + dir.resolve("new");
    Programs.run(Programs.skerry(), "restore", "--from=" + dir.resolve("copy"), store);
    try (LocalCluster restored = LocalCluster.start(dir.resolve("second"), "--small " + store)) {
      cluster = restored;
      assertThat(post("g1", request)).isEqualTo("{}");
      assertThat(seriesOf("orders")).isEqualTo(series);
    }
  }

  private LocalCluster startSaved(String name, Path dir) throws Exception {
    String saved = "src/test/resources/clusters/" + name + "/saved.tar.gz";
    Programs.run("tar", "-xzf", saved, "-C", "" + dir);
    cluster = LocalCluster.start(dir, "--small --auto-split off");
    return cluster;
  }

  private String seriesOf(String metric) throws IOException {
    return cluster
        .client()
        .get("/api/v1/series?start=0&match%5B%5D=" + metric)
        .path("data")
        .toString();
  }

  private static String withCommandLine(String request) {
    String resource =
        """
        "resource":{"attributes":[{"key":"process.command_line","value":{"stringValue":"hunter2"}}]},
        """;
    return request.replace("\"scopeMetrics", resource + "\"scopeMetrics");
  }

  /** Through the gateway that is not told of the switch. */
  private void send(String metric) throws IOException, InterruptedException {
    assertThat(post("g2", counter(metric))).isEqualTo("{}");
  }

  private String post(String gateway, String body) throws IOException, InterruptedException {
    try (HttpClient http = HttpClient.newHttpClient()) {
      HttpRequest request =
          HttpRequest.newBuilder(cluster.node(gateway).url().resolve("/v1/metrics"))
              .header("Content-Type", "application/json")
              .POST(HttpRequest.BodyPublishers.ofString(body))
              .build();
      return http.send(request, HttpResponse.BodyHandlers.ofString()).body();
    }
  }

  private static String counter(String metric) {
    return """
    {"resourceMetrics":[{"scopeMetrics":[{"metrics":[{"name":"%s","unit":"By","sum":{
      "aggregationTemporality":2,"isMonotonic":true,
      "dataPoints":[{"timeUnixNano":"1700000000000000000","asInt":1}]}}]}]}]}
    """
        .formatted(metric);
  }

  private String skerry(String... arguments) throws IOException, InterruptedException {
    return Programs.run(
        Stream.of(List.of(Programs.skerry()), List.of(arguments), List.of("--url=" + cluster.url()))
            .flatMap(List::stream)
            .toArray(String[]::new));
  }
}
