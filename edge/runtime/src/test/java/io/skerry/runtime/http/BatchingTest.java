package io.skerry.runtime.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.runtime.security.Access;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class BatchingTest {
  private static final long MILLI = 1_000_000;
  private static final String WRITER = "http-write";

  /** Its next batch is always an hour away, so its loops nap for as long as they ever do. */
  private final HttpServer server =
      new HttpServer(
          HttpServer.Options.local(),
          List.of(
              Route.post("/write", Access.WRITE, BatchingTest::nameThread)
                  .withBatches(() -> System.nanoTime() + 3_600_000 * MILLI),
              Route.post(
                  "/bulk",
                  Access.WRITE,
                  exchange -> {
                    exchange.markBulk();
                    nameThread(exchange);
                  }),
              Route.post("/read", Access.READ, BatchingTest::nameThread)));

  /** Answers with the body and the handler's thread: at once, or from another thread. */
  private static void nameThread(HttpExchange exchange) {
    HttpExchange.Body body = exchange.body();
    String text = new String(body.array(), body.offset(), body.length(), UTF_8);
    String answer = "=" + text + " " + Thread.currentThread().getName() + "\n";
    Runnable respond = () -> exchange.respond(200, "text/plain", answer);
    if (text.hashCode() % 2 == 0) {
      respond.run();
    } else {
      Thread.startVirtualThread(respond);
    }
  }

  private final class Client implements AutoCloseable {
    private final Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.port());
    private final BufferedReader in =
        new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));

    Client() throws IOException {
      socket.setTcpNoDelay(true);
    }

    void send(String path, int number) throws IOException {
      String request = "POST %s HTTP/1.1\r\nContent-Length: 4\r\n\r\n%04d".formatted(path, number);
      socket.getOutputStream().write(request.getBytes(UTF_8));
    }

    String receive(int number) throws IOException {
      String line = in.readLine();
      while (!line.startsWith("=")) {
        line = in.readLine();
      }
      assertThat(line).startsWith("=%04d ".formatted(number));
      return line;
    }

    String ask(String path) throws IOException {
      send(path, 0);
      return receive(0);
    }

    @Override
    public void close() throws IOException {
      socket.close();
    }
  }

  @AfterEach
  void stop() {
    server.close();
  }

  @Test
  void aConnectionIsReadApartWhileItsRequestsAreBulk() throws IOException {
    try (Client client = new Client()) {
      client.ask("/bulk");
      assertThat(client.ask("/bulk")).contains("http-bulk");
      assertThat(client.ask("/write")).contains("http-bulk");
      assertThat(client.ask("/write")).doesNotContain("http-bulk");
    }
  }

  @Test
  void aConnectionIsBatchedWhileItMostlyWrites() throws IOException {
    try (Client client = new Client()) {
      assertThat(client.ask("/write")).doesNotContain(WRITER);
      assertThat(client.ask("/write")).doesNotContain(WRITER);
      for (String path : "/write /read /write /write /read /read /write /write".split(" ", -1)) {
        assertThat(client.ask(path)).contains(WRITER);
      }
      for (int request = 0; request < 8; request++) {
        client.ask("/read");
      }
      assertThat(client.ask("/read")).doesNotContain(WRITER);
    }
  }

  @Test
  void aClientThatReadsEachWriteBackIsNeverBatched() throws IOException {
    try (Client client = new Client()) {
      for (int round = 0; round < 10; round++) {
        assertThat(client.ask("/write")).doesNotContain(WRITER);
        assertThat(client.ask("/read")).doesNotContain(WRITER);
      }
    }
  }

  @Test
  void requestsAndClosesThatRaceWithMovesAreAllHandled() throws Exception {
    try (var clients = Executors.newFixedThreadPool(16)) {
      List<Future<?>> done = new ArrayList<>();
      IntStream.range(0, 300).forEach(seed -> done.add(clients.submit(() -> converse(seed))));
      for (Future<?> client : done) {
        client.get();
      }
    }
    server.drain(Duration.ofSeconds(30));
    assertThat(server.openConnections()).isZero();
    assertThat(server.bodyBytes()).isZero();
  }

  /** Sends the next request before or after each answer, and may leave without the last. */
  private int converse(int seed) throws IOException {
    int ahead = seed % 2;
    int requests = 2 + seed % 5;
    try (Client client = new Client()) {
      for (int number = 0; number < requests; number++) {
        client.send(number == 3 ? "/read" : "/write", seed / 2 + number);
        if (number >= ahead) {
          client.receive(seed / 2 + number - ahead);
        }
      }
    }
    return requests;
  }

  @ParameterizedTest
  @CsvSource({"3, 0, 2", "6, 3, 2", "3, -3, 2", "9, 9, 0", "0, 0, 0", "-5, 0, 0", "900, 0, 4"})
  void aNapLeavesTimeForTheExpectedWork(long untilBatch, long work, long nap) {
    assertThat(BatchingLoop.napNanos(untilBatch * MILLI, work * MILLI)).isEqualTo(nap * MILLI);
  }

  @Test
  void loopsAreAddedAtOnceAndDroppedLate() {
    BatchingLoops loops = new BatchingLoops(4, 0);
    long[][] steps = {{100, 10, 1}, {200, 70, 2}, {300, 900, 4}, {400, 1, 4}, {6000, 1, 1}};
    for (long[] step : steps) {
      loops.addWork(step[1] * MILLI, step[0] * MILLI);
      assertThat(IntStream.range(0, 12).mapToObj(loops::loopOf).distinct()).hasSize((int) step[2]);
    }
    loops.close();
  }
}
