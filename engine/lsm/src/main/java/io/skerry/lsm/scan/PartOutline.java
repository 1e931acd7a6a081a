package io.skerry.lsm.scan;

/** Which series of one metric a source has, before a reader has said which of them it needs. */
public interface PartOutline {
  int count();

  /** The table's number for each series' key. It may be too long. */
  int[] keys();

  /** Adds to a set of the table's keys those of its own that another set lacks. */
  default void addKeysTo(long[] set, long[] unwanted) {
    int[] keys = keys();
    for (int entry = 0, count = count(); entry < count; entry++) {
      int key = keys[entry];
      if ((unwanted[key >>> 6] & 1L << key) == 0) {
        set[key >>> 6] |= 1L << key;
      }
    }
  }

  /** No point is later. */
  long maxNanos();

  /**
   * A part with at least the series that are still open. Blocks.
   *
   * @param closed a bit for each key of the table that is not needed
   * @param isWide if not, the reader leaves the cache of lists as it is
   */
  MetricPart forOpenKeys(long[] closed, boolean isWide);
}
