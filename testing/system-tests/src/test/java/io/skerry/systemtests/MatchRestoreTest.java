package io.skerry.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.Programs;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** {@code restore --match} beside rollups and pairs. Times are seconds since ten days ago. */
class MatchRestoreTest {
  private static final long HOUR = 3_600;
  private static final long END = 3 * HOUR;
  private static final String METER = "{meter='a'}";

  private final long start = (System.currentTimeMillis() / 1_000 / HOUR - 240) * HOUR;
  private LocalCluster cluster;
  private String backups;

  @BeforeEach
  void start(@TempDir Path dir) throws Exception {
    backups = dir.resolve("backups").toString();
    cluster =
        LocalCluster.start(
            dir,
            "--small --storage 1 --regions 1 --deletion-delay 1s --replica-interval 1m"
                + " --replica-label replica");
    StringBuilder lines = new StringBuilder();
    for (long at = 60; at <= END; at += 60) {
      lines.append(line("m,meter=a v=1,fine=1,raw=1,state=\"on\"", at));
    }
    write(lines);
    cluster.client().post("/admin/flush");
  }

  @AfterEach
  void stop() throws Exception {
    cluster.close();
  }

  @Test
  void textsThatARollupDroppedStayAway() throws Exception {
    backUp();
    rollUp(METER, "1h", "1s");
    Await.until("the rollups", () -> stored("m_v") == 3 && stored("m_state") == 0);
    delete(METER, 0, END);
    String said = restore(METER, 0, END);
    assertThat(stored("m_state")).isZero();
    assertThat(said).contains("left out 180 texts");
    assertThat(value("sum_over_time(m_v[3h])", END)).isEqualTo(180);
  }

  @Test
  void textsInARollupsGraceComeBack() throws Exception {
    backUp();
    rollUp(METER, "1h", "1d");
    delete(METER, 0, END);
    restore(METER, 0, END);
    assertThat(stored("m_state")).isEqualTo(180);
  }

  @Test
  void onlyASeriesOwnBucketsMustBeEmpty() throws Exception {
    rollUp("m_v", "1h", "1s");
    rollUp("m_fine", "5m", "1s");
    Await.until("the rollups", () -> stored("m_v") == 3 && stored("m_fine") == 36);
    backUp();
    deleteBuckets("m_v", HOUR, 2 * HOUR);
    deleteBuckets("m_fine", HOUR + 600, HOUR + 1_500);
    delete("{__name__=~'m_raw|m_state'}", HOUR + 700, HOUR + 1_400);
    restore(METER, HOUR + 700, HOUR + 1_400);
    assertSumsAreWhole();

    // The hour's bucket shows only after the range.
    deleteBuckets("m_fine", HOUR + 600, HOUR + 1_500);
    assertThatThrownBy(() -> restore(METER, HOUR + 700, HOUR + 1_400))
        .hasMessageContaining("select only what is gone");
    restore("m_fine", HOUR + 700, HOUR + 1_400);
    assertSumsAreWhole();
  }

  @Test
  void aVoidInTheBackupReplacesNoLaterCorrection() throws Exception {
    importVoid(60);
    write(line("p,replica=a v=2", 60) + line("p,replica=a v=2", 120));
    backUp();
    write(line("p v=77", 60));
    delete("p_v{replica='a'}", 0, END);
    restore("p_v", 0, END);
    assertThat(value("p_v", 60)).isEqualTo(77);
    assertThat(value("p_v", 120)).isEqualTo(2);
  }

  @Test
  void whatIsErasedWhileItsBatchIsUnderWayStaysAway() throws Exception {
    backUp();
    delete(METER, 0, END);
    var erased = new AtomicBoolean();
    String said =
        restoreBeside(
            METER,
            () -> {
              if (!erased.getAndSet(true)) {
                delete("{__name__='m_raw',meter='a'}", 0, HOUR);
                cluster.client().post("/api/v1/admin/tsdb/clean_tombstones");
              }
            });
    assertThat(stored("m_raw")).isEqualTo(120);
    assertThat(stored("m_v")).isEqualTo(180);
    assertThat(said).contains("restored 660 points");
  }

