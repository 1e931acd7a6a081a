package io.skerry.systemtests;

import static io.skerry.systemtests.RemoteReader.message;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.skerry.bench.store.StoreClient;
import io.skerry.series.Points;
import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.Programs;
import io.skerry.testkit.Installed;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/**
 * What evaluators of rules need. One real Prometheus has no data and reads from Skerry. Another is
 * given the same samples as Skerry, so that its answers to remote reads are the truth.
 */
class EvaluatorsTest {
  private static final double STALE = Double.longBitsToDouble(Points.STALE_BITS);
  private static final long BLOCK_MILLIS = 7_200_000;

  /** Prometheus ends its chunks with each block, so the samples lie within one. */
  private static final long START = (System.currentTimeMillis() / BLOCK_MILLIS - 1) * BLOCK_MILLIS;

  private static final List<Programs.Running> PROGRAMS = new ArrayList<>();

  @TempDir private static Path dir;

  private static LocalCluster cluster;
  private static String skerry;
  private static String reader;
  private static String twin;

  @BeforeAll
  static void start() throws Exception {
    Installed.require("prometheus");
    reader = "http://127.0.0.1:" + Programs.freePort();
    twin = "http://127.0.0.1:" + Programs.freePort();
    cluster =
        LocalCluster.start(
            dir, "--small --storage 2 --controllers 1 --regions 4 --rules-url " + reader);
    skerry = cluster.url().toString();
    Files.writeString(
        dir.resolve("rules.yml"),
        "groups: [{name: g, interval: 1s, rules: [{alert: Surge, expr: live_volts > 253}]}]");
    startPrometheus(twin, "{}");
    startPrometheus(
        reader,
        "{rule_files: [rules.yml], remote_read: [{url: '%s/api/v1/read', read_recent: true}]}"
            .formatted(skerry));
    for (String store : List.of(skerry, twin)) {
      write(store, meters().concat(oddities()));
    }
  }

  @AfterAll
  static void stop() {
    PROGRAMS.forEach(Programs.Running::close);
    if (cluster != null) {
      cluster.close();
    }
  }

  @Test
  void bothFormsOfAnswerAreThoseOfPrometheus() throws Exception {
    ByteString request =
        message(
            1, query(0, Long.MAX_VALUE, 2, "__name__", "kwh|odd"),
            1, query(0, Long.MAX_VALUE, 0, "__name__", "missing"),
            1, query(START + 15_007, START + 60_007, 0, "meter", "m3"),
            1, query(0, Long.MAX_VALUE, 0, "Zone", "Sør \"\\\n"));
    assertThat(RemoteReader.samples(skerry + "/api/v1/read", request))
        .hasSize(103)
        .containsExactlyInAnyOrderElementsOf(RemoteReader.samples(twin + "/api/v1/read", request));
    assertThat(RemoteReader.chunks(skerry + "/api/v1/read", request))
        .hasSize(103)
        .isEqualTo(RemoteReader.chunks(twin + "/api/v1/read", request));
  }

