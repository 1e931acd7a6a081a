package io.skerry.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.Programs;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RetentionGapsTest {
  private static final String QUERY = "/api/v1/query?query=";

  @Test
  void whatIsLeftOfExpiredTimeStaysHiddenAndABackupBringsItBack(@TempDir Path dir)
      throws Exception {
    try (LocalCluster cluster = LocalCluster.start(dir, "--small --storage 1 --regions 1")) {
      long oldNanos = (System.currentTimeMillis() - 7_200_000) * 1_000_000;
      // Recent points keep the file from being rewritten.
      String lines = "m v=1 %d\nm a=1,b=1,c=1\n".formatted(oldNanos);
      assertThat(cluster.write(lines).statusCode()).isEqualTo(204);
      String backups = dir.resolve("backups").toString();
      String url = "--url=" + cluster.url();
      Programs.run(Programs.skerry(), "backup", url, "--to", backups);
      cluster.client().post("/admin/retention?period=1h&grace=1s&confirm=true");
      Await.until(
          "the grace has passed",
          () -> cluster.client().get("/admin/retention").hasNonNull("recoverable_from"));

      cluster.client().post("/admin/retention?period=forever");
      String sum = QUERY + "sum_over_time(m_v%5B1d%5D)";
      assertThat(cluster.client().get(sum).at("/data/result")).isEmpty();
      assertThat(cluster.client().get(QUERY + "m_a").at("/data/result")).hasSize(1);

      Programs.run(Programs.skerry(), "delete", "--purge", url);
      Programs.run(Programs.skerry(), "restore", "--from", backups, "--match", "m_v", url);
      assertThat(cluster.client().get(sum).at("/data/result")).hasSize(1);
    }
  }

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
