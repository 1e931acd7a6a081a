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

  private final long capacityBytes;
  private final Metrics.Gauge gauge;
  private final ArrayDeque<Slot<?>> queue = new ArrayDeque<>();
  private long usedBytes;
  private int releasedInQueue;

  public MemoryCache(long capacityBytes, Metrics.Gauge gauge) {
    this.capacityBytes = capacityBytes;
    this.gauge = gauge;
  }

  /** A value until it is evicted. */
  public static final class Slot<T> {
    private volatile @Nullable T value;
    private final long bytes;
    private final Runnable onDrop;

    /** Set without the lock: a lost update only costs the value its second chance. */
    private boolean used;

    private Slot(T value, long bytes, Runnable onDrop) {
      this.onDrop = onDrop;
      this.value = value;
      this.bytes = bytes;
    }

    public boolean isEmpty() {
      return value == null;
    }

    public @Nullable T get() {
      if (!used) {
        used = true;
      }
      return value;
    }
  }

  /** Caches a value, unless it alone is too large. {@code onDrop} runs when a cached value goes. */
  public synchronized <T> Slot<T> add(T value, long bytes, Runnable onDrop) {
    Slot<T> slot = new Slot<>(value, bytes + SLOT_BYTES, onDrop);
    if (slot.bytes > capacityBytes) {
      slot.value = null;
      return slot;
    }
    usedBytes += slot.bytes;
    for (int chances = queue.size(); usedBytes > capacityBytes; chances--) {
      Slot<?> oldest = queue.removeFirst();
      if (oldest.value == null) {
        releasedInQueue--;
      } else if (oldest.used && chances > 0) {
        oldest.used = false;
        queue.addLast(oldest);
      } else {
        drop(oldest);
      }
    }
    queue.addLast(slot);
    gauge.set((double) usedBytes);
    return slot;
  }

  /** Caches a value in a concurrent map, whose entry goes when the value does. */
  public <K, T> void addTo(Map<K, Slot<T>> slots, K key, T value, long bytes) {
    Runnable dropEntry =
        () -> slots.computeIfPresent(key, (_, slot) -> slot.isEmpty() ? null : slot);
    Slot<T> replaced = slots.put(key, add(value, bytes, dropEntry));
    if (replaced != null) {
      release(replaced);
    }
    dropEntry.run();
  }

  /** Frees a value that will not be asked for again. */
  public synchronized void release(Slot<?> slot) {
    if (slot.value != null) {
      drop(slot);
      gauge.set((double) usedBytes);
      if (2 * ++releasedInQueue > queue.size()) {
        queue.removeIf(queued -> queued.value == null);
        releasedInQueue = 0;
      }
    }
  }

  private void drop(Slot<?> slot) {
    slot.value = null;
    usedBytes -= slot.bytes;
    slot.onDrop.run();
  }
}
