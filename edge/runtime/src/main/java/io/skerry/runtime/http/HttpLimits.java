package io.skerry.runtime.http;

import io.skerry.runtime.Sockets;
import java.time.Duration;

/**
 * What one server lets its clients hold.
 *
 * @param connections further connections are closed at once
 * @param bodyBudgetBytes memory for all bodies that are still arriving; past it a request gets 503
 * @param slowBody when that budget runs out, bodies that have hardly grown for this long go first
 * @param transfer the longest that a body may take to arrive, or a client may leave an answer
 *     unread
 * @param idle the longest wait for the whole head of the next request
 */
public record HttpLimits(
    int connections, long bodyBudgetBytes, Duration slowBody, Duration transfer, Duration idle) {
  /** The longest request line. Grafana asks for label values by GET, with "All" spelled out. */
  static final int LINE_BYTES = 1 << 20;

  /** The most bytes of headers. */
  static final int HEADER_BYTES = 16 << 10;

  /** The most headers of a request. A short one takes far more memory than its bytes. */
  static final int HEADERS = 200;

  /** The most bytes of answers that may wait for their clients, of all connections. */
  static final int UNSENT_BYTES = 128 << 20;

  /** The most requests that one read of a connection may leave waiting for their turn. */
  static final int PIPELINED = 1024;

  /**
   * The memory for long heads and forms, until they are answered. Any one of them fits a real heap.
   */
  long headBudgetBytes() {
    return Math.max(bodyBudgetBytes / 2, 4 << 20);
  }

  /**
   * The standard limits. The idle time is longer than the five minutes for which Prometheus keeps a
   * connection, so that the client closes first and no request meets a closing socket.
   */
  public static HttpLimits withBodyBudget(long bodyBudgetBytes) {
    return new HttpLimits(
        Sockets.CONNECTIONS_MAX,
        bodyBudgetBytes,
        Duration.ofSeconds(2),
        Duration.ofSeconds(30),
        Duration.ofMinutes(6));
  }
}
