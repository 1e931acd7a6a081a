package io.skerry.runtime.http;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Chooses one connection's event loop. One whose requests are mostly for batches goes to a {@link
 * BatchingLoop}, also if it carries a query now and then, as a proxy's do. Any other stays where it
 * was accepted, so that it waits for no nap and behind no stream of writes. One whose last request
 * was bulk goes to loops of a third kind, which may fall behind without delaying the others.
 */
final class LoopChoice {
  /** A client that sends one request and leaves is not worth a move. */
  private static final int LEAD_TO_MOVE = 2;

  /** So many other requests in a row bring any connection home. */
  private static final int LEAD_MAX = 8;

  private static final int NO_TICKET = -1;

  private final EventLoop home;
  private final EventLoop bulk;
  private final BatchingLoops batching;
  private int ticket = NO_TICKET;

  /** Null while it belongs at home. */
  private @Nullable LongSupplier nextBatchNanos;

  /** By how many its requests for batches have lately outnumbered the others. */
  private int lead;

  LoopChoice(EventLoop home, BatchingLoops batching, EventLoopGroup bulkLoops) {
    bulk = bulkLoops.next();
    this.home = home;
    this.batching = batching;
  }

  void noteRequest(Route route) {
    LongSupplier clock = route.nextBatchNanos();
    lead = Math.clamp(lead + (clock == null ? -1 : 1), 0, LEAD_MAX);
    if (lead == 0) {
      nextBatchNanos = null;
    } else if (clock != null && lead >= LEAD_TO_MOVE) {
      nextBatchNanos = clock;
    }
  }

  EventLoop bulk() {
    return bulk;
  }

  /** The loop for the next request. Called on the present one. */
  EventLoop next() {
    if (nextBatchNanos == null) {
      return home;
    }
    if (ticket == NO_TICKET) {
      ticket = batching.newTicket();
    }
    BatchingLoop loop = batching.loopOf(ticket);
    if (loop.inEventLoop()) {
      loop.follow(nextBatchNanos);
    }
    return loop;
  }
}
