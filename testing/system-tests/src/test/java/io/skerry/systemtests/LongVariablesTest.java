package io.skerry.systemtests;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.bench.store.StoreClient;
import io.skerry.systemtests.harness.LocalCluster;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Grafana spells out a variable's "All", and asks for label values only by GET. */
class LongVariablesTest {
  private static final int SITES = 40_000;

  @Test
  void aVariableMayListEverySiteOfAFleet(@TempDir Path dir) throws Exception {
    try (LocalCluster cluster =
        LocalCluster.start(dir, "--storage 1 --regions 4 --partition-by site")) {
      String lines =
          IntStream.rangeClosed(0, SITES)
              .mapToObj(site -> "meter,site=s.%05d,device=d%d kw=1\n".formatted(site, site))
              .collect(joining());
      assertThat(cluster.write(lines).statusCode()).isEqualTo(204);
      // Grafana escapes a dot twice.
      String all =
          IntStream.range(0, SITES)
              .mapToObj("s\\\\.%05d"::formatted)
              .collect(joining("|", "(", ")"));
      String selector = StoreClient.escape("meter_kw{site=~\"" + all + "\"}");

      StoreClient client = cluster.client();
      assertThat(client.get("/api/v1/label/device/values?match%5B%5D=" + selector).path("data"))
          .hasSize(SITES);
      assertThat(client.get("/api/v1/series?match=" + selector).path("data")).hasSize(SITES);
      assertThat(
              client
                  .get("/api/v1/query?query=sum(" + selector + ")")
                  .at("/data/result/0/value/1")
                  .asString())
          .isEqualTo("40000");
      assertThatThrownBy(() -> client.post("/admin/deletes/dry-run?match=" + selector))
          .hasMessageContaining("the limit of a delete");
    }
  }
}
