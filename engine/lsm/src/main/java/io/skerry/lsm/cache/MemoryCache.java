package io.skerry.lsm.cache;

import io.skerry.base.env.Metrics;
import java.util.ArrayDeque;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the heap that cached values take together. Owners keep their own {@link Slot}s, so a hit
 * is a field read, with no hashing and no lock. Eviction is by second chance, and unlike a library
 * cache's it uses no threads or randomness, so a simulation replays exactly.
 */
public final class MemoryCache {
  /** For values whose going nobody needs to hear of. */
  public static final Runnable NOTHING = () -> {};

  /** A slot's own object and its place in the queue. */
  private static final int SLOT_BYTES = 48;

  /** Values of low worth keep this fraction of the room, however many others there are. */
  private static final int LOW_SHARE_DIVISOR = 8;

  /** Otherwise the others are looked at this much more slowly, so that unused ones go too. */
  private static final int AGING_DIVISOR = 4;

  /**
   * What it costs to get a value again. Pages of files are many and cheap. They must not push out
   * the lists that are made of them, whose making reads yet more pages.
   */
  public enum Worth {
    LOW(1),
    MIDDLE(2),
    HIGH(8);

    /** How often a value is passed over after a use. */
    private final byte chances;

    Worth(int chances) {
      this.chances = (byte) chances;
    }
  }

  /** Values in the order in which they are looked at for eviction. */
  private static final class Ring {
    final ArrayDeque<Slot<?>> queue = new ArrayDeque<>();
    long bytes;
    int released;
  }

  private final long capacityBytes;
  private final Metrics.Gauge gauge;
  private final Ring low = new Ring();
  private final Ring others = new Ring();

  /** If positive, so much of the others is due to be looked at. */
  private long agingBytes;

  public MemoryCache(long capacityBytes, Metrics.Gauge gauge) {
    this.capacityBytes = capacityBytes;
    this.gauge = gauge;
  }

  /** A value until it is evicted. */
  public static final class Slot<T> {
    private volatile @Nullable T value;
    private final long bytes;
    private final Runnable onDrop;
    private final byte chancesMax;

    /** Set without the lock: a lost update only costs the value its chances. */
    private byte chances;

    private Slot(T value, long bytes, Worth worth, Runnable onDrop) {
      this.onDrop = onDrop;
      this.value = value;
      this.bytes = bytes;
      chancesMax = worth.chances;
      chances = (byte) (chancesMax - 1);
    }

    public boolean isEmpty() {
      return value == null;
    }

    public @Nullable T get() {
      if (chances != chancesMax) {
        chances = chancesMax;
      }
      return value;
    }

    /** The same, but it does not count as a use. */
    public @Nullable T peek() {
      return value;
    }
  }

  public long capacityBytes() {
    return capacityBytes;
  }

  /** Whether some values could come that would push out only those of low worth. */
  public synchronized boolean hasRoomToSpare() {
    return others.bytes <= capacityBytes - capacityBytes / LOW_SHARE_DIVISOR * 3 / 2;
  }

  /** Caches a value, unless it alone is too large. {@code onDrop} runs when a cached value goes. */
  public synchronized <T> Slot<T> add(T value, long bytes, Worth worth, Runnable onDrop) {
    Slot<T> slot = new Slot<>(value, bytes + SLOT_BYTES, worth, onDrop);
    if (slot.bytes > capacityBytes) {
      slot.value = null;
      return slot;
    }
    Ring ring = ringOf(slot);
    ring.bytes += slot.bytes;
    long passes = (long) Worth.HIGH.chances * (low.queue.size() + others.queue.size());
    for (; low.bytes + others.bytes > capacityBytes; passes--) {
      Ring giving = givesWay();
      Slot<?> oldest = giving.queue.removeFirst();
      agingBytes += giving == low ? oldest.bytes / AGING_DIVISOR : -oldest.bytes;
      if (oldest.value == null) {
        giving.released--;
      } else if (oldest.chances > 0 && passes > 0) {
        oldest.chances--;
        giving.queue.addLast(oldest);
      } else {
        drop(oldest);
      }
    }
    ring.queue.addLast(slot);
    gauge.set((double) (low.bytes + others.bytes));
    return slot;
  }

  private Ring givesWay() {
    boolean lowHasLittle = low.queue.isEmpty() || low.bytes <= capacityBytes / LOW_SHARE_DIVISOR;
    if (lowHasLittle || others.queue.isEmpty()) {
      agingBytes = 0;
      return others.queue.isEmpty() ? low : others;
    }
    return agingBytes > 0 ? others : low;
  }

  /** Caches a value in a concurrent map, whose entry goes when the value does. */
  public <K, T> void addTo(Map<K, Slot<T>> slots, K key, T value, long bytes, Worth worth) {
    Runnable dropEntry =
        () -> slots.computeIfPresent(key, (_, slot) -> slot.isEmpty() ? null : slot);
    Slot<T> replaced = slots.put(key, add(value, bytes, worth, dropEntry));
    if (replaced != null) {
      release(replaced);
    }
    dropEntry.run();
  }

  /** Frees a value that will not be asked for again. */
  public synchronized void release(Slot<?> slot) {
    if (slot.value != null) {
      drop(slot);
      gauge.set((double) (low.bytes + others.bytes));
      Ring ring = ringOf(slot);
      if (2 * ++ring.released > ring.queue.size()) {
        ring.queue.removeIf(queued -> queued.value == null);
        ring.released = 0;
      }
    }
  }

  private Ring ringOf(Slot<?> slot) {
    return slot.chancesMax == Worth.LOW.chances ? low : others;
  }

  private void drop(Slot<?> slot) {
    slot.value = null;
    ringOf(slot).bytes -= slot.bytes;
    slot.onDrop.run();
  }
}
