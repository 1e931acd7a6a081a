package io.skerry.bench.store;

import io.skerry.bench.wire.Connection;
import java.io.IOException;
import java.net.URI;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicInteger;

/** Posts to each of a store's URLs in turn, and opens another connection whenever none is idle. */
public final class ConnectionPool implements AutoCloseable {
  private final StoreClient client;
  private final Map<URI, Deque<Connection>> idle = new ConcurrentHashMap<>();
  private final Map<Connection, URI> busy = new ConcurrentHashMap<>();
  private final AtomicInteger turn = new AtomicInteger();

  public ConnectionPool(StoreClient client) {
    this.client = client;
  }

  /** As {@link Connection#post}, with the client's token. */
  public Connection.Reply post(String path, String headers, byte[] body, int length)
      throws IOException {
    List<URI> urls = client.urls();
    URI url = urls.get(Math.floorMod(turn.getAndIncrement(), urls.size()));
    Deque<Connection> pool = idle.computeIfAbsent(url, _ -> new ConcurrentLinkedDeque<>());
    Connection connection = pool.pollFirst();
    while (connection != null && connection.isStale()) {
      connection.close();
      connection = pool.pollFirst();
    }
    connection = connection != null ? connection : new Connection(url);
    boolean reusable = false;
    busy.put(connection, url);
    try {
      Connection.Reply reply =
          connection.post(path, headers + client.authorizationHeader(), body, length);
      reusable = reply.keepAlive();
      return reply;
    } finally {
      busy.remove(connection);
      if (reusable) {
        pool.addFirst(connection);
      } else {
        connection.close();
      }
    }
  }

  /** Breaks off the requests to gateways that are out of use. */
  public void abortIfUnready() {
    List<URI> usable = client.urls();
    busy.forEach(
        (connection, url) -> {
          if (!usable.contains(url)) {
            connection.close();
          }
        });
  }

  @Override
  public void close() {
    idle.values().forEach(pool -> pool.forEach(Connection::close));
  }
}
