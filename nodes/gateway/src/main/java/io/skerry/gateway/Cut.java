package io.skerry.gateway;

import io.skerry.base.Invariant;
import io.skerry.base.bytes.Slice;
import io.skerry.control.RegionTree;
import io.skerry.control.timing.Phases;
import io.skerry.rows.RoutedRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes that are sent together, with their runs sorted into one part for each region. It holds no
 * bytes of its own: a part is encoded from its writes at each sending.
 */
final class Cut {
  // A run is one word: its write's index in this cut, its first place there, and its length.
  private static final int PLACE_BITS = 22;
  private static final int PLACE_MASK = (1 << PLACE_BITS) - 1;

  static final int ROWS_OF_WRITE_MAX = PLACE_MASK;
  static final int WRITES_MAX = 1 << (Long.SIZE - 2 * PLACE_BITS);

  private static final int CLOSED = 0;

  final long number;
  final long nanos;

  /** Whether any of its writes {@link RoutedRows#packsKeys}. */
  final boolean packsKeys;

  /** Set as it is first sent. */
  Phases.@Nullable Spread spread;

  /** A write is cleared once it ends, so that a stuck part keeps only its own writes alive. */
  private final @Nullable Write[] writes;

  /** Part by part, and in the order of arrival within each. */
  private long[] runs;

  // For each part, in the order of the regions. One more run ends the last.
  private int[] regions;
  private int[] firstRuns;
  private int[] bytes;
  private int openParts;

  /** Each part's {@code bytes} are the sum of its rows' {@link RoutedRows#weight}. */
  Cut(
      long number,
      long nanos,
      Write[] writes,
      long[] runs,
      int[] regions,
      int[] firstRuns,
      int[] bytes) {
    this.number = number;
    this.nanos = nanos;
    this.writes = writes;
    packsKeys = Arrays.stream(writes).anyMatch(write -> write.rows.packsKeys());
    this.runs = runs;
    this.regions = regions;
    this.firstRuns = firstRuns;
    this.bytes = bytes;
    openParts = regions.length;
  }

  static long run(int write, int firstPlace, int endPlace) {
    return ((long) write << PLACE_BITS | firstPlace) << PLACE_BITS | (endPlace - firstPlace);
  }

  int parts() {
    return regions.length;
  }

  /** The region's part, or a negative number if there is none. */
  int partOf(int region) {
    return Arrays.binarySearch(regions, region);
  }

  int region(int part) {
    return regions[part];
  }

  int bytes(int part) {
    return bytes[part];
  }

  /** Whether the part is neither acknowledged nor abandoned. */
  boolean isOpen(int part) {
    return bytes[part] != CLOSED;
  }

  int openParts() {
    return openParts;
  }

  boolean isDone() {
    return openParts == 0;
  }

  int firstRun(int part) {
    return firstRuns[part];
  }

  int endRun(int part) {
    return firstRuns[part + 1];
  }

  int rowCount(int part) {
    int rows = 0;
    for (int run = firstRun(part); run < endRun(part); run++) {
      rows += length(run);
    }
    return rows;
  }

  /** The key of a part's row. */
  Slice key(int part, int row) {
    int run = firstRun(part);
    int skip = row;
    for (; skip >= length(run); run++) {
      skip -= length(run);
    }
    return rows(run).rows().key(rows(run).row(firstPlace(run) + skip));
  }

  /** The request that a run is of. */
  PackedRows rows(int run) {
    return write(run).packed;
  }

  int firstPlace(int run) {
    return (int) (runs[run] >>> PLACE_BITS) & PLACE_MASK;
  }

  int endPlace(int run) {
    return firstPlace(run) + length(run);
  }

  /** Reads what closing some parts will, and returns a sum that the caller must keep. */
  long warm(int[] parts, int count) {
    long sum = 0;
    for (int index = 0; index < count; index++) {
      sum += regions[parts[index]] + bytes[parts[index]] + firstRuns[parts[index]];
    }
    for (int index = 0; index < count; index++) {
      sum += runs[firstRuns[parts[index]]];
    }
    return sum;
  }

