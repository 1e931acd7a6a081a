package io.skerry.gateway;

import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/** Makes a tick's writes into cuts, by a counting sort of their runs. */
final class Cutter {
  /** Once a part is this large, later writes go in the next cut. */
  private static final int FULL_PART_BYTES = 1 << 20;

  private static final int KEPT_WORDS = 2 * Admission.FULL_TICK_ROWS * PackedRun.HEAD_WORDS;

  /** The regions that the cut in hand touches. The two arrays are zero for all others. */
  private final BitSet touched = new BitSet();

  private int[] runsOfRegion = {};
  private int[] bytesOfRegion = {};
  private long[] heads = {};
  private long lastNumber;

  void resize(int regions) {
    runsOfRegion = new int[regions];
    bytesOfRegion = new int[regions];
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
      List<SortedMap<Integer, WritePieces.Span>> pieces = WritePieces.of(write.packed);
      if (!pieces.isEmpty()) {
        if (first < end - 1) {
          parts += sortAndSend(writes.subList(first, end - 1), nowNanos, send);
        }
        write.inPieces = true;
        for (SortedMap<Integer, WritePieces.Span> piece : pieces) {
          send.accept(cutOf(write, piece, nowNanos), loose(piece.size()));
          parts += piece.size();
        }
        first = end;
      } else if (count(write.packed) >= FULL_PART_BYTES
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
    send.accept(cut, new StagedRuns(heads, oldestVersion));
    return cut.parts();
  }

  /** A piece may end within a run, so it is sent as if nothing had a number. */
  private StagedRuns loose(int runs) {
    reserveHeads(runs);
    for (int run = 0; run < runs; run++) {
      PackedRun.putLoose(heads, PackedRun.HEAD_WORDS * run, PackedRun.NO_TAIL);
    }
    return new StagedRuns(heads, 0);
  }

  private void reserveHeads(int runs) {
    if (heads.length < PackedRun.HEAD_WORDS * runs) {
      heads = new long[PackedRun.HEAD_WORDS * (runs + runs / 4)];
    }
  }

  private Cut cutOf(Write write, SortedMap<Integer, WritePieces.Span> piece, long nowNanos) {
    long[] runs =
        piece.values().stream()
            .mapToLong(span -> Cut.run(0, span.firstPlace(), span.endPlace()))
            .toArray();
    return new Cut(
        ++lastNumber,
        nowNanos,
        new Write[] {write},
        runs,
        piece.keySet().stream().mapToInt(Integer::intValue).toArray(),
        IntStream.rangeClosed(0, piece.size()).toArray(),
        piece.values().stream().mapToInt(WritePieces.Span::weight).toArray());
  }

  /** Returns the size of the largest part that the rows join. */
  private int count(PackedRows rows) {
    int largest = 0;
    for (int run = 0; run < rows.runs(); run++) {
      int region = rows.region(run);
      if (runsOfRegion[region]++ == 0) {
        touched.set(region);
      }
      bytesOfRegion[region] += rows.weight(run);
      largest = Math.max(largest, bytesOfRegion[region]);
    }
    return largest;
  }

  private Cut sort(Write[] writes, long nowNanos) {
    int parts = touched.cardinality();
    int[] regions = new int[parts];
    int[] firstRuns = new int[parts + 1];
    int[] bytes = new int[parts];
    for (int part = 0, region = -1; part < parts; part++) {
      region = touched.nextSetBit(region + 1);
      regions[part] = region;
      bytes[part] = bytesOfRegion[region];
      firstRuns[part + 1] = firstRuns[part] + runsOfRegion[region];
      // From here on, the place of the region's next run.
      runsOfRegion[region] = firstRuns[part];
    }
    long[] sorted = new long[firstRuns[parts]];
    reserveHeads(sorted.length);
    for (int write = 0; write < writes.length; write++) {
      place(write, writes[write].packed, sorted);
    }

    touched.clear();
    for (int region : regions) {
      runsOfRegion[region] = 0;
      bytesOfRegion[region] = 0;
    }
    return new Cut(++lastNumber, nowNanos, writes, sorted, regions, firstRuns, bytes);
  }

  private void place(int write, PackedRows rows, long[] sorted) {
    long[] from = rows.heads;
    long[] to = heads;
    for (int run = 0; run < rows.runs(); run++) {
      int at = runsOfRegion[rows.region(run)]++;
      sorted[at] = Cut.run(write, rows.firstPlace(run), rows.endPlace(run));
      PackedRun.copyHead(from, PackedRun.HEAD_WORDS * run, to, PackedRun.HEAD_WORDS * at);
    }
  }
}
