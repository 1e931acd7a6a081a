package io.skerry.runtime.http;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Memory that a server's requests share, for their unfinished bodies or for their heads. Nobody is
 * evicted until another needs the room, and then only for one of a higher {@link Standing}, or of
 * the same and nearer to its end. So small requests pass, and some large ones always end.
 * Thread-safe.
 */
final class BodyBudget {
  /** In the order of eviction. */
  private enum Standing {
    /** Not light, and too slow to end in time. */
    SLOW,
    BULK,
    HEAVY,
    /** Holds at most half of an equal share, so all of these together leave half to the rest. */
    LIGHT
  }

  /** A holder at one moment. */
  private record Rank(BodyShare holder, Standing standing, int missingBytes) {}

  private static final Comparator<Rank> FIRST_TO_GO =
      Comparator.comparing(Rank::standing).thenComparingInt(rank -> -rank.missingBytes);

  /** The last such part of the budget is for light holders. */
  private static final int LIGHT_DIVISOR = 16;

  /** A search for victims frees up to such a part more than is needed, so that searches are few. */
  private static final int SLACK_DIVISOR = 64;

  /** A few large bodies are no crowd. */
  private static final int CROWD = 128;

  /** However long a crowd stays, a bulk body may begin this often. */
  private static final long BULK_INTERVAL_NANOS = 5_000_000;

  /** Once half of the budget is in use, those that began so often are not ending. */
  private static final long TIGHT_BULK_INTERVAL_NANOS = 100_000_000;

  private final long limitBytes;
  private final long slowNanos;
  private final AtomicLong lastBulkNanos = new AtomicLong(System.nanoTime() - BULK_INTERVAL_NANOS);
  private final AtomicLong usedBytes = new AtomicLong();
  private final Set<BodyShare> holders = ConcurrentHashMap.newKeySet();

  BodyBudget(HttpLimits limits) {
    this(limits.bodyBudgetBytes(), limits.slowBody());
  }

  /** A holder that has not advanced for the time {@code slow} is the first to go. */
  BodyBudget(long limitBytes, Duration slow) {
    this.limitBytes = limitBytes;
    slowNanos = slow.toNanos();
  }

  /**
   * Gives a holder more bytes, if there is room or can be. The caller must not hold its monitor.
   */
  boolean reserve(BodyShare asker, int bytes) {
    long used = usedBytes.addAndGet(bytes);
    boolean fits = used <= heavyBytesMax() || makeRoom(asker, bytes);
    if (fits && asker.take(bytes)) {
      return true;
    }
    usedBytes.addAndGet(-bytes);
    return false;
  }

  private long heavyBytesMax() {
    return limitBytes - limitBytes / LIGHT_DIVISOR;
  }

  /** The asker's bytes already count as used, as do those that other threads are asking for. */
  private boolean makeRoom(BodyShare asker, int bytes) {
    long nowNanos = System.nanoTime();
    int count = holders.size() + (asker.heldBytes() == 0 ? 1 : 0);
    long lightBytes = count <= 1 ? limitBytes : limitBytes / (2L * count);
    Rank own = rank(asker, lightBytes - bytes, nowNanos);
    long room = own.standing == Standing.LIGHT ? limitBytes : heavyBytesMax();
    long needed = Math.min(bytes, usedBytes.get() - room);
    if (needed <= 0) {
      return true;
    }
    List<BodyShare> victims =
        holders.stream()
            .filter(holder -> !holder.isInUse() && !holder.equals(asker))
            .map(holder -> rank(holder, lightBytes, nowNanos))
            .filter(rank -> FIRST_TO_GO.compare(rank, own) < 0)
            .sorted(FIRST_TO_GO)
            .map(Rank::holder)
            .toList();
    long freed = 0;
    if (victims.stream().mapToLong(BodyShare::heldBytes).sum() >= needed) {
      long slack = limitBytes / SLACK_DIVISOR;
      for (BodyShare victim : victims) {
        if (freed < needed + slack && usedBytes.get() > room - slack) {
          freed += victim.evict();
        }
      }
    }
    return freed >= needed || usedBytes.get() <= room;
  }

  private Rank rank(BodyShare holder, long lightBytes, long nowNanos) {
    Standing standing;
    if (holder.heldBytes() <= lightBytes && !holder.isBulk()) {
      standing = Standing.LIGHT;
    } else if (nowNanos - holder.advancedNanos() > slowNanos) {
      standing = Standing.SLOW;
    } else {
      standing = holder.isBulk() ? Standing.BULK : Standing.HEAVY;
    }
    return new Rank(holder, standing, holder.missingBytes());
  }

  void register(BodyShare holder) {
    holders.add(holder);
  }

  void release(BodyShare holder, int bytes) {
    if (holder.heldBytes() == 0) {
      holders.remove(holder);
    }
    usedBytes.addAndGet(-bytes);
  }

  /** Takes bytes for a pipelined request, unless the bodies in hand may need them. */
  boolean reserveParked(int bytes) {
    if (usedBytes.addAndGet(bytes) > limitBytes / 4 * 3) {
      releaseParked(bytes);
      return false;
    }
    return true;
  }

  void releaseParked(int bytes) {
    usedBytes.addAndGet(-bytes);
  }

  /** Whether so many bodies are arriving that bulk ones must leave the rest of the room. */
  boolean crowded() {
    return usedBytes.get() > limitBytes / 8 && holders.size() > CROWD;
  }

  boolean takeTurnForBulk() {
    return takeTurn(lastBulkNanos, tight() ? TIGHT_BULK_INTERVAL_NANOS : BULK_INTERVAL_NANOS);
  }

  /** Whether bodies should take little more room than they need. */
  boolean tight() {
    return usedBytes.get() > limitBytes / 2;
  }

  long usedBytes() {
    return usedBytes.get();
  }

  private static boolean takeTurn(AtomicLong lastNanos, long intervalNanos) {
    long now = System.nanoTime();
    long last = lastNanos.get();
    return now - last >= intervalNanos && lastNanos.compareAndSet(last, now);
  }
}
