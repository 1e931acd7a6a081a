package io.skerry.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.NodeProcess;
import io.skerry.systemtests.harness.Scale;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A write is answered in time, and cannot land once its client has been told to give it up. */
class LateWritesTest {
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  private record Answered(int status, String body, Duration took) {}

  private static LocalCluster cluster;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    cluster = LocalCluster.start(dir, "--storage 1 --gateways 2 --controllers 1 --regions 2");
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aWriteThatHadIts504AndOneThatLayInAPausedGatewayNeverLand() throws Exception {
    List<NodeProcess> gateways = cluster.nodes("gateway");
    List<NodeProcess> paused =
        List.of(cluster.nodes("controller").getFirst(), cluster.nodes("storage").getFirst());
    for (NodeProcess gateway : gateways) {
      Answered first = send(gateway, "late v=0 1").join();
      assertThat(first.status).as(first.body).isEqualTo(204);
    }
    for (NodeProcess node : paused) {
      node.freeze();
    }
    gateways.getLast().freeze();
    for (NodeProcess node : List.of(paused.getLast(), gateways.getLast())) {
      Await.until("every thread to stop", () -> hasStopped(node));
    }
    CompletableFuture<Answered> inSocket = send(gateways.getLast(), "late v=1 1");
    assertThat(send(gateways.getFirst(), "late v=2 1").join().status).isEqualTo(504);

    for (NodeProcess node : paused) {
      node.thaw();
    }
    gateways.getLast().thaw();

    assertThat(inSocket.join().status).isEqualTo(503);
    Await.until(
        "a later write", () -> send(gateways.getFirst(), "late other=1 1").join().status == 204);
    assertThat(get("/api/v1/export?match[]=late_v")).contains("\"values\":[0]");
  }

  @Test
  void aCrowdOfLargeRequestsIsAnsweredInTimeAndSmallOnesPassIt() throws Exception {
    NodeProcess gateway = cluster.nodes("gateway").getFirst();
    String line = "crowd,k=" + "v".repeat(100) + " f=1 1\n";
    byte[] large = gzip(line.repeat((Scale.pick(6, 28) << 20) / line.length()));
    List<CompletableFuture<Answered>> crowd =
        Stream.generate(() -> send(gateway, large, "gzip")).limit(Scale.pick(300, 1500)).toList();

    List<Answered> small = new ArrayList<>();
    do {
      small.add(send(gateway, "beside v=1 " + small.size() + "000000").join());
    } while (!crowd.stream().allMatch(CompletableFuture::isDone));

    List<Answered> answers = crowd.stream().map(CompletableFuture::join).toList();
    System.out.printf(
        "large: slowest %s; %d small: slowest %s%n",
        slowest(answers), small.size(), slowest(small));
    assertThat(answers).extracting(Answered::status).containsOnly(204, 503);
    assertThat(slowest(answers)).isLessThan(Duration.ofSeconds(30));
    assertThat(small).allMatch(answer -> answer.status == 204);
    assertThat(get("/api/v1/export?match[]=beside_v"))
        .contains(IntStream.range(0, small.size()).boxed().toList().toString().replace(" ", ""));
    assertThat(get("/api/v1/export?match[]=crowd_f")).contains("\"values\":[1]");
  }

  /** The other threads run on until the one that was signalled gets a core. */
  private static boolean hasStopped(NodeProcess node) throws IOException {
    try (Stream<Path> threads = Files.list(Path.of("/proc/" + node.pid() + "/task"))) {
      for (Path thread : threads.toList()) {
        if (!Files.readString(thread.resolve("stat")).contains(") T ")) {
          return false;
        }
      }
      return true;
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  private static Duration slowest(List<Answered> answers) {
    return answers.stream().map(Answered::took).max(Comparator.naturalOrder()).orElseThrow();
  }

  private static CompletableFuture<Answered> send(NodeProcess gateway, String lines) {
    return send(gateway, lines.getBytes(UTF_8), "identity");
  }

  private static CompletableFuture<Answered> send(
      NodeProcess gateway, byte[] body, String encoding) {
    HttpRequest request =
        HttpRequest.newBuilder(gateway.url().resolve("/write?precision=ns"))
            .header("Content-Encoding", encoding)
            .POST(HttpRequest.BodyPublishers.ofByteArray(body))
            .build();
    long startNanos = System.nanoTime();
    return HTTP.sendAsync(request, HttpResponse.BodyHandlers.ofString())
        .thenApply(
            response ->
                new Answered(
                    response.statusCode(),
                    response.body(),
                    Duration.ofNanos(System.nanoTime() - startNanos)));
  }

  private static String get(String path) throws Exception {
    URI url = cluster.url().resolve(path.replace("[]", "%5B%5D"));
    return HTTP.send(HttpRequest.newBuilder(url).build(), HttpResponse.BodyHandlers.ofString())
        .body();
  }

  private static byte[] gzip(String text) throws IOException {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (var out = new GZIPOutputStream(packed)) {
      out.write(text.getBytes(UTF_8));
    }
    return packed.toByteArray();
  }
}
