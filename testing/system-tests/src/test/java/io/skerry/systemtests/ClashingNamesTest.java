package io.skerry.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.airlift.compress.v3.snappy.SnappyJavaCompressor;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.Programs;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Senders spell two names in every way, through every protocol. Each series must be what it would
 * be if no other had ever been written, which is all that the model knows.
 */
class ClashingNamesTest {
  private static final long SEED = Long.getLong("skerry.seed", 1);
  private static final String LINES = "a_b_c_d";
  private static final String OTLP = "jobs_total";

  /** How a point is sent. */
  private enum Way {
    LINE_A(LINES, "a"),
    LINE_A_B(LINES, "a_b"),
    LINE_A_B_C(LINES, "a_b_c"),
    JOBS(OTLP, "jobs site_id"),
    JOBS_TOTAL(OTLP, "jobs.total site_id"),
    JOBS_WITH_DOT(OTLP, "jobs site.id"),
    REMOTE_WRITE(LINES, ""),
    JSON_LINE(OTLP, "");

    final String metric;
    final String spelling;

    Way(String metric, String spelling) {
      this.metric = metric;
      this.spelling = spelling;
    }
  }

  private enum Step {
    FLUSH,
    SPLIT,
    CRASH,
    LIMIT,
    EXPORT_AND_IMPORT
  }

  private record Sender(String db, int site, Way way) {}

  private record Series(String db, int site, String metric, String keptApart) {}

  @AutoClose private final HttpClient http = HttpClient.newHttpClient();
  @AutoClose private LocalCluster cluster;
  @TempDir private Path dir;

  private final Random random = new Random(SEED);
  private final long baseMillis = System.currentTimeMillis() - 60_000;
  private final Map<Series, String> firstSpellings = new HashMap<>();
  private final Map<Series, Map<Long, Integer>> model = new HashMap<>();
  private final List<Sender> senders = new ArrayList<>();
  private String copy = "";
  private int value;

  @Test
  void noPointIsLostAndOnlySeriesThatClashAreRenamed() throws Exception {
    cluster = LocalCluster.start(dir, "--small --storage 2 --controllers 1 --regions 3");
    cluster.client().post("/admin/otlp?names=prometheus");
    List<Step> steps = Arrays.asList(Step.values());
    Collections.shuffle(steps, random);
    sendSome();
    for (Step step : steps) {
      take(step);
      sendSome();
      assertThat(stored())
          .as("after %s, of %s with seed %d", step, steps, SEED)
          .containsExactlyInAnyOrderElementsOf(expected());
    }
  }

  private void take(Step step) throws Exception {
    switch (step) {
      case FLUSH -> cluster.client().post("/admin/flush");
      case SPLIT -> cluster.client().post("/admin/regions/" + random.nextInt(3) + "/split");
      case CRASH -> {
        cluster.killAll();
        cluster.reopen();
      }
      case LIMIT -> {
        cluster.client().post("/admin/limits?name=anonymous&new_series_per_hour=1");
        for (Sender known : senders) {
          send(known);
        }
        cluster.client().post("/admin/limits?name=anonymous&new_series_per_hour=1000000");
      }
      case EXPORT_AND_IMPORT -> {
        Path file = Files.writeString(dir.resolve("all.jsonl"), export());
        Programs.run(
            Programs.skerry(),
            "import",
            "--url=" + cluster.url(),
            "--extra-label=copy=yes",
            file.toString());
        copy = "yes";
        // The renamed senders resume first. A new one must not come before all have resumed, since
        // an export does not say which spelling had the plain name.
        for (Sender known : senders) {
          if (!seriesOf(known).keptApart.isEmpty()) {
            send(known);
          }
        }
        for (Sender known : senders) {
          send(known);
        }
      }
    }
  }

  private void sendSome() throws InterruptedException {
    for (int count = 0; count < 50; count++) {
      Way way = Way.values()[random.nextInt(Way.values().length)];
      senders.add(new Sender("db" + random.nextInt(2), random.nextInt(20), way));
      send(senders.getLast());
    }
  }

  private Series seriesOf(Sender sender) {
    Series plain = new Series(sender.db, sender.site, sender.way.metric, "");
    // OTLP's ways all reach the plain series.
    String spelling = sender.way.metric.equals(LINES) ? sender.way.spelling : "";
    return spelling.isEmpty()
            || firstSpellings.computeIfAbsent(plain, _ -> spelling).equals(spelling)
        ? plain
        : new Series(sender.db, sender.site, sender.way.metric, spelling);
  }

