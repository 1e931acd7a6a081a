package io.skerry.series;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;

/**
 * The guard for one of several scans that a read makes in turn. Closing it gives back what that
 * scan reserved, which would otherwise stay charged until the whole read ends. Used by one thread.
 */
public final class ScanScope implements ScanGuard, AutoCloseable {
  private final ScanGuard guard;
  private final List<AtomicReference<Runnable>> holders = new ArrayList<>();
  private long reservedBytes;

  public ScanScope(ScanGuard guard) {
    this.guard = guard;
  }

  @Override
  public void reserve(long bytes) {
    guard.reserve(bytes);
    reservedBytes += bytes;
  }

  @Override
  public void release(long bytes) {
    guard.release(bytes);
    reservedBytes -= bytes;
  }

  /** The guard takes these bytes back when it needs them, which may be after the scan's end. */
  @Override
  public void hold(long bytes, long cachedBytes, Runnable letGo) {
    var holder = new AtomicReference<>(letGo);
    holders.add(holder);
    guard.hold(bytes, cachedBytes, () -> holder.get().run());
  }

  @Override
  public void close() {
    // So that the guard keeps no scan on the heap that is no longer paid for.
    holders.forEach(holder -> holder.set(() -> {}));
    holders.clear();
    release(reservedBytes);
  }

  @Override
  public void check() {
    guard.check();
  }

  @Override
  public void admitPoints(int count) {
    guard.admitPoints(count);
  }

  @Override
  public int partPoints() {
    return guard.partPoints();
  }

  @Override
  public boolean wantsText() {
    return guard.wantsText();
  }

  @Override
  public boolean wantsSpellings() {
    return guard.wantsSpellings();
  }

  @Override
  public int batchBytes() {
    return guard.batchBytes();
  }

  @Override
  public boolean indexesLabels() {
    return guard.indexesLabels();
  }

  @Override
  public void admitKeys(int count) {
    guard.admitKeys(count);
  }

  @Override
  public void onRarePolls() {
    guard.onRarePolls();
  }

  @Override
  public void beforeFetch() {
    guard.beforeFetch();
  }
}
