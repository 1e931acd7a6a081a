package io.skerry.lsm.scan;

import io.skerry.lsm.coding.Column;
import io.skerry.series.SeriesKey;
import java.util.Collection;
import java.util.List;

/**
 * One source's share of a scan. Its selected keys are numbered from 0. A <em>piece</em> is some of
 * one series' points, named by a handle that only this scan understands.
 */
public interface SourceScan {
  int keyCount();

  /** Points {@code into} at a selected key. The bytes are valid until the next call. */
  void key(int number, String metric, SeriesKey into);

  /** The selected metrics that may have points here. */
  Collection<String> metrics();

  /**
   * Reports every piece of a metric that may overlap the time range. The pieces of one series come
   * in the order in which they were written, if they can share a timestamp.
   */
  void listPieces(String metric, PieceSink sink);

  /**
   * Appends a piece's points in the time range, so that of equal times the last write is last.
   * Returns false if it left some out, which it does to keep the column near this {@link
   * Column#weight}.
   */
  boolean read(long handle, int weightMax, Column into);

  /** Like {@link #read}, but may leave out any point but the latest. */
  default void readLatest(long handle, Column into) {
    read(handle, Integer.MAX_VALUE, into);
  }

  /**
   * Cuts a piece into stretches of about this many points. They come in the order in which they
   * were written, if they can share a timestamp.
   */
  List<Stretch> split(long handle, int points);

  /** Receives pieces. */
  @FunctionalInterface
  interface PieceSink {
    /** No point of the piece is later than {@code maxNanos}. */
    void accept(int keyNumber, long handle, long maxNanos);
  }
}
