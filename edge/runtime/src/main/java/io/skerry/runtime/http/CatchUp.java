package io.skerry.runtime.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.concurrent.EventExecutor;
import io.skerry.base.env.Standstills;
import io.skerry.runtime.Sockets;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;

/**
 * Knows whether a server has come to all the sockets that gathered bytes in a pause. A sweep finds
 * out: it follows the waiting clients through the acceptor, and then has every loop poll. It takes
 * a bounded number of turns under any load. With no pause there is none.
 *
 * <p>It sits in the listener's pipeline, and its state belongs to the acceptor's loop.
 */
final class CatchUp extends ChannelInboundHandlerAdapter {
  private static final long PULSE_MILLIS = 500;

  /** A shorter wait for the start fits in what a write's deadlines leave of its 30 s. */
  static final long SLOW_START_NANOS = 3_000_000_000L;

  private final EventExecutor acceptor;
  private final List<EventExecutor> loops;
  private final IntSupplier connections;
  private final long boundNanos = System.nanoTime();
  private long pulseNanos = boundNanos;
  private volatile long reachedNanos = pulseNanos;
  private boolean sweepDue;
  private boolean sweeping;
  private long accepted;

  CatchUp(EventExecutor acceptor, List<EventExecutor> loops, IntSupplier connections) {
    this.acceptor = acceptor;
    this.loops = loops;
    this.connections = connections;
  }

  /** Called once the listener accepts. */
  void start() {
    var _ = acceptor.scheduleWithFixedDelay(this::pulse, 0, PULSE_MILLIS, MILLISECONDS);
  }

  /** No socket is still unread from a pause that ended before this time. For any thread. */
  long reachedNanos() {
    return reachedNanos;
  }

  /** Whether it has come to the clients that waited for the start. For any thread. */
  boolean pastStart() {
    return reachedNanos != boundNanos;
  }

  /**
   * For how long bytes that were unread since this time may have waited for a slow start, or 0. The
   * node cannot see that wait as a pause, since it did not exist yet. For any thread.
   */
  long heldByStartNanos(long unreadSinceNanos) {
    long waitedNanos = unreadSinceNanos == boundNanos ? System.nanoTime() - boundNanos : 0;
    return waitedNanos > SLOW_START_NANOS ? waitedNanos : 0;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object client) {
    accepted++;
    context.fireChannelRead(client);
  }

  private void pulse() {
    long nowNanos = System.nanoTime();
    sweepDue |= nowNanos - pulseNanos > Standstills.PAUSE_NANOS;
    pulseNanos = nowNanos;
    if (sweeping) {
      return;
    }
    if (sweepDue) {
      sweepDue = false;
      sweeping = true;
      acceptUpTo(accepted + Sockets.BACKLOG + 1, () -> pollAll(nowNanos));
    } else {
      reachedNanos = nowNanos;
    }
  }

  /** The kernel's queue is in order, so it is enough to find it empty or to take all it holds. */
  private void acceptUpTo(long last, Runnable then) {
    long before = accepted;
    afterPolls(
        acceptor,
        1,
        () -> {
          if (accepted == before || accepted >= last) {
            then.run();
          } else {
            acceptUpTo(last, then);
          }
        });
  }

  /** A loop's tasks run in order, so it first registers the clients that it has been handed. */
  private void pollAll(long beganNanos) {
    AtomicInteger left = new AtomicInteger(loops.size());
    Runnable onPolled =
        () -> {
          if (left.decrementAndGet() == 0) {
            acceptor.execute(() -> endSweep(beganNanos));
          }
        };
    for (EventExecutor loop : loops) {
      loop.execute(
          () -> afterPolls(loop, 1 + connections.getAsInt() / Sockets.EVENTS_PER_POLL, onPolled));
    }
  }

  private void endSweep(long beganNanos) {
    reachedNanos = beganNanos;
    sweeping = false;
    pulse();
  }

  /** A task that a task schedules runs only after the loop's next poll. */
  private static void afterPolls(EventExecutor loop, int polls, Runnable then) {
    Runnable next = polls == 1 ? then : () -> afterPolls(loop, polls - 1, then);
    var _ = loop.schedule(next, 1, NANOSECONDS);
  }
}
