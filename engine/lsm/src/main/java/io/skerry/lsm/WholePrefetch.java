package io.skerry.lsm;

import io.skerry.lsm.cache.CachedObjects;
import io.skerry.series.ScanGuard;
import io.skerry.series.SeriesSnapshot.Prefetch;
import java.util.List;

/** Brings a whole file to the disk cache, with one request. */
record WholePrefetch(RangePrefetch all) implements Prefetch {
  WholePrefetch(CachedObjects objects, FileInfo file) {
    this(new RangePrefetch(objects, file.name(), 0, (int) file.bytes()));
  }

  @Override
  public List<Prefetch> run(ScanGuard guard) {
    return all.run(guard);
  }

  @Override
  public double cacheShare() {
    return all.cacheShare();
  }

  @Override
  public long wholeBytes() {
    return all.end();
  }
}
