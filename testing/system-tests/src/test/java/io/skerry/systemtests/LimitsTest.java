package io.skerry.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.influxdb.client.InfluxDBClient;
import com.influxdb.client.InfluxDBClientFactory;
import com.influxdb.client.domain.WritePrecision;
import com.influxdb.exceptions.InfluxException;
import io.skerry.bench.store.StoreClient;
import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.NodeProcess;
import io.skerry.systemtests.harness.Programs;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Senders share a cluster with two gateways, each within its token's db and limits. */
class LimitsTest {
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  @TempDir private static Path dir;

  private static LocalCluster cluster;
  private static StoreClient admin;
  private int probes;

  @BeforeAll
  static void start() throws Exception {
    Path tokens = dir.resolve("tokens");
    Files.writeString(
        tokens,
        Stream.of("admin root", "admin north db=north", "write south db=south", "write meters")
                .map(line -> line.replaceFirst(" (\\w+)", " " + secret("$1") + " name=$1"))
                .collect(joining("\n", "", "\n"))
            + Stream.of("fast", "leaky", "steady", "billing", "exporter")
                .map(name -> "write " + secret(name) + " name=" + name + "\n")
                .collect(joining()));
    cluster =
        LocalCluster.start(
            dir,
            "--small --storage 2 --gateways 2 --controllers 1 --regions 4 --tokens-file %s --token %s"
                .formatted(tokens, secret("root")));
    admin = new StoreClient(cluster.client().urls(), secret("root"));
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aTokenWritesReadsAndDeletesOnlyInItsDb() throws Exception {
    try (InfluxDBClient influx =
        InfluxDBClientFactory.create(cluster.url().toString(), secret("south").toCharArray())) {
      var api = influx.getWriteApiBlocking();
      api.writeRecord("south", "org", WritePrecision.S, "scope_s v=1 5");
      api.writeRecord("south/autogen", "org", WritePrecision.S, "scope_s v=1 5");
      assertThatThrownBy(() -> api.writeRecord("north", "org", WritePrecision.S, "scope_s v=1 5"))
          .isInstanceOf(InfluxException.class)
          .hasMessageContaining("only for the db south");
    }
    assertThat(write(0, "south", "scope_t,db=north v=1 5").statusCode()).isEqualTo(204);
    assertThat(write(0, "north", "scope_n v=1 5").statusCode()).isEqualTo(204);
    String json = "{\"metric\":{\"__name__\":\"scope_i\"},\"values\":[1],\"timestamps\":[0]}";
    assertThat(send(0, "south", "/api/v1/import", json).statusCode()).isEqualTo(204);
    assertThat(send(0, "south", "/api/v1/import?extra_label=db=north", json).statusCode())
        .isEqualTo(400);
    String otlp =
        """
        {"resourceMetrics":[{"scopeMetrics":[{"metrics":[{"name":"scope_o",
         "gauge":{"dataPoints":[{"timeUnixNano":"5","asDouble":1}]}}]}]}]}\
        """;
    assertThat(send(0, "south", "/v1/metrics", otlp).statusCode()).isEqualTo(200);

    String all = StoreClient.escape("{__name__=~'scope_.*'}");
    for (String read :
        List.of(
            "export?match[]=" + all,
            "export?format=csv&match[]=" + all,
            "series?match[]=" + all,
            "query?time=10&query=" + all,
            "query_range?start=10&end=20&step=10&query=" + all,
            "label/__name__/values",
            "status/tsdb?start=0")) {
      assertThat(send(1, "north", "/api/v1/" + read.replace("[]", ""), "").body())
          .contains("scope_n_v")
          .doesNotContain("scope_s", "scope_t", "scope_i", "scope_o", "south");
    }
    assertThat(send(1, "south", "/query?q=SHOW+DATABASES", "").body()).contains("[[\"south\"]]");
    assertThat(send(1, "north", "/api/v1/export?extra_label=db=south&match=" + all, "").body())
        .isEmpty();
    for (String path :
        List.of(
            "/admin/flush",
            "/admin/limits",
            "/api/v2/delete?bucket=south",
            "/api/v2/delete?bucket=northern/raw")) {
      assertThat(send(0, "north", path, "").statusCode()).as(path).isEqualTo(403);
    }
    StoreClient north = new StoreClient(cluster.client().urls(), secret("north"));
    for (String path : List.of("/metrics", "/admin/queries", "/admin/store/keys")) {
      assertThatThrownBy(() -> north.open("GET", path)).hasMessageContaining("only for the db");
    }

    assertThat(send(0, "north", "/api/v1/admin/tsdb/delete_series?match=" + all, "").statusCode())
        .isEqualTo(204);
    admin.open("POST", "/api/v1/admin/tsdb/delete_series?match=elsewhere").close();
    assertThat(north.get("/admin/deletes")).singleElement().asString().contains("scope_");
    assertThat(admin.get("/api/v1/series?match=" + all).path("data").findValuesAsString("db"))
        .containsExactly("south", "south", "south", "south");
  }

  @Test
  void aTokensReadsAreRankedAndBounded() throws Exception {
    assertThat(limits("north", "--priority=low", "--concurrent-queries=1"))
        .containsPattern("north +low +1\n")
        .containsPattern("root +normal +-\n");
    HttpRequest query =
        HttpRequest.newBuilder(cluster.url().resolve("/api/v1/query?query=count(up)"))
            .header("Authorization", "Bearer " + secret("north"))
            .build();
    var answers =
        Stream.generate(() -> HTTP.sendAsync(query, HttpResponse.BodyHandlers.ofString()))
            .limit(60)
            .toList();
    assertThat(answers).allMatch(answer -> answer.join().statusCode() == 200);

    for (String wrong :
        List.of("north&priority=urgent", "north&concurrent_queries=0", "meters&priority=high")) {
      assertThat(send(0, "root", "/admin/limits?name=" + wrong, "").statusCode()).isEqualTo(400);
    }
    assertThat(limits("north", "--priority=normal", "--concurrent-queries=none"))
        .containsPattern("north +normal +-\n");
  }

  @Test
  void newSeriesAreLimitedAcrossGatewaysWhileKnownOnesGoOn() throws Exception {
    assertThat(write(0, "meters", meters("kept", 0, 200)).statusCode()).isEqualTo(204);
    admin.post("/admin/flush");
    limits("meters", "--new-series-per-hour=100");
    awaitCounting("kept", 200);
    long before = usage("meters").path("new_series_last_hour").asLong();

    // Each line is two series, and a series counts once however many points it has.
    String fresh = meters("kept", 190, 230);
    assertThat(write(0, "meters", fresh + fresh).statusCode()).isEqualTo(204);
    awaitAtBothGateways("meters", "new_series_last_hour", before + 60);
    String mixed = meters("lost", 0, 45) + "kept,device=d1 x=\"new\",a=7,y=8,b=9 5\nbad";
    HttpResponse<String> over = write(1, "meters", mixed);
    assertThat(over.statusCode()).isEqualTo(400);
    assertThat(over.body())
        .contains(
            "partial write: 92 new series", "meters", "100 an hour", "line 47", "\"stored\":2");
    assertThat(
            send(1, "root", "/api/v1/export?end=5&match=" + StoreClient.escape("{device='d1'}"), "")
                .body()
                .lines())
        .containsExactlyInAnyOrder(
            "{\"metric\":{\"__name__\":\"kept_a\",\"device\":\"d1\"},\"values\":[7],\"timestamps\":[5000]}",
            "{\"metric\":{\"__name__\":\"kept_b\",\"device\":\"d1\"},\"values\":[9],\"timestamps\":[5000]}");
    String tooMany = meters("lost", 0, 51) + meters("kept", 0, 1);
    assertThat(write(1, "meters", tooMany).body()).contains("102 new series", "\"stored\":2");
    assertThat(send(1, "meters", "/write?accept_partial=false", tooMany).body())
        .contains("nothing was stored", "\"stored\":0");

    // Neither a move nor a gateway's restart makes a series new, or renews the allowance.
    for (JsonNode region : admin.get("/admin/regions")) {
      String other = region.path("leader").asString().equals("s1") ? "s2" : "s1";
      admin.post("/admin/regions/" + region.path("id") + "/move?to=" + other);
    }
    NodeProcess gateway = cluster.nodes("gateway").get(1);
    gateway.kill();
    gateway.start();
    gateway.awaitReady();
    awaitCounting("kept", 230);
    assertThat(write(1, "meters", meters("kept", 0, 230)).statusCode()).isEqualTo(204);
    assertThat(write(1, "meters", meters("lost", 0, 45)).statusCode()).isEqualTo(400);
    assertThat(admin.get("/api/v1/series?match=lost_a").path("data")).isEmpty();

    limits("meters", "--new-series-per-hour=none");
    assertThat(write(1, "meters", meters("lost", 0, 51)).statusCode()).isEqualTo(204);
  }

  @Test
  void anOtlpRequestIsJudgedWithoutTheTargetInfoThatTheGatewayAdds() throws Exception {
    assertThat(gauges("known").body()).isEqualTo("{}");
    limits("billing", "--new-series-per-hour=0");
    Await.until("the limit refuses a series", () -> gauges("probe" + probes++).statusCode() == 400);
    Await.until(
        "the limit refuses one of two",
        () -> gauges("known", "probe" + probes++).body().contains("\"rejectedDataPoints\":\"1\""));
  }

  @Test
  void aSendersOwnTargetInfoCountsLikeAnyMetric() throws Exception {
    limits("exporter", "--new-series-per-hour=0");
    String body =
        """
        {"resourceMetrics":[{"scopeMetrics":[{"metrics":[{"name":"target_info","gauge":{"dataPoints":[
          {"timeUnixNano":"NOW000000","asDouble":1,"attributes":[{"key":"at","value":{"stringValue":"NOW"}}]}]}}]}]}]}
        """;
    Await.until(
        "the limit refuses it",
        () ->
            send(0, "exporter", "/v1/metrics", body.replace("NOW", "" + System.currentTimeMillis()))
                    .statusCode()
                == 400);
  }

  /** From a resource with an attribute beside its name, which therefore has a target_info. */
  private static HttpResponse<String> gauges(String... names)
      throws IOException, InterruptedException {
    String body =
        """
        {'resourceMetrics':[{'resource':{'attributes':[
          {'key':'service.name','value':{'stringValue':'billing'}},
          {'key':'host.name','value':{'stringValue':'h1'}}]},
         'scopeMetrics':[{'metrics':[%s]}]}]}
        """
            .formatted(
                Stream.of(names)
                    .map(
                        name ->
                            "{'name':'%s','gauge':{'dataPoints':[{'timeUnixNano':'%d000000','asDouble':1}]}}"
                                .formatted(name, System.currentTimeMillis()))
                    .collect(joining(",")));
    return send(0, "billing", "/v1/metrics", body.replace('\'', '"'));
  }

  @Test
  void pointsSentThroughOneGatewayCountAtTheOther() throws Exception {
    limits("fast", "--points-per-second=1");
    assertThat(write(0, "fast", meters("burst", 0, 1000)).statusCode()).isEqualTo(204);
    awaitAtBothGateways("fast", "points_last_minute", 2000);
    HttpResponse<String> over = write(1, "fast", "late v=1");
    assertThat(over.statusCode()).isEqualTo(503);
    assertThat(over.body()).contains("nothing was stored", "fast", "points a second");
    assertThat(write(1, "root", "other v=1").statusCode()).isEqualTo(204);
    assertThat(admin.get("/api/v1/series?match=late_v").path("data")).isEmpty();

    limits("fast", "--points-per-second=1.5M");
    assertThat(write(1, "fast", "late v=1").statusCode()).isEqualTo(204);
  }

  @Test
  void aSenderThatGrowsIsShownWithoutALimit() throws Exception {
    assertThat(write(0, "root", meters("calm", 0, 100) + "calm s=\"x\"").statusCode())
        .isEqualTo(204);
    int[] next = {0};
    Await.until(
        "the growth is noticed",
        () -> {
          write(0, "steady", meters("calm", 0, 100) + "calm s=\"x\"");
          write(0, "leaky", meters("leak", next[0], next[0] += 100));
          return usage("leaky").path("new_series_last_hour").asLong() > 1000;
        });
    assertThat(usage("leaky").path("new_series_last_hour").asLong())
        .isLessThanOrEqualTo(2L * next[0]);
    assertThat(usage("steady").path("new_series_last_hour").asLong()).isZero();
    assertThat(limits()).containsPattern("leaky +\\d+ +127.0.0.1 +leak_[ab]\\{device=");
  }

  @Test
  void pointsTooFarAheadAreRefused() throws Exception {
    long now = Instant.now().getEpochSecond();
    String lines = "ahead v=1 %d\nahead v=2 %d".formatted(now + 60, now + 86_400);
    assertThat(limits("--max-future=1h")).contains("Points more than 1h in the future are refused");
    HttpResponse<String> partial = write(1, "root", lines);
    assertThat(partial.statusCode()).isEqualTo(400);
    assertThat(partial.body()).contains("line 2", "too far ahead", "\"stored\":1");
    assertThat(limits("--max-future=none")).contains("however far in the future");
    assertThat(write(1, "root", lines).statusCode()).isEqualTo(204);
  }

  @Test
  void aMistakeInALimitIsNamed() {
    assertThatThrownBy(() -> limits("metres", "--points-per-second=5"))
        .hasMessageContaining("meters");
    assertThatThrownBy(() -> limits("meters", "--points-per-second=-5"))
        .hasMessageContaining("whole number");
    assertThatThrownBy(() -> limits("--max-future=soon")).hasMessageContaining("such as 1h");
  }

  /** Writes known series until leaders have read their tables, which a busy machine may delay. */
  private static void awaitCounting(String measurement, int devices) throws Exception {
    Await.until(
        "leaders judge every row",
        () -> {
          String before = uncheckedRows();
          int status = write(1, "meters", meters(measurement, 0, devices)).statusCode();
          boolean judged = uncheckedRows().equals(before);
          assertThat(status == 204 || (status == 503 && !judged)).as("status " + status).isTrue();
          return judged;
        });
  }

  private static String uncheckedRows() throws IOException {
    var gateway = new StoreClient(List.of(cluster.client().urls().get(1)), secret("root"));
    try (var body = gateway.open("GET", "/metrics")) {
      return new String(body.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> line.startsWith("skerry_gateway_unchecked_rows_total"))
          .findAny()
          .orElseThrow();
    }
  }

  private static String secret(String name) {
    return "a-test-token-for-" + name;
  }

  private static String meters(String measurement, int from, int to) {
    return IntStream.range(from, to)
        .mapToObj(device -> measurement + ",device=d" + device + " a=1,b=2\n")
        .collect(joining());
  }

  private static void awaitAtBothGateways(String name, String figure, long value) throws Exception {
    Await.until(
        figure + " is " + value,
        () ->
            Stream.of(usage(name), usage(name)).allMatch(at -> at.path(figure).asLong() == value));
  }

  /** From the gateways in turn. */
  private static JsonNode usage(String name) throws IOException {
    return admin
        .get("/admin/limits")
        .path("tokens")
        .valueStream()
        .filter(token -> token.path("name").asString().equals(name))
        .findAny()
        .orElseThrow();
  }

  private static String limits(String... arguments) throws Exception {
    var command =
        Stream.of(
            Programs.skerry(), "limits", "--url=" + cluster.url(), "--token=" + secret("root"));
    return Programs.run(Stream.concat(command, Stream.of(arguments)).toArray(String[]::new));
  }

  private static HttpResponse<String> write(int gateway, String name, String lines)
      throws IOException, InterruptedException {
    return send(gateway, name, "/write?precision=s", lines);
  }

  private static HttpResponse<String> send(int gateway, String name, String path, String body)
      throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(cluster.client().urls().get(gateway).resolve(path))
            .header("Authorization", "Bearer " + secret(name))
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .build();
    return HTTP.send(request, HttpResponse.BodyHandlers.ofString());
  }
}
