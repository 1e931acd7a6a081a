package io.skerry.systemtests;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.airlift.compress.v3.snappy.SnappyJavaCompressor;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.bench.store.StoreClient;
import io.skerry.ingest.Limits;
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
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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
    assertThat(export("undecodable_f")).isEmpty();
    assertThat(post("/write", packed, GZIP).statusCode()).isEqualTo(204);
    assertThat(export("undecodable_f")).hasSize(1);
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
    assertThat(post("/write", body.toArray()).statusCode()).isEqualTo(413);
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
  void agentsGetTheirHandshake() throws Exception {
    assertThat(send(request("/ping").build()).statusCode()).isEqualTo(204);
    assertThat(send(request("/health").build()).body()).contains("\"status\":\"pass\"");
    byte[] form = "q=CREATE+DATABASE+%22telegraf%22".getBytes(UTF_8);
    assertThat(post("/query", form, "Content-Type", "application/x-www-form-urlencoded").body())
        .contains("results");
    assertThat(cluster.write("").statusCode()).isEqualTo(204);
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
