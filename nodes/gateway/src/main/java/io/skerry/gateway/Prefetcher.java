package io.skerry.gateway;

import io.skerry.rows.RoutedRows;

/**
 * Pulls into the processor's cache what a {@link PartWriter} is about to read. Other cores wrote
 * most of it, and a row that is not packed lies behind a chain of pointers. Each loop here follows
 * one more of them for many rows, so that their cache misses overlap.
 */
final class Prefetcher {
  /** What so many runs need fits the second-level cache. */
  private static final int RUNS = 512;

  private final KeyNumbers numbers;

  // For each row that is not packed.
  private final int[] runs = new int[RUNS];
  private final int[] places = new int[RUNS];
  private final int[] regions = new int[RUNS];
  private int looseRows;

  /** Keeps the reads from being dropped. */
  @SuppressWarnings("UnusedVariable")
  private long fetched;

  Prefetcher(KeyNumbers numbers) {
    this.numbers = numbers;
  }

  /** Fetches for some of a new cut's parts, at least one, and returns the index of the next. */
  int fetch(Cut cut, StagedRuns staged, int[] parts, int first, int end) {
    looseRows = 0;
    long sum = 0;
    int index = first;
    for (int count = 0; index < end && count < RUNS; index++) {
      int part = parts[index];
      count += cut.endRun(part) - cut.firstRun(part);
      sum += fetchRuns(cut, staged.heads(), part);
    }
    fetched = sum + fetchLooseRows(cut);
    return index;
  }

  private long fetchRuns(Cut cut, long[] heads, int part) {
    int region = cut.region(part);
    long sum = numbers.usableCount(region);
    for (int run = cut.firstRun(part); run < cut.endRun(part); run++) {
      int head = PackedRun.HEAD_WORDS * run;
      if (PackedRun.isShort(heads, head)) {
        continue;
      } else if (!PackedRun.isLoose(heads, head)) {
        sum += PackedRun.touchTail(heads, head, cut.rows(run).tails);
        continue;
      }
      for (int place = cut.firstPlace(run); place < cut.endPlace(run) && looseRows < RUNS; ) {
        runs[looseRows] = run;
        places[looseRows] = place++;
        regions[looseRows++] = region;
      }
    }
    return sum;
  }

  private long fetchLooseRows(Cut cut) {
    long sum = 0;
    for (int index = 0; index < looseRows; index++) {
      sum += cut.rows(runs[index]).row(places[index]);
    }
    for (int index = 0; index < looseRows; index++) {
      PackedRows packed = cut.rows(runs[index]);
      int row = packed.row(places[index]);
      RoutedRows rows = packed.rows();
      sum += rows.keyHashLow(row) + rows.schemaIndexes()[row] + rows.nanos(row);
    }
    for (int index = 0; index < looseRows; index++) {
      PackedRows packed = cut.rows(runs[index]);
      int row = packed.row(places[index]);
      RoutedRows rows = packed.rows();
      sum += numbers.keys().warm(rows.keyHashLow(row));
      sum += numbers.warmSchema(regions[index], packed.schemaHashes[2 * rows.schemaIndexes()[row]]);
      sum += rows.bodies()[rows.valuesOffset(row)];
    }
    return sum;
  }
}
