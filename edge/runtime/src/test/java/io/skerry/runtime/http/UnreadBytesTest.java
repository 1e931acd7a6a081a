package io.skerry.runtime.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.epoll.Epoll;
import io.skerry.runtime.security.Access;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A request is never taken for newer than it is, and a wait ages only those that shared it. */
@Timeout(60)
class UnreadBytesTest {
  private static final String NOTE = note(0);

  /** Longer than the time between two of a loop's noted polls. */
  private static final Duration STALL = Duration.ofMillis(2 * LastPoll.PERIOD_MILLIS);

  /** The kernel gives a connection's age in ticks of up to this length. */
  private static final Duration TICK = Duration.ofMillis(10);

  private final BlockingQueue<HttpExchange> requests = new LinkedBlockingQueue<>();
  private final List<Socket> sockets = new ArrayList<>();
  private final Semaphore blocked = new Semaphore(0);
  private final Semaphore mayRun = new Semaphore(0);
  private final HttpServer.Options local = HttpServer.Options.local();
  private final HttpServer server =
      new HttpServer(
          new HttpServer.Options(local.address(), 1, local.limits(), local.credentials()),
          List.of(
              Route.post("/note", Access.OPEN, requests::add),
              Route.get("/block", Access.OPEN, _ -> block())));

  @BeforeEach
  void needLinux() {
    assumeTrue(Epoll.isAvailable());
  }

  @AfterEach
  void stop() throws IOException {
    mayRun.release();
    for (Socket socket : sockets) {
      socket.close();
    }
    server.close();
  }

  @Test
  void aWaitToBeAcceptedCountsThoughMoreBytesFollowed() throws Exception {
    server.acceptor().execute(this::block);
    blocked.acquire();
    Socket socket = send(connect(), NOTE);
    long sentNanos = System.nanoTime();
    Thread.sleep(STALL);
    send(socket, NOTE);
    mayRun.release();
    assertCountsFrom(sentNanos, requests.take());
  }

  @Test
  void aClientThatConnectsAfterAStallIsNewAtOnce() throws Exception {
    stallLoop();
    Thread.sleep(STALL);
    long connectedNanos = System.nanoTime();
    send(connect(), NOTE);
    mayRun.release();
    assertThat(arrival(requests.take()) - connectedNanos).isGreaterThan(-2 * TICK.toNanos());
  }

  @Test
  void aStarvedThreadAgesAllThatWaitedForItAndNothingLater() throws Exception {
    Socket busy = served();
    Socket idle = served();
    stallLoop();
    send(busy, NOTE + NOTE + note(20_000) + NOTE);
    long sentNanos = System.nanoTime();
    Thread.sleep(STALL);
    long wokeNanos = System.nanoTime();
    mayRun.release();
    for (int turn = 0; turn < 4; turn++) {
      HttpExchange old = requests.take();
      assertCountsFrom(sentNanos, old);
      old.respond(204);
    }
    send(idle, NOTE);
    assertThat(arrival(requests.take()) - wokeNanos).isPositive();
    send(busy, NOTE);
    assertThat(arrival(requests.take()) - wokeNanos).isPositive();
  }

  @Test
  void aSecondStallDoesNotHideTheFirst() throws Exception {
    Socket blocker = served();
    Socket socket = served();
    stallLoop();
    send(blocker, "GET /block HTTP/1.1\r\n\r\n");
    send(socket, NOTE);
    long sentNanos = System.nanoTime();
    Thread.sleep(STALL);
    mayRun.release();
    blocked.acquire();
    Thread.sleep(STALL);
    mayRun.release();
    assertCountsFrom(sentNanos, requests.take());
  }

  @Test
  void aBodyThatOnlyBeganToArriveInAStallIsAsOldAsItsFirstBytes() throws Exception {
    Socket socket = served();
    stallLoop();
    String request = note(2);
    send(socket, request.substring(0, request.length() - 1));
    Thread.sleep(STALL);
    mayRun.release();
    served();
    send(socket, "x");
    assertThat(requests.take().held()).isGreaterThanOrEqualTo(STALL);
  }

  private static void assertCountsFrom(long sentNanos, HttpExchange exchange) {
    assertThat(arrival(exchange) - sentNanos).isLessThan(TICK.toNanos());
  }

  private static long arrival(HttpExchange exchange) {
    return exchange.readNanos() - exchange.held().toNanos();
  }

  private static String note(int bytes) {
    return "POST /note HTTP/1.1\r\nContent-Length: " + bytes + "\r\n\r\n" + "x".repeat(bytes);
  }

  /** A connection that has had an answer. */
  private Socket served() throws Exception {
    Socket socket = send(connect(), NOTE);
    requests.take().respond(204);
    assertThat(socket.getInputStream().read()).isPositive();
    return socket;
  }

  private void stallLoop() throws Exception {
    send(connect(), "GET /block HTTP/1.1\r\n\r\n");
    blocked.acquire();
  }

  private void block() {
    blocked.release();
    mayRun.acquireUninterruptibly();
  }

  private Socket connect() throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.port());
    socket.setTcpNoDelay(true);
    sockets.add(socket);
    return socket;
  }

  private static Socket send(Socket socket, String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(UTF_8));
    return socket;
  }
}
