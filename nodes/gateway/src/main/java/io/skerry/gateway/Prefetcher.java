package io.skerry.gateway;

/**
 * Pulls into the processor's cache what a {@link PartWriter} is about to read of runs that are not
 * short. Other cores wrote it, and a loose row lies behind a chain of pointers. Each loop here
 * follows one more of them for many rows, so that their cache misses overlap.
 */
final class Prefetcher {
  /** What so many runs need fits the second-level cache. */
  private static final int RUNS = 512;

  // For each loose row.
  private final int[] runs = new int[RUNS];
  private final int[] places = new int[RUNS];

  /** Keeps the reads from being dropped. */
  @SuppressWarnings("UnusedVariable")
  private long fetched;

  /** Fetches for some of a new cut's runs, and returns the next. */
  int fetch(Cut cut, StagedRuns staged, int first) {
    long[] heads = staged.heads();
    int end = Math.min(first + RUNS, cut.firstRun(cut.parts()));
    int looseRows = 0;
    long sum = 0;
    for (int run = first; run < end; run++) {
      int head = PackedRun.HEAD_WORDS * run;
      if (PackedRun.isShort(heads, head) || PackedRun.tail(heads, head) == PackedRun.NO_TAIL) {
        continue;
      }
      if (!PackedRun.isLoose(heads, head)) {
        sum += PackedRun.touchTail(heads, head, cut.rows(run).tails);
      } else {
        for (int place = cut.firstPlace(run); place < cut.endPlace(run) && looseRows < RUNS; ) {
          runs[looseRows] = run;
          places[looseRows++] = place++;
        }
      }
    }
    fetched = sum + fetchLooseRows(cut, looseRows);
    return end;
  }

  private long fetchLooseRows(Cut cut, int count) {
    long sum = 0;
    for (int index = 0; index < count; index++) {
      PackedRows packed = cut.rows(runs[index]);
      int row = packed.row(places[index]);
      sum += packed.rows().keyHashLow(row) + packed.rows().valuesOffset(row);
    }
    for (int index = 0; index < count; index++) {
      PackedRows packed = cut.rows(runs[index]);
      sum += packed.rows().warm(packed.row(places[index]));
    }
    return sum;
  }
}
