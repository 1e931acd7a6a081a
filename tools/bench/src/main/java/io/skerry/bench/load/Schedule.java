package io.skerry.bench.load;

import io.skerry.bench.check.Ledger;
import io.skerry.bench.grid.Mix;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Hands the requests of one phase to the writers. In an open loop each has a time fixed in advance,
 * from which its wait counts, so a stall is charged to every request that it delays.
 */
public final class Schedule {
  /** Of this many batches, one is later corrected and another is sent again unchanged. */
  private static final int REPEAT_ODDS = 100;

  private static final int REPEAT_AFTER_REQUESTS = 50;

  /** One request to send. Only the first sending of a batch may lead to a repeat. */
  public record Ticket(int batch, boolean correction, boolean first, long dueNanos) {}

  private record Repeat(int batch, boolean correction, long afterRequests) {}

  private final Ledger ledger;
  private final Tempo tempo;
  private final long maxRequests;
  private final long repeatAfterRequests;
  private final long startNanos;
  private final Queue<Repeat> repeats = new ArrayDeque<>();
  private volatile long endNanos;
  private long issued;

  public Schedule(Ledger ledger, Tempo tempo, long startNanos, Duration duration, long maxPoints) {
    this(ledger, tempo, startNanos, duration, maxPoints, Duration.ZERO);
  }

  /** In an open loop, a batch's correction or second sending comes at least this long after it. */
  public Schedule(
      Ledger ledger,
      Tempo tempo,
      long startNanos,
      Duration duration,
      long maxPoints,
      Duration repeatAfter) {
    this.repeatAfterRequests =
        Math.max(REPEAT_AFTER_REQUESTS, (long) (tempo.meanPerSecond() * repeatAfter.toSeconds()));
    this.startNanos = startNanos;
    long pointsPerBatch = ledger.workload().pointsPerBatch();
    this.ledger = ledger;
    this.tempo = tempo;
    this.maxRequests = Math.ceilDiv(maxPoints, pointsPerBatch);
    this.endNanos = startNanos + duration.toNanos();
  }

  /** Returns nothing once the phase has no more requests, or has ended. */
  public synchronized @Nullable Ticket next() {
    long due = startNanos + tempo.nanosUntil(issued);
    if (issued == maxRequests || due >= endNanos || isOver()) {
      return null;
    }
    issued++;
    Repeat repeat = repeats.peek();
    if (repeat != null && repeat.afterRequests <= issued) {
      repeats.remove();
      return new Ticket(repeat.batch, repeat.correction, false, due);
    }
    return new Ticket(ledger.nextBatch(), false, true, due);
  }

  /** The part of a rate that is left for new points, beside the repeats. */
  public static long newPointsOf(long rate) {
    return Math.ceilDiv(rate * REPEAT_ODDS, REPEAT_ODDS + 2);
  }

  /** Sleeps until a request is due, and returns the time from which its wait counts. */
  long awaitTurn(Ticket ticket) {
    if (tempo.isClosedLoop()) {
      return System.nanoTime();
    }
    while (ticket.dueNanos > System.nanoTime() && ticket.dueNanos < endNanos) {
      LockSupport.parkNanos(Math.min(ticket.dueNanos - System.nanoTime(), 100_000_000));
    }
    return Math.min(ticket.dueNanos, System.nanoTime());
  }

  /** Returns whether the phase was stopped before this request fell due. */
  boolean isCancelled(Ticket ticket) {
    return ticket.dueNanos >= endNanos;
  }

  /** Records a request's end, and whether any of its attempts was left in doubt. */
  public void ended(Ticket ticket, boolean acknowledged, boolean doubted) {
    if (acknowledged) {
      ledger.acknowledged(ticket.batch, ticket.correction);
    }
    if (doubted) {
      ledger.inDoubt(ticket.batch, ticket.correction);
    } else if (acknowledged) {
      settled(ticket);
    }
  }

  /**
   * Notes a batch that was acknowledged with no attempt left in doubt. No other is ever corrected,
   * since an attempt in doubt may still land after the correction, and rightly win.
   */
  private synchronized void settled(Ticket ticket) {
    long draw = Mix.of(ledger.workload().seed(), ticket.batch) % REPEAT_ODDS;
    if (ticket.first && draw < 2 && !ledger.workload().orderly()) {
      repeats.add(new Repeat(ticket.batch, draw == 0, issued + repeatAfterRequests));
    }
  }

  public void stop() {
    endNanos = Math.min(endNanos, System.nanoTime());
  }

  boolean isOver() {
    return nanosPastEnd() >= 0;
  }

  public long nanosPastEnd() {
    return System.nanoTime() - endNanos;
  }

  /** Returns how many requests fell due but were never sent, because every writer was waiting. */
  public synchronized long unsent() {
    long due = tempo.requestsWithin(endNanos - startNanos);
    return Math.max(0, Math.min(due, maxRequests) - issued);
  }

  /** Returns when each of the {@link #unsent} requests fell due. */
  public synchronized long[] unsentDueNanos() {
    return LongStream.range(issued, issued + unsent())
        .map(request -> startNanos + tempo.nanosUntil(request))
        .toArray();
  }
}
