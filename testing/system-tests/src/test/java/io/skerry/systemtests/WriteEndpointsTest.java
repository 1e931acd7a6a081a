package io.skerry.systemtests;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.airlift.compress.v3.snappy.SnappyJavaCompressor;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.bench.store.StoreClient;
import io.skerry.ingest.request.Limits;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.NodeProcess;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The status of each kind of request, and what it leaves behind, on a running cluster. */
class WriteEndpointsTest {
  private static final String[] GZIP = {"Content-Encoding", "gzip"};
  private static final String[] VERSION_2 = {
    "Content-Encoding", "snappy",
    "Content-Type", "application/x-protobuf;proto=io.prometheus.write.v2.Request"
  };

  /** One client and one request at a time, so each test's requests share a connection. */
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  private static LocalCluster cluster;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    cluster = LocalCluster.start(dir, "--storage 2 --regions 4 --topics 1 --partition-by site");
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void linesWithoutATimestampThatArriveTogetherAreAllKept() throws Exception {
    var ownConnections = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    var answers =
        IntStream.range(0, 200)
            .mapToObj(
                i -> request("/write").POST(BodyPublishers.ofString("untimed v=" + i)).build())
            .map(
                request ->
                    ownConnections.sendAsync(request, HttpResponse.BodyHandlers.discarding()))
            .toList();
    assertThat(answers).allMatch(answer -> answer.join().statusCode() == 204);
    assertThat(export("untimed_v").getFirst().get("values")).hasSize(200);
  }

  @Test
  void untimedLinesOfOneSeriesKeepTheirOrderAndTheirOwnMilliseconds() throws Exception {
    for (int request = 0; request < 3; request++) {
      String lines = numberedLines("door opened=", 100 * request, 100);
      var post = request("/write?precision=h").POST(BodyPublishers.ofString(lines));
      assertThat(send(post.build()).statusCode()).isEqualTo(204);
    }
    long answered = System.currentTimeMillis();
    JsonNode series = export("door_opened").getFirst();
    assertThat(series.get("values").valueStream().map(JsonNode::asInt))
        .isEqualTo(IntStream.range(0, 300).boxed().toList());
    assertThat(series.get("timestamps").valueStream().map(nanos -> nanos.asLong() / 1_000_000))
        .doesNotHaveDuplicates()
        .allMatch(millis -> millis <= answered);
  }

  @Test
  void veryManyUntimedLinesOfOneSeriesAreAllKeptInOrder() throws Exception {
    var post = request("/write").POST(BodyPublishers.ofString(numberedLines("many v=", 0, 30_000)));
    assertThat(send(post.build()).statusCode()).isEqualTo(204);
    assertThat(export("many_v").stream().flatMap(line -> line.get("values").valueStream()))
        .map(JsonNode::asInt)
        .isEqualTo(IntStream.range(0, 30_000).boxed().toList());
  }

  /** The times of each would last for six seconds. */
  @Test
  void aRefusedRequestGivesItsTimesBack() throws Exception {
    var lines = BodyPublishers.ofString("no fields\n" + "r v=1\n".repeat(750_000));
    for (int repeat = 0; repeat < 3; repeat++) {
      var post = request("/api/v3/write_lp?accept_partial=false").POST(lines);
      assertProblem(send(post.build()), 400, 0, "accept_partial");
    }
  }

  private static String numberedLines(String start, int first, int count) {
    return String.join(
        "\n", IntStream.range(first, first + count).mapToObj(n -> start + n).toList());
  }

  @Test
  void secondsWithoutAPrecisionAreRefusedWhereNanosecondsAreTheDefault() throws Exception {
    var line = BodyPublishers.ofString("coarse v=1 1700000000");
    for (String path : List.of("/write", "/api/v2/write?bucket=b", "/write?precision=")) {
      assertProblem(send(request(path).POST(line).build()), 400, 0, "precision=s");
    }
    assertThat(export("coarse_v")).isEmpty();
    assertThat(send(request("/api/v3/write_lp").POST(line).build()).statusCode()).isEqualTo(204);
    assertThat(send(request("/write?precision=ns").POST(line).build()).statusCode()).isEqualTo(204);
    assertThat(export("coarse_v").getFirst().get("timestamps"))
        .hasToString("[1700000000,1700000000000000000]");
  }

