package io.skerry.lsm;

import io.skerry.lsm.cache.CachedObjects;
import io.skerry.series.ScanGuard;
import io.skerry.series.SeriesSnapshot.Prefetch;
import java.util.List;

/** Brings a whole file to the disk cache. */
record WholePrefetch(CachedObjects objects, String file, int bytes) implements Prefetch {
  WholePrefetch(CachedObjects objects, FileInfo file) {
    this(objects, file.name(), (int) file.bytes());
  }

  @Override
  public List<Prefetch> run(ScanGuard guard) {
    objects.prefetchWhole(file, bytes);
    return List.of();
  }

  @Override
  public double cacheShare() {
    return (double) bytes / objects.capacityBytes();
  }

  @Override
  public long wholeBytes() {
    return Math.min(bytes, CachedObjects.PIECE_BYTES);
  }
}
