package io.skerry.systemtests;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.LocalCluster;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The limit on a region's share of a request holds for the region that its rows really go to. */
class RegionShareTest {
  @Test
  void replicasOfOneSeriesCountTogether(@TempDir Path dir) throws Exception {
    String points =
        IntStream.range(0, 3400)
            .mapToObj(
                "{'timeUnixNano':1700000000000000000,'asInt':1,'attributes':[{'key':'replica','value':{'stringValue':'r%d'}}]}"
                    ::formatted)
            .collect(joining(","));
    String body = bodyOf(points).replace('\'', '"');
    String options =
        "--small --storage 1 --controllers 1 --regions 8 --replica-label replica --gateway-buffer"
            + " 512MiB";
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
      assertThat(answer.get().statusCode()).isEqualTo(413);
      assertThat(answer.get().body()).contains("one region's share");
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
