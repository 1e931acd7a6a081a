package io.skerry.api.write;

import io.skerry.base.env.Loop;
import io.skerry.gateway.GatewayNode;
import io.skerry.gateway.WriteResult;
import io.skerry.gateway.limits.Limiter;
import io.skerry.gateway.limits.Sender;
import io.skerry.rows.RoutedRows;
import java.util.ArrayList;
import java.util.List;

/** Hands writes from the HTTP threads to the gateway's loop, waking it once a tick. */
final class Mailbox {
  record Letter(RoutedRows rows, long arrivedNanos, Sender listener) {}

  private final Loop loop;
  private final GatewayNode gateway;
  private final Limiter limiter;
  private final long maxBytes;
  private List<Letter> letters = new ArrayList<>();
  private long bytes;
  private volatile long nextTickNanos = System.nanoTime();

  Mailbox(Loop loop, GatewayNode gateway, Limiter limiter) {
    this.limiter = limiter;
    this.loop = loop;
    this.gateway = gateway;
    maxBytes = gateway.settings().memoryBytes() / 4;
  }

  void post(Letter letter) {
    int ahead = add(letter);
    if (ahead == 0) {
      loop.post(() -> gateway.beforeNextTick(this::deliver));
    } else if (ahead < 0) {
      letter.listener.onResult(new WriteResult.Refused(Parsers.OVERLOADED));
    }
  }

  /** When letters are next needed. A time that has passed means as soon as they come. */
  long nextTickNanos() {
    return nextTickNanos;
  }

  synchronized boolean isFull() {
    return bytes >= maxBytes;
  }

  /** Returns how many letters are ahead of this one, or -1 if there is no room. */
  private synchronized int add(Letter letter) {
    if (isFull()) {
      return -1;
    }
    bytes += letter.rows.heapBytes();
    letters.add(letter);
    return letters.size() - 1;
  }

  private synchronized List<Letter> takeAll() {
    List<Letter> taken = letters;
    letters = new ArrayList<>();
    bytes = 0;
    return taken;
  }

  private void deliver() {
    nextTickNanos = gateway.nextTickNanos();
    takeAll().forEach(letter -> limiter.write(letter.rows, letter.arrivedNanos, letter.listener));
  }
}
