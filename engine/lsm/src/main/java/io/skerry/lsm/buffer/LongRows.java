package io.skerry.lsm.buffer;

import io.skerry.lsm.scan.Stretch;
import java.util.ArrayList;
import java.util.List;

/**
 * Cuts one long series of a buffer into stretches. Rows link only backwards, so one walk over them
 * all notes where every chain stands at the end of each stretch, and a read resumes from there.
 */
final class LongRows {
  private final byte[][] pages;
  private final int[] fieldOfStream;
  private final FoundRows found;

  /** Reads one field of each of the series' streams. {@code found} is scratch space. */
  LongRows(byte[][] pages, int[] fieldOfStream, FoundRows found) {
    this.pages = pages;
    this.fieldOfStream = fieldOfStream;
    this.found = found;
  }

  /**
   * The stretches that have a row in an inclusive range of time, oldest write first.
   *
   * @param heads the newest row of each chain of each stream, which this uses up
   */
  List<Stretch> split(int[] heads, long minNanos, long maxNanos, int rowsEach) {
    List<Stretch> stretches = new ArrayList<>();
    for (int rows = rowsEach; rows == rowsEach; ) {
      int[] start = heads.clone();
      long first = Long.MAX_VALUE;
      long last = Long.MIN_VALUE;
      for (rows = 0; rows < rowsEach; rows++) {
        int address = stepBack(heads, newestChain(heads));
        if (address == RowLog.NO_ROW) {
          break;
        }
        long nanos = timestamp(address);
        if (nanos >= minNanos && nanos <= maxNanos) {
          first = Math.min(first, nanos);
          last = Math.max(last, nanos);
        }
      }
      if (first <= last) {
        stretches.add(new Stretch(first, last, reader(start, rows)));
      }
    }
    return stretches.reversed();
  }

  private static int newestChain(int[] heads) {
    int newest = 0;
    for (int chain = 1; chain < heads.length; chain++) {
      newest = heads[chain] > heads[newest] ? chain : newest;
    }
    return newest;
  }

  /** Returns a chain's head, and replaces it with the row before. */
  private int stepBack(int[] heads, int chain) {
    int address = heads[chain];
    if (address != RowLog.NO_ROW) {
      heads[chain] = RowLog.previous(pages[RowLog.page(address)], RowLog.offset(address));
    }
    return address;
  }

  private long timestamp(int address) {
    return RowLog.timestamp(pages[RowLog.page(address)], RowLog.offset(address));
  }

  /** Reads this many rows back from where the chains stand. */
  private Stretch.Reader reader(int[] start, int rows) {
    return (fromNanos, toNanos, weightMax, into) -> {
      int[] heads = start.clone();
      found.clear();
      for (int row = 0; row < rows; row++) {
        int chain = newestChain(heads);
        int address = stepBack(heads, chain);
        long nanos = timestamp(address);
        if (nanos >= fromNanos && nanos <= toNanos) {
          found.add(address, fieldOfStream[chain / Streams.CHAINS]);
        }
      }
      return found.appendTo(into, pages, weightMax);
    };
  }
}
