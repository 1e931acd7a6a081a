package io.skerry.lsm.scan;

import org.jspecify.annotations.Nullable;

/** Which series of one metric a source has, before a reader has said which of them it needs. */
public interface PartOutline {
  int count();

  /** The table's number for each series' key. It may be too long. */
  int[] keys();

  /** No point is later. */
  long maxNanos();

  /**
   * A part with at least the series that are still open. Blocks.
   *
   * @param closed a bit for each key of the table that is not needed
   * @param isWide if not, it gives null sooner than list a file's series
   */
  @Nullable MetricPart forOpenKeys(long[] closed, boolean isWide);
}
