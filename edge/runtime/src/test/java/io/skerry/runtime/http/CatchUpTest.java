package io.skerry.runtime.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.epoll.Epoll;
import io.skerry.base.env.Standstills;
import io.skerry.runtime.security.Access;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class CatchUpTest {
  private static final String NOTE = "POST /note HTTP/1.1\r\nContent-Length: 0\r\n\r\n";

  private final BlockingQueue<HttpExchange> requests = new LinkedBlockingQueue<>();
  private final List<Socket> sockets = new ArrayList<>();
  private final Semaphore blocked = new Semaphore(0);
  private final CompletableFuture<Boolean> acceptorRuns = new CompletableFuture<>();
  private final CompletableFuture<Boolean> loopsRun = new CompletableFuture<>();
  private final HttpServer server =
      new HttpServer(
          HttpServer.Options.local(),
          List.of(
              Route.post("/note", Access.OPEN, requests::add),
              Route.get("/block", Access.OPEN, _ -> block(loopsRun))));

  @AfterEach
  void stop() throws IOException {
    acceptorRuns.complete(true);
    loopsRun.complete(true);
    for (Socket socket : sockets) {
      socket.close();
    }
    server.close();
  }

  @Test
  void whatWaitedThroughAPauseCountsFromBeforeItHoweverLateItIsRead() throws Exception {
    long pausedNanos = pause();
    for (int client = 0; client < 100; client++) {
      send(NOTE);
    }
    acceptorRuns.complete(true);
    Thread.sleep(1200); // The acceptor's pulses are on time, and the loops have yet to read.
    long wokeNanos = System.nanoTime();
    loopsRun.complete(true);
    for (int client = 0; client < 100; client++) {
      assertThat(requests.take().unreadSinceNanos() - pausedNanos).isNegative();
    }
    awaitTrust(wokeNanos);
  }

  @Test
  void soDoesWhatTheFirstReadLeftInItsSocket() throws Exception {
    assumeTrue(Epoll.isAvailable());
    long pausedNanos = pause();
    String large = "POST /note HTTP/1.1\r\nContent-Length: 10000\r\n\r\n" + "x".repeat(10_000);
    Socket socket = send(NOTE + NOTE + large + NOTE);
    long wokeNanos = System.nanoTime();
    acceptorRuns.complete(true);
    loopsRun.complete(true);
    while (server.catchUp().reachedNanos() - wokeNanos < 0) {
      Thread.sleep(1);
    }
    for (int turn = 0; turn < 4; turn++) {
      HttpExchange old = requests.take();
      assertThat(old.unreadSinceNanos() - pausedNanos).isNegative();
      old.respond(204);
    }
    socket.getOutputStream().write(NOTE.getBytes(UTF_8));
    assertThat(requests.take().unreadSinceNanos() - wokeNanos).isPositive();
  }

  @Test
  void whatWaitedForASlowStartWasHeldForThatLongAndWhatComesLaterWasNot() throws Exception {
    Duration wait = Duration.ofNanos(CatchUp.SLOW_START_NANOS).plusMillis(100);
    try (HttpServer starting = new HttpServer(HttpServer.Options.local())) {
      Socket keptAlive = send(starting, NOTE + NOTE);
      for (int client = 0; client < 100; client++) {
        send(starting, NOTE);
      }
      Thread.sleep(wait);
      assertThat(starting.pastStart()).isFalse();
      starting.serve(List.of(Route.post("/note", Access.OPEN, requests::add)));
      for (int request = 0; request < 102; request++) {
        HttpExchange old = requests.take();
        assertThat(old.held()).isGreaterThanOrEqualTo(wait);
        old.respond(204);
      }
      while (!starting.pastStart()) {
        Thread.sleep(1);
      }
      send(starting, NOTE);
      assertThat(requests.take().held()).isZero();
      keptAlive.getOutputStream().write(NOTE.getBytes(UTF_8));
      assertThat(requests.take().held()).isLessThan(wait);
    }
  }

  /** New clients keep coming until one is known to have come after that time. */
  private void awaitTrust(long nanos) throws Exception {
    do {
      send(NOTE).close();
    } while (requests.take().unreadSinceNanos() - nanos < 0);
  }

  /** Stops both loops and the acceptor for as long as makes a pause. Returns when that began. */
  private long pause() throws Exception {
    for (int loop = 0; loop < 2; loop++) {
      send("GET /block HTTP/1.1\r\n\r\n");
      blocked.acquire();
    }
    server.acceptor().execute(() -> block(acceptorRuns));
    blocked.acquire();
    long pausedNanos = System.nanoTime();
    Thread.sleep(Duration.ofNanos(Standstills.PAUSE_NANOS).plusMillis(100));
    return pausedNanos;
  }

  private void block(CompletableFuture<Boolean> until) {
    blocked.release();
    until.join();
  }

  private Socket send(String text) throws IOException {
    return send(server, text);
  }

  private Socket send(HttpServer to, String text) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), to.port());
    sockets.add(socket);
    socket.getOutputStream().write(text.getBytes(UTF_8));
    return socket;
  }
}