  private void send(Sender sender) throws InterruptedException {
    long millis = baseMillis + random.nextInt(4);
    model.computeIfAbsent(seriesOf(sender), _ -> new TreeMap<>()).put(millis, ++value);
    String spelling = sender.way.spelling;
    switch (sender.way) {
      case LINE_A, LINE_A_B, LINE_A_B_C ->
          post(
              sender,
              "/write",
              "%s,site_id=%d %s=%d %d"
                  .formatted(
                      spelling,
                      sender.site,
                      LINES.substring(spelling.length() + 1),
                      value,
                      millis));
      case JOBS, JOBS_TOTAL, JOBS_WITH_DOT ->
          post(
              sender,
              "/v1/metrics",
              """
              {'resourceMetrics':[{'scopeMetrics':[{'metrics':[{'name':'%s','sum':{
                'aggregationTemporality':2,'isMonotonic':true,'dataPoints':[{
                  'attributes':[{'key':'%s','value':{'stringValue':'%d'}}],
                  'asDouble':%d,'timeUnixNano':'%d000000'}]}}]}]}]}
              """
                  .formatted(
                      spelling.split(" ", 2)[0],
                      spelling.split(" ", 2)[1],
                      sender.site,
                      value,
                      millis));
      case JSON_LINE ->
          post(
              sender,
              "/api/v1/import",
              "{'metric':{'__name__':'%s','site_id':'%d'},'values':[%d],'timestamps':[%d]}"
                  .formatted(OTLP, sender.site, value, millis));
      case REMOTE_WRITE ->
          post(
              request(sender, "/api/v1/write", remoteWrite(sender.site, millis))
                  .headers("content-type", "application/x-protobuf", "content-encoding", "snappy"));
    }
  }

  private byte[] remoteWrite(int site, long millis) {
    ByteWriter series = new ByteWriter();
    for (List<String> label : List.of(List.of("__name__", LINES), List.of("site_id", "" + site))) {
      ByteWriter pair = new ByteWriter();
      pair.writeByte(0x0A);
      pair.writeString(label.getFirst());
      pair.writeByte(0x12);
      pair.writeString(label.getLast());
      series.writeByte(0x0A);
      series.writeSized(pair.slice());
    }
    ByteWriter sample = new ByteWriter();
    sample.writeByte(0x09);
    sample.writeLong(Double.doubleToLongBits(value));
    sample.writeByte(0x10);
    sample.writeVarLong(millis);
    series.writeByte(0x12);
    series.writeSized(sample.slice());
    ByteWriter request = new ByteWriter();
    request.writeByte(0x0A);
    request.writeSized(series.slice());
    byte[] packed = new byte[1024];
    return Arrays.copyOf(
        packed,
        new SnappyJavaCompressor()
            .compress(request.array(), 0, request.size(), packed, 0, packed.length));
  }

  private HttpRequest.Builder request(Sender sender, String path, byte[] body) {
    String query =
        "?precision=ms&db=" + sender.db + (copy.isEmpty() ? "" : "&extra_label=copy=yes");
    return HttpRequest.newBuilder(cluster.url().resolve(path + query))
        .POST(HttpRequest.BodyPublishers.ofByteArray(body));
  }

  private void post(Sender sender, String path, String body) throws InterruptedException {
    post(
        request(sender, path, body.replace('\'', '"').getBytes(UTF_8))
            .header("content-type", path.equals("/write") ? "text/plain" : "application/json"));
  }

  private void post(HttpRequest.Builder request) throws InterruptedException {
    Await.until(
        "a write is taken",
        () -> {
          var answer = http.send(request.build(), HttpResponse.BodyHandlers.ofString());
          assertThat(answer.statusCode()).as(answer.body()).isIn(200, 204, 503, 504);
          assertThat(answer.body()).doesNotContain("rejected");
          return answer.statusCode() < 300;
        });
  }

  private String export() throws IOException {
    String path = "/api/v1/export?match%5B%5D=%7Bsite_id!=%22%22,copy=%22" + copy + "%22%7D";
    try (var in = cluster.client().open("GET", path)) {
      return new String(in.readAllBytes(), UTF_8);
    }
  }

  private List<String> stored() throws IOException {
    Map<String, Map<Long, Integer>> all = new HashMap<>();
    for (String text : export().lines().toList()) {
      JsonNode line = JsonMapper.shared().readTree(text);
      JsonNode labels = line.path("metric");
      String series =
          "%s %s %s"
              .formatted(
                  labels.path("db").asString(),
                  labels.path("site_id").asString(),
                  labels.path("__name__").asString());
      for (int at = 0; at < line.path("values").size(); at++) {
        all.computeIfAbsent(series, _ -> new TreeMap<>())
            .put(line.path("timestamps").path(at).asLong(), line.path("values").path(at).asInt());
      }
    }
    return all.entrySet().stream().map(Object::toString).toList();
  }

  private List<String> expected() {
    List<String> all = new ArrayList<>();
    model.forEach(
        (series, points) -> {
          String name = series.metric + (series.keptApart.isEmpty() ? "" : "::" + series.keptApart);
          all.add("%s %d %s=%s".formatted(series.db, series.site, name, points));
        });
    return all;
  }
}
