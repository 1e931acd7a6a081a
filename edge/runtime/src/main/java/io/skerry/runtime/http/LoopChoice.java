package io.skerry.runtime.http;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Chooses one connection's event loop. One that sends only requests for batches goes to a {@link
 * BatchingLoop}. Any other stays where it was accepted, so that it waits for no nap and behind no
 * stream of writes. One whose last request was bulk goes to loops of a third kind, which may fall
 * behind without delaying the others.
 */
final class LoopChoice {
  /** A client that sends one request and leaves is not worth a move. */
  private static final int FIRST_STREAK = 2;

  /** After another request has had to wait, as may happen behind a proxy. */
  private static final int LATER_STREAK = 1000;

  private static final int NO_TICKET = -1;

  private final EventLoop home;
  private final EventLoop bulk;
  private final BatchingLoops batching;
  private @Nullable LongSupplier nextBatchNanos;
  private int ticket = NO_TICKET;

  /** How many more requests for batches must come in a row before a move. */
  private int streakLeft = FIRST_STREAK;

  LoopChoice(EventLoop home, BatchingLoops batching, EventLoopGroup bulkLoops) {
    bulk = bulkLoops.next();
    this.home = home;
    this.batching = batching;
  }

  void noteRequest(Route route) {
    nextBatchNanos = route.nextBatchNanos();
    if (nextBatchNanos != null) {
      streakLeft = Math.max(0, streakLeft - 1);
    } else {
      streakLeft = ticket == NO_TICKET ? FIRST_STREAK : LATER_STREAK;
    }
  }

  EventLoop bulk() {
    return bulk;
  }

  /** The loop for the next request. Called on the present one. */
  EventLoop next() {
    if (nextBatchNanos == null || streakLeft > 0) {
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
