package io.skerry.systemtests;

import static io.skerry.bench.store.StoreClient.escape;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.Programs;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** What a restore does with the deletes that came after its backup. */
class LaterDeletesTest {
  private static final String SHAPE = "--small --storage 2 --regions 2";
  private static final List<String> METRICS = List.of("plain", "paired", "rolled");

  @SuppressWarnings("TimeInStaticInitializer") // Retention goes by the real clock.
  private static final Instant OLD =
      Instant.now().truncatedTo(ChronoUnit.DAYS).minus(Duration.ofDays(100));

  private static final int SITES = 6;
  private static final int HOURS = 6;

  /** The readings of one hour, of which there are 30. */
  private record Cell(String metric, int site, int hour) {}

  private final HttpClient http = HttpClient.newHttpClient();
  @TempDir private Path dir;

  @AfterEach
  void close() {
    http.close();
  }

  /** Seeded deletes of plain, paired and rolled-up series, amid moves, a split and a takeover. */
  @Test
  void aWholeRestoreKeepsOrUndoesThemAsItIsTold() throws Exception {
    var random = new Random(Long.getLong("skerry.seed", 1));
    Set<Cell> live = new HashSet<>();
    Set<Cell> unerased;
    try (var cluster = LocalCluster.start(dir, SHAPE)) {
      fill(cluster, live);
      deleteSome(cluster, random, live);
      // No restore may apply those deletes, or their repeats, to what is written after them.
      writeReadings(cluster, List.of("plain", "paired,replica=a", "paired,replica=b"), live);
      skerry("backup", "--url=" + cluster.url(), "--to=" + dir.resolve("backups"));
      deleteSome(cluster, random, live);
      cluster.client().post("/admin/regions/0/split");
      skerry("delete", "--url=" + cluster.url(), "--purge");
      unerased = Set.copyOf(live);
      for (int round = 0; round < 6; round++) {
        if (round == 2) {
          cluster.activeController().kill();
        } else if (round % 2 == 1) {
          cluster.client().post("/admin/regions/1/move");
        }
        deleteSome(cluster, random, live);
      }
      assertShows(cluster, live);
    }
    assertThat(live).isNotEmpty().hasSizeLessThan(unerased.size());

    assertThatIOException()
        .isThrownBy(() -> restore("kept"))
        .withMessageContainingAll("--keep-deletes", "--undo-deletes", "asked for at");
    assertThat(dir.resolve("kept")).isEmptyDirectory();
    assertThatIOException()
        .isThrownBy(() -> restore("kept", "--keep-deletes", "--undo-deletes"))
        .withMessageContaining("only one");

    assertThat(restore("undone", "--undo-deletes")).contains("their points are back");
    try (var cluster = startRestored("undone")) {
      assertShows(cluster, unerased);
      skerry("delete", "--url=" + cluster.url(), "--purge");
      assertShows(cluster, unerased);
    }
    assertThat(restore("kept", "--keep-deletes")).doesNotContain("their points are back");
    try (var cluster = startRestored("kept")) {
      assertShows(cluster, live);
      skerry("delete", "--url=" + cluster.url(), "--purge");
      assertShows(cluster, live);
    }
  }

  @Test
  void aRestoreStopsOnWhatAnInfluxDbErasureMayHaveMeant() throws Exception {
    String from = "--from=" + dir.resolve("backups");
    try (var cluster = LocalCluster.start(dir, SHAPE)) {
      String url = "--url=" + cluster.url();
      write(
          cluster,
          """
          meter,db=grid,customer=jane power=1,active_power=1
          meter,db=grid,customer=jane,rp=raw volts=1
          smart_meter,db=grid,customer=jane hertz=1
          meter,db=grid,customer=other active_power=1\
          """);
      skerry("backup", url, "--to=" + dir.resolve("backups"));
      // The cluster loses the doubtful series, by a delete that the restores below are told to
      // undo.
      skerry("delete", url, "--yes", "--match={customer='jane',__name__!~'meter_power|::'}");
      String first = cluster.client().get("/admin/deletes").at("/0/id").asString();
      String undo = "--undo-erasure=" + first;
      for (String measurement : List.of("meter", "smart_meter")) {
        String body =
            ("{\"start\":\"1970-01-01T00:00:00Z\",\"stop\":\"2100-01-01T00:00:00Z\","
                    + "\"predicate\":\"_measurement=%s AND customer=jane\"}")
                .formatted(measurement);
        assertThat(post(cluster, "/api/v2/delete?bucket=grid", body)).isEqualTo(204);
      }
      skerry("delete", url, "--purge");
      assertThat(cluster.client().get("/admin/deletes/audit").toString())
          .contains("smart_meter_")
          .doesNotContain("jane");

      assertThat(skerry("restore", from, url, undo, "--match={customer='other'}"))
          .contains("restored 1 points");
      assertThatIOException()
          .isThrownBy(() -> skerry("restore", from, url, undo, "--match=meter_volts"))
          .withMessageContainingAll("meter_volts", "--doubtful-erasures")
          .withMessageNotContaining("hertz");
      assertThat(restore("unneeded"))
          .as("the first erasure takes them anyway")
          .contains("restored");
      assertThatIOException()
          .isThrownBy(() -> restore("applied", undo))
          .withMessageContainingAll("meter_active_power", "meter_volts", "smart_meter_hertz")
          .withMessageNotContainingAny("meter_power", "other\"");
      assertThat(dir.resolve("applied")).isEmptyDirectory();

      restore("applied", undo, "--doubtful-erasures=apply");
      skerry("restore", from, url, undo, "--match={db='grid'}", "--doubtful-erasures=apply");
      assertThat(series(cluster, "jane")).isZero();
      skerry("restore", from, url, undo, "--match={db='grid'}", "--doubtful-erasures=ignore");
      assertThat(series(cluster, "jane")).isEqualTo(3);
    }
    try (var cluster = startRestored("applied")) {
      assertThat(series(cluster, "jane")).isZero();
      assertThat(series(cluster, "other")).isOne();
    }
  }

