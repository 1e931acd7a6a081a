package io.skerry.lsm.buffer;

import io.skerry.lsm.scan.Stretch;
import io.skerry.series.Holdings;
import io.skerry.series.ScanGuard;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Cuts the long series of a buffer into stretches. Rows link only backwards, so one walk over them
 * all notes where every chain stands at the end of each stretch, and a read resumes from there.
 * Where that would cost the square of a series' length, its {@link RowsByTime} are cut instead.
 */
final class LongRows {
  /** Of more chains, each stretch cannot keep a copy. */
  private static final int CHAINS_MAX = 16 * Streams.CHAINS;

  /** A stretch is read for each that ends within its times. On average they may be this many. */
  private static final int READS_MAX = 4;

  private final byte[][] pages;
  private final FoundRows found;
  private final ScanGuard guard;

  /** Enough for two series, as the copies of an HA pair are read side by side. */
  private final Holdings lists;

  /** {@code found} is scratch space. */
  LongRows(byte[][] pages, FoundRows found, ScanGuard guard) {
    this.pages = pages;
    this.found = found;
    this.guard = guard;
    lists = new Holdings(guard, 2L * RowsByTime.LIST_BATCHES * guard.batchBytes());
  }

  /**
   * The stretches that have a row in an inclusive range of time, oldest write first.
   *
   * @param heads the newest {@linkplain RowWalk#row row} of each chain of each of a series' streams
   */
  List<Stretch> split(long[] heads, long minNanos, long maxNanos, int rowsEach) {
    RowWalk newest = RowWalk.from(heads, pages, guard);
    List<Stretch> stretches = new ArrayList<>();
    RowWalk walk = newest.copy();
    int rows;
    do {
      RowWalk start = walk.copy();
      long first = Long.MAX_VALUE;
      long last = Long.MIN_VALUE;
      for (rows = 0; rows < rowsEach && walk.next(); rows++) {
        if (walk.isWithin(minNanos, maxNanos)) {
          first = Math.min(first, walk.nanos());
          last = Math.max(last, walk.nanos());
        }
      }
      if (first <= last) {
        stretches.add(new Stretch(first, last, reader(start, rows)));
      }
    } while (rows == rowsEach && heads.length <= CHAINS_MAX);
    return rows == rowsEach || areTangled(stretches)
        ? new RowsByTime(newest, pages, found, lists, guard).split(minNanos, maxNanos, rowsEach)
        : stretches.reversed();
  }

  private static boolean areTangled(List<Stretch> stretches) {
    if (stretches.size() <= READS_MAX) {
      return false;
    }
    long[] ends = stretches.stream().mapToLong(Stretch::maxNanos).sorted().toArray();
    long reads = 0;
    for (Stretch stretch : stretches) {
      reads += 1 + place(ends, stretch.maxNanos()) - place(ends, stretch.minNanos());
    }
    return reads > (long) READS_MAX * stretches.size();
  }

  private static int place(long[] ascending, long nanos) {
    int found = Arrays.binarySearch(ascending, nanos);
    return found >= 0 ? found : ~found;
  }

  /** Reads this many rows back from where a walk stands. */
  private Stretch.Reader reader(RowWalk start, int rows) {
    return (fromNanos, toNanos, weightMax, into) -> {
      RowWalk walk = start.copy();
      found.clear();
      for (int row = 0; row < rows && walk.next(); row++) {
        if (walk.isWithin(fromNanos, toNanos)) {
          found.add(walk.current());
        }
      }
      return found.appendTo(into, pages, weightMax);
    };
  }
}
