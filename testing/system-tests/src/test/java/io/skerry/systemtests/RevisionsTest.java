package io.skerry.systemtests;

import static io.skerry.bench.store.StoreClient.escape;
import static io.skerry.systemtests.RemoteReader.message;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.Programs;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Revisions and {@code --max-age} through each route and command. */
class RevisionsTest {
  private static final String OPTIONS = "--small --storage 1 --controllers 1 --regions 2";
  private static final HttpClient HTTP = HttpClient.newHttpClient();
  private static final long DAY = 86_400;
  private static final long AT = System.currentTimeMillis() / 1000 / 60 * 60 - 60;

  private static LocalCluster shared;
  private LocalCluster cluster = shared;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    shared = LocalCluster.start(dir, OPTIONS + " --replica-label replica --replica-interval 1m");
  }

  @AfterAll
  static void stop() {
    shared.close();
  }

  @Test
  void everyWriteRouteTakesARevisionThatOutlastsAResend() throws Exception {
    // A gateway knows a series by the time that it comes again.
    for (int value : new int[] {999, 999, 12, 12, 999}) {
      String revision = value == 12 ? "&revision=2" : "";
      for (String path : List.of("/write", "/api/v2/write", "/api/v3/write_lp")) {
        String line = "routes,by=%s kwh=%d %d".formatted(path, value, AT);
        assertThat(post(path + "?precision=s" + revision, line)).isEqualTo("204 ");
      }
      String line = json("routes_kwh", "\"by\":\"json\"", "", value);
      assertThat(post("/api/v1/import?precision=s" + revision, line)).isEqualTo("204 ");
      assertThat(post("/v1/metrics?" + revision, gauge(value))).isEqualTo("200 {}");
      var series =
          message(
              1, message(1, "__name__", 2, "routes_kwh"),
              1, message(1, "by", 2, "remote"),
              2, message(1, (double) value, 2, AT * 1000));
      assertThat(
              RemoteReader.post(cluster.url() + "/api/v1/write?" + revision, message(1, series))
                  .statusCode())
          .isEqualTo(204);
    }
    assertThat(values("routes_kwh", "")).hasSize(6).containsOnly("12");
    assertThat(values("routes_kwh", "&max_revision=2")).hasSize(6).containsOnly("12");
    assertThat(values("routes_kwh", "&max_revision=1")).hasSize(6).containsOnly("999");
  }

  @Test
  void everyReadPassesOverHigherRevisions() throws Exception {
    write("reads,meter=old kwh=1", 0);
    write("reads,meter=old kwh=2\nreads,meter=new,only=revised kwh=3", 1);
    String range = "start=%d&end=%d".formatted(AT, AT);
    var remoteRead =
        message(
            1,
            message(1, AT * 1000, 2, AT * 1000, 3, message(1, 0, 2, "__name__", 3, "reads_kwh")));
    for (int round = 0; round < 2; round++) {
      for (String path :
          List.of(
              "query?query=reads_kwh&time=" + AT,
              "query_range?query=reads_kwh&step=1&" + range,
              "export?match=reads_kwh",
              "export?match=reads_kwh&exact=true",
              "export?match=reads_kwh&format=csv",
              "export?query=reads_kwh&step=1&" + range,
              "series?match=reads_kwh",
              "labels?",
              "label/only/values?",
              "status/tsdb?match=reads_kwh")) {
        String shows = path.startsWith("labels") ? "only" : "revised";
        assertThat(get("/api/v1/" + path)).as(path).contains(shows);
        assertThat(get("/api/v1/" + path + "&max_revision=1")).as(path).contains(shows);
        assertThat(get("/api/v1/" + path + "&max_revision=0")).as(path).doesNotContain(shows);
        assertThatThrownBy(() -> get("/api/v1/" + path + "&max_revision=256"))
            .hasMessageContainingAll("400", "from 0 to 255");
      }
      String url = cluster.url() + "/api/v1/read";
      assertThat(RemoteReader.samples(url, remoteRead)).hasSize(2);
      assertThat(RemoteReader.samples(url + "?max_revision=0", remoteRead)).hasSize(1);
      cluster.client().post("/admin/flush");
    }
    assertThat(skerry("export", "reads_kwh", "--max-revision=0", "--format=csv"))
        .contains(",1.0,")
        .doesNotContain(",2.0,");
  }

  @Test
  void whatCannotBeHonouredIsRefusedAndLeavesNoTrace() throws Exception {
    String good = "refused,meter=a kwh=1 " + AT + "\n";
    for (String wrong : List.of("", "0", "256", "-1", "1.0", "x")) {
      assertThat(post("/write?precision=s&revision=" + wrong, good))
          .startsWith("400")
          .contains("from 1 to 255");
    }
    assertThat(post("/write?precision=s&max_revision=1", good)).startsWith("400");
    assertThatThrownBy(() -> values("refused_kwh", "&revision=1"))
        .hasMessageContainingAll("400", "max_revision");
    String path = "/write?precision=s&revision=1";
    String ofReplica = "refused,replica=a kwh=1 " + AT;
    assertThat(post(path + "&accept_partial=false", good + ofReplica))
        .startsWith("400")
        .contains("replica label");
    assertThat(post(path, good.replace("refused", "beside") + ofReplica))
        .startsWith("400")
        .contains("replica label");
    assertThat(values("beside_kwh", "")).containsExactly("1");
    // A name of one byte and its value take four more.
    String longest = "longest,l=%s kwh=1 " + AT;
    assertThat(post(path, longest.formatted("v".repeat(16_375)))).contains("over 16378 bytes");
    assertThat(post(path, longest.formatted("v".repeat(16_374)))).isEqualTo("204 ");
    assertThat(values("sum(longest_kwh)", "")).containsExactly("1");

    String toImport = "/api/v1/import?precision=s";
    for (String wrong : List.of("0", "256", "1.5", "\"1\"", "null")) {
      assertThat(
              post(toImport, json("refused_kwh", "\"a\":\"b\"", "\"revision\":" + wrong + ",", 1)))
          .contains("from 1 to 255");
    }
    assertThat(
            post(
                toImport + "&revision=1", json("refused_kwh", "\"a\":\"b\"", "\"revision\":2,", 1)))
        .contains("it has revision 2, but the request has 1");
    assertThat(values("refused_kwh", "")).isEmpty();
    assertThat(post("/api/v1/admin/tsdb/delete_series?match=longest_kwh&max_revision=0", ""))
        .startsWith("400");
  }

  @Test
  void aRevisionIsNoNewSeriesAndKeepsItsSpelling(@TempDir Path dir) throws Exception {
    try (LocalCluster own = LocalCluster.start(dir, OPTIONS)) {
      cluster = own;
      write("grid,meter=a power_max=1\ngrid_power,meter=a max=2", 0);
      skerry("limits", "anonymous", "--new-series-per-hour=0");
      write("grid_power,meter=a max=20", 1);
      assertThat(post("/write?revision=1", "grid,meter=b power_max=1")).startsWith("400");
      for (int round = 0; round < 2; round++) {
        assertThat(values("grid_power_max", "")).containsExactly("1");
        assertThat(values("grid_power_max::grid_power", "")).containsExactly("20");
        assertThat(values("grid_power_max::grid_power", "&max_revision=0")).containsExactly("2");
        cluster.client().post("/admin/flush");
      }

      skerry("limits", "anonymous", "--new-series-per-hour=none");
      assertThat(skerry("limits", "anonymous", "--max-age=35d")).containsPattern("anonymous +5w");
      String lines = "aged v=1 %d\naged v=2 %d".formatted(AT - 36 * DAY, AT - 34 * DAY);
      assertThat(post("/write?precision=s&revision=1", lines))
          .startsWith("400")
          .contains("max_age");
      var old =
          message(
              1,
              message(1, "__name__", 2, "aged_v"),
              2,
              message(1, 1.0, 2, (AT - 40 * DAY) * 1000));
      assertThat(RemoteReader.post(cluster.url() + "/api/v1/write", message(1, old)).statusCode())
          .isEqualTo(400);
      assertThat(values("sum_over_time(aged_v[50d])", "")).containsExactly("2");
      skerry("limits", "anonymous", "--max-age=none");
      assertThat(post("/write?precision=s", lines)).isEqualTo("204 ");

      cluster.client().post("/admin/retention?period=3d&rollup=1h:2y&confirm=true");
      assertThat(values("grid_power_max", "&max_revision=0")).containsExactly("1");
      assertThatThrownBy(() -> values("sum_over_time(aged_v[50d])", "&max_revision=0"))
          .hasMessageContainingAll("422", "rolled up");
      assertThat(post("/write?precision=s&revision=2", lines)).startsWith("400");
    }
  }

  @Test
  void exportsBackupsAndTheLogCarryEveryRevision(@TempDir Path dir) throws Exception {
    String backups = dir.resolve("backups").toString();
    List<String> written;
    try (LocalCluster own = LocalCluster.start(dir, OPTIONS)) {
      cluster = own;
      write("m,meter=a,replica=older kwh=7", 3);
      skerry("replica-label", "replica", "--interval=1m");
      write("m,meter=b,replica=a kwh=5\nm,meter=a kwh=1000", 0);
      Files.writeString(dir.resolve("run.jsonl"), json("m_kwh", "\"meter\":\"b\"", "", 6));
      skerry("import", "--revision=9", "--precision=s", dir + "/run.jsonl");
      String all =
          IntStream.rangeClosed(1, 255)
              .mapToObj(n -> json("m_kwh", "\"meter\":\"a\"", "\"revision\":" + n + ",", -n))
              .collect(joining("\n"));
      assertThat(post("/api/v1/import?precision=s", all)).isEqualTo("204 ");
      written = stored("m_kwh");
      assertThat(written).hasSize(259);
      assertThat(values("m_kwh", "")).containsExactlyInAnyOrder("7", "6", "-255");
      assertThat(values("m_kwh", "&max_revision=8")).containsExactlyInAnyOrder("7", "5", "-8");
      assertThat(stored("m_kwh{replica=~'.*'}")).hasSize(259);
      skerry("export", "m_kwh", "-o", dir + "/exported.jsonl");
      cluster.killAll();
      Programs.run(
          Programs.skerry(),
          "unflushed",
          "--store=" + cluster.dataDir().resolve("store"),
          "--dir=" + cluster.nodes("log").getFirst().dir(),
          "--export=" + dir + "/unflushed.jsonl");
      cluster.reopen();
      skerry("backup", "--to=" + backups);

      for (List<String> command :
          List.of(
              List.of("import", dir + "/exported.jsonl"),
              List.of("import", dir + "/unflushed.jsonl"),
              List.of("restore", "--from=" + backups, "--match=m_kwh"))) {
        skerry("delete", "--yes", "--match=m_kwh");
        assertThat(stored("m_kwh")).isEmpty();
        skerry(command.toArray(String[]::new));
        assertThat(stored("m_kwh")).as("after %s", command).isEqualTo(written);
      }
    }
    Path restored = dir.resolve("restored");
    Programs.run(
        Programs.skerry(),
        "restore",
        "--from=" + backups,
        "--undo-deletes",
        "--store=" + restored.resolve("cluster/store"));
    try (LocalCluster own = LocalCluster.start(restored, "--small --storage 1 --controllers 1")) {
      cluster = own;
      assertThat(stored("m_kwh")).isEqualTo(written);
    }
  }

  private static String json(String metric, String labels, String members, int value) {
    return "{\"metric\":{\"__name__\":\"%s\",%s},%s\"values\":[%d],\"timestamps\":[%d]}"
        .formatted(metric, labels, members, value, AT);
  }

  private static String gauge(int value) {
    return """
    {"resourceMetrics":[{"scopeMetrics":[{"metrics":[{"name":"routes_kwh","gauge":{
      "dataPoints":[{"timeUnixNano":"%d000000000","asInt":%d}]}}]}]}]}
    """
        .formatted(AT, value);
  }

  private void write(String lines, int revision) throws Exception {
    String path = "/write?precision=s" + (revision == 0 ? "" : "&revision=" + revision);
    assertThat(post(path, lines.lines().map(line -> line + " " + AT).collect(joining("\n"))))
        .isEqualTo("204 ");
  }

  /** The status and the body. */
  private String post(String path, String body) throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(cluster.url().resolve(path))
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .build();
    HttpResponse<String> answer = HTTP.send(request, HttpResponse.BodyHandlers.ofString());
    return answer.statusCode() + " " + answer.body();
  }

  private String get(String path) throws IOException {
    try (var in = cluster.client().open("GET", path)) {
      return new String(in.readAllBytes(), UTF_8);
    }
  }

  private List<String> values(String query, String more) throws IOException {
    JsonNode answer =
        cluster.client().get("/api/v1/query?time=" + AT + "&query=" + escape(query) + more);
    return answer
        .at("/data/result")
        .valueStream()
        .map(each -> each.at("/value/1").asString())
        .toList();
  }

  private List<String> stored(String selector) throws IOException {
    return get("/api/v1/export?exact=true&match=" + escape(selector)).lines().sorted().toList();
  }

  private String skerry(String... arguments) throws IOException, InterruptedException {
    return Programs.run(
        Stream.of(List.of(Programs.skerry()), List.of(arguments), List.of("--url=" + cluster.url()))
            .flatMap(List::stream)
            .toArray(String[]::new));
  }
}
