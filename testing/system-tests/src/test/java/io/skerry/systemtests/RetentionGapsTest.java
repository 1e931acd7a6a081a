package io.skerry.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.Programs;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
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
  void timeStaysClosedWhileARegionIsDownAndItsUnflushedLeftoversNeverShow(@TempDir Path dir)
      throws Exception {
    try (LocalCluster cluster = LocalCluster.start(dir, "--small --storage 1 --regions 1")) {
      long old = System.currentTimeMillis() / 1_000 - Duration.ofHours(2).toSeconds();
      assertThat(cluster.write(scrapes("left", old, 1)).statusCode()).isEqualTo(204);
      cluster.client().post("/admin/retention?period=1h&grace=1s&confirm=true");
      cluster.node("s1").kill();
      Await.until(
          "the grace has passed",
          () -> cluster.client().get("/admin/retention").hasNonNull("recoverable_from"));

      var longer = new FutureTask<>(() -> cluster.client().post("/admin/retention?period=30d"));
      Thread.startVirtualThread(longer);
      Await.until("its delete", () -> !cluster.client().get("/admin/deletes").isEmpty());
      assertThat(cluster.client().get("/admin/deletes").at("/0/expired").asBoolean()).isTrue();
      assertThat(cluster.write(scrapes("early", old, 1)).statusCode()).isEqualTo(400);

      cluster.node("s1").start();
      assertThat(longer.get().path("period").asString()).isEqualTo("30d");
      assertThat(cluster.write(scrapes("backfill", old, 1)).statusCode()).isEqualTo(204);
      assertThat(pointsOf(cluster, "left_v")).isZero();
      assertThat(pointsOf(cluster, "backfill_v")).isOne();

      String named = "backfill_v&request_id=ticket-1";
      delete(cluster, named);
      assertThat(pointsOf(cluster, "backfill_v")).isZero();
      assertThat(cluster.write(scrapes("backfill", old, 1)).statusCode()).isEqualTo(204);
      delete(cluster, named);
      assertThat(pointsOf(cluster, "backfill_v")).as("after a repeat with the same id").isOne();

      String[] command = {
        Programs.skerry(),
        "delete",
        "--match=backfill_v",
        "--request-id=ticket-2",
        "--yes",
        "--url=" + cluster.url()
      };
      assertThat(Programs.run(command))
          .containsPattern("needs a new id. What is left is (0|no) point");
      assertThat(cluster.write(scrapes("backfill", old, 1)).statusCode()).isEqualTo(204);
      assertThat(Programs.run(command)).contains("needs a new id. What is left is 1 point");
    }
  }

  @Test
  void upIsReadyOnlyOnceTheTimeThatItsOptionReopensTakesWrites(@TempDir Path dir) throws Exception {
    String options = "--small --storage 1 --regions 1 --retention ";
    long old = System.currentTimeMillis() / 1_000 - Duration.ofHours(2).toSeconds();
    try (LocalCluster cluster = LocalCluster.start(dir, options + "1h")) {
      cluster.client().post("/admin/retention?grace=1s&confirm=true");
      Await.until(
          "the grace has passed",
          () -> cluster.client().get("/admin/retention").hasNonNull("recoverable_from"));
    }
    try (LocalCluster cluster = LocalCluster.start(dir, options + "1d")) {
      assertThat(cluster.write(scrapes("backfill", old, 1)).statusCode()).isEqualTo(204);
      assertThat(pointsOf(cluster, "backfill_v")).isOne();
      assertThat(cluster.client().get("/admin/deletes").at("/0/state").asString())
          .isEqualTo("hidden");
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

  @Test
  void aDeleteTakesNoSampleForTheTwinOfAHiddenLeftover(@TempDir Path dir) throws Exception {
    String options =
        "--small --storage 1 --regions 1 --replica-interval 1m --replica-label replica";
    try (LocalCluster cluster = LocalCluster.start(dir, options)) {
      long now = System.currentTimeMillis() / 1_000;
      long old = now - Duration.ofHours(2).toSeconds();
      // The recent points keep the file from being dropped or rewritten.
      assertThat(
              cluster
                  .write(scrapes("m,replica=a", old, 10) + scrapes("r", now - 1_500, 100))
                  .statusCode())
          .isEqualTo(204);
      cluster.client().post("/admin/flush");
      cluster.client().post("/admin/retention?period=1h&grace=1s&confirm=true");
      Await.until(
          "the grace has passed",
          () -> cluster.client().get("/admin/retention").hasNonNull("recoverable_from"));
      cluster.client().post("/admin/retention?period=30d&grace=1d");
      assertThat(cluster.write(scrapes("m,replica=b", old + 2, 10)).statusCode()).isEqualTo(204);

      String bounds = "&start=%d&end=%d".formatted(old + 55, old + 61);
      cluster.client().open("POST", "/api/v1/admin/tsdb/delete_series?match=m_v" + bounds).close();
      assertThat(
              cluster
                  .client()
                  .get(QUERY + "count_over_time(m_v%5B1d%5D)")
                  .at("/data/result/0/value/1")
                  .asString())
          .isEqualTo("10");
    }
  }

  @Test
  void aPurgeThatForgetsARuleUncoversNoLeftoversAndHidesNothingThatTheRuleKept(@TempDir Path dir)
      throws Exception {
    try (LocalCluster cluster = LocalCluster.start(dir, "--small --storage 1 --regions 1")) {
      long now = System.currentTimeMillis() / 1_000;
      long old = now - Duration.ofHours(2).toSeconds();
      store(
          cluster,
          scrapes("m,k=other", old, 1)
              + scrapes("kept,k=billing", old, 1)
              + scrapes("r", now - 1_500, 100));
      String rule = "/admin/retention?confirm=true&match=%7Bk=%22billing%22%7D";
      cluster.client().post(rule + "&period=7y");
      cluster.client().post("/admin/retention?period=1h&grace=1s&confirm=true");
      Await.until(
          "the grace has passed",
          () -> {
            var from = cluster.client().get("/admin/retention").path("recoverable_from");
            return from.isString() && Instant.parse(from.asString()).getEpochSecond() > old;
          });
      cluster.client().post("/admin/retention?period=7y");
      cluster.client().post(rule + "&remove=true");
      assertThat(pointsOf(cluster, "m_v")).isZero();

      delete(cluster, "unrelated");
      purge(cluster);
      assertThat(pointsOf(cluster, "m_v")).isZero();
      assertThat(pointsOf(cluster, "kept_v")).isOne();
    }
  }

  @Test
  void aPurgeOfTwinsOnBothSidesOfALapseUncoversNoLeftovers(@TempDir Path dir) throws Exception {
    String options =
        "--small --storage 1 --regions 1 --replica-interval 1m --replica-label replica";
    try (LocalCluster cluster = LocalCluster.start(dir, options)) {
      long now = System.currentTimeMillis() / 1_000;
      long start = now - 600;
      store(
          cluster,
          scrapes("m", now - Duration.ofHours(2).toSeconds(), 1)
              + scrapes("other", now, 1)
              + scrapes("p,replica=a", start, 10)
              + scrapes("p,replica=b", start - 2, 10));
      cluster.client().post("/admin/retention?period=1h&grace=1s&confirm=true");
      Await.until(
          "the grace has passed",
          () -> cluster.client().get("/admin/retention").hasNonNull("recoverable_from"));
      cluster.client().post("/admin/retention?period=30d&grace=1d");

      delete(cluster, "other_v");
      store(
          cluster,
          scrapes("p,replica=a", start + 150, 10) + scrapes("p,replica=b", start + 152, 10));
      delete(cluster, "p_v&start=%d&end=%d".formatted(start + 75, start + 225));
      String count = QUERY + "count_over_time(p_v%5B1d%5D)";
      String before = cluster.client().get(count).at("/data/result/0/value/1").asString();
      purge(cluster);
      assertThat(pointsOf(cluster, "m_v")).isZero();
      assertThat(cluster.client().get(count).at("/data/result/0/value/1").asString())
          .isEqualTo(before);
    }
  }

  private static void store(LocalCluster cluster, String lines) throws Exception {
    assertThat(cluster.write(lines).statusCode()).isEqualTo(204);
    cluster.client().post("/admin/flush");
  }

  private static void delete(LocalCluster cluster, String what) throws IOException {
    cluster.client().open("POST", "/api/v1/admin/tsdb/delete_series?match=" + what).close();
  }

  private static void purge(LocalCluster cluster) throws Exception {
    Programs.run(Programs.skerry(), "delete", "--purge", "--yes", "--url=" + cluster.url());
  }

  private static String scrapes(String series, long fromSeconds, int count) {
    return IntStream.range(0, count)
        .mapToObj(n -> "%s v=%d %d000000000\n".formatted(series, n, fromSeconds + 15L * n))
        .collect(Collectors.joining());
  }

  private static int pointsOf(LocalCluster cluster, String metric) throws IOException {
    return cluster
        .client()
        .get(QUERY + "sum_over_time(" + metric + "%5B1d%5D)")
        .at("/data/result")
        .size();
  }
}
