package io.skerry.runtime.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.runtime.security.Access;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SlowReadersTest {
  /** Far more than the kernel takes. Three fit the budget, with their heads. */
  private static final byte[] ANSWER = new byte[HttpLimits.UNSENT_BYTES / 4];

  @Test
  void thoseWhoWaitedLongestMakeRoom() throws Exception {
    Duration never = Duration.ofHours(1);
    HttpServer.Options local = HttpServer.Options.local();
    var limits = new HttpLimits(100, 1 << 20, never, never, never);
    var options = new HttpServer.Options(local.address(), 1, limits, local.credentials());
    Route route = Route.get("/", Access.OPEN, asked -> asked.respond(200, "text/plain", ANSWER));
    List<Socket> readers = new ArrayList<>();
    try (HttpServer server = new HttpServer(options, List.of(route))) {
      for (int i = 0; i < 7; i++) {
        readers.add(ask(server));
      }
      for (Socket oldest : readers.subList(0, 2)) {
        assertThat(readRest(oldest)).isLessThan(ANSWER.length);
      }
      for (Socket newest : readers.subList(4, 7)) {
        assertThat(readRest(newest)).isGreaterThan(ANSWER.length);
      }
      readRest(readers.get(2));
      readRest(readers.get(3));
      for (Socket later : List.of(ask(server), ask(server), ask(server))) {
        assertThat(readRest(later)).as("all room is free again").isGreaterThan(ANSWER.length);
      }
    }
  }

  /** Returns once the answer has begun. */
  private static Socket ask(HttpServer server) throws IOException {
    Socket socket = new Socket();
    socket.setReceiveBufferSize(64 << 10);
    socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), server.port()));
    socket.getOutputStream().write("GET / HTTP/1.1\r\nConnection: close\r\n\r\n".getBytes(UTF_8));
    assertThat(socket.getInputStream().read()).isEqualTo('H');
    return socket;
  }

  private static long readRest(Socket socket) throws IOException {
    try (socket) {
      return socket.getInputStream().transferTo(OutputStream.nullOutputStream());
    }
  }
}
