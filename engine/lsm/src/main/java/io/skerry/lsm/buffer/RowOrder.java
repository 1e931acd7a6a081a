package io.skerry.lsm.buffer;

import io.skerry.lsm.migration.WriteOrder;
import io.skerry.series.ScanGuard;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntBinaryOperator;

/**
 * The order of one series' writes in a buffer. Rows link only backwards, so one walk notes where
 * each run of them starts, and a look-up walks only the runs that span its times.
 */
final class RowOrder implements WriteOrder {
  /** A run keeps a copy of every chain's head, so it has this many rows for each chain. */
  private static final int ROWS_PER_CHAIN = 256;

  private record Run(RowWalk start, long minNanos, long maxNanos) {}

  private final List<Run> runs = new ArrayList<>();
  private final long rowsEach;
  private final ScanGuard guard;

  /** Takes the newest {@linkplain RowWalk#row row} of each of the series' chains. */
  RowOrder(long[] heads, byte[][] pages, ScanGuard guard) {
    this.guard = guard;
    rowsEach = (long) ROWS_PER_CHAIN * heads.length;
    RowWalk walk = RowWalk.from(heads, pages, guard);
    while (true) {
      RowWalk start = walk.copy();
      long minNanos = Long.MAX_VALUE;
      long maxNanos = Long.MIN_VALUE;
      for (long row = 0; row < rowsEach && walk.next(); row++) {
        minNanos = Math.min(minNanos, walk.nanos());
        maxNanos = Math.max(maxNanos, walk.nanos());
      }
      if (minNanos > maxNanos) {
        return;
      }
      runs.add(new Run(start, minNanos, maxNanos));
    }
  }

  @Override
  public int[] lastWrites(long[] times) {
    return writes(times, 0, Math::max);
  }

  @Override
  public int[] firstWrites(long[] times) {
    return writes(times, Integer.MAX_VALUE, Math::min);
  }

  private int[] writes(long[] times, int ofNone, IntBinaryOperator choice) {
    int[] addresses = new int[times.length];
    Arrays.fill(addresses, ofNone);
    for (Run run : runs) {
      if (run.maxNanos < times[0] || run.minNanos > times[times.length - 1]) {
        continue;
      }
      guard.check();
      RowWalk walk = run.start.copy();
      for (long row = 0; row < rowsEach && walk.next(); row++) {
        int place = Arrays.binarySearch(times, walk.nanos());
        if (place >= 0) {
          addresses[place] = choice.applyAsInt(addresses[place], walk.address());
        }
      }
    }
    return addresses;
  }
}
