package io.skerry.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.promql.syntax.Durations;
import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.Programs;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class RollupsTest {
  private static final long HOUR = 3_600;
  private static final List<String> WHOLE_BUCKETS =
      List.of(
          "sum(increase(m_kwh[1h]))",
          "sum_over_time(m_kwh[12h])",
          "min_over_time(m_kwh[2h])",
          "count_over_time(m_kwh[1h])",
          "increase(m_paired[1h])",
          "m_kwh");

  private final long end = System.currentTimeMillis() / 1_000 / HOUR * HOUR;
  private final long start = end - 12 * HOUR;

  @Test
  void dashboardsOutliveTheRawPoints(@TempDir Path dir) throws Exception {
    try (LocalCluster cluster =
        LocalCluster.start(
            dir,
            "--small --storage 1 --regions 2 --deletion-delay 1s --replica-interval 1m"
                + " --replica-label replica")) {
      StringBuilder lines = new StringBuilder();
      for (long minute = 1; minute <= 12 * 60; minute++) {
        for (int meter = 0; meter < 3; meter++) {
          lines.append(line(meter, minute % 100, start + 60 * minute));
        }
      }
      for (long minute = 1; minute <= 180; minute++) {
        // The second replica's clock is over three scrapes ahead, and it fills a gap.
        String pair = "m,meter=pair,replica=%s paired=%d %d000000000\n";
        lines.append(
            minute / 10 == 9 ? "" : pair.formatted("a", 1000 + minute, start + 60 * minute));
        lines.append(pair.formatted("b", 997 + minute, start + 60 * minute + 5));
      }
      assertThat(cluster.write(lines.toString()).statusCode()).isEqualTo(204);

      List<JsonNode> raw = answers(cluster);

      String url = "--url=" + cluster.url();
      String backups = dir.resolve("backups").toString();
      Programs.run(Programs.skerry(), "backup", "--to", backups, url);
      // Both periods end just after a full hour, so no bucket comes due while the test runs.
      long minutesPast = (System.currentTimeMillis() / 1_000 - end) / 60;
      String period = Durations.format(60_000 * (2 * 60 + minutesPast));
      String finePeriod = Durations.format(60_000 * (6 * 60 + minutesPast));
      String rollups = "15m:" + finePeriod + ",1h:7y";
      String periods = "/admin/retention?period=" + period;
      JsonNode preview =
          cluster.client().post(periods + "&match=m_kwh&dry_run=true&rollup=" + rollups);
      assertThat(
              preview
                  .path("drops")
                  .valueStream()
                  .filter(drop -> drop.at("/count/points").asInt() > 0)
                  .map(drop -> drop.path("rollup").asString()))
          .containsExactly("15m", "1h");
      assertThat(
              Programs.run(
                  Programs.skerry(),
                  "retention",
                  period,
                  "--match=m_kwh",
                  "--rollup=" + rollups,
                  "--grace=1s",
                  "--yes",
                  url))
          .containsPattern(
              "m_kwh.*: %s, from .*; rollups of 15m: %s, from .*; rollups of 1h: 7y"
                  .formatted(period, finePeriod));
      assertThatThrownBy(
              () ->
                  cluster
                      .client()
                      .post("/admin/retention?period=2h&match=x&rollup=10m:1y&confirm=true"))
          .hasMessageContaining("multiple");
      assertThatThrownBy(
              () -> cluster.client().post("/admin/retention?period=2h&match=x&rollup=1h:1h"))
          .hasMessageContaining("kept longer");
      cluster.client().post(periods + "&match=m_paired&rollup=1h:7y&grace=1s&confirm=true");
      Await.until("the rollups", () -> shown(cluster, "m_kwh") < 3 * 3 * 60);
      Await.until("the pair's rollups", () -> shown(cluster, "m_paired") < 10);

      assertThat(shown(cluster, "m_v")).isEqualTo(3 * 12 * 60);
      assertThat(answers(cluster)).isEqualTo(raw);
      JsonNode fine = range(cluster, "sum(rate(m_kwh[5m]))", 60);
      assertThat(fine.at("/data/result/0/values")).hasSize(11 * 60 + 1);
      assertThat(fine.path("warnings").toString()).contains("rolled up to 15m", "rolled up to 1h");
      assertThat(range(cluster, "rate(m_v[5m])", 60).has("warnings")).isFalse();
      assertThat(
              Programs.run(
                  Programs.skerry(),
                  "export",
                  "m_kwh",
                  "--rollups=last",
                  "-o",
                  dir.resolve("out").toString(),
                  url))
          .contains("may be rolled up");

      String inside = "match=m_kwh&start=%d&end=%d".formatted(start + 600, start + 1200);
      assertThat(cluster.client().get("/api/v1/series?" + inside).path("data")).hasSize(3);
      assertThatThrownBy(() -> cluster.client().post("/admin/deletes/dry-run?" + inside))
          .hasMessageContaining("cuts a bucket");
      String whole = "match=m_kwh&start=%d.001&end=%d".formatted(start, start + HOUR);
      assertThat(cluster.client().post("/admin/deletes/dry-run?" + whole).path("series").asInt())
          .isEqualTo(3);
      assertThat(range(cluster, "m_kwh{replica='a'}", HOUR).path("warnings").toString())
          .contains("no label replica");
      assertThatThrownBy(
              () ->
                  cluster
                      .client()
                      .post("/api/v1/admin/tsdb/delete_series?match=%7Bmeter='0',replica!='a'%7D"))
          .hasMessageContaining("no one replica");

      Programs.run(Programs.skerry(), "backup", "--to", backups, url);
      Programs.run(Programs.skerry(), "delete", "--match=m_paired", "--yes", url);
      Programs.run(Programs.skerry(), "restore", "--from", backups, "--match=m_paired", url);
      assertThat(answers(cluster)).isEqualTo(raw);
      // All, then the middle of one bucket, and then the border of the two resolutions.
      for (long[] gone :
          new long[][] {{0, 12 * HOUR}, {HOUR + 600, HOUR + 1200}, {4 * HOUR + 7, 11 * HOUR}}) {
        String from = "--start=" + (start + gone[0]);
        String to = "--end=" + (start + gone[1]);
        deleteWholeBuckets(url, from, to);
        assertThat(answers(cluster)).isNotEqualTo(raw);
        Programs.run(
            Programs.skerry(), "restore", "--from", backups, "--match=m_kwh", from, to, url);
        assertThat(answers(cluster)).isEqualTo(raw);
        assertThat(range(cluster, "sum(rate(m_kwh[5m]))", 60).path("data"))
            .isEqualTo(fine.path("data"));
      }
      assertThatThrownBy(
              () ->
                  Programs.run(
                      Programs.skerry(), "restore", "--from", backups, "--match=m_kwh", url))
          .hasMessageContaining("select only what is gone");
      String[] cut = {"--start=" + (start + HOUR + 600), "--end=" + (start + HOUR + 1200)};
      deleteWholeBuckets(url, cut[0], cut[1]);
      Programs.run(
          Programs.skerry(),
          "restore",
          "--from",
          backups,
          "--backup=1",
          "--match=m_kwh",
          cut[0],
          cut[1],
          url);
      cluster.client().post("/admin/flush");
      assertThat(answers(cluster)).isEqualTo(raw);

      Programs.run(Programs.skerry(), "delete", "--match={meter='1'}", "--yes", url);
      Programs.run(
          Programs.skerry(),
          "restore",
          "--from",
          backups,
          "--match={meter='1'}",
          cut[0],
          cut[1],
          url);
      assertThat(shown(cluster, "m_v")).isEqualTo(2 * 12 * 60 + 11);
      Programs.run(Programs.skerry(), "delete", "--match={meter='1'}", "--yes", url);
      Programs.run(Programs.skerry(), "restore", "--from", backups, "--match={meter='1'}", url);

      cluster.client().post("/admin/retention?match=m_kwh&remove=true&confirm=true");
      String resent = line(0, 7, start + 7 * 60);
      assertThat(cluster.write(resent).statusCode()).isEqualTo(400);
      assertThat(Programs.run(Programs.skerry(), "retention", url)).contains("takes no writes");
      assertThat(answers(cluster)).isEqualTo(raw);
      assertThat(range(cluster, "m_kwh", 60).has("warnings")).isTrue();
    }
  }

  /** If the range is refused, it takes the wider one that the error names. */
  private static void deleteWholeBuckets(String url, String from, String to) throws Exception {
    try {
      Programs.run(Programs.skerry(), "delete", "--match=m_kwh", from, to, "--yes", url);
    } catch (IOException refusal) {
      Matcher wider =
          Pattern.compile("too, delete from (\\S+) to (\\S+Z)").matcher(refusal.toString());
      assertThat(wider.find()).as(refusal.toString()).isTrue();
      String first = "--start=" + wider.group(1);
      String last = "--end=" + wider.group(2);
      Programs.run(Programs.skerry(), "delete", "--match=m_kwh", first, last, "--yes", url);
    }
  }

  private static String line(int meter, long kwh, long seconds) {
    return "m,meter=%d kwh=%d,v=230 %d000000000\n".formatted(meter, kwh, seconds);
  }

  private List<JsonNode> answers(LocalCluster cluster) throws IOException {
    List<JsonNode> all = new ArrayList<>();
    for (String query : WHOLE_BUCKETS) {
      all.add(range(cluster, query, HOUR));
    }
    return all;
  }

  private JsonNode range(LocalCluster cluster, String query, long step) throws IOException {
    return cluster
        .client()
        .get(
            "/api/v1/query_range?query=%s&start=%d&end=%d&step=%d"
                .formatted(
                    URLEncoder.encode(query, StandardCharsets.UTF_8), start + HOUR, end, step));
  }

  private static int shown(LocalCluster cluster, String metric) throws IOException {
    return cluster
        .client()
        .get("/api/v1/query?query=" + metric + "%5B1d%5D")
        .at("/data/result")
        .valueStream()
        .mapToInt(series -> series.path("values").size())
        .sum();
  }
}
