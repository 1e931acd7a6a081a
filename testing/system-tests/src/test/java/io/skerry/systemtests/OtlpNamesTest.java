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
  void anUpgradedClusterKeepsItsNamesAndCanSwitchOnceFinalized(@TempDir Path dir) throws Exception {
    Programs.run("tar", "-xzf", "src/test/resources/clusters/0.8.0/saved.tar.gz", "-C", "" + dir);
    try (LocalCluster started = LocalCluster.start(dir, "--small --auto-split off")) {
      cluster = started;
      assertThatThrownBy(() -> skerry("otlp", "--names", "exact")).hasMessageContaining("finalize");
      cluster.client().post("/admin/upgrade/finalize");
      assertThat(skerry("otlp")).contains("(prometheus)");
      assertThat(skerry("otlp", "--names", "exact")).contains("(exact)");
    }
  }

  /** Through the gateway that is not told of the switch. */
  private void send(String metric) throws IOException, InterruptedException {
    try (HttpClient http = HttpClient.newHttpClient()) {
      HttpRequest request =
          HttpRequest.newBuilder(cluster.node("g2").url().resolve("/v1/metrics"))
              .header("Content-Type", "application/json")
              .POST(HttpRequest.BodyPublishers.ofString(counter(metric)))
              .build();
      assertThat(http.send(request, HttpResponse.BodyHandlers.ofString()).body()).isEqualTo("{}");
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
