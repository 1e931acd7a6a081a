package io.skerry.runtime.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.runtime.security.Access;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class HeadMemoryTest {
  private static final String LONG_START = "GET /now?q=" + "m".repeat(16_000) + " HTTP/1.1\r\n";
  private static final String HEADERS = ("X-Note: " + "v".repeat(66) + "\r\n").repeat(190);

  private final List<Socket> sockets = new ArrayList<>();
  private final BlockingQueue<HttpExchange> waiting = new LinkedBlockingQueue<>();
  private final HttpServer.Options local = HttpServer.Options.local();
  private final HttpServer server =
      new HttpServer(
          new HttpServer.Options(
              local.address(), 2, HttpLimits.withBodyBudget(8 << 20), local.credentials()),
          List.of(
              Route.getOrForm("/now", Access.OPEN, exchange -> exchange.respond(204)),
              Route.getOrForm("/wait", Access.OPEN, waiting::add)));

  @AfterEach
  void stop() throws Exception {
    for (Socket socket : sockets) {
      socket.close();
    }
    server.close();
    assertThat(server.headBudget().usedBytes()).isZero();
  }

  /**
   * The ends are those of an unfinished head, of one whose body never comes, and of a whole one.
   */
  @ParameterizedTest
  @ValueSource(strings = {"", "Content-Length: 9\r\n\r\n", "\r\n"})
  void connectionsThatKeepLongHeadsAreClosedPastTheBudget(String end) throws Exception {
    for (int count = 0; count < 400; count++) {
      send(LONG_START + HEADERS + end);
    }

    assertThat(status(send("GET /now HTTP/1.1\r\n\r\n"))).isEqualTo("HTTP/1.1 204");
    while (server.openConnections() > 250) {
      Thread.sleep(1);
    }
  }

  @Test
  void formsCountUntilTheyAreAnswered() throws Exception {
    String form = IntStream.range(0, 3_000).mapToObj(n -> "p" + n + "=x").collect(joining("&"));
    String request =
        "POST /wait HTTP/1.1\r\nContent-Type: application/x-www-form-urlencoded\r\n"
            + ("Content-Length: " + form.length() + "\r\n\r\n" + form);
    Socket last;
    do {
      assertThat(waiting).hasSizeLessThan(10);
      last = send(request);
      while (waiting.size() < sockets.size() && last.getInputStream().available() == 0) {
        Thread.sleep(1);
      }
    } while (waiting.size() == sockets.size());

    assertThat(status(last)).isEqualTo("HTTP/1.1 503");
    assertThat(status(send(LONG_START + "\r\n"))).isEqualTo("HTTP/1.1 204");
    long usedBytes = server.headBudget().usedBytes();
    waiting.take().respond(204);
    assertThat(status(sockets.getFirst())).isEqualTo("HTTP/1.1 204");
    while (server.headBudget().usedBytes() > usedBytes - 500_000) {
      Thread.sleep(1);
    }
    assertThat(status(send(request.replace("/wait", "/now")))).isEqualTo("HTTP/1.1 204");
  }

  private Socket send(String text) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.port());
    sockets.add(socket);
    socket.getOutputStream().write(text.getBytes(UTF_8));
    return socket;
  }

  private static String status(Socket socket) throws IOException {
    return new String(socket.getInputStream().readNBytes("HTTP/1.1 204".length()), UTF_8);
  }
}
