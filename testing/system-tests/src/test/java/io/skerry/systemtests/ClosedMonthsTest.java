package io.skerry.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.Programs;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What keeps a bill as it stood: a closed month, and the revisions of raw readings. */
class ClosedMonthsTest {
  private static final String END = "2026-02-01T00:00:00+01:00";
  private static final long END_SECONDS = Instant.parse(END).getEpochSecond();

  @TempDir Path dir;

  @Test
  void aMonthIsClosedThroughItsLastMillisecondFromTheFinalizeOn() throws Exception {
    Programs.run("tar", "-xzf", "src/test/resources/clusters/0.9.0/saved.tar.gz", "-C", "" + dir);
    try (LocalCluster cluster = LocalCluster.start(dir, "--small --auto-split off")) {
      assertThatThrownBy(() -> close(cluster, END)).hasMessageContaining("finalize");
      cluster.client().post("/admin/upgrade/finalize");
      assertThatThrownBy(() -> close(cluster, "2200-01-01T00:00:00Z")).hasMessageContaining("live");
      assertThatThrownBy(() -> close(cluster, "35d")).hasMessageContaining("a time such as");

      assertThat(close(cluster, END)).containsPattern("anonymous +2026-01-31T23:00:00Z");
      String late = "closing kwh=1 " + END_SECONDS + "000999999";
      assertThat(cluster.write(late).body()).contains("closed_through");
      assertThat(cluster.write("closing kwh=2 " + END_SECONDS + "001000000").statusCode())
          .isEqualTo(204);
      assertThat(value(cluster, "count_over_time(closing_kwh[1d] offset -1h)", "")).isEqualTo("1");
      close(cluster, "none");
      assertThat(cluster.write(late).statusCode()).isEqualTo(204);
    }
  }

  @Test
  void aRollupRuleByALabelLeavesOtherSeriesTheirRevisions() throws Exception {
    try (LocalCluster cluster = LocalCluster.start(dir, "--small --storage 1 --regions 2")) {
      String lines =
          "meter kwh=1 %d000000000\nfeeder,kind=substation kwh=2 %<d000000000"
              .formatted(END_SECONDS);
      assertThat(cluster.write(lines).statusCode()).isEqualTo(204);
      String rule = "period=30d&rollup=1h:50y&confirm=true&match=" + escape("{kind='substation'}");
      cluster.client().post("/admin/retention?" + rule);

      assertThat(value(cluster, "meter_kwh", "&max_revision=0")).isEqualTo("1");
      assertThatThrownBy(() -> value(cluster, "meter_kwh + on () feeder_kwh", "&max_revision=0"))
          .hasMessageContainingAll("422", "rolled up");
    }
  }

  private static String close(LocalCluster cluster, String time)
      throws IOException, InterruptedException {
    return Programs.run(
        Programs.skerry(),
        "limits",
        "anonymous",
        "--closed-through=" + time,
        "--url=" + cluster.url());
  }

  private static String value(LocalCluster cluster, String query, String more) throws IOException {
    return cluster
        .client()
        .get("/api/v1/query?time=" + END_SECONDS + "&query=" + escape(query) + more)
        .at("/data/result/0/value/1")
        .asString();
  }

  private static String escape(String text) {
    return URLEncoder.encode(text, UTF_8);
  }
}
