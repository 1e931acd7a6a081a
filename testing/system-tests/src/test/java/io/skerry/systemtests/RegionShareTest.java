package io.skerry.systemtests;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.bench.store.StoreClient;
import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.LocalCluster;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A request is stored though one region gets more of it than a log entry holds. */
class RegionShareTest {
  @Test
  void thousandsOfReplicasOfOneSeriesAreStored(@TempDir Path dir) throws Exception {
    String points =
        IntStream.range(0, 3400)
            .mapToObj(
                "{'timeUnixNano':1700000000000000000,'asInt':1,'attributes':[{'key':'replica','value':{'stringValue':'r%d'}}]}"
                    ::formatted)
            .collect(joining(","));
    String body = bodyOf(points).replace('\'', '"');
    String options =
        "--small --storage 1 --controllers 1 --regions 8 --replica-interval 1m --replica-label"
            + " replica --gateway-buffer 512MiB";
    try (LocalCluster cluster = LocalCluster.start(dir, options);
        HttpClient http = HttpClient.newHttpClient()) {
      HttpRequest request =
          HttpRequest.newBuilder(cluster.url().resolve("/v1/metrics"))
              .header("Content-Type", "application/json")
              .POST(HttpRequest.BodyPublishers.ofString(body))
              .build();
      var answer = new AtomicReference<HttpResponse<String>>();
      Await.until(
          "an answer for good",
          () -> {
            answer.set(http.send(request, HttpResponse.BodyHandlers.ofString()));
            return answer.get().statusCode() < 500;
          });
      assertThat(answer.get().statusCode()).isEqualTo(200);
      assertThat(answer.get().body()).doesNotContain("rejected");
      for (String replica : List.of("r0", "r1700", "r3399")) {
        String path = "/api/v1/export?match=" + StoreClient.escape("g{replica='" + replica + "'}");
        assertThat(cluster.client().get(path).path("values")).hasSize(1);
      }
    }
  }

  private static String bodyOf(String points) {
    return """
    {'resourceMetrics':[{'resource':{'attributes':[{'key':'long','value':{'stringValue':'%s'}}]},
     'scopeMetrics':[{'metrics':[{'name':'g','gauge':{'dataPoints':[%s]}}]}]}]}
    """
        .formatted("x".repeat(16_000), points);
  }
}