  @Test
  void nothingIsRounded() throws Exception {
    String line =
        "exact,k=é i=9223372036854775807i,f=0.30000000000000004,b=t,s=\"a\\\"b\" 1700000001";
    byte[] body = gzip(("\uFEFF" + line + "\r\n\r\n").getBytes(UTF_8));
    HttpRequest chunked =
        request("/api/v2/write?org=o&bucket=grid&precision=us", GZIP)
            .POST(BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(body)))
            .build();
    assertThat(send(chunked).statusCode()).isEqualTo(204);
    assertThat(export("{__name__=~'exact_.*',db='grid',k='é'}"))
        .allMatch(series -> series.get("timestamps").toString().equals("[1700000001000]"))
        .extracting(series -> series.get("values").toString())
        .containsExactlyInAnyOrder(
            "[9223372036854775807]", "[0.30000000000000004]", "[1]", "[\"a\\\"b\"]");
  }

  @Test
  void badLinesAreNamedAndGoodOnesKept() throws Exception {
    HttpResponse<String> response =
        cluster.write("mixed a=1,b=2 1\nmixed a=x 2\nmixed a=3 3\nmixed");
    assertProblem(response, 400, 3, "line 2: ", "line 4: ");
    assertThat(export("mixed_a").getFirst().get("values").toString()).isEqualTo("[1,3]");
  }

  @Test
  void aBodyThatCannotBeDecodedStoresNothing() throws Exception {
    byte[] lines = "undecodable f=1 1\n".repeat(5000).getBytes(UTF_8);
    byte[] packed = gzip(lines);
    assertProblem(post("/write", Arrays.copyOf(packed, packed.length - 3), GZIP), 400, 0, "cut");
    assertProblem(post("/write", lines, GZIP), 400, 0, "gzip");
    assertProblem(post("/write", lines, "Content-Encoding", "br"), 415, 0, "br");
    assertProblem(post("/write?precision=days", lines), 400, 0, "precision");
    assertProblem(post("/api/v1/write", lines), 400, 0, "snappy");
    assertProblem(post("/api/v1/write", lines, "Content-Encoding", "zstd"), 415, 0, "snappy");
    assertProblem(post("/api/v1/write", lines, "Content-Type", "text/plain"), 415, 0, "x-protobuf");
    assertThat(export("undecodable_f")).isEmpty();
    assertThat(post("/write", packed, GZIP).statusCode()).isEqualTo(204);
    assertThat(export("undecodable_f")).hasSize(1);
  }

  @Test
  void aSnappyBodyWithMoreAfterItsBlockIsRefused() throws Exception {
    byte[] block = version2(1, false);
    byte[] twice = ByteBuffer.allocate(2 * block.length).put(block).put(block).array();
    assertProblem(post("/api/v1/write", twice), 400, 0, "snappy");
  }

  @Test
  void aRequestThatBreaksOffStoresNothing() throws Exception {
    for (String framing :
        List.of("Content-Length: 99\r\n\r\n", "Transfer-Encoding: chunked\r\n\r\nd\r\n")) {
      try (Socket socket = new Socket(cluster.url().getHost(), cluster.url().getPort())) {
        String request = "POST /write HTTP/1.1\r\nHost: test\r\n" + framing + "broken f=1 1\n\r\n";
        socket.getOutputStream().write(request.getBytes(US_ASCII));
        socket.shutdownOutput();
        assertThat(new String(socket.getInputStream().readAllBytes(), US_ASCII))
            .doesNotContain("204");
      }
    }
    assertThat(cluster.write("broken f=2 2").statusCode()).isEqualTo(204);
    assertThat(export("broken_f").getFirst().get("values").toString()).isEqualTo("[2]");
  }

  @Test
  void theSizeLimitIsExact() throws Exception {
    ByteWriter body = new ByteWriter();
    String padding = "x".repeat(990);
    int lines = 0;
    for (; body.size() < Limits.BODY_BYTES - 2000; lines++) {
      body.write(Slice.of("large f=1,s=\"%s\" %d\n".formatted(padding, lines).getBytes(UTF_8)));
    }
    body.write(Slice.of("\n".repeat(Limits.BODY_BYTES + 1 - body.size()).getBytes(UTF_8)));
    assertProblem(post("/write", body.toArray()), 413, 0, "unable to parse");
    var otlp = post("/v1/metrics", body.toArray(), "Content-Type", "application/x-protobuf");
    assertThat(otlp.statusCode()).isEqualTo(413);
    assertThat(otlp.headers().firstValue("Content-Type")).hasValue("application/x-protobuf");
    assertProblem(post("/write", gzip(body.toArray()), GZIP), 413, 0, "" + Limits.BODY_BYTES);
    assertThat(export("large_f")).isEmpty();
    body.setSize(Limits.BODY_BYTES);
    assertThat(post("/write", body.toArray()).statusCode()).isEqualTo(204);
    assertThat(export("large_f").stream().mapToInt(series -> series.get("values").size()).sum())
        .isEqualTo(lines);
  }

  @Test
  void manySmallBodiesThatGrowHugeHarmNothing() throws Exception {
    String path = "/write?db=" + "d".repeat(1000);
    byte[] justFits = gzip("swollen f=1 1\n".repeat(45_000).getBytes(UTF_8));
    byte[] tooLarge = gzip("swollen f=1 1\n".repeat(2_000_000).getBytes(UTF_8));
    HttpClient crowd = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    List<CompletableFuture<HttpResponse<String>>> answers = new ArrayList<>();
    for (int client = 0; client < 24; client++) {
      byte[] body = client % 2 == 0 ? justFits : tooLarge;
      HttpRequest request = request(path, GZIP).POST(BodyPublishers.ofByteArray(body)).build();
      answers.add(crowd.sendAsync(request, HttpResponse.BodyHandlers.ofString()));
    }
    assertThat(answers.stream().map(answer -> answer.join().statusCode()))
        .contains(204, 413)
        .isSubsetOf(204, 413, 503);
    assertThat(cluster.write("swollen f=2 2").statusCode()).isEqualTo(204);
    assertThat(cluster.nodes()).allMatch(NodeProcess::isAlive);
  }

  @Test
  void remoteWrite2SaysWhatItStored() throws Exception {
    HttpResponse<String> whole = post("/api/v1/write", version2(1, false), VERSION_2);
    HttpResponse<String> partial = post("/api/v1/write", version2(2, true), VERSION_2);
    assertThat(whole.statusCode()).isEqualTo(204);
    assertProblem(partial, 400, 1, "native histograms");
    for (HttpResponse<String> response : List.of(whole, partial)) {
      String prefix = "X-Prometheus-Remote-Write-";
      assertThat(response.headers().firstValue(prefix + "Samples-Written")).hasValue("1");
      assertThat(response.headers().firstValue(prefix + "Histograms-Written")).hasValue("0");
    }
    assertThat(cluster.write("remote f=3 2000000").statusCode()).isEqualTo(204);
    assertThat(export("remote_f").getFirst().get("values").toString()).isEqualTo("[1.5,3]");
  }

  @Test
  void remoteWrite1SaysWhatItStoredOnlyOfAPartialWrite() throws Exception {
    for (boolean partial : List.of(false, true)) {
      ByteWriter series = new ByteWriter();
      series.write(Slice.of("\n\17\n\10__name__\22\3one\22\2\20\1".getBytes(UTF_8)));
      series.write(Slice.of(partial ? new byte[] {0x22, 0} : new byte[0]));
      ByteWriter request = new ByteWriter();
      request.writeByte(0x0A);
      request.writeSized(series.slice());
      var response = post("/api/v1/write", snappy(request), "Content-Encoding", "snappy");
      assertThat(response.statusCode()).isEqualTo(partial ? 400 : 204);
      assertThat(response.headers().allValues("X-Prometheus-Remote-Write-Samples-Written"))
          .isEqualTo(partial ? List.of("1") : List.of());
    }
  }

  @Test
  void agentsGetTheirHandshake() throws Exception {
    assertThat(send(request("/ping").build()).statusCode()).isEqualTo(204);
    assertThat(send(request("/health").build()).body()).contains("\"status\":\"pass\"");
    byte[] form = "q=CREATE+DATABASE+%22telegraf%22".getBytes(UTF_8);
    assertThat(post("/query", form, "Content-Type", "application/x-www-form-urlencoded").body())
        .contains("results");
    assertThat(cluster.write("").statusCode()).isEqualTo(204);
  }

  @Test
  void parametersKeepSeriesApart() throws Exception {
    for (String query :
        List.of(
            "rp=raw",
            "rp=hourly",
            "rp=autogen",
            "extra_label=t=a",
            "extra_label=t=b&bucket=grid")) {
      assertThat(post("/write?" + query, "apart,db=billing f=1 1".getBytes(UTF_8)).statusCode())
          .isEqualTo(204);
    }
    assertThat(export("apart_f"))
        .extracting(
            series ->
                series.get("metric").toString().replace("\"", "").replace("__name__:apart_f,", ""))
        .containsExactlyInAnyOrder(
            "{db:billing,rp:raw}",
            "{db:billing,rp:hourly}",
            "{db:billing}",
            "{db:billing,t:a}",
            "{db:grid,exported_db:billing,t:b}");
  }

  @Test
  void aWriteParameterIsHonouredOrRefused() throws Exception {
    byte[] line = "refused f=1 1\n".getBytes(UTF_8);
    for (String query :
        List.of(
            "extra_label=t",
            "extra_label=t=",
            "extra_label=t=a&extra_label=t=b",
            "extra_label=__name__=x",
            "db=a&bucket=b",
            "db=a&db=b",
            "db=caf%E9",
            "precision=s&precision=ms",
            "accept_partial=perhaps")) {
      assertProblem(post("/write?" + query, line), 400, 0, "unable to parse");
    }
    byte[] mixed = "refused f=1 1\nbad".getBytes(UTF_8);
    assertProblem(post("/api/v3/write_lp?accept_partial=false", mixed), 400, 0, "line 2");
    assertThat(export("refused_f")).isEmpty();

    HttpResponse<String> stored =
        post("/api/v3/write_lp?db=v3", "three f=1 1700000000".getBytes(UTF_8));
    assertThat(stored.headers().firstValue("X-Influxdb-Version")).isPresent();
    assertThat(export("three_f{db='v3'}").getFirst().get("timestamps").toString())
        .isEqualTo("[1700000000000000000]");
  }

  @Test
  void anAdminCallReadsItsWholeBody() throws Exception {
    byte[] form = "to=nobody".getBytes(UTF_8);
    HttpResponse<String> move =
        post("/admin/regions/0/move", form, "Content-Type", "application/x-www-form-urlencoded");
    assertThat(move.body()).contains("error", "nobody");
    assertThat(post("/admin/regions/0/move", form).statusCode()).isEqualTo(400);
    String range = "{\"start\":\"2020-01-01T00:00:00Z\",\"stop\":\"2020-01-02T00:00:00Z\"}";
    byte[] twoObjects = (range + "{\"predicate\":\"a=b\"}").getBytes(UTF_8);
    assertThat(post("/api/v2/delete?bucket=none", twoObjects).statusCode()).isEqualTo(400);
  }

  @Test
  void aStatementIsHonouredOrRefused() throws Exception {
    assertThat(get("/query", "q", "create database \"a;b\"; CREATE DATABASE c;").body())
        .isEqualTo("{\"results\":[{\"statement_id\":0},{\"statement_id\":1}]}");
    for (String query :
        List.of("CREATE DATABASE x WITH DURATION 7d", "CREATE DATABASE x;DROP MEASUREMENT m", "")) {
      assertThat(get("/query", "q", query).statusCode()).as(query).isEqualTo(400);
    }
  }

  @Test
  void readsSeeOnlyWhatTheirFiltersAllow() throws Exception {
    cluster.write(
        """
        scoped,t=a,site=1 f=1 1
        scoped,t=b,site=1 f=10 1
        scoped,t=b,site=2 f=100 1
        scoped,t=c f=1000 1
        """);
    String[] sum = {"query", "sum(scoped_f * scoped_f / scoped_f)", "time", "1"};
    assertThat(get("/api/v1/query?extra_label=t=a", sum).body()).contains("[1,\"1\"]");
    String notB = "?extra_filters=" + StoreClient.escape("{t!='b'}");
    assertThat(get("/api/v1/query" + notB, sum).body()).contains("[1,\"1001\"]");
    String either = notB + "&extra_filters%5B%5D=" + StoreClient.escape("{site='1'}");
    assertThat(get("/api/v1/query" + either, sum).body()).contains("[1,\"1011\"]");
    assertThat(get("/api/v1/export" + either, "match[]", "scoped_f").body()).hasLineCount(3);
    assertThat(get("/api/v1/series?extra_label=t=a", "match[]", "scoped_f").body())
        .containsOnlyOnce("scoped_f");
    assertThat(get("/api/v1/label/site/values", "extra_label", "t=b").body())
        .contains("[\"1\",\"2\"]");
    assertThat(get("/api/v1/labels", "extra_label", "t=c").body()).contains("[\"__name__\",\"t\"]");
  }

  @Test
  void aQueryWithSeveralFiltersShowsNoHalfOfABatch() throws Exception {
    String batch = "ledger,site=1,t=a f=%1$d,g=1 1\nledger,site=1,t=b f=-%1$d,g=1 1";
    assertThat(cluster.write(batch.formatted(1)).statusCode()).isEqualTo(204);
    var writes =
        new FutureTask<>(
            () -> {
              for (int round = 2; round < 200; round++) {
                assertThat(cluster.write(batch.formatted(round)).statusCode()).isEqualTo(204);
              }
              return true;
            });
    Thread.startVirtualThread(writes);
    String[] sum = {
      "query",
      "sum(ledger_f * ledger_g) + count(ledger_f)",
      "extra_filters",
      "{t='a'}",
      "extra_filters",
      "{t='b'}"
    };
    do {
      assertThat(get("/api/v1/query?time=1", sum).body()).contains("[1,\"2\"]");
    } while (!writes.isDone());
    writes.get();
  }

  @Test
  void aQueryThatItsFiltersWouldMakeHugeIsRefused() throws Exception {
    StringBuilder form =
        new StringBuilder("query=" + ("(" + "a-".repeat(29) + "a)-").repeat(30) + "a");
    for (int filter = 0; filter < 30; filter++) {
      form.append("&extra_filters={t='%d%s'}".formatted(filter, "x".repeat(2000)));
    }
    byte[] body = form.toString().getBytes(UTF_8);
    assertThat(
            post("/api/v1/query", body, "Content-Type", "application/x-www-form-urlencoded").body())
        .contains("execution", "the plan of the query is over the limit of 8 MiB");
  }

  @Test
  void aReadParameterIsHonouredOrRefused() throws Exception {
    cluster.write("bounded f=1 1700000000000000000");
    for (String end : List.of("9999-12-31T23:59:59Z", "253402300799", "253402300799999")) {
      assertThat(
              get(
                      "/api/v1/export",
                      "match[]",
                      "bounded_f",
                      "start",
                      "0001-01-01T00:00:00Z",
                      "end",
                      end)
                  .body())
          .as(end)
          .hasLineCount(1);
    }
    for (String query :
        List.of("format=promapi", "limit=1", "round_digits=2", "extra_label=t", "end=1&end=2")) {
      assertThat(get("/api/v1/export?" + query, "match[]", "bounded_f").statusCode())
          .as(query)
          .isEqualTo(400);
    }
    byte[] json = "{\"match[]\":\"bounded_f\"}".getBytes(UTF_8);
    assertThat(post("/api/v1/labels", json, "Content-Type", "application/json").statusCode())
        .isEqualTo(400);
    assertThat(
            get("/api/v1/query?time=1700001000&max_lookback=1h&stats=all", "query", "bounded_f")
                .body())
        .contains("bounded_f", "execQueueTime", "\"totalQueryableSamples\":1,", "\"regions\":1,");
  }

  @Test
  void aLookUpMissesNoPointFromItsStartOn() throws Exception {
    cluster.write("event,breaker=b7 amps=1 1700000000123700000");
    for (String start : List.of("1700000000.1237", "2023-11-14T22:13:20.1237Z")) {
      for (String path : List.of("series", "labels", "label/__name__/values", "status/tsdb")) {
        assertThat(get("/api/v1/" + path, "match", "event_amps", "start", start).body())
            .as("%s from %s", path, start)
            .contains(path.equals("labels") ? "breaker" : "event_amps");
      }
    }
  }

  @Test
  void aQuerysDateIsCutToItsMillisecondAndItsNumberIsRounded() throws Exception {
    assertThat(get("/api/v1/query?query=1", "time", "1970-01-01T00:00:01.1237Z").body())
        .contains("[1.123,");
    assertThat(get("/api/v1/query?query=1", "time", "1.12299999").body()).contains("[1.123,");
  }

  @Test
  void locateDoesNotGuessAtALabelThatIsLeftOut() throws Exception {
    StringBuilder lines = new StringBuilder();
    for (int site = 0; site < 20; site++) {
      lines.append("located,site=s%d,id=%d f=1 1\n".formatted(site, site));
    }
    cluster.write(lines.toString());
    for (int site = 0; site < 20; site++) {
      assertThat(get("/admin/locate", "series", "located_f{id='%d'}".formatted(site)).body())
          .startsWith("{\"region\":")
          .isEqualTo(
              get("/admin/locate", "series", "located_f{site='s%d'}".formatted(site)).body());
    }
    assertThat(get("/admin/locate", "series", "located_f").body()).contains("several regions");
    assertThat(get("/admin/locate", "series", "located_f{id='new'}").body())
        .contains("give each of [site]");
  }

  @Test
  void rowsWithNoPartitionLabelSpreadAndAreStillFound() throws Exception {
    for (int host = 0; host < 40; host++) {
      assertThat(cluster.write("siteless,host=h%d f=1".formatted(host)).statusCode())
          .isEqualTo(204);
    }
    assertThat(get("/admin/locate", "series", "siteless_f{site=''}").body())
        .contains("several regions");
    assertThat(get("/api/v1/query", "query", "count(siteless_f{site=''})").body())
        .contains("\"40\"");
  }

  /** Parameters alternate name and value. */
  private static HttpResponse<String> get(String path, String... parameters) throws Exception {
    StringBuilder target = new StringBuilder(path).append(path.contains("?") ? "" : "?");
    for (int index = 0; index < parameters.length; index += 2) {
      target
          .append('&')
          .append(StoreClient.escape(parameters[index]))
          .append('=')
          .append(StoreClient.escape(parameters[index + 1]));
    }
    return send(request(target.toString()).build());
  }

  /** One sample of remote_f, with the value 1.5. */
  private static byte[] version2(int millis, boolean withHistogram) {
    ByteWriter series = new ByteWriter();
    series.write(Slice.of(new byte[] {0x0A, 2, 1, 2, 0x12, 11, 0x10, (byte) millis, 0x09}));
    series.writeLong(Double.doubleToLongBits(1.5));
    series.write(Slice.of(withHistogram ? new byte[] {0x1A, 0} : new byte[0]));
    ByteWriter request = new ByteWriter();
    for (String symbol : List.of("", "__name__", "remote_f")) {
      request.writeByte(0x22);
      request.writeString(symbol);
    }
    request.writeByte(0x2A);
    request.writeSized(series.slice());
    return snappy(request);
  }

  private static byte[] snappy(ByteWriter request) {
    byte[] packed = new byte[256];
    return Arrays.copyOf(
        packed,
        new SnappyJavaCompressor().compress(request.array(), 0, request.size(), packed, 0, 256));
  }

  private static void assertProblem(
      HttpResponse<String> response, int status, int stored, String... words) {
    assertThat(response.statusCode()).as(response.body()).isEqualTo(status);
    JsonNode problem = JsonMapper.shared().readTree(response.body());
    assertThat(problem.get("stored").asInt()).isEqualTo(stored);
    assertThat(problem.get("error").asString()).contains(words);
  }

  private static List<JsonNode> export(String selector) throws IOException {
    String path = "/api/v1/export?precision=ns&match%5B%5D=" + StoreClient.escape(selector);
    try (InputStream body = cluster.client().open("GET", path)) {
      return new String(body.readAllBytes(), UTF_8)
          .lines()
          .map(JsonMapper.shared()::readTree)
          .toList();
    }
  }

  private static HttpResponse<String> post(String path, byte[] body, String... headers)
      throws Exception {
    return send(request(path, headers).POST(BodyPublishers.ofByteArray(body)).build());
  }

  private static HttpRequest.Builder request(String path, String... headers) {
    HttpRequest.Builder request = HttpRequest.newBuilder(cluster.url().resolve(path));
    return headers.length == 0 ? request : request.headers(headers);
  }

  private static HttpResponse<String> send(HttpRequest request) throws Exception {
    return HTTP.send(request, HttpResponse.BodyHandlers.ofString());
  }

  private static byte[] gzip(byte[] plain) throws IOException {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (GZIPOutputStream out = new GZIPOutputStream(packed)) {
      out.write(plain);
    }
    return packed.toByteArray();
  }
}
