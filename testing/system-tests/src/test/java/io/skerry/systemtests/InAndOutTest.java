package io.skerry.systemtests;

import static io.skerry.systemtests.DuckDb.sql;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.opentelemetry.api.common.AttributeKey;
import io.opentelemetry.api.common.Attributes;
import io.opentelemetry.api.metrics.Meter;
import io.opentelemetry.exporter.otlp.http.metrics.OtlpHttpMetricExporter;
import io.opentelemetry.sdk.metrics.SdkMeterProvider;
import io.opentelemetry.sdk.metrics.export.PeriodicMetricReader;
import io.opentelemetry.sdk.resources.Resource;
import io.skerry.bench.store.StoreClient;
import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.Programs;
import io.skerry.testkit.Installed;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Data goes in and out through the programs that people use for it. */
class InAndOutTest {
  private static final long T0 = 1_700_000_000_000_000_000L;

  /** Enough for a series to be stored and sent in several parts. */
  private static final int LONG_POINTS = 200_000;

  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  @TempDir private static Path dir;

  private static LocalCluster cluster;

  @BeforeAll
  static void start() throws Exception {
    cluster =
        LocalCluster.start(
            dir, "--storage 2 --gateways 2 --controllers 1 --regions 4 --query-memory 64MiB");
    StringBuilder lines = new StringBuilder();
    for (int point = 0; point < LONG_POINTS; point++) {
      lines
          .append("long,site=s1 f=")
          .append(point)
          .append(".5 ")
          .append(T0 + point * 1_000_000L)
          .append('\n');
    }
    assertThat(cluster.write(lines.toString()).statusCode()).isEqualTo(204);
    cluster.client().post("/admin/flush");
    String odd =
        """
        odd,site=Sør\\,"x" v=0.30000000000000004 1
        odd,site=Sør\\,"x" v=-9007199254740993i 2
        odd,site=Sør\\,"x" v=18446744073709551615u 3
        odd,site=Sør\\,"x" v="=1+1,\\"a\\"\\nb" 4
        odd w=-1 5
        """;
    assertThat(cluster.write(odd).statusCode()).isEqualTo(204);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void duckDbReadsEveryValueFromParquet() throws Exception {
    Path file = download("odd.parquet", "{__name__=~'odd_.*'}", "format=parquet&precision=ns");
    assertThat(
            sql(
                "SELECT metric, labels['site'], value, integer, unsigned, text FROM '%s' ORDER BY metric, value"
                    .formatted(file)))
        .containsExactly(
            "odd_v|Sør,\"x\"|-9007199254740992.0|-9007199254740993|null|null",
            "odd_v|Sør,\"x\"|0.30000000000000004|null|null|null",
            "odd_v|Sør,\"x\"|1.8446744073709552e+19|null|18446744073709551615|null",
            "odd_v|Sør,\"x\"|null|null|null|=1+1,\"a\"\nb",
            "odd_w|null|-1.0|null|null|null");
    Path empty = download("empty.parquet", "absent", "format=parquet");
    assertThat(sql("SELECT count(*) FROM '%s'".formatted(empty))).containsExactly("0");
  }

  @Test
  void moreParquetExportsThanFitInMemoryAllFinish() throws Exception {
    List<Callable<Path>> exports = new ArrayList<>();
    for (int index = 0; index < 16; index++) {
      String name = "many" + index + ".parquet";
      exports.add(() -> download(name, "long_f", "format=parquet"));
    }
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Path> file : threads.invokeAll(exports)) {
        assertThat(sql("SELECT count(*), max(value) FROM '%s'".formatted(file.get())))
            .containsExactly(LONG_POINTS + "|199999.5");
      }
    }
  }

  @Test
  void parquetKeepsEachRowsLabelsAcrossPagesAndRowGroups() throws Exception {
    StringBuilder lines = new StringBuilder("wide v=0i 0\n");
    for (int id = 1; id < 30_000; id++) {
      String more = id % 3 == 0 ? ",a=x,b=y" + id % 7 : "";
      for (int time = 0; time < (id % 10_000 == 1 ? 40_000 : 1); time++) {
        String value = id % 5 == 0 ? "\"" + "t".repeat(id % 900) + id + "\"" : id + "i";
        lines.append("wide,id=%d%s v=%s %d\n".formatted(id, more, value, time));
      }
    }
    assertThat(cluster.write(lines.toString()).statusCode()).isEqualTo(204);
    Path file = download("wide.parquet", "wide_v", "format=parquet&precision=ns");
    String query =
        """
        SELECT count(*), count(DISTINCT (id, timestamp)), count(text), bool_and(
            coalesce(integer, ltrim(text, 't')::INT) = id AND value IS NOT DISTINCT FROM integer
            AND labels['b'] IS NOT DISTINCT FROM if(id %% 3 = 0 AND id > 0, 'y' || id %% 7, NULL))
        FROM (SELECT * REPLACE (epoch_ns(timestamp) AS timestamp), coalesce(labels['id']::INT, 0) AS id FROM '%s')
        """
            .formatted(file);
    assertThat(sql(query)).containsExactly("149997|149997|5999|true");
    assertThat(sql("SELECT num_row_groups > 1 FROM parquet_file_metadata('%s')".formatted(file)))
        .containsExactly("true");
    Path bare = download("bare.parquet", "odd_w", "format=parquet");
    assertThat(sql("SELECT labels, value FROM '%s'".formatted(bare))).containsExactly("{}|-1.0");
  }

  @Test
  void csvKeepsNumbersExactAndTextFromBeingAFormula() throws Exception {
    String start = "\"odd_v\",\"{\"\"site\"\":\"\"Sør,\\\"\"x\\\"\"\"\"}\",";
    assertThat(Files.readString(download("odd.csv", "odd_v", "format=csv&precision=ns")))
        .isEqualTo(
            String.join(
                start,
                "metric,labels,timestamp,value,text\n",
                "1,0.30000000000000004,\n",
                "2,-9007199254740993,\n",
                "3,18446744073709551615,\n",
                "4,,\"'=1+1,\"\"a\"\"\nb\"\n"));
  }

  @Test
  void eachRowOfALongSeriesHasItsOwnTime() throws Exception {
    String query = "SELECT count(DISTINCT value), bool_and(%s - %d + 0.5 = value) FROM '%s'";
    assertThat(
            sql(
                query.formatted(
                    "epoch_ms(timestamp)",
                    T0 / 1_000_000,
                    download("long.parquet", "long_f", "format=parquet"))))
        .containsExactly(LONG_POINTS + "|true");
    assertThat(
            sql(
                query.formatted(
                    "timestamp", T0 / 1_000_000, download("long.csv", "long_f", "format=csv"))))
        .containsExactly(LONG_POINTS + "|true");
  }

  @Test
  void duckDbReadsFloatsThatFollowManyWholeNumbers() throws Exception {
    for (String whole : List.of("0.0", "0i")) {
      String name = "late" + whole.length();
      StringBuilder lines = new StringBuilder();
      for (int point = 0; point <= 30_000; point++) {
        lines.append("%s f=%s %d\n".formatted(name, point < 30_000 ? whole : "0.4", T0 + point));
      }
      assertThat(cluster.write(lines.toString()).statusCode()).isEqualTo(204);
      Path file = download(name + ".csv", name + "_f", "format=csv");
      assertThat(sql("SELECT sum(value) FROM '%s'".formatted(file))).containsExactly("0.4");
    }
  }

  @Test
  void theCommandsCopySeriesExactly() throws Exception {
    String close =
        """
        close i=5i,f=2,big=1.2345678901234567e18,t="Infinity" 1700000000000000000
        close i=6,f=3i,t="1.5" 1700000000000100000
        close i=7i,f=-0.0,t="NaN" 1700000000000100001
        close f=1 -1
        """;
    assertThat(cluster.write(close).statusCode()).isEqualTo(204);
    String special =
        "{\"metric\":{\"__name__\":\"close_t\"},\"values\":[NaN,null,\"Infinity\"],\"timestamps\":[1,2,3]}";
    assertThat(post("/api/v1/import", "text/plain", special).statusCode()).isEqualTo(204);
    String selector = "{__name__=~'odd_.*|long_f|close_.*'}";
    try (LocalCluster other =
        LocalCluster.start(
            Files.createDirectory(dir.resolve("other")),
            "--small --storage 1 --controllers 1 --regions 2")) {
      String url = "--url=" + other.url();
      Path file = dir.resolve("copy.jsonl.gz");
      skerry("export", selector, "--output=" + file);
      assertThat(skerry("import", file.toString(), url, "--extra-label=copy=ms"))
          .contains("200,019 points of 7 series");
      skerry("export", selector, "--precision=ns", "--output=" + file);
      skerry("import", file.toString(), "--precision=ns", url, "--extra-label=copy=ns");

      // Parquet has each type in a column of its own, and no value for a stale marker.
      Path copies = dir.resolve("copies.parquet");
      skerry("export", selector, "--precision=ns", "--output=" + copies, url);
      Path original = download("original.parquet", selector, "format=parquet&precision=ns");
      String rows =
          "SELECT metric, labels['site'], epoch_ns(timestamp), value::VARCHAR, integer, unsigned,"
              + " text FROM '%s' %s ORDER BY ALL";
      List<String> expected = sql(rows.formatted(original, ""));
      assertThat(expected).hasSize(200_019);
      for (String copy : List.of("ms", "ns")) {
        assertThat(sql(rows.formatted(copies, "WHERE labels['copy'] = '" + copy + "'")))
            .isEqualTo(expected);
      }
    }
  }

  @Test
  void anImportNamesTheLineOfTheFileThatItLeftOut() throws Exception {
    String line = "{\"metric\":{\"%s\":\"named\"},\"values\":[1],\"timestamps\":[1700000000000]}\n";
    Path file =
        Files.writeString(
            dir.resolve("bad.jsonl"), line.formatted("__name__") + "\n" + line.formatted("name"));
    assertThatThrownBy(() -> skerry("import", file.toString()))
        .hasMessageContainingAll(
            "bad.jsonl, line 3: the series has no metric name",
            "imported 1 points, and left out 1");
  }

  @Test
  void anImportFailsOnAGzipFileWithMoreThanItsMembers() throws Exception {
    String line = "{\"metric\":{\"__name__\":\"spooled\"},\"values\":[1],\"timestamps\":[0]}\n";
    Path file = dir.resolve("spooled.jsonl.gz");
    try (var member = new GZIPOutputStream(Files.newOutputStream(file))) {
      member.write(line.getBytes(UTF_8));
    }
    assertThat(skerry("import", file.toString())).contains("imported 1 points");
    Files.writeString(file, line, StandardOpenOption.APPEND);
    assertThatThrownBy(() -> skerry("import", file.toString()))
        .hasMessageContainingAll("spooled.jsonl.gz", "stopped partway");
  }

  @Test
  void aQueryIsExportedByLocalDayInEveryFormat() throws Exception {
    long midnight = OffsetDateTime.parse("2026-03-28T00:00+01:00").toEpochSecond();
    StringBuilder lines = new StringBuilder();
    for (int hour = 0; hour <= 72; hour++) {
      lines.append("billed,site=s1 kwh=%d %d000000000\n".formatted(hour, midnight + 3600L * hour));
    }
    assertThat(cluster.write(lines.toString()).statusCode()).isEqualTo(204);
    String bill = "--query=increase(billed_kwh[step()] anchored)";
    String start = "--start=2026-03-29T00:00:00+01:00";
    String end = "--end=2026-03-31T00:00:00+02:00";
    String berlin = "--timezone=Europe/Berlin";
    for (String name : List.of("bills.csv", "bills.parquet")) {
      Path file = dir.resolve(name);
      skerry("export", bill, start, end, "--step=1d", berlin, "-o", file.toString());
      assertThat(sql("SELECT value FROM '%s' ORDER BY timestamp".formatted(file)))
          .containsExactly("24.0", "23.0", "24.0");
    }
    assertThat(skerry("export", bill, start, end, "--step=86400", berlin))
        .contains("{\"metric\":{\"site\":\"s1\"},\"values\":[24,23,24],");
    assertThat(skerry("export", "--query=quantile(2, billed_kwh)", start, end, "--step=1mo"))
        .contains("quantile value should be between 0 and 1");
    assertThatThrownBy(() -> skerry("export", bill, start, end, "--step=6h", berlin))
        .hasMessageContaining("whole days");
    assertThatThrownBy(() -> skerry("export", bill, start, end, "--step=1d", "--timezone=Berlin"))
        .hasMessageContaining("is not a time zone");
  }

  @Test
  void billsFollowTheCalendarAndLoseNothingInAGap() throws Exception {
    long newYear = OffsetDateTime.parse("2024-01-01T00:00Z").toEpochSecond();
    for (int day : new int[] {0, 10, 100, 365, 366, 731}) {
      String line = "rare kwh=%d %d000000000".formatted(day, newYear + 86_400L * day);
      assertThat(cluster.write(line).statusCode()).isEqualTo(204);
    }
    String bill = "--query=increase(rare_kwh[step()] anchored)";
    String end = "--end=2026-01-01T00:00:00Z";
    assertThat(
            skerry(
                "export", bill, "--start=2024-01-01T00:00:00Z", end, "--step=1y", "--timezone=UTC"))
        .contains("\"values\":[0,366,365]");
    assertThat(
            skerry(
                "export",
                bill,
                "--start=2024-02-01T00:00:00Z",
                end,
                "--step=1mo",
                "--lookback=400d"))
        .contains("\"values\":[10,90,266,365]");
  }

  @Test
  void aVictoriaMetricsExportMovesOverWhole() throws Exception {
    Installed.require("victoria-metrics");
    String address = "127.0.0.1:" + Programs.freePort();
    List<String> command =
        List.of(
            "victoria-metrics",
            "-httpListenAddr=" + address,
            "-retentionPeriod=100y",
            "-storageDataPath=" + dir.resolve("vm"));
    StringBuilder lines = new StringBuilder();
    for (int point = 0; point < 1000; point++) {
      lines.append(
          "moved,site=Sør%d kw=%d.25 %d\n".formatted(point % 10, point, T0 + point * 1_000_000L));
    }
    try (Programs.Running _ = Programs.start(dir.resolve("vm.log"), command)) {
      String export = "http://" + address + "/api/v1/export?match=moved_kw";
      Await.until(
          "it takes the points",
          () ->
              post("http://" + address + "/write", "text/plain", lines.toString()).statusCode()
                  == 204);
      Await.until("it shows them", () -> seriesIn(get(export, "")).size() == 10);
      String theirs = get(export, "");
      skerry("import", Files.writeString(dir.resolve("vm.jsonl"), theirs).toString());
      assertThat(seriesIn(skerry("export", "moved_kw"))).isEqualTo(seriesIn(theirs));
    }
  }

  @Test
  void theOpenTelemetrySdkWrites() throws Exception {
    var exporter =
        OtlpHttpMetricExporter.builder()
            .setEndpoint(cluster.url() + "/v1/metrics")
            .setCompression("gzip")
            .build();
    try (SdkMeterProvider sdk =
        SdkMeterProvider.builder()
            .setResource(
                Resource.builder()
                    .put("service.name", "scada")
                    .put("host.name", "h1")
                    .put("process.pid", 41)
                    .build())
            .registerMetricReader(PeriodicMetricReader.create(exporter))
            .build()) {
      Meter meter = sdk.get("test");
      meter
          .counterBuilder("grid.energy")
          .setUnit("J")
          .build()
          .add(5120, Attributes.of(AttributeKey.stringKey("grid.site"), "s1"));
      meter
          .histogramBuilder("poll.duration")
          .setUnit("s")
          .setExplicitBucketBoundariesAdvice(List.of(1.0, 2.0))
          .build()
          .record(1.5);
      assertThat(sdk.forceFlush().join(60, TimeUnit.SECONDS).isSuccess()).isTrue();
    }
    assertThat(get("/api/v1/query?query=", "info({'grid.energy', 'grid.site'='s1'})"))
        .contains(
            "\"job\":\"scada\"", "\"host.name\":\"h1\"", "\"process.pid\":\"41\"", "\"5120\"");
    assertThat(get("/api/v1/query?query=", "histogram_quantile(0.5, {'poll.duration_bucket'})"))
        .contains("\"1.5\"");
  }

  @Test
  void otlpSaysInItsOwnWordsWhatWasLeftOut() throws Exception {
    String body =
        """
        {"resourceMetrics":[{"scopeMetrics":[{"metrics":[{"name":"partly","gauge":{"dataPoints":[
          {"timeUnixNano":"1700000000000000000","asDouble":1},{"asDouble":2}]}}]}]}]}
        """;
    HttpResponse<String> partial = post("/api/v1/otlp/v1/metrics", "application/json", body);
    assertThat(partial.statusCode()).isEqualTo(200);
    assertThat(partial.body()).contains("\"rejectedDataPoints\":\"1\"", "no timestamp");
    assertThat(post("/v1/metrics", "application/x-protobuf", body).statusCode()).isEqualTo(400);
    assertThat(post("/v1/metrics", "text/plain", body).statusCode()).isEqualTo(415);
  }

  @Test
  void resentDeltasCountOnceAndWhatIsLeftOutIsAProblemAtEveryGateway() throws Exception {
    String body =
        """
        {"resourceMetrics":[{"resource":{"attributes":[
          {"key":"service.instance.id","value":{"stringValue":"i"}}]},"scopeMetrics":[{"metrics":[
          {"name":"reads","sum":{"aggregationTemporality":1,"isMonotonic":true,"dataPoints":[
            {"timeUnixNano":"170000000?000000000","asInt":5}]}},
          {"name":"latency","exponentialHistogram":{"dataPoints":[{}]}}]}]}]}
        """;
    for (int second : new int[] {2, 1, 2, 3, 1}) {
      assertThat(
              post("/v1/metrics", "application/json", body.replace("?", "" + second)).statusCode())
          .isEqualTo(200);
    }
    assertThat(get("/api/v1/query?time=1700000009&query=", "sum_over_time(reads_delta[1m])"))
        .contains("\"15\"");
    assertThat(post("/api/v1/write", "application/x-protobuf", "not Snappy").statusCode())
        .isEqualTo(400);
    var other = new StoreClient(List.of(cluster.node("g2").url()), null);
    Await.until(
        "the other gateway names the token and the reasons",
        () -> {
          String problems = other.get("/admin/problems").toString();
          return Stream.of("token anonymous", "latency: exponential", "snappy")
              .allMatch(problems::contains);
        });
  }

  @Test
  void anImportFitsItsRequestsToAProxysLimit() throws Exception {
    HttpServer proxy =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    proxy.createContext("/", InAndOutTest::passOnIfSmall);
    proxy.start();
    String line =
        "{'metric':{'__name__':'proxied'},'values':[%s],'timestamps':[%s]}\n".replace('\'', '"');
    String times =
        LongStream.range(0, 20_000)
            .mapToObj(n -> T0 / 1_000_000 - n + "")
            .collect(Collectors.joining(","));
    Path file =
        Files.writeString(
            dir.resolve("proxied.jsonl"),
            line.formatted("1,".repeat(19_999) + 1, times)
                + line.formatted("\"1.5\"", T0 / 1_000_000)
                + line.formatted("2,".repeat(19_999) + 2, times));
    String[] command = {
      Programs.skerry(),
      "import",
      "--url=http://127.0.0.1:" + proxy.getAddress().getPort(),
      file.toString()
    };
    try {
      assertThatThrownBy(() -> Programs.run(command))
          .hasMessageContainingAll(
              "proxied.jsonl, line 2", "imported 40,000 points, and left out 1");
      assertThat(get("/api/v1/query?time=1700000000&query=", "sum_over_time(proxied[1m])"))
          .contains("\"40000\"");
      Files.writeString(file, line.formatted('"' + "x".repeat(60_000) + '"', T0 / 1_000_000));
      assertThatThrownBy(() -> Programs.run(command)).hasMessageContaining("even one point");
    } finally {
      proxy.stop(0);
    }
  }

  private static void passOnIfSmall(HttpExchange exchange) throws IOException {
    try (exchange) {
      String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
      if (body.length() > 50_000) {
        exchange.sendResponseHeaders(413, -1);
        return;
      }
      HttpResponse<String> answer = post(exchange.getRequestURI().toString(), "text/plain", body);
      exchange.sendResponseHeaders(answer.statusCode(), answer.body().isEmpty() ? -1 : 0);
      if (!answer.body().isEmpty()) {
        exchange.getResponseBody().write(answer.body().getBytes(UTF_8));
      }
    } catch (InterruptedException stopped) {
      throw new IOException(stopped);
    }
  }

  @Test
  void otherClientsGetTheirAnswers() throws Exception {
    assertThat(post("/write?db=shown", "text/plain", "m f=1").statusCode()).isEqualTo(204);
    assertThat(get("/query?q=", "SHOW DATABASES"))
        .contains("\"columns\":[\"name\"],\"values\":[[\"shown\"]]");
    assertThat(get("/-/healthy", "")).contains("healthy");
    assertThat(get("/-/ready", "")).isEqualTo(get("/ready", ""));
    assertThat(get("/api/v1/format_query?query=", "consumption(a[step()]offset(2*step()))"))
        .contains("consumption(a[step()] offset (2 * step()))");
    assertThat(get("/api/v1/format_query?query=", "sum(a)by(b)/2"))
        .contains("\"data\":\"sum by (b) (a) / 2\"");
    JsonNode tree =
        cluster
            .client()
            .get("/api/v1/parse_query?query=" + StoreClient.escape("sum(rate(a[5m] @ end()))/(b)"))
            .get("data");
    assertThat(tree.findValuesAsString("type"))
        .contains(
            "binaryExpr", "aggregation", "call", "matrixSelector", "parenExpr", "vectorSelector");
    assertThat(tree.at("/lhs/expr/args/0/startOrEnd").asString()).isEqualTo("end");
    assertThat(get("/api/v1/parse_query?query=", "rate(a)")).contains("bad_data");
  }

  /** Runs a command against the cluster, unless a later --url names another. */
  private static String skerry(String command, String... arguments) throws Exception {
    return Programs.run(
        Stream.concat(
                Stream.of(Programs.skerry(), command, "--url=" + cluster.url()),
                Stream.of(arguments))
            .toArray(String[]::new));
  }

  private static Set<JsonNode> seriesIn(String output) {
    return output
        .lines()
        .filter(line -> line.startsWith("{"))
        .map(JsonMapper.shared()::readTree)
        .collect(Collectors.toSet());
  }

  /** Each row, with its columns as DuckDB prints them. */
  private static Path download(String name, String selector, String parameters) throws IOException {
    String path = "/api/v1/export?" + parameters + "&match=" + StoreClient.escape(selector);
    try (InputStream body = cluster.client().open("GET", path)) {
      Files.copy(body, dir.resolve(name));
    }
    return dir.resolve(name);
  }

  private static String get(String path, String value) throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(cluster.url().resolve(path + StoreClient.escape(value))).build();
    return HTTP.send(request, HttpResponse.BodyHandlers.ofString()).body();
  }

  private static HttpResponse<String> post(String path, String type, String body)
      throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(cluster.url().resolve(path))
            .header("Content-Type", type)
            .POST(BodyPublishers.ofString(body))
            .build();
    return HTTP.send(request, HttpResponse.BodyHandlers.ofString());
  }
}
