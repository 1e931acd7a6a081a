package io.skerry.series;

import java.util.ArrayList;
import java.util.List;

/**
 * What a scan {@linkplain ScanGuard#hold holds} and can get again. A scan goes round and round its
 * files, so if the oldest went first, each would go just before its turn. Instead the oldest stay,
 * and the newest quarter take turns.
 *
 * <p>One thread holds. Any may {@link #shrink}, if the guard's releases are thread-safe.
 */
public final class ScanBuffers {
  private record Holding(long bytes, long cachedBytes, Runnable letGo) {}

  /** At least so many take turns, for a scan that goes back and forth among a few. */
  private static final int TURNS_MIN = 8;

  private final ScanGuard guard;
  private final long bytesMax;
  private final List<Holding> held = new ArrayList<>();
  private long allowedBytes;
  private volatile long heldBytes;
  private volatile long heldCachedBytes;

  /** Reserves from a guard. Past {@code bytesMax}, each new holding displaces others. */
  public ScanBuffers(ScanGuard guard, long bytesMax) {
    this.guard = guard;
    this.bytesMax = bytesMax;
    allowedBytes = bytesMax;
  }

  public void hold(long bytes, long cachedBytes, Runnable letGo) {
    Holding added = new Holding(bytes + cachedBytes, cachedBytes, letGo);
    makeRoom(added.bytes);
    // Without the lock, since the guard may shrink another thread's holdings.
    guard.reserve(added.bytes);
    add(added);
  }

  public long bytes() {
    return heldBytes;
  }

  /** The part of what is held that is in a cache too. */
  public long cachedBytes() {
    return heldCachedBytes;
  }

  /** Gives back half, and stays that small until it is cleared. False if it held nothing. */
  public synchronized boolean shrink() {
    if (heldBytes == 0) {
      return false;
    }
    allowedBytes = heldBytes / 2;
    makeRoom(0);
    return true;
  }

  public synchronized void clear() {
    while (!held.isEmpty()) {
      drop(held.size() - 1);
    }
    allowedBytes = bytesMax;
  }

  private synchronized void add(Holding added) {
    held.add(added);
    heldBytes += added.bytes;
    heldCachedBytes += added.cachedBytes;
  }

  private synchronized void makeRoom(long bytes) {
    while (!held.isEmpty() && heldBytes + bytes > allowedBytes) {
      drop(Math.max(0, held.size() - Math.max(TURNS_MIN, held.size() / 4)));
    }
  }

  private synchronized void drop(int index) {
    Holding dropped = held.remove(index);
    dropped.letGo.run();
    guard.release(dropped.bytes);
    heldBytes -= dropped.bytes;
    heldCachedBytes -= dropped.cachedBytes;
  }
}