  private static void fill(LocalCluster cluster, Set<Cell> live) throws Exception {
    cluster.client().post("/admin/replica-interval?period=1h");
    cluster.client().post("/admin/replica-label?name=replica");
    writeReadings(
        cluster, List.of("plain", "rolled", "paired,replica=a", "paired,replica=b"), live);
    cluster.client().post("/admin/flush");
    cluster
        .client()
        .post("/admin/retention?period=30d&rollup=1h:2y&grace=1s&confirm=true&match=rolled_v");
    Await.until(
        "it is rolled up",
        () ->
            cluster.client().post("/admin/deletes/dry-run?match=rolled_v").path("points").asInt()
                == SITES * HOURS);
  }

  private static void writeReadings(LocalCluster cluster, List<String> ofEachSite, Set<Cell> live)
      throws InterruptedException {
    StringBuilder lines = new StringBuilder();
    for (int site = 0; site < SITES; site++) {
      for (int minute = 1; minute < HOURS * 60; minute += 2) {
        long nanos = OLD.plus(Duration.ofMinutes(minute)).getEpochSecond() * 1_000_000_000;
        for (String series : ofEachSite) {
          long skew = series.endsWith("=b") ? 1_000_000_000 : 0;
          lines.append("%s,site=%d v=1 %d\n".formatted(series, site, nanos + skew));
          live.add(new Cell(series.split(",", -1)[0], site, minute / 60));
        }
      }
    }
    write(cluster, lines.toString());
  }

  /** Each delete is sent twice, as by a client that has not heard the first answer. */
  private void deleteSome(LocalCluster cluster, Random random, Set<Cell> live) throws Exception {
    for (String metric : METRICS) {
      int site = random.nextInt(SITES);
      int first = random.nextInt(HOURS);
      int end = first + 1 + random.nextInt(2);
      String target =
          "/api/v1/admin/tsdb/delete_series?match=%s&start=%s&end=%s"
              .formatted(
                  escape("%s_v{site='%d'}".formatted(metric, site)),
                  OLD.plus(Duration.ofHours(first)).plusMillis(1),
                  OLD.plus(Duration.ofHours(end)));
      Await.until("a delete", () -> post(cluster, target, "") == 204);
      assertThat(post(cluster, target, "")).isEqualTo(204);
      Predicate<Cell> ofSeries = cell -> cell.metric.equals(metric) && cell.site == site;
      live.removeIf(ofSeries.and(cell -> first <= cell.hour && cell.hour < end));
    }
  }

  private static void assertShows(LocalCluster cluster, Set<Cell> cells) throws IOException {
    Map<String, String> shown = new TreeMap<>();
    for (String metric : METRICS) {
      JsonNode answer =
          cluster
              .client()
              .get(
                  "/api/v1/query_range?step=1h&query=%s&start=%s&end=%s"
                      .formatted(
                          escape("sum_over_time(" + metric + "_v[1h])"),
                          OLD.plus(Duration.ofHours(1)),
                          OLD.plus(Duration.ofHours(HOURS))));
      for (JsonNode series : answer.at("/data/result")) {
        for (JsonNode step : series.path("values")) {
          int hour = (int) (step.get(0).asLong() - OLD.getEpochSecond()) / 3600 - 1;
          int site = Integer.parseInt(series.at("/metric/site").asString());
          shown.put(new Cell(metric, site, hour).toString(), step.get(1).asString());
        }
      }
    }
    assertThat(shown)
        .isEqualTo(cells.stream().collect(Collectors.toMap(Cell::toString, _ -> "30")));
  }

  private static int series(LocalCluster cluster, String customer) throws IOException {
    String match = escape("{customer='" + customer + "'}");
    return cluster.client().post("/admin/deletes/dry-run?match=" + match).path("series").asInt();
  }

  private LocalCluster startRestored(String name) throws Exception {
    return LocalCluster.start(dir.resolve("on-" + name), SHAPE + " --store " + dir.resolve(name));
  }

  private String restore(String name, String... options) throws Exception {
    var command =
        new ArrayList<>(
            List.of("restore", "--from=" + dir.resolve("backups"), "--store=" + dir.resolve(name)));
    command.addAll(List.of(options));
    return skerry(command.toArray(String[]::new));
  }

  private static void write(LocalCluster cluster, String lines) throws InterruptedException {
    Await.until("a write", () -> cluster.write(lines).statusCode() == 204);
  }

  private int post(LocalCluster cluster, String target, String body)
      throws IOException, InterruptedException {
    return http.send(
            HttpRequest.newBuilder(cluster.url().resolve(target))
                .POST(HttpRequest.BodyPublishers.ofString(body))
                .build(),
            HttpResponse.BodyHandlers.discarding())
        .statusCode();
  }

  private static String skerry(String... arguments) throws Exception {
    var command = new ArrayList<>(List.of(Programs.skerry()));
    command.addAll(List.of(arguments));
    return Programs.run(command.toArray(String[]::new));
  }
}
