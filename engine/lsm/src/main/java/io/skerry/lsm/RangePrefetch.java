package io.skerry.lsm;

import io.skerry.lsm.cache.CachedObjects;
import io.skerry.lsm.file.FileIndex;
import io.skerry.series.ScanGuard;
import io.skerry.series.SeriesSnapshot.Prefetch;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Brings some pages of a file to the disk cache, with one request. */
record RangePrefetch(CachedObjects objects, String file, int start, int end) implements Prefetch {
  /** Fetching this much in between costs less than another request. */
  private static final int GAP_BYTES_MAX = 128 << 10;

  /** Covers those of the pages that are not cached yet. */
  static List<Prefetch> covering(
      BitSet pages, CachedObjects objects, String file, FileIndex index) {
    List<RangePrefetch> ranges = new ArrayList<>();
    for (int page = pages.nextSetBit(0); page >= 0; page = pages.nextSetBit(page + 1)) {
      int start = index.pageOffset(page);
      int end = index.pageOffset(page + 1);
      if (!index.isOversized(page) && !objects.isLocal(file, start, end)) {
        boolean joins =
            !ranges.isEmpty()
                && start - ranges.getLast().end <= GAP_BYTES_MAX
                && end - ranges.getLast().start <= CachedObjects.PIECE_BYTES;
        ranges.add(
            new RangePrefetch(objects, file, joins ? ranges.removeLast().start : start, end));
      }
    }
    return List.copyOf(ranges);
  }

  @Override
  public List<Prefetch> run(ScanGuard guard) {
    objects.prefetch(file, start, end);
    return List.of();
  }

  @Override
  public long rangeBytes() {
    return (long) end - start;
  }

  @Override
  public double cacheShare() {
    return (double) (end - start) / objects.capacityBytes();
  }
}
