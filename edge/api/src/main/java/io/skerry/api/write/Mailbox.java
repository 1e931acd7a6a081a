package io.skerry.api.write;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Loop;
import io.skerry.base.env.Metrics;
import io.skerry.control.timing.Phases;
import io.skerry.gateway.GatewayNode;
import io.skerry.gateway.PackedRows;
import io.skerry.gateway.Saturation;
import io.skerry.gateway.WriteResult;
import io.skerry.gateway.limits.Limiter;
import io.skerry.gateway.limits.Sender;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Hands writes from the HTTP threads to the gateway's loop, waking it once a tick. */
final class Mailbox {
  record Letter(PackedRows rows, long arrivedNanos, long parsedNanos, Sender listener) {}

  private static final Duration SATURATION_POLL = Duration.ofMillis(5);

  private final Loop loop;
  private final GatewayNode gateway;
  private final Limiter limiter;
  private final Handover handover;
  private final Metrics.Durations tickWaits;
  private List<Letter> letters = new ArrayList<>();
  private boolean watching;
  private volatile long nextTickNanos = System.nanoTime();

  Mailbox(NodeContext context, GatewayNode gateway, Limiter limiter, Handover handover) {
    this.limiter = limiter;
    loop = context.loop();
    tickWaits = Phases.of(context.metrics(), "write", "tick");
    this.gateway = gateway;
    this.handover = handover;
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

  /** Returns how many letters are ahead of this one, or -1 if there is no room. */
  private synchronized int add(Letter letter) {
    if (!handover.add(letter.rows.heapBytes(), letter.rows.rows().count())) {
      return -1;
    }
    letters.add(letter);
    return letters.size() - 1;
  }

  private synchronized List<Letter> takeAll() {
    List<Letter> taken = letters;
    letters = new ArrayList<>();
    handover.clear();
    return taken;
  }

  private void deliver() {
    nextTickNanos = gateway.nextTickNanos();
    for (Letter letter : takeAll()) {
      tickWaits.recordNanos(System.nanoTime() - letter.parsedNanos);
      limiter.write(letter.rows, letter.arrivedNanos, letter.listener);
    }
    if (!watching) {
      watching = true;
      // The answer is known once the tick has admitted what it can.
      loop.post(this::watchSaturation);
    }
  }

  /** No letters may come while parsers wait, so the end of saturation is polled for. */
  private void watchSaturation() {
    watching = !gateway.saturation().equals(Saturation.NONE);
    handover.setSaturation(gateway.saturation());
    if (watching) {
      loop.after(SATURATION_POLL, this::watchSaturation);
    }
  }
}
