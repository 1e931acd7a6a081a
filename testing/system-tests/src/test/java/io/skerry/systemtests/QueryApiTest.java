package io.skerry.systemtests;

import static io.skerry.bench.store.StoreClient.escape;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.bench.load.Mover;
import io.skerry.bench.load.Pacer;
import io.skerry.bench.load.Tally;
import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.NodeProcess;
import io.skerry.systemtests.harness.Programs;
import io.skerry.systemtests.harness.Scale;
import io.skerry.testkit.Installed;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The read endpoints of a real cluster. */
class QueryApiTest {
  private static final long T0 = 1_700_000_000;
  private static final int METERS = 2000;

  /** Hours of arithmetic on little data and in little memory. */
  private static final String ENDLESS =
      "sum(sum_over_time(stddev_over_time(last_over_time(meter_kw[1d])[1d:1s])[1d:1s]))";

  @TempDir private static Path dir;

  private static LocalCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = LocalCluster.start(dir, "--storage 3 --regions 12 --followers 1 --partition-by site");
    var lines = new StringBuilder();
    for (int meter = 0; meter < METERS; meter++) {
      for (int minute = 0; minute < 10; minute++) {
        lines.append(
            "meter,site=s%d,id=%d kw=%d.5,kwh=%di %d000000000\n"
                .formatted(meter % 40, meter, meter, 60 * minute, T0 + 60L * minute));
      }
      // A gateway that is cold and short of CPU rightly refuses a body that it reads too slowly.
      if (lines.length() > 10_000) {
        store(lines.toString());
        lines.setLength(0);
      }
    }
    lines.append(
        "odd,a.b=Sør\\ \"x\" big=18446744073709551615u,note=\"a\\\"b\",tiny=1e-9"
            + " 1700000000123456789\n");
    store(lines.toString());
  }

  private static void store(String lines) throws IOException, InterruptedException {
    var answer = cluster.write(lines);
    assertThat(answer.statusCode()).as(answer.body()).isEqualTo(204);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void promtool() throws Exception {
    Installed.require("promtool");
    String url = cluster.url().toString();
    String start = "--start=" + T0;
    String end = "--end=" + (T0 + 540);
    assertThat(
            Programs.run(
                "promtool",
                "query",
                "instant",
                "--time=" + (T0 + 540),
                url,
                "sum(rate(meter_kwh[5m]))"))
        .contains("{} => 2000 @[1700000540]");
    assertThat(
            Programs.run(
                "promtool",
                "query",
                "range",
                start,
                end,
                "--step=3m",
                url,
                "max by (site) (meter_kwh{site='s1'})"))
        .contains("{site=\"s1\"}", "0 @[1700000000]", "540 @[1700000540]");
    assertThat(
            Programs.run("promtool", "query", "series", "--match={id='7'}", start, end, url)
                .lines())
        .hasSize(2);
    assertThat(Programs.run("promtool", "query", "labels", start, end, url, "site").lines())
        .hasSize(40);
  }

  @Test
  void promtoolAcceptsEveryNodesMetrics() throws Exception {
    Installed.require("promtool", "curl");
    for (var node : cluster.nodes()) {
      String check = "set -o pipefail; curl -sf \"$0\" | promtool check metrics";
      assertThat(Programs.run("bash", "-c", check, node.url().resolve("/metrics").toString()))
          .isEmpty();
    }
  }

  @Test
  void exportKeepsEveryDigit() throws Exception {
    assertThat(
            get("export?precision=ns&match[]=" + escape("{'a.b'!=''}") + "&match[]=odd_big")
                .body()
                .lines())
        .containsExactlyInAnyOrder(
            oddLine("big", "18446744073709551615", "1700000000123456789"),
            oddLine("note", "\"a\\\"b\"", "1700000000123456789"),
            oddLine("tiny", "0.000000001", "1700000000123456789"));
    assertThat(get("export?match[]=odd_tiny&start=1700000000.123&end=1700000000123").body().lines())
        .containsExactly(oddLine("tiny", "0.000000001", "1700000000123"));
    assertThat(
            get("export?match[]=odd_tiny&precision=ns&end=2023-11-14T22:13:20.123456788Z").body())
        .isEmpty();
  }

  @Test
  void labelsAndSeries() throws Exception {
    assertThat(data("labels")).hasToString("[\"__name__\",\"a.b\",\"id\",\"site\"]");
    assertThat(data("label/U__a_2e_b/values").get(0).asString()).isEqualTo("Sør \"x\"");
    assertThat(data("label/__name__/values?match%5B%5D=" + escape("{site='s3'}")))
        .hasToString("[\"meter_kw\",\"meter_kwh\"]");
    assertThat(data("label/site/values?end=" + (T0 - 1))).isEmpty();
    assertThat(data("series?match%5B%5D=meter_kw")).hasSize(METERS);
    assertThat(get("series?match[]=meter_kw&limit=5").body()).contains("truncated due to limit");
    assertThat(data("query?time=" + (T0 + 1) + "&query=odd_note").get("result")).isEmpty();
  }

  @Test
  void mistakesGetPrometheusErrors() throws Exception {
    assertFails("query?query=sum(", 400, "bad_data", "parse error");
    assertFails("query?query=up&time=noon", 400, "bad_data", "time");
    assertFails("query?query=up&read_from=nearest", 400, "bad_data", "leader or follower");
    assertFails("query_range?query=up&start=0&end=1e9&step=1", 400, "bad_data", "11,000 points");
    assertFails("query_range?query=up&start=0&end=1&step=0", 400, "bad_data", "step");
    assertFails("export", 400, "bad_data", "match[]");
    assertFails(
        "query?time=" + T0 + "&query=" + escape("meter_kw / on(site) meter_kwh"),
        422,
        "execution",
        "duplicate series");
  }

  @Test
  void answersStayExactThroughMovesAndFlushes() throws Exception {
    String query =
        "query?time=" + (T0 + 600) + "&query=" + escape("sum(sum_over_time(meter_kw[1h]))");
    String expected = "" + 10L * METERS * METERS / 2;
    var mover = new Mover(cluster.client(), new Tally(), 1, false);
    try (var _ = new Pacer(20, _ -> mover.moveOne())) {
      for (int round = 0; round < Scale.pick(300, 20_000); round++) {
        assertThat(data(query).at("/result/0/value/1").asString()).isEqualTo(expected);
        store("meter,site=s%d,id=new kwh=%di %d000000000".formatted(round % 40, round, T0 + 9000));
        assertThat(
                data("query?time=" + (T0 + 9000) + "&query=max(meter_kwh)")
                    .at("/result/0/value/1")
                    .asString())
            .isEqualTo("" + round);
        if (round % 100 == 50) {
          cluster.client().post("/admin/flush");
        }
      }
    }
    Await.until(
        "followers have caught up",
        () ->
            data(query + "&read_from=follower")
                .at("/result/0/value/1")
                .asString()
                .equals(expected));
  }

  @Test
  void anEndlessQueryStopsAtItsTimeoutOrWhenItsClientLeaves() throws Exception {
    String endless = "query?time=" + (T0 + 80_000) + "&query=" + escape(ENDLESS);
    assertFails(endless + "&timeout=300ms", 503, "timeout", "300 ms");
    Await.until("the scans have stopped", () -> scans() == 0);
    try (var socket = new Socket(cluster.url().getHost(), cluster.url().getPort())) {
      socket
          .getOutputStream()
          .write(
              ("GET /api/v1/" + endless + "&timeout=2m HTTP/1.1\r\nHost: localhost\r\n\r\n")
                  .getBytes(UTF_8));
      Await.until("the scans are running", () -> scans() > 0);
      assertThat(
              data("query?timeout=10s&time=" + T0 + "&query=count(meter_kw)")
                  .at("/result/0/value/1")
                  .asInt())
          .isEqualTo(METERS);
    }
    Await.until(
        "the query is cancelled",
        () ->
            cluster
                    .nodes("gateway")
                    .getFirst()
                    .metric("skerry_gateway_read_failures_total{type=\"canceled\"}")
                > 0);
    Await.until("the scans have stopped", () -> scans() == 0);
  }

  @Test
  void anOperatorSeesWhoRunsWhatAndStopsIt() throws Exception {
    var running =
        new FutureTask<>(() -> get("query?time=" + (T0 + 80_000) + "&query=" + escape(ENDLESS)));
    Thread.ofPlatform().start(running);
    Await.until("the query is listed", () -> !cluster.client().get("/admin/queries").isEmpty());
    JsonNode listed = cluster.client().get("/admin/queries").get(0);
    assertThat(listed.get("query").asString()).isEqualTo(ENDLESS);
    assertThat(listed.get("sender").asString()).isEqualTo("127.0.0.1");

    String path = "/admin/queries/" + listed.get("id").asString();
    assertThat(send("DELETE", path + "0").statusCode()).isEqualTo(404);
    assertThat(send("DELETE", path).statusCode()).isEqualTo(200);
    assertThat(running.get().body()).contains("an operator stopped the query");
    Await.until("the scans have stopped", () -> scans() == 0);
  }

  @Test
  void theClustersLookbackAppliesUnlessAQueryHasItsOwn() throws Exception {
    String late = "query?query=count(meter_kw)&time=" + (T0 + 540 + 900);
    assertThat(data(late).get("result")).isEmpty();
    assertThat(send("POST", "/admin/lookback?period=soon").statusCode()).isEqualTo(400);
    assertThat(send("POST", "/admin/lookback?period=20m").statusCode()).isEqualTo(200);
    try {
      assertThat(data(late).at("/result/0/value/1").asInt()).isEqualTo(METERS);
      assertThat(data(late + "&lookback_delta=5m").get("result")).isEmpty();
      assertThat(data(late + "&lookback_delta=0").at("/result/0/value/1").asInt())
          .isEqualTo(METERS);
    } finally {
      send("POST", "/admin/lookback?period=5m");
    }
  }

  @Test
  void aSelectorCanHaveALookbackOfItsOwn() throws Exception {
    String late = "query?query=count(meter_kw)&time=" + (T0 + 540 + 900);
    String selector = "{__name__=~'meter_.*'}";
    String url = "--url=" + cluster.url();
    assertThat(send("POST", "/admin/lookback?period=20m&mach=x").statusCode()).isEqualTo(400);
    assertThat(send("POST", "/admin/lookback?remove=true&match=x").statusCode()).isEqualTo(404);

    assertThat(Programs.run(Programs.skerry(), "lookback", "20m", "--match", selector, url))
        .contains("the lookback is 5m", "20m for {__name__=~\"meter_.*\"}");
    try {
      assertThat(data(late).at("/result/0/value/1").asInt()).isEqualTo(METERS);
      assertThat(data(late + "&lookback_delta=5m").get("result")).isEmpty();
    } finally {
      Programs.run(Programs.skerry(), "lookback", "--remove", "--match", selector, url);
    }
    assertThat(data(late).get("result")).isEmpty();
    assertThat(cluster.client().get("/admin/lookback").get("rules")).isEmpty();
  }

  /** The controller judges each, as only it sees those that are made beside it. */
  @Test
  void noChangeOfLookbacksLeavesTooManyKindsForAQuery() throws Exception {
    String wide = "{kind='meter'}";
    List<String> narrow =
        IntStream.range(0, 10)
            .mapToObj(n -> "{kind='meter',vendor=~'%d.*',model=~'%d.*'}".formatted(n, n))
            .toList();
    try {
      assertThat(changeLookback(wide, "period=1h")).isEqualTo(200);
      narrow.forEach(rule -> assertThat(changeLookback(rule, "period=20m")).isEqualTo(200));
      assertThat(changeLookback(wide, "remove=true")).isEqualTo(409);
      assertThat(data("query?query=count(meter_kw)&time=" + T0).get("result")).hasSize(1);

      narrow.forEach(rule -> changeLookback(rule, "remove=true"));
      assertThat(changeLookback(wide, "remove=true")).isEqualTo(200);
      try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
        narrow.forEach(rule -> threads.execute(() -> changeLookback(rule, "period=20m")));
      }
      assertThat(data("query?query=count(meter_kw)&time=" + T0).get("result")).hasSize(1);
    } finally {
      narrow.forEach(rule -> changeLookback(rule, "remove=true"));
      changeLookback(wide, "remove=true");
    }
  }

  private static int changeLookback(String selector, String change) {
    try {
      String match = URLEncoder.encode(selector, StandardCharsets.UTF_8);
      return send("POST", "/admin/lookback?" + change + "&match=" + match).statusCode();
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }

  @Test
  void aStepIsCutToMilliseconds() throws IOException {
    JsonNode values = data("query_range?query=1&start=0&end=1&step=0.3339").at("/result/0/values");
    assertThat(values.at("/1/0").asDouble()).isEqualTo(0.333);
  }

  @Test
  void tsdbStatusRanksMetricsAndLabels() throws IOException {
    JsonNode status = data("status/tsdb?limit=2&start=" + T0 + "&end=" + (T0 + 600));
    assertThat(status.get("seriesCountByMetricName").toString())
        .isEqualTo(
            "[{\"name\":\"meter_kw\",\"value\":2000},{\"name\":\"meter_kwh\",\"value\":2000}]");
    assertThat(status.get("labelValueCountByLabelName").toString())
        .isEqualTo("[{\"name\":\"id\",\"value\":2000},{\"name\":\"site\",\"value\":40}]");
    assertThat(data("status/tsdb").at("/headStats/numSeries").asInt()).isZero();
    assertThat(data("label/id/values?limit=4").toString())
        .isEqualTo("[\"0\",\"1\",\"10\",\"100\"]");
  }

  private static double scans() throws IOException {
    double scans = 0;
    for (NodeProcess node : cluster.nodes("storage")) {
      scans += node.metric("skerry_storage_scans_running ");
    }
    return scans;
  }

  private static String oddLine(String field, String value, String time) {
    return "{\"metric\":{\"__name__\":\"odd_%s\",\"a.b\":\"Sør \\\"x\\\"\"},\"values\":[%s],\"timestamps\":[%s]}"
        .formatted(field, value, time);
  }

  private static void assertFails(String path, int status, String type, String cause)
      throws Exception {
    HttpResponse<String> response = get(path);
    assertThat(response.body()).contains("\"errorType\":\"" + type + '"', cause);
    assertThat(response.statusCode()).isEqualTo(status);
  }

  private static JsonNode data(String path) throws IOException {
    return cluster.client().get("/api/v1/" + path).get("data");
  }

  private static HttpResponse<String> get(String path) throws Exception {
    return send("GET", "/api/v1/" + path);
  }

  private static HttpResponse<String> send(String method, String path) throws Exception {
    try (HttpClient http = HttpClient.newHttpClient()) {
      return http.send(
          HttpRequest.newBuilder(URI.create(cluster.url() + path))
              .method(method, HttpRequest.BodyPublishers.noBody())
              .build(),
          HttpResponse.BodyHandlers.ofString());
    }
  }
}
