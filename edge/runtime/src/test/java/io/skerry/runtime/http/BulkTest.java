package io.skerry.runtime.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.runtime.security.Access;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class BulkTest {
  private static final int START_BYTES = 4 << 10;
  private static final int REST_BYTES = 32 << 10;
  private static final int CROWD = 200;

  private final Semaphore screened = new Semaphore(0);
  private final List<Socket> sockets = new ArrayList<>();
  private final HttpServer.Options local = HttpServer.Options.local();
  private final HttpServer server =
      new HttpServer(
          new HttpServer.Options(
              local.address(), 1, HttpLimits.withBodyBudget(20 << 20), local.credentials()),
          List.of(
              Route.post("/write", Access.WRITE, exchange -> exchange.respond(204))
                  .withBulk((_, start) -> isBulk(start)),
              Route.post("/refuse", Access.WRITE, BulkTest::refuseSlowly)));

  private static void refuseSlowly(HttpExchange exchange) {
    exchange.answerSlowly();
    exchange.respond(503);
  }

  private boolean isBulk(HttpExchange.Body start) {
    boolean bulk = start.array()[start.offset()] == 'b';
    screened.release(bulk ? 1 : 0);
    return bulk;
  }

  @AfterEach
  void stop() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    server.close();
  }

  @Test
  void inACrowdMostBulkBodiesAreRefusedSlowlyAndNoOthers() throws Exception {
    List<Socket> prompt = begin("p");
    while (server.bodyBytes() < 7L * START_BYTES * CROWD / 2) {
      Thread.sleep(1);
    }
    long startNanos = System.nanoTime();
    List<Socket> bulk = begin("b");
    screened.acquire(CROWD);
    prompt.addAll(begin("p"));

    assertThat(finish(prompt)).containsOnly("HTTP/1.1 204");
    assertThat(finish(bulk)).containsOnly("HTTP/1.1 204", "HTTP/1.1 503");
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(Duration.ofSeconds(1));
  }

  @Test
  void aConnectionKeepsItsNextRequestWhileItMovesForASlowRefusal() throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.port());
    sockets.add(socket);
    String request = "POST %s HTTP/1.1\r\nContent-Length: 1\r\n\r\nx";
    String all =
        Stream.of("/refuse", "/write", "/refuse").map(request::formatted).collect(joining());
    socket.getOutputStream().write(all.getBytes(UTF_8));
    socket.shutdownOutput();

    assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
        .containsSubsequence("HTTP/1.1 503", "HTTP/1.1 204", "HTTP/1.1 503");
  }

  /** The refusal of the first moves the connection, while the rest is parked and the reset read. */
  @Test
  void connectionsThatAreResetWhileTheyMoveGiveTheirMemoryBack() throws Exception {
    String request = "POST %s HTTP/1.1\r\nContent-Length: %d\r\n\r\n%s";
    String all =
        request.formatted("/refuse", 1, "x")
            + request.formatted("/write", 2 * REST_BYTES, "p".repeat(REST_BYTES));
    for (int client = 0; client < 2 * CROWD; client++) {
      try (var socket = new Socket(InetAddress.getLoopbackAddress(), server.port())) {
        socket.setSoLinger(true, 0);
        socket.getOutputStream().write(all.getBytes(UTF_8));
      }
    }
    // Connections are accepted in order.
    assertThat(finish(begin("p"))).containsOnly("HTTP/1.1 204");

    while (server.bodyBytes() > 0) {
      Thread.sleep(1);
    }
  }

  /** Opens connections, and then sends the start of a body on each. */
  private List<Socket> begin(String letter) throws IOException {
    List<Socket> opened = new ArrayList<>();
    while (opened.size() < CROWD) {
      opened.add(new Socket(InetAddress.getLoopbackAddress(), server.port()));
    }
    sockets.addAll(opened);
    String head =
        "POST /write HTTP/1.1\r\nContent-Length: " + (START_BYTES + REST_BYTES) + "\r\n\r\n";
    for (Socket socket : opened) {
      socket.getOutputStream().write((head + letter.repeat(START_BYTES)).getBytes(UTF_8));
    }
    return opened;
  }

  private static List<String> finish(List<Socket> begun) throws IOException {
    List<String> statuses = new ArrayList<>();
    for (Socket socket : begun) {
      socket.getOutputStream().write(new byte[REST_BYTES]);
      statuses.add(new String(socket.getInputStream().readNBytes("HTTP/1.1 204".length()), UTF_8));
    }
    return statuses;
  }
}
