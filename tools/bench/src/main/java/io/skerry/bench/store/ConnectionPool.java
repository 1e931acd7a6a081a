package io.skerry.bench.store;

import io.skerry.bench.wire.Body;
import io.skerry.bench.wire.Connection;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.channels.ClosedChannelException;
import java.time.Duration;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Stands where a reverse proxy would, and pools connections as nginx does. It posts to each of a
 * store's URLs in turn, on the connection that fell idle last, or else on a new one. So a
 * connection carries any client's reads and writes, and no two requests have the same headers.
 */
public final class ConnectionPool implements AutoCloseable {
  /** The default of nginx's {@code keepalive_requests}. */
  private static final int REQUESTS_PER_CONNECTION = 1000;

  private static final int MAX_ATTEMPTS = 300;
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);
  private static final Duration USUAL_TIMEOUT = Duration.ofSeconds(40);
  private static final Duration SWEEP_INTERVAL = Duration.ofMillis(100);

  private record Use(URI url, long deadlineNanos) {
    boolean isOverdue() {
      return System.nanoTime() >= deadlineNanos;
    }
  }

  private final StoreClient client;
  private final Map<URI, Deque<Connection>> idle = new ConcurrentHashMap<>();
  private final Map<Connection, Use> busy = new ConcurrentHashMap<>();
  private final AtomicInteger turn = new AtomicInteger();
  private final ScheduledExecutorService sweeper =
      Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory());

  public ConnectionPool(StoreClient client) {
    this.client = client;
    long millis = SWEEP_INTERVAL.toMillis();
    var _ = sweeper.scheduleWithFixedDelay(this::sweep, millis, millis, TimeUnit.MILLISECONDS);
  }

  /** As {@link Connection#post}, with the client's token. */
  public Connection.Reply post(String path, String headers, byte[] body, int length)
      throws IOException {
    return post(path, headers, body, length, USUAL_TIMEOUT);
  }

  /** Sends a write again until it is acknowledged, unless the store will never take it. */
  public void postUntilStored(String path, String headers, Body body)
      throws IOException, InterruptedException {
    for (int attempt = 1; ; attempt++) {
      try {
        Connection.Reply reply = post(path, headers, body.array(), body.length());
        if (reply.status() / 100 == 2) {
          return;
        }
        if (reply.status() < 503 || attempt == MAX_ATTEMPTS) {
          throw new IOException("a write got " + reply.status() + ": " + reply.text().strip());
        }
      } catch (ClosedChannelException gatewayOutOfUse) {
        if (attempt == MAX_ATTEMPTS) {
          throw gatewayOutOfUse;
        }
      }
      Thread.sleep(RETRY_DELAY);
    }
  }

  /** Hangs up if the whole answer has not come within {@code timeout}. */
  public Connection.Reply post(
      String path, String headers, byte[] body, int length, Duration timeout) throws IOException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    List<URI> urls = client.urls();
    int first = turn.getAndIncrement();
    for (int tried = 0; ; tried++) {
      URI url = urls.get(Math.floorMod(first + tried, urls.size()));
      Connection connection;
      try {
        connection = take(url);
      } catch (IOException unreachable) {
        if (tried + 1 == urls.size()) {
          throw unreachable;
        }
        continue;
      }
      String allHeaders = headers + client.authorizationHeader() + forwardingHeaders();
      return post(connection, new Use(url, deadlineNanos), path, allHeaders, body, length);
    }
  }

  private Connection.Reply post(
      Connection connection, Use use, String path, String headers, byte[] body, int length)
      throws IOException {
    boolean reusable = false;
    busy.put(connection, use);
    try {
      Connection.Reply reply = connection.post(path, headers, body, length);
      reusable = reply.keepAlive() && connection.requests() < REQUESTS_PER_CONNECTION;
      return reply;
    } catch (IOException e) {
      throw use.isOverdue() ? new SocketTimeoutException("no answer within the timeout") : e;
    } finally {
      // The sweeper has taken it out if it has closed it.
      if (busy.remove(connection) != null && reusable) {
        idleTo(use.url).addFirst(connection);
      } else {
        connection.close();
      }
    }
  }

  private Connection take(URI url) throws IOException {
    Deque<Connection> pool = idleTo(url);
    for (Connection next = pool.pollFirst(); next != null; next = pool.pollFirst()) {
      if (!next.isStale()) {
        return next;
      }
      next.close();
    }
    Connection fresh = new Connection(url);
    fresh.waitForever();
    return fresh;
  }

  private Deque<Connection> idleTo(URI url) {
    return idle.computeIfAbsent(url, _ -> new ConcurrentLinkedDeque<>());
  }

  private static String forwardingHeaders() {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    return ("X-Forwarded-For: 10.8." + random.nextInt(256) + "." + random.nextInt(256) + "\r\n")
        + "X-Forwarded-Proto: https\r\n"
        + ("X-Request-Id: " + new UUID(random.nextLong(), random.nextLong()) + "\r\n");
  }

  /** Breaks off the requests that are overdue, and those to gateways that are out of use. */
  private void sweep() {
    List<URI> usable = client.urls();
    busy.forEach(
        (connection, use) -> {
          if ((use.isOverdue() || !usable.contains(use.url)) && busy.remove(connection, use)) {
            connection.close();
          }
        });
  }

  @Override
  public void close() {
    sweeper.shutdownNow();
    idle.values().forEach(pool -> pool.forEach(Connection::close));
  }
}