  @Test
  void aLongSeriesHasSeveralChunksAndAMillisecondOneSample() throws Exception {
    var lines = new StringBuilder("fine v=\"text\" 1\n");
    for (int half = 2; half < 502; half++) {
      lines.append("fine v=%di %d\n".formatted(half, half * 500_000L));
    }
    assertThat(cluster.write(lines.toString()).statusCode()).isEqualTo(204);
    ByteString request = message(1, query(Long.MIN_VALUE, Long.MAX_VALUE, 0, "__name__", "fine_v"));
    assertThat(RemoteReader.samples(skerry + "/api/v1/read", request).getFirst())
        .startsWith("0[__name__, fine_v] 1:%x 2:".formatted(Double.doubleToLongBits(3)));
    assertThat(RemoteReader.chunks(skerry + "/api/v1/read", request).toString())
        .containsSubsequence("[1, 120, 1]0078", "[121, 240, 1]0078", "[241, 250, 1]000a");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "kwh",
        "count(kwh)",
        "sum by (site) (irate(kwh[2m]))",
        "max_over_time(kwh{site!='s1',meter!~'m.7'}[5m])",
        "timestamp(kwh{meter='m1'} offset 1m)",
        "kwh / on (site) group_left sum by (site) (kwh)",
        "absent(kwh{meter='m5'})"
      })
  void prometheusGivesTheSameAnswersThroughRemoteRead(String query) throws IOException {
    String path =
        "/api/v1/query_range?step=20&start=%d&end=%d&query=%s"
            .formatted(START / 1000, START / 1000 + 1800, StoreClient.escape(query));
    assertThat(points(client(reader).get(path)))
        .isNotEmpty()
        .containsExactlyElementsOf(points(cluster.client().get(path)));
  }

  /** Each step is at a sample, so each window has one at both ends. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "kwh",
        "count_over_time(kwh[45s])",
        "increase(kwh[5m])",
        "delta(kwh[1m] offset 30s)"
      })
  void atTheEdgesOfWindowsPrometheusAnswersAsFromItsOwnSamples(String query) throws IOException {
    String path =
        "/api/v1/query_range?step=45&start=%d.007&end=%d.007&query=%s"
            .formatted(START / 1000 + 120, START / 1000 + 1830, StoreClient.escape(query));
    assertThat(points(client(reader).get(path)))
        .isNotEmpty()
        .isEqualTo(points(client(twin).get(path)));
  }

  @Test
  void aRemoteReadKeepsToItsDb() throws Exception {
    cluster.write("shared,db=a v=1 1\nshared,db=b v=2 1");
    ByteString request = message(1, query(0, 1, 0, "__name__", "shared_v"));
    assertThat(RemoteReader.samples(skerry + "/api/v1/read", request, "X-Scope-OrgID", "a"))
        .singleElement()
        .asString()
        .contains("db, a");
  }

  @Test
  void aRemoteReadOfSeveralQueriesShowsEachLineWhole() throws Exception {
    ByteString request =
        message(
            1,
            query(0, 9999, 0, "__name__", "whole_a"),
            1,
            query(5, 4, 0, "__name__", "whole_a"),
            1,
            query(0, 9999, 0, "__name__", "whole_b"));
    cluster.write("whole a=0,b=0 0");
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<?> writing =
          threads.submit(
              () -> {
                for (int value = 1; value <= 100; value++) {
                  cluster.write("whole a=%1$d,b=%1$d 0".formatted(value));
                }
                return null;
              });
      while (!writing.isDone()) {
        List<String> both = RemoteReader.samples(skerry + "/api/v1/read", request);
        assertThat(both)
            .hasSize(2)
            .last()
            .isEqualTo("2" + both.getFirst().substring(1).replace("whole_a", "whole_b"));
      }
      writing.get();
    }
  }

  @Test
  void prometheus2GetsAndSelectsOtherNamesEscaped() throws Exception {
    cluster.write("odd,feeder-id=7,U__a=b,1ü=c v=1,v.x=2 1000000000\nodd,site=s v=4 1000000000");
    for (var selector :
        Map.of(
                "{__name__=~'odd.+'}",
                5,
                "{__name__=~'(U__)?odd.+'}",
                7,
                "odd_v{U__feeder_2d_id='7',U__a='b',U___31__fc_='c'}",
                1,
                "U__odd__v_2e_x",
                2,
                "{__name__=~'U__odd.+|odd_v',U__feeder_2d_id='7'}",
                3,
                "{__name__!~'U__odd.+',U__feeder_2d_id='7',U__a='b'}",
                1,
                "odd_v and on (U__feeder_2d_id) U__odd__v_2e_x",
                1)
            .entrySet()) {
      String path =
          "/api/v1/query?time=1&query=" + StoreClient.escape("sum(" + selector.getKey() + ")");
      assertThat(client(reader).get(path).at("/data/result/0/value/1").asString(""))
          .as(selector.getKey())
          .isEqualTo(selector.getValue().toString());
    }
  }

  @Test
  void whatPrometheus2WritesBackKeepsItsEscapedNames() throws Exception {
    cluster.write("back,feeder-id=7,site=a v=1 %d000000".formatted(START));
    write(skerry, series("U__feeder_2d_id=7,__name__=back_v,site=b", List.of(sample(START, 2))));
    write(
        skerry,
        series(
            "U__feeder_2d_id=7,__name__=back_v,site=a",
            List.of(sample(START - 9, 8), sample(START, 1))));
    write(skerry, series("__name__=U__back_2e_w", List.of(sample(START, 4))));
    for (var query :
        Map.of(
                "sum by (U__feeder_2d_id) (back_v)",
                "3",
                "sum(back_v{U__feeder_2d_id='7'})",
                "3",
                "back_v{U__feeder_2d_id!='7'}",
                "",
                "U__back_2e_w",
                "4")
            .entrySet()) {
      String path =
          "/api/v1/query?time="
              + (START / 1000 + 1)
              + "&query="
              + StoreClient.escape(query.getKey());
      assertThat(client(reader).get(path).at("/data/result/0/value/1").asString(""))
          .as(query.getKey())
          .isEqualTo(query.getValue());
    }
  }

  @Test
  void aBadRemoteReadIsToldWhy() throws Exception {
    Map<String, ByteString> requests =
        Map.of(
            "not a ReadRequest", ByteString.copyFromUtf8("\n\177"),
            "unknown type", message(1, query(0, 1, 9, "a", "b")),
            "parse error", message(1, query(0, 1, 2, "a", "(")),
            "when decompressed", message(1, query(0, 1, 0, "a", "b".repeat(200_000))),
            "must accept", message(2, 7));
    for (var request : requests.entrySet()) {
      HttpResponse<byte[]> answer = RemoteReader.post(skerry + "/api/v1/read", request.getValue());
      assertThat(answer.statusCode()).isEqualTo(400);
      assertThat(new String(answer.body(), UTF_8)).contains(request.getKey());
    }
    for (String metric : List.of("failures_total", "seconds_count")) {
      String name = "skerry_gateway_token_read_" + metric + "{token=\"anonymous\"}";
      assertThat(cluster.node("g1").metric(name)).isGreaterThanOrEqualTo(requests.size());
    }
  }

  @Test
  void anEvaluatorsAlertsShowAtTheGateway() throws Exception {
    cluster.write("live,site=s1 volts=260");
    Await.until(
        "the alert fires",
        () -> cluster.client().get("/api/v1/alerts").toString().contains("firing"));
    assertThat(cluster.client().get("/api/v1/rules?type=alert").toString()).contains("Surge");
    assertThat(cluster.client().get("/api/v1/rules?type=record").toString())
        .doesNotContain("Surge");
    assertThatThrownBy(() -> cluster.client().get("/api/v1/rules?type=other"))
        .hasMessageContaining("bad_data");

    var ofOneDb = URI.create(skerry + "/api/v1/alerts").toURL().openConnection();
    ofOneDb.setRequestProperty("X-Scope-OrgID", "a");
    assertThat(ofOneDb.getInputStream()).asString(UTF_8).contains("\"alerts\":[]");
  }

  /** The writes and the query are those of recent releases of vmalert. */
  @Test
  void vmalertGetsBackTheAlertsThatHaveNotEnded() throws Exception {
    String state = "__name__=ALERTS_FOR_STATE,alertgroup=g,alertname=High,site=";
    write(skerry, series(state + "on", List.of(sample(START, 1234))));
    write(skerry, series(state + "ended", List.of(sample(START, 1234), sample(START + 9, STALE))));
    String query = "default_rollup(ALERTS_FOR_STATE{alertgroup=\"g\",alertname=\"High\"}[3600s])";
    JsonNode answer =
        cluster
            .client()
            .post(
                "/api/v1/query?step=60s&time=%d&query=%s"
                    .formatted(START / 1000 + 3000, StoreClient.escape(query)));
    assertThat(answer.at("/data/result")).singleElement().asString().contains("\"on\"", "\"1234\"");
  }

  /** No sample is at the edge of a range, where Prometheus 2 and 3 differ. Some series end. */
  private static ByteString meters() {
    ByteString all = ByteString.EMPTY;
    for (int meter = 0; meter < 100; meter++) {
      List<ByteString> samples = new ArrayList<>();
      int count = meter % 5 == 0 ? 20 + meter / 2 : 100;
      for (int i = 0; i < count; i++) {
        boolean ends = count < 100 && i == count - 1;
        samples.add(sample(START + 15_000L * i + 7, ends ? STALE : 1 + meter * i / 8.0));
      }
      all = all.concat(series("__name__=kwh,meter=m" + meter + ",site=s" + meter % 3, samples));
    }
    return all;
  }

  /** Its steps change by the most and the least that each width of a chunk's codes can hold. */
  private static ByteString oddities() {
    var random = new Random(1);
    double[] values = {0, 0, Double.NaN, STALE, Double.NEGATIVE_INFINITY, 1, Math.nextUp(1.0), -1};
    List<ByteString> samples = new ArrayList<>();
    long millis = START;
    for (long change : List.of(0, 1, 8191, 8192, 8193, 65_536, 65_537, 524_288, 524_289)) {
      millis += 1 + change;
      samples.add(
          sample(millis, samples.size() < 8 ? values[samples.size()] : random.nextDouble()));
      samples.add(
          sample(++millis, samples.size() < 8 ? values[samples.size()] : random.nextInt(9)));
    }
    return series("Zone=Sør \"\\\n,__name__=odd", samples);
  }

  private static ByteString series(String labels, List<ByteString> samples) {
    ByteString series = ByteString.EMPTY;
    for (String label : labels.split(",", -1)) {
      String[] parts = label.split("=", 2);
      series = series.concat(message(1, message(1, parts[0], 2, parts[1])));
    }
    return message(1, series.concat(ByteString.copyFrom(samples)));
  }

  private static ByteString sample(long millis, double value) {
    return message(2, message(1, value, 2, millis));
  }

  private static ByteString query(long start, long end, int type, String name, String value) {
    return message(1, start, 2, end, 3, message(1, type, 2, name, 3, value));
  }

  private static void write(String store, ByteString series) throws Exception {
    assertThat(RemoteReader.post(store + "/api/v1/write", series).statusCode()).isEqualTo(204);
  }

  private static List<String> points(JsonNode answer) {
    List<String> points = new ArrayList<>();
    for (JsonNode series : answer.at("/data/result")) {
      for (JsonNode point : series.get("values")) {
        double value = Double.parseDouble(point.get(1).asString());
        points.add("%s %d %.9g".formatted(series.get("metric"), point.get(0).asLong(), value));
      }
    }
    return points.stream().sorted().toList();
  }

  private static void startPrometheus(String url, String settings) throws Exception {
    Path data = dir.resolve("prometheus-" + PROGRAMS.size());
    PROGRAMS.add(
        Programs.start(
            Path.of(data + ".log"),
            List.of(
                "prometheus",
                "--config.file=" + Files.writeString(Path.of(data + ".yml"), settings),
                "--storage.tsdb.path=" + data,
                "--web.enable-remote-write-receiver",
                "--web.listen-address=" + URI.create(url).getAuthority())));
    Await.until("Prometheus is ready", () -> client(url).get("/api/v1/rules").has("data"));
  }

  private static StoreClient client(String url) {
    return new StoreClient(List.of(URI.create(url)), null);
  }
}