  /**
   * Ends a part, and reports each write that then has no open row.
   *
   * @param doubt why the part is abandoned; null if it is acknowledged
   */
  void close(int part, @Nullable String doubt, Consumer<Write> onEnd) {
    Invariant.check(isOpen(part), "a part is closed once");
    bytes[part] = CLOSED;
    openParts--;
    for (int run = firstRun(part); run < endRun(part); run++) {
      Write write = write(run);
      if (doubt != null) {
        write.doubt = doubt;
      }
      write.openRows -= length(run);
      if (write.openRows == 0) {
        writes[writeIndex(run)] = null;
        onEnd.accept(write);
      }
    }
  }

  /**
   * Drops the closed parts and their rows if they are most, so that a slow node's backlog holds
   * little more than its own rows. Returns the memory that the writes no longer hold.
   */
  long shrink() {
    if (2 * openParts > parts()) {
      return 0;
    }
    int[] open = IntStream.range(0, parts()).filter(this::isOpen).toArray();
    int[] starts = new int[open.length + 1];
    for (int i = 0; i < open.length; i++) {
      starts[i + 1] = starts[i] + endRun(open[i]) - firstRun(open[i]);
    }
    long[] kept = new long[starts[open.length]];
    for (int i = 0; i < open.length; i++) {
      System.arraycopy(runs, firstRun(open[i]), kept, starts[i], starts[i + 1] - starts[i]);
    }
    runs = kept;
    firstRuns = starts;
    regions = Arrays.stream(open).map(this::region).toArray();
    bytes = Arrays.stream(open).map(this::bytes).toArray();
    return shrinkWrites();
  }

  private long shrinkWrites() {
    // For each write that has mostly closed rows, the places of its open ones.
    int[][] places = new int[writes.length][];
    int[] counts = new int[writes.length];
    for (int run = 0; run < firstRuns[parts()]; run++) {
      Write write = write(run);
      if (2 * write.openRows <= write.rows.count()) {
        int index = writeIndex(run);
        if (places[index] == null) {
          places[index] = new int[write.openRows];
        }
        int first = counts[index];
        for (int place = firstPlace(run); place < endPlace(run); place++) {
          places[index][counts[index]++] = place;
        }
        runs[run] = run(index, first, counts[index]);
      }
    }
    long freedBytes = 0;
    for (int index = 0; index < writes.length; index++) {
      if (places[index] != null) {
        freedBytes += Objects.requireNonNull(writes[index]).keepOnly(places[index]);
      }
    }
    return freedBytes;
  }

  /** Replaces the open part of a region that has been split with parts for its children. */
  void divide(int parent, RegionTree tree) {
    Map<Integer, NewPart> parts = new TreeMap<>();
    for (int part = 0; part < parts(); part++) {
      for (int run = firstRun(part); isOpen(part) && run < endRun(part); run++) {
        RoutedRows rows = rows(run).rows();
        for (int place = firstPlace(run); place < endPlace(run); place++) {
          int row = rows(run).row(place);
          int region = part == parent ? tree.regionOf(rows.partition(row)) : region(part);
          parts
              .computeIfAbsent(region, _ -> new NewPart())
              .add(writeIndex(run), place, rows.weight(row));
        }
      }
    }
    openParts = parts.size();
    regions = parts.keySet().stream().mapToInt(Integer::intValue).toArray();
    bytes = parts.values().stream().mapToInt(part -> part.bytes).toArray();
    runs =
        parts.values().stream()
            .flatMap(part -> part.runs.stream())
            .mapToLong(Long::longValue)
            .toArray();
    firstRuns = new int[openParts + 1];
    int next = 0;
    for (NewPart part : parts.values()) {
      firstRuns[next + 1] = firstRuns[next] + part.runs.size();
      next++;
    }
  }

  /** A part that is being gathered row by row. */
  private static final class NewPart {
    final List<Long> runs = new ArrayList<>();
    int bytes;
    private int lastWrite = -1;
    private int firstPlace;
    private int endPlace;

    void add(int write, int place, int weight) {
      bytes += weight;
      if (write == lastWrite && place == endPlace) {
        runs.removeLast();
      } else {
        lastWrite = write;
        firstPlace = place;
      }
      endPlace = place + 1;
      runs.add(run(write, firstPlace, endPlace));
    }
  }

  private int length(int run) {
    return (int) runs[run] & PLACE_MASK;
  }

  private int writeIndex(int run) {
    return (int) (runs[run] >>> (2 * PLACE_BITS));
  }

  private Write write(int run) {
    return Objects.requireNonNull(writes[writeIndex(run)]);
  }
}
