package io.skerry.lsm.file;

import io.skerry.base.bytes.Slice;
import io.skerry.lsm.cache.MemoryCache;
import io.skerry.lsm.cache.MemoryCache.Slot;
import io.skerry.lsm.cache.MemoryCache.Worth;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Large values of one file, by metric, which rules need only for a while after its flush. Left to
 * the cache, they would keep out pages for many turns. The readers' ranges serve as the clock: a
 * value goes once some reader is well ahead of the last that used it. Thread-safe.
 */
final class WhileRead<T> {
  /** Over the usual period of rules. */
  private static final long UNUSED_NANOS_MAX = TimeUnit.SECONDS.toNanos(20);

  private static final class Kept<T> {
    final T value;

    /** Set without a lock: a lost update only lets it go sooner. */
    volatile long usedNanos;

    Kept(T value, long usedNanos) {
      this.value = value;
      this.usedNanos = usedNanos;
    }
  }

  private final MemoryCache memory;
  private final Map<Slice, Slot<Kept<T>>> slots = new ConcurrentHashMap<>();

  WhileRead(MemoryCache memory) {
    this.memory = memory;
  }

  /** For a reader whose range ends at this time. */
  @Nullable T use(Slice metric, long nanos) {
    Slot<Kept<T>> slot = slots.get(metric);
    Kept<T> kept = slot == null ? null : slot.get();
    if (kept == null) {
      return null;
    }
    kept.usedNanos = Math.max(kept.usedNanos, nanos);
    return kept.value;
  }

  /** The same, but it does not count as a use. */
  @Nullable T peek(Slice metric) {
    Slot<Kept<T>> slot = slots.get(metric);
    Kept<T> kept = slot == null ? null : slot.peek();
    return kept == null ? null : kept.value;
  }

  void put(Slice metric, T value, long bytes, Worth worth, long nanos) {
    memory.addTo(slots, metric, new Kept<>(value, nanos), bytes + metric.length(), worth);
  }

  void releaseUnusedAt(long nanos) {
    for (Slot<Kept<T>> slot : slots.values()) {
      Kept<T> kept = slot.peek();
      if (kept != null && nanos - kept.usedNanos > UNUSED_NANOS_MAX) {
        memory.release(slot);
      }
    }
  }

  void releaseAll() {
    slots.values().forEach(memory::release);
  }
}
