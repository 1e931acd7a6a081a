package io.skerry.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.Programs;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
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

  @Test
  void leftoversStayHiddenAndARestoreBringsThatTimeBack(@TempDir Path dir) throws Exception {
    try (LocalCluster cluster = LocalCluster.start(dir, "--small --storage 1 --regions 4")) {
      long now = System.currentTimeMillis() * 1_000_000;
      long old = now - Duration.ofHours(2).toNanos();
      for (int meter = 0; meter < 20; meter++) {
        String lines = "m,k=%d v=1 %d\nrecent,k=%1$d v=1 %d".formatted(meter, old, now);
        assertThat(cluster.write(lines).statusCode()).isEqualTo(204);
      }
      String url = "--url=" + cluster.url();
      Programs.run(Programs.skerry(), "backup", url, "--to=" + dir.resolve("backups"));
      cluster.client().post("/admin/retention?period=1h&grace=1s&confirm=true");
      Await.until(
          "the grace has passed",
          () -> cluster.client().get("/admin/retention").hasNonNull("recoverable_from"));
      cluster.client().post("/admin/retention?period=forever");
      assertThat(pointsOf(cluster, "m_v")).isZero();
      assertThat(pointsOf(cluster, "recent_v")).isEqualTo(20);

      Programs.run(
          Programs.skerry(), "restore", url, "--from=" + dir.resolve("backups"), "--match=m_v");
      assertThat(pointsOf(cluster, "m_v")).isEqualTo(20);
      cluster.client().post("/admin/flush");
      assertThat(pointsOf(cluster, "m_v")).isEqualTo(20);
    }
  }

  private static int pointsOf(LocalCluster cluster, String metric) throws IOException {
    return cluster
        .client()
        .get(QUERY + "sum_over_time(" + metric + "%5B1d%5D)")
        .at("/data/result")
        .size();
  }
}
