package io.skerry.gateway;

import java.util.List;
import java.util.function.BiConsumer;

/** Makes a tick's writes into cuts, by a counting sort of their runs. */
final class Cutter {
  /** Once a part is this large, later writes go in the next cut. */
  private static final int FULL_PART_BYTES = 1 << 20;

  private static final int KEPT_WORDS = 2 * Admission.FULL_TICK_ROWS * PackedRun.HEAD_WORDS;

  // For each region, together so that a run touches one cache line.
  private static final int RUNS = 0;
  private static final int BYTES = 1;
  private static final int ROWS = 2;
  private static final int REGION_INTS = 3;

  /** A bit for each region that the cut in hand touches. The counts of all others are zero. */
  private long[] touched = {};

  private int[] counts = {};

  /** By region, where its next run goes. */
  private int[] nextRuns = {};

  private int[] rowsOfPart = {};
  private long[] heads = {};
  private long lastNumber;

  void resize(int regions) {
    touched = new long[Math.ceilDiv(regions, Long.SIZE)];
    counts = new int[REGION_INTS * regions];
    nextRuns = new int[regions];
    rowsOfPart = new int[regions];
  }

  /**
   * Hands over the cuts in the order in which they must be sent. There is nearly always one.
   * Returns how many parts they have.
   */
  int cut(List<Write> writes, long nowNanos, BiConsumer<Cut, StagedRuns> send) {
    int parts = 0;
    int first = 0;
    for (int end = 1; end <= writes.size(); end++) {
      Write write = writes.get(end - 1);
      if (count(write.packed) >= FULL_PART_BYTES
          || end == writes.size()
          || end - first == Cut.WRITES_MAX) {
        parts += sortAndSend(writes.subList(first, end), nowNanos, send);
        first = end;
      }
    }
    heads = heads.length > KEPT_WORDS ? new long[0] : heads;
    return parts;
  }

  private int sortAndSend(List<Write> writes, long nowNanos, BiConsumer<Cut, StagedRuns> send) {
    Cut cut = sort(writes.toArray(new Write[0]), nowNanos);
    long oldestVersion = Long.MAX_VALUE;
    for (Write write : writes) {
      oldestVersion = Math.min(oldestVersion, write.packed.numbersVersion);
    }
    send.accept(cut, new StagedRuns(heads, rowsOfPart, oldestVersion));
    return cut.parts();
  }

  private void reserveHeads(int runs) {
    if (heads.length < PackedRun.HEAD_WORDS * runs) {
      heads = new long[PackedRun.HEAD_WORDS * (runs + runs / 4)];
    }
  }

  /** Returns the size of the largest part that the rows join. */
  private int count(PackedRows rows) {
    long[] bits = touched;
    int[] all = counts;
    int largest = 0;
    for (int run = 0; run < rows.runs(); run++) {
      int region = rows.region(run);
      int at = REGION_INTS * region;
      bits[region >>> 6] |= 1L << region;
      all[at + RUNS]++;
      all[at + ROWS] += rows.endPlace(run) - rows.firstPlace(run);
      largest = Math.max(largest, all[at + BYTES] += rows.weight(run));
    }
    return largest;
  }

  private Cut sort(Write[] writes, long nowNanos) {
    int parts = 0;
    for (long word : touched) {
      parts += Long.bitCount(word);
    }
    int[] regions = new int[parts];
    int[] firstRuns = new int[parts + 1];
    int[] bytes = new int[parts];
    for (int word = 0, part = 0; word < touched.length; touched[word++] = 0) {
      for (long bits = touched[word]; bits != 0; bits &= bits - 1, part++) {
        int region = Long.SIZE * word + Long.numberOfTrailingZeros(bits);
        int at = REGION_INTS * region;
        regions[part] = region;
        bytes[part] = counts[at + BYTES];
        rowsOfPart[part] = counts[at + ROWS];
        nextRuns[region] = firstRuns[part];
        firstRuns[part + 1] = firstRuns[part] + counts[at + RUNS];
        counts[at + RUNS] = counts[at + BYTES] = counts[at + ROWS] = 0;
      }
    }
    long[] sorted = new long[firstRuns[parts]];
    reserveHeads(sorted.length);
    for (int write = 0; write < writes.length; write++) {
      place(write, writes[write].packed, sorted);
    }
    return new Cut(++lastNumber, nowNanos, writes, sorted, regions, firstRuns, bytes);
  }

  private void place(int write, PackedRows rows, long[] sorted) {
    long[] from = rows.heads;
    long[] to = heads;
    for (int run = 0; run < rows.runs(); run++) {
      int at = nextRuns[rows.region(run)]++;
      sorted[at] = Cut.run(write, rows.firstPlace(run), rows.endPlace(run));
      PackedRun.copyHead(from, PackedRun.HEAD_WORDS * run, to, PackedRun.HEAD_WORDS * at);
    }
  }
}
