package io.skerry.series;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/** What a scan {@linkplain ScanGuard#hold holds} and can get again. The oldest goes first. */
public final class Holdings {
  private record Holding(long bytes, long cachedBytes, Runnable letGo) {}

  private final ScanGuard guard;
  private final BooleanSupplier isMemoryShort;
  private final Queue<Holding> held = new ArrayDeque<>();
  private final int batchesKept;
  private long heldBytes;
  private long heldCachedBytes;

  /**
   * Reserves from a guard.
   *
   * @param batchesKept how many times its {@link ScanGuard#batchBytes} stay even if memory is short
   */
  public Holdings(ScanGuard guard, int batchesKept, BooleanSupplier isMemoryShort) {
    this.guard = guard;
    this.batchesKept = batchesKept;
    this.isMemoryShort = isMemoryShort;
  }

  public void hold(long bytes, long cachedBytes, Runnable letGo) {
    Holding added = new Holding(bytes + cachedBytes, cachedBytes, letGo);
    long keptBytes = (long) batchesKept * guard.batchBytes();
    while (!held.isEmpty() && heldBytes + added.bytes > keptBytes && isMemoryShort.getAsBoolean()) {
      dropOldest();
    }
    guard.reserve(added.bytes);
    held.add(added);
    heldBytes += added.bytes;
    heldCachedBytes += cachedBytes;
  }

  /** The part of what is held that is in a cache too. */
  public long cachedBytes() {
    return heldCachedBytes;
  }

  public void clear() {
    while (!held.isEmpty()) {
      dropOldest();
    }
  }

  private void dropOldest() {
    Holding oldest = held.remove();
    oldest.letGo.run();
    heldBytes -= oldest.bytes;
    heldCachedBytes -= oldest.cachedBytes;
    guard.release(oldest.bytes);
  }
}
