package io.skerry.systemtests;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.bench.check.ExportReader;
import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.NodeProcess;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that starts does nothing until it has its cluster's store and settings. */
class StartingNodesTest {
  private static LocalCluster cluster;
  private static NodeProcess gateway;
  private static Path store;

  @BeforeAll
  static void startCluster(@TempDir Path dir) throws Exception {
    cluster = LocalCluster.start(dir, "--small --storage 1 --controllers 1 --regions 1");
    gateway = cluster.nodes("gateway").getFirst();
    store = cluster.dataDir().resolve("store");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void aGatewayNeitherStoresNorAnswersByDefaults() throws Exception {
    cluster.client().post("/admin/lookback?period=1h");
    cluster.client().post("/admin/limits?max_future=1h");
    assertThat(cluster.write("m v=4711 " + nanosFromNow(Duration.ofMinutes(-10))).statusCode())
        .isEqualTo(204);

    gateway.kill();
    // The latest version is listed and cannot be read.
    Path obstacle = store.resolve("cluster/settings/0fffffffffffffff");
    Files.createSymbolicLink(obstacle, store.resolve("nowhere"));
    gateway.start();
    Await.until("the gateway serves HTTP", () -> gateway.metric("skerry_http_connections") > 0);
    String lines = "bad\nahead v=1 " + nanosFromNow(Duration.ofDays(2));
    try (Socket query = send("GET /api/v1/query?query=m_v", "");
        Socket shown = send("GET /admin/lookback", "");
        Socket write = send("POST /write", lines)) {
      SoftAssertions softly = new SoftAssertions();
      softly.assertThat(answerOf(shown)).startsWith("HTTP/1.1 503");
      Await.until(
          "the write is parsed or answered",
          () ->
              gateway.metric("skerry_gateway_bad_lines_total") > 0
                  || write.getInputStream().available() > 0);
      Files.delete(obstacle);
      softly.assertThat(answerOf(write)).startsWith("HTTP/1.1 503");
      softly.assertThat(answerOf(query)).containsAnyOf("\"4711\"", "HTTP/1.1 503");
      gateway.awaitReady();
      try (ExportReader export = cluster.export("ahead_v")) {
        softly.assertThat(export.next()).as("a point beyond max_future is stored").isFalse();
      }
      softly.assertAll();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeBesideAnUnmountedStorePutsNothingInItsMountPoint(boolean knowsPeers) throws Exception {
    Path lastStart = gateway.dir().resolve("data/last-start");
    Await.until("the gateway has noted its peers", () -> Files.exists(lastStart));
    gateway.kill();
    if (!knowsPeers) {
      Files.delete(lastStart);
    }
    String expected = knowsPeers ? "starting without the object store" : "so this node waits";
    Path volume = Files.move(store, store.resolveSibling("volume"));
    Files.createDirectory(store);
    try {
      gateway.start();
      Await.until(
          "the gateway has looked for its store",
          () -> !gateway.isAlive() || gateway.output().contains(expected));
      assertThat(store).isEmptyDirectory();
    } finally {
      Files.move(store, store.resolveSibling("mount-point-" + knowsPeers));
      Files.move(volume, store);
    }
    gateway.awaitReady();
  }

  private static long nanosFromNow(Duration offset) {
    return Duration.ofMillis(System.currentTimeMillis()).plus(offset).toNanos();
  }

  private static Socket send(String request, String body) throws IOException {
    Socket socket = new Socket(gateway.url().getHost(), gateway.url().getPort());
    String head =
        " HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nContent-Length: " + body.length();
    socket.getOutputStream().write((request + head + "\r\n\r\n" + body).getBytes(US_ASCII));
    return socket;
  }

  private static String answerOf(Socket socket) throws IOException {
    return new String(socket.getInputStream().readAllBytes(), US_ASCII);
  }
}
