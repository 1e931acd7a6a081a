package io.skerry.api.read;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.model.QueryMemory;
import io.skerry.query.protocol.ReadClient.Rank;
import io.skerry.runtime.http.HttpExchange;
import io.skerry.runtime.http.HttpServer;
import io.skerry.runtime.http.ResponseStream;
import io.skerry.runtime.http.Route;
import io.skerry.runtime.security.Access;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class UnreadAnswersTest {
  private final BlockingQueue<HttpExchange> begun = new LinkedBlockingQueue<>();
  private final HttpServer server =
      new HttpServer(
          HttpServer.Options.local(),
          List.of(
              Route.get("/api/v1/alerts", Access.OPEN, this::answerWithoutEnd),
              Route.get(
                  "/api/v1/rules",
                  Access.OPEN,
                  asked -> asked.respond(200, HttpExchange.JSON, "{}"))));
  private final List<Socket> sockets = new ArrayList<>();
  private final QueryMemory memory = new QueryMemory(1 << 20);
  private final UnreadAnswers unread = new UnreadAnswers();

  @AfterEach
  void stop() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    server.close();
  }

  @Test
  void theLeastUrgentAndThenTheLargestGiveUpTheirMemory() throws Exception {
    QueryBudget high = stalled(Rank.HIGH, 9_000);
    QueryBudget small = stalled(Rank.DASHBOARD, 1_000);
    QueryBudget large = stalled(Rank.DASHBOARD, 3_000);
    QueryBudget low = stalled(Rank.LOW, 500);
    while (begun.stream().anyMatch(each -> each.waitForClient().toSeconds() < 2)) {
      Thread.sleep(10);
    }
    QueryBudget rule = memory.newBudget();
    unread.add(rule, begun.element(), Rank.RULE, false);

    assertThat(unread.breakOffFor(rule, 5_000)).isFalse();
    assertThat(unread.breakOffFor(small, 3_001)).isFalse();
    assertThat(unread.breakOffFor(rule, 600)).isTrue();

    assertThat(Stream.of(high, small, large, low).filter(QueryBudget::isStopped))
        .containsExactly(large, low);
    assertThat(memory.usedBytes()).isEqualTo(10_000);
    sockets.getLast().getInputStream().transferTo(OutputStream.nullOutputStream());
  }

  @Test
  void anExportThatKeepsThePromisedPaceKeepsItsMemory() throws Exception {
    QueryBudget export = stalled(Rank.LOW, 9_000);
    HttpExchange exchange = begun.element();
    unread.add(export, exchange, Rank.LOW, true);
    // That is 100 s ahead.
    sockets.getFirst().getInputStream().skipNBytes(10 << 20);
    while (exchange.waitForClient().toSeconds() < 2) {
      Thread.sleep(10);
    }
    QueryBudget rule = memory.newBudget();
    unread.add(rule, exchange, Rank.RULE, false);

    assertThat(unread.breakOffFor(rule, 600)).isFalse();
    assertThat(export.isStopped()).isFalse();
  }

  @Test
  void anUnreadAnswerIsSparedWhileRunningQueriesWillMakeRoom() throws Exception {
    QueryBudget answer = stalled(Rank.LOW, 400 << 10);
    HttpExchange exchange = begun.element();
    memory.newBudget().reserve(300 << 10);
    while (exchange.waitForClient().toSeconds() < 2) {
      Thread.sleep(10);
    }
    QueryBudget rule = memory.newBudget();
    unread.add(rule, exchange, Rank.RULE, false);

    assertThat(memory.hasRoomFor(368 << 10)).isFalse();
    assertThat(unread.breakOffForTurn(rule, 368 << 10, memory)).isFalse();
    assertThat(answer.isStopped()).isFalse();

    assertThat(unread.breakOffForTurn(rule, 369 << 10, memory)).isTrue();
    assertThat(answer.isStopped()).isTrue();
  }

  @Test
  void theyLeaveTheEvaluatorOfRulesToOthers() throws Exception {
    var rules = new RulesApi(URI.create("http://127.0.0.1:" + server.port()));
    try (var gateway = new HttpServer(HttpServer.Options.local(), rules.routes())) {
      for (int client = 0; client < 64; client++) {
        assertThat(ask(gateway, "alerts")).isEqualTo("HTTP/1.1 200");
      }
      long startNanos = System.nanoTime();
      while (!ask(gateway, "rules").equals("HTTP/1.1 200")) {
        // Such connections are closed anyway after 30 s.
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos).toSeconds()).isLessThan(20);
        Thread.sleep(100);
      }
    }
  }

  private QueryBudget stalled(Rank rank, long bytes) throws IOException {
    assertThat(ask(server, "alerts")).isEqualTo("HTTP/1.1 200");
    QueryBudget budget = memory.newBudget();
    budget.reserve(bytes);
    unread.add(budget, List.copyOf(begun).getLast(), rank, false);
    return budget;
  }

  /** Reads the status, and nothing more. */
  private String ask(HttpServer asked, String list) throws IOException {
    Socket socket = new Socket();
    sockets.add(socket);
    socket.setReceiveBufferSize(4 << 10);
    socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), asked.port()));
    socket.getOutputStream().write(("GET /api/v1/" + list + " HTTP/1.1\r\n\r\n").getBytes(UTF_8));
    return new String(socket.getInputStream().readNBytes("HTTP/1.1 200".length()), UTF_8);
  }

  private void answerWithoutEnd(HttpExchange exchange) {
    begun.add(exchange);
    Thread.startVirtualThread(
        () -> {
          try (ResponseStream out = exchange.stream(200, HttpExchange.JSON)) {
            while (true) {
              out.write(new byte[64 << 10]);
            }
          } catch (IOException brokenOff) {
            // That is its only end.
          }
        });
  }
}
