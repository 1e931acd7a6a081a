package io.skerry.lsm.scan;

import io.skerry.lsm.coding.Column;

/** A bounded number of one series' points in one source, which can be read many times. */
public interface Stretch {
  /** No point is earlier, and this is within the scan's time range. */
  long minNanos();

  /** No point is later, and this is within the scan's time range. */
  long maxNanos();

  /** Like {@link SourceScan#read}, for an inclusive range within the stretch's own. */
  boolean read(long fromNanos, long toNanos, int weightMax, Column into);
}
