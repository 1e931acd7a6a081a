package io.skerry.lsm.scan;

import io.skerry.lsm.coding.Column;

/**
 * Some series of one metric in one source, within a scan's range of time. Its <em>entries</em> are
 * numbered from 0, and each has another of its {@link #keys}. For one reader.
 */
public interface MetricPart extends PartOutline {
  /** Stands for the time of a point that there is not. No scan's range has it. */
  long NO_POINT = Long.MIN_VALUE;

  @Override
  default MetricPart forOpenKeys(long[] closed, boolean isWide) {
    return this;
  }

  /** Offers the latest point of each listed entry that has one. */
  void readLatest(int[] entries, int count, LatestValues into);

  /** Hears the only entries that the next two will be asked about. */
  default void willRead(int[] entries, int count) {}

  /** Adds those of an entry's points that are needed. Newer sources must have added theirs. */
  void readBack(int entry, RecentFloats into);

  /** Appends an entry's points from a time on, so that of equal times the last write is last. */
  void read(int entry, long fromNanos, Column into);
}
