package io.skerry.gateway;

import io.skerry.base.Invariant;
import io.skerry.control.RegionTree;
import io.skerry.rows.Digests;
import io.skerry.rows.HashedRows;
import io.skerry.rows.RoutedRows;
import io.skerry.rows.Schema;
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
 * Writes that are sent together, with their rows sorted into one part for each region. It holds no
 * bytes of its own: a part is encoded from its writes at each sending.
 */
final class Cut {
  // A row is its write's place in this cut, its index there, and its schema's place.
  static final int WRITE = 0;
  static final int INDEX = 1;
  static final int SCHEMA = 2;
  static final int ROW_INTS = 3;

  private static final int CLOSED = 0;
  private static final int CACHE_LINE_BYTES = 64;

  final long number;
  final long nanos;
  final Schema[] schemas;

  /** A write is cleared once it ends, so that a stuck part keeps only its own writes alive. */
  private final @Nullable Write[] writes;

  /** Part by part, and in the order of arrival within each. */
  private int[] rows;

  // For each part, in the order of the regions. One more row ends the last.
  private int[] regions;
  private int[] firstRows;
  private int[] bytes;
  private int openParts;

  /** Each part's {@code bytes} are the sum of its rows' {@link RoutedRows#weight}. */
  Cut(
      long number,
      long nanos,
      Write[] writes,
      Schema[] schemas,
      int[] rows,
      int[] regions,
      int[] firstRows,
      int[] bytes) {
    this.number = number;
    this.nanos = nanos;
    this.writes = writes;
    this.schemas = schemas;
    this.rows = rows;
    this.regions = regions;
    this.firstRows = firstRows;
    this.bytes = bytes;
    openParts = regions.length;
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

  boolean isDone() {
    return openParts == 0;
  }

  int firstRow(int part) {
    return firstRows[part];
  }

  int endRow(int part) {
    return firstRows[part + 1];
  }

  /** The array that holds a row's body. */
  byte[] array(int row) {
    return write(row).rows.bodies();
  }

  /** Whether its rows are {@link RoutedRows#mostlyKeys}. Only until a write has ended. */
  boolean mostlyKeys() {
    long rowBytes = 0;
    long points = 0;
    for (Write write : writes) {
      rowBytes += Objects.requireNonNull(write).rows.bodies().length;
      points += write.rows.points();
    }
    return RoutedRows.mostlyKeys(rowBytes, points);
  }

  /** Adds its schemas and rows in order, to rows that are empty. Only until a write has ended. */
  void addTo(HashedRows out, Digests hasher) {
    long[][] digests = new long[writes.length][];
    int[][] offsets = new int[writes.length][];
    for (int write = 0; write < writes.length; write++) {
      RoutedRows own = Objects.requireNonNull(writes[write]).rows;
      out.addSource(own.bodies());
      offsets[write] = own.offsets();
      digests[write] =
          own.digests().length > 0
              ? own.digests()
              : hasher.of(own.bodies(), own.offsets(), own.count());
    }
    for (Schema schema : schemas) {
      out.addSchema(schema.bytes().array(), schema.bytes().offset(), schema.bytes().length());
    }
    // Other cores wrote the digests. With no branch in this loop, many are fetched at once.
    for (int at = 0; at < rows.length; at += ROW_INTS) {
      int write = rows[at + WRITE];
      int index = rows[at + INDEX];
      out.addRow(rows[at + SCHEMA], write, offsets[write][index], digests[write], index);
    }
  }

  /** Other cores wrote the rows. Fetching them in order is quicker than as frames need them. */
  int warm() {
    int sum = 0;
    for (Write write : writes) {
      byte[] bodies = Objects.requireNonNull(write).rows.bodies();
      for (int at = 0; at < bodies.length; at += CACHE_LINE_BYTES) {
        sum += bodies[at];
      }
    }
    return sum;
  }

  int body(int row) {
    return write(row).rows.offsets()[indexInWrite(row)];
  }

  int schema(int row) {
    return rows[row * ROW_INTS + SCHEMA];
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
    for (int row = firstRow(part); row < endRow(part); row++) {
      Write write = write(row);
      if (doubt != null) {
        write.doubt = doubt;
      }
      if (--write.openRows == 0) {
        writes[rows[row * ROW_INTS + WRITE]] = null;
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
      starts[i + 1] = starts[i] + endRow(open[i]) - firstRow(open[i]);
    }
    int[] kept = new int[starts[open.length] * ROW_INTS];
    for (int i = 0; i < open.length; i++) {
      int ints = (starts[i + 1] - starts[i]) * ROW_INTS;
      System.arraycopy(rows, firstRow(open[i]) * ROW_INTS, kept, starts[i] * ROW_INTS, ints);
    }
    rows = kept;
    firstRows = starts;
    regions = Arrays.stream(open).map(this::region).toArray();
    bytes = Arrays.stream(open).map(this::bytes).toArray();
    return shrinkWrites();
  }

  private long shrinkWrites() {
    // For each write that has mostly closed rows: its open ones, and where this cut has them.
    int[][] places = new int[writes.length][];
    for (int row = 0; row < firstRows[parts()]; row++) {
      Write write = write(row);
      if (2 * write.openRows <= write.rows.count()) {
        int place = rows[row * ROW_INTS + WRITE];
        if (places[place] == null) {
          places[place] = new int[write.rows.count()];
        }
        places[place][indexInWrite(row)] = row + 1;
      }
    }
    long freedBytes = 0;
    for (int write = 0; write < writes.length; write++) {
      if (places[write] != null) {
        freedBytes += shrinkWrite(Objects.requireNonNull(writes[write]), places[write]);
      }
    }
    return freedBytes;
  }

  /** Takes, for each of the write's rows, one more than its place in this cut, or 0 if closed. */
  private long shrinkWrite(Write write, int[] places) {
    int[] open = new int[write.openRows];
    for (int index = 0, kept = 0; index < places.length; index++) {
      if (places[index] > 0) {
        rows[(places[index] - 1) * ROW_INTS + INDEX] = kept;
        open[kept++] = index;
      }
    }
    return write.keepOnly(open);
  }

  /** Replaces the open part of a region that has been split with parts for its children. */
  void divide(int parent, RegionTree tree) {
    Map<Integer, List<Integer>> rowsByRegion = new TreeMap<>();
    for (int part = 0; part < parts(); part++) {
      for (int row = firstRow(part); isOpen(part) && row < endRow(part); row++) {
        int region =
            part == parent
                ? tree.regionOf(write(row).rows.partition(indexInWrite(row)))
                : region(part);
        rowsByRegion.computeIfAbsent(region, _ -> new ArrayList<>()).add(row);
      }
    }
    int[] divided = new int[rows.length];
    openParts = rowsByRegion.size();
    regions = rowsByRegion.keySet().stream().mapToInt(Integer::intValue).toArray();
    firstRows = new int[openParts + 1];
    bytes = new int[openParts];
    for (int part = 0, next = 0; part < openParts; firstRows[++part] = next) {
      for (int row : Objects.requireNonNull(rowsByRegion.get(regions[part]))) {
        System.arraycopy(rows, row * ROW_INTS, divided, next++ * ROW_INTS, ROW_INTS);
        bytes[part] += write(row).rows.weight(indexInWrite(row));
      }
    }
    rows = divided;
  }

  private int indexInWrite(int row) {
    return rows[row * ROW_INTS + INDEX];
  }

  private Write write(int row) {
    return Objects.requireNonNull(writes[rows[row * ROW_INTS + WRITE]]);
  }
}
