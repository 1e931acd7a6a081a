package io.skerry.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.LocalCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RetentionGapsTest {
  private static final String QUERY = "/api/v1/query?query=";

  @Test
  void aQueryOverTimeThatHadExpiredForGoodSaysSo(@TempDir Path dir) throws Exception {
    try (LocalCluster cluster = LocalCluster.start(dir, "--small --storage 1 --regions 1")) {
      cluster.client().post("/admin/retention?period=1h&grace=1s&confirm=true");
      Await.until(
          "the grace has passed",
          () -> cluster.client().get("/admin/retention").hasNonNull("recoverable_from"));
      assertThat(cluster.client().get(QUERY + "sum_over_time(m_v%5B1d%5D)").has("warnings"))
          .isFalse();

      cluster.client().post("/admin/retention?period=forever");
      assertThat(cluster.client().get(QUERY + "sum_over_time(m_v%5B1d%5D)").path("warnings"))
          .singleElement()
          .asString()
          .contains("may be missing");
      assertThat(cluster.client().get(QUERY + "m_v").has("warnings")).isFalse();
    }
  }
}