  @Test
  void theTwinsThatADeleteTookOutsideItsRangeComeBack() throws Exception {
    for (long at = 60; at <= 1_200; at += 60) {
      write(line("p,replica=a v=1", at) + line("p,replica=b v=1", at + 2));
      write(line("q,replica=a v=1", at) + line("q,replica=b v=1", at - 2));
    }
    backUp();
    String both = "{__name__=~'p_v|q_v'}";
    delete(both, 300, 600);
    delete(both, 650, 670);
    restore(both, 300, 600);
    for (String ofB : new String[] {"p_v{replica='b'}", "q_v{replica='b'}"}) {
      assertThat(value("count_over_time(" + ofB + "[1h])", 1_300)).as(ofB).isEqualTo(19);
    }
  }

  private void importVoid(long at) throws Exception {
    String overwritten =
        "{\"metric\":{\"__name__\":\"p_v\"},\"values\":[{\"overwritten\":true}],\"timestamps\":[%d000]}"
            .formatted(start + at);
    Path lines = Files.writeString(Path.of(backups + ".jsonl"), overwritten);
    Programs.run(Programs.skerry(), "import", lines.toString(), "--url=" + cluster.url());
  }

  private String restoreBeside(String match, WatchedGateway.Step step) throws Exception {
    try (var proxy = new WatchedGateway(cluster.url(), step)) {
      return Programs.run(
          Programs.skerry(),
          "restore",
          "--from=" + backups,
          "--match=" + match,
          "--url=" + proxy.url());
    }
  }

  @Test
  void bucketsThatAreHiddenInTheirGraceAreNeitherCutNorFlattened() throws Exception {
    rollUp("m_v", "1h", "1s");
    Await.until("the rollups", () -> stored("m_v") == 3);
    String rule = "/admin/retention?match=m_v&confirm=true";
    cluster.client().post(rule + "&period=3d&rollup=none&grace=1d");
    assertThatThrownBy(() -> delete("m_v", 600, 900)).hasMessageContaining("cuts a bucket");
    delete("m_raw", 600, 900);
    backUp();

    try (var other =
        LocalCluster.start(
            Path.of(backups + "-other"), "--small --storage 1 --replica-interval 1m")) {
      assertThatThrownBy(
              () ->
                  Programs.run(
                      Programs.skerry(),
                      "restore",
                      "--from=" + backups,
                      "--match=m_v",
                      "--url=" + other.url()))
          .hasMessageContaining("nothing was restored");
    }
  }

  private void assertSumsAreWhole() throws IOException {
    for (String metric : new String[] {"m_v", "m_fine", "m_raw"}) {
      assertThat(value("sum_over_time(" + metric + "[3h])", END)).as(metric).isEqualTo(180);
    }
  }

  private String line(String series, long at) {
    return "%s %d000000000\n".formatted(series, start + at);
  }

  private void write(CharSequence lines) throws Exception {
    assertThat(cluster.write(lines.toString()).statusCode()).isEqualTo(204);
  }

  private void rollUp(String match, String resolution, String grace) throws IOException {
    cluster
        .client()
        .post(
            "/admin/retention?period=3d&match=%s&rollup=%s:2y&grace=%s&confirm=true"
                .formatted(escape(match), resolution, grace));
  }

  private void backUp() throws Exception {
    Programs.run(Programs.skerry(), "backup", "--to", backups, "--url=" + cluster.url());
  }

  private void delete(String match, long from, long to) throws Exception {
    run("delete", "--yes", match, from, to);
  }

  private void deleteBuckets(String metric, long after, long through) throws Exception {
    Programs.run(
        Programs.skerry(),
        "delete",
        "--yes",
        "--match=" + metric,
        "--start=" + (start + after) + ".001",
        "--end=" + (start + through),
        "--url=" + cluster.url());
  }

  private String restore(String match, long from, long to) throws Exception {
    return run("restore", "--from=" + backups, match, from, to);
  }

  private String run(String command, String option, String match, long from, long to)
      throws Exception {
    return Programs.run(
        Programs.skerry(),
        command,
        option,
        "--match=" + match,
        "--start=" + (start + from),
        "--end=" + (start + to),
        "--url=" + cluster.url());
  }

  private int stored(String metric) throws IOException {
    return cluster.client().post("/admin/deletes/dry-run?match=" + metric).path("points").asInt();
  }

  private double value(String query, long at) throws IOException {
    JsonNode answer =
        cluster.client().get("/api/v1/query?query=" + escape(query) + "&time=" + (start + at));
    return Double.parseDouble(answer.at("/data/result/0/value/1").asString());
  }

  private static String escape(String text) {
    return URLEncoder.encode(text, StandardCharsets.UTF_8);
  }
}
