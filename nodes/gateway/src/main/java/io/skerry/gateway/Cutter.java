package io.skerry.gateway;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.stream.IntStream;

/** Makes a tick's writes into cuts, by a counting sort of their runs. */
final class Cutter {
  /** Once a part is this large, later writes go in the next cut. */
  private static final int FULL_PART_BYTES = 1 << 20;

  /** The regions that the cut in hand touches. The two arrays are zero for all others. */
  private final BitSet touched = new BitSet();

  private int[] runsOfRegion = {};
  private int[] bytesOfRegion = {};
  private long lastNumber;

  void resize(int regions) {
    runsOfRegion = new int[regions];
    bytesOfRegion = new int[regions];
  }

  /** Returns the cuts in the order in which they must be sent. There is nearly always one. */
  List<Cut> cut(List<Write> writes, long nowNanos) {
    List<Cut> cuts = new ArrayList<>(1);
    int first = 0;
    for (int end = 1; end <= writes.size(); end++) {
      Write write = writes.get(end - 1);
      List<SortedMap<Integer, WritePieces.Span>> pieces = WritePieces.of(write.packed);
      if (!pieces.isEmpty()) {
        if (first < end - 1) {
          cuts.add(sort(writes.subList(first, end - 1).toArray(new Write[0]), nowNanos));
        }
        write.inPieces = true;
        pieces.forEach(piece -> cuts.add(cutOf(write, piece, nowNanos)));
        first = end;
      } else if (count(write.packed) >= FULL_PART_BYTES || end == writes.size()) {
        cuts.add(sort(writes.subList(first, end).toArray(new Write[0]), nowNanos));
        first = end;
      }
    }
    return cuts;
  }

  private Cut cutOf(Write write, SortedMap<Integer, WritePieces.Span> piece, long nowNanos) {
    int[] runs = new int[piece.size() * Cut.RUN_INTS];
    int at = 0;
    for (WritePieces.Span span : piece.values()) {
      runs[at + Cut.FIRST_PLACE] = span.firstPlace();
      runs[at + Cut.END_PLACE] = span.endPlace();
      runs[at + Cut.OFFSET] = PackedRows.LOOSE;
      at += Cut.RUN_INTS;
    }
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
    int[] sorted = new int[firstRuns[parts] * Cut.RUN_INTS];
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

  private void place(int write, PackedRows rows, int[] sorted) {
    for (int run = 0; run < rows.runs(); run++) {
      int at = Cut.RUN_INTS * runsOfRegion[rows.region(run)]++;
      sorted[at + Cut.WRITE] = write;
      sorted[at + Cut.FIRST_PLACE] = rows.firstPlace(run);
      sorted[at + Cut.END_PLACE] = rows.endPlace(run);
      sorted[at + Cut.OFFSET] = rows.offset(run);
    }
  }
}
