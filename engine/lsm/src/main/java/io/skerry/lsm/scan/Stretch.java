package io.skerry.lsm.scan;

import io.skerry.lsm.coding.Column;

/**
 * A bounded number of one series' points in one source, which can be read many times. The inclusive
 * bounds cover the points, and are within the scan's time range.
 */
public record Stretch(long minNanos, long maxNanos, Reader reader) {
  /** Like {@link SourceScan#read}, for an inclusive range within the stretch's own. */
  @FunctionalInterface
  public interface Reader {
    boolean read(long fromNanos, long toNanos, int weightMax, Column into);
  }
}
