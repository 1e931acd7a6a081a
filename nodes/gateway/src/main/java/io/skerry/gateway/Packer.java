package io.skerry.gateway;

import static io.skerry.gateway.PackedRows.RUN_INTS;
import static io.skerry.gateway.PackedRun.HEAD_WORDS;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;
import io.skerry.control.RegionTree;
import io.skerry.rows.NumberCache;
import io.skerry.rows.NumberedRows;
import io.skerry.rows.RoutedRows;
import io.skerry.rows.Searches;
import java.util.Arrays;
import java.util.function.Supplier;

/**
 * Routes, numbers and packs requests, on the thread that has parsed them. Each thread needs its
 * own.
 *
 * <p>It decides nothing and changes nothing that is shared, so a request that is then refused has
 * left no trace. What it reads may be out of date by the tick, and the loop checks for that.
 */
public final class Packer {
  /**
   * What chooses a row's region. Rows are routed again if it changes before they are admitted.
   *
   * @param tree a {@link RegionTree#snapshot}
   * @param spreads whether rows without partition labels had begun to spread
   */
  record Routing(RegionTree tree, boolean spreads) {}

  /** Rows are grouped by region if that leaves the loop so many times fewer runs. */
  private static final int GROUPING_GAIN_MIN = 4;

  private static final int KEPT_ROWS = 1 << 16;
  private static final int KEPT_BYTES = 2 << 20;

  private final Supplier<Routing> routing;
  private final KeyNumbers numbers;

  // By row.
  private int[] regions = {};
  private long[] rowNumbers = {};

  private final Searches keys = new Searches();
  private final Searches schemas = new Searches();

  // For each row of a step.
  private final int[] rowStamps = new int[Searches.COUNT_MAX];
  private final int[] schemaSearches = new int[Searches.COUNT_MAX];

  /**
   * For each of the rows' schemas: its last search, counted over all steps, above that's region.
   */
  private long[] lastSearches = {};

  /** By region, its rows in the request in hand. All are zero between requests. */
  private int[] rowsOfRegion = {};

  /** The regions of those rows. */
  private int[] touched = {};

  private ByteWriter tails = new ByteWriter();

  Packer(Supplier<Routing> routing, KeyNumbers numbers) {
    this.routing = routing;
    this.numbers = numbers;
  }

  /** Takes rows that were parsed with the gateway's {@link GatewayNode#partitioner}. */
  public PackedRows pack(RoutedRows rows) {
    // In this order: what is read later is then at least as new as what it is checked by.
    Routing routedBy = routing.get();
    long version = numbers.version();

    int count = rows.count();
    if (Math.max(count, rows.schemas().length) > regions.length) {
      resize(Math.max(count, rows.schemas().length));
    }
    int changes = route(rows, routedBy.tree());
    long[] schemaHashes = hashSchemas(rows);
    Arrays.fill(lastSearches, 0, rows.schemas().length, -1);
    for (int from = 0; from < count; from += Searches.COUNT_MAX) {
      lookUp(rows, schemaHashes, from, Math.min(count, from + Searches.COUNT_MAX));
    }
    int[] order = group(rows, changes);
    int runCount = countRuns(count, order);
    int[] runs = new int[RUN_INTS * runCount + 1];
    long[] heads = new long[HEAD_WORDS * runCount];
    addRuns(rows, order, runs, heads);
    var packed =
        new PackedRows(rows, routedBy, version, schemaHashes, order, runs, heads, tails.toArray());
    if (regions.length > KEPT_ROWS || tails.size() > KEPT_BYTES) {
      resize(0);
      tails = new ByteWriter();
    }
    return packed;
  }

  private void resize(int rows) {
    regions = new int[rows];
    rowNumbers = new long[rows];
    lastSearches = new long[rows];
    touched = new int[rows];
  }

  /** Returns how many rows have another region than the one before. */
  private int route(RoutedRows rows, RegionTree tree) {
    int changes = 0;
    for (int row = 0, last = -1; row < rows.count(); row++) {
      int region = tree.regionOf(rows.partition(row));
      changes += region == last ? 0 : 1;
      regions[row] = region;
      last = region;
    }
    return changes;
  }

  private static long[] hashSchemas(RoutedRows rows) {
    long[] hashes = new long[2 * rows.schemas().length];
    for (int index = 0; index < rows.schemas().length; index++) {
      Slice text = rows.schemas()[index].bytes();
      rows.partitioner()
          .digests()
          .putText(text.array(), text.offset(), text.length(), hashes, 2 * index);
    }
    return hashes;
  }

  /** A row needs no search for a key that its parser found, or a schema just searched for. */
  private void lookUp(RoutedRows rows, long[] schemaHashes, int from, int to) {
    int[] schemaIndexes = rows.schemaIndexes();
    keys.clear();
    schemas.clear();
    for (int row = from; row < to; row++) {
      int region = regions[row];
      int index = schemaIndexes[row];
      long last = lastSearches[index];
      int search = (int) (last >> Integer.SIZE) - from;
      if ((int) last != region || search < 0) {
        search =
            KeyNumbers.searchSchema(
                region, schemaHashes[2 * index], schemaHashes[2 * index + 1], schemas);
        lastSearches[index] = (long) (from + search) << Integer.SIZE | region;
      }
      schemaSearches[row - from] = search;
      if (rows.keyEntry(row) == NumberCache.UNKNOWN) {
        keys.add(rows.keyHashLow(row), rows.keyHashHigh(row));
      }
    }
    int[] stamps = numbers.stamps();
    for (int row = from; row < to; row++) {
      rowStamps[row - from] = stamps[regions[row]];
    }
    numbers.caches().find(keys, schemas);
    for (int row = from, search = 0; row < to; row++) {
      int region = regions[row];
      long key = rows.keyEntry(row);
      key = key != NumberCache.UNKNOWN ? key : keys.entry(search++, rows.partition(row));
      long schema = schemas.entry(schemaSearches[row - from], region);
      rowNumbers[row] = PackedRun.numbers(schema, key, rowStamps[row - from]);
    }
  }

  /** Returns the rows by place, from a counting sort, or else {@link PackedRows#AS_SENT}. */
  private int[] group(RoutedRows rows, int changes) {
    if (changes < GROUPING_GAIN_MIN) {
      return PackedRows.AS_SENT;
    }
    if (rowsOfRegion.length < numbers.regions()) {
      rowsOfRegion = new int[numbers.regions()];
    }
    int count = rows.count();
    int batchesMax = changes / GROUPING_GAIN_MIN;
    int batches = 0;
    for (int row = 0; row < count && batches <= batchesMax; row++) {
      touched[batches] = regions[row];
      batches += rowsOfRegion[regions[row]]++ == 0 ? 1 : 0;
    }
    int[] order = batches <= batchesMax ? sort(count, batches) : PackedRows.AS_SENT;
    for (int batch = 0; batch < batches; batch++) {
      rowsOfRegion[touched[batch]] = 0;
    }
    return order;
  }

  private int[] sort(int count, int batches) {
    for (int batch = 0, place = 0; batch < batches; batch++) {
      int size = rowsOfRegion[touched[batch]];
      // From here on, the place of the region's next row.
      rowsOfRegion[touched[batch]] = place;
      place += size;
    }
    int[] order = new int[count];
    for (int row = 0; row < count; row++) {
      order[rowsOfRegion[regions[row]]++] = row;
    }
    return order;
  }

  private int countRuns(int count, int[] order) {
    int runs = Math.min(1, count);
    for (int place = 1; place < count; place++) {
      runs += joins(PackedRows.row(order, place - 1), PackedRows.row(order, place)) ? 0 : 1;
    }
    return runs;
  }

  private void addRuns(RoutedRows rows, int[] order, int[] runs, long[] heads) {
    tails.reset();
    int count = rows.count();
    int run = 0;
    for (int first = 0, end; first < count; first = end, run++) {
      if (order.length == 0) {
        int lone = addLoneRows(rows, first, run, runs, heads);
        first += lone;
        run += lone;
      }
      int row = PackedRows.row(order, first);
      int weight = rows.weight(row);
      for (end = first + 1; end < count && joins(row, PackedRows.row(order, end)); end++) {
        weight += rows.weight(PackedRows.row(order, end));
      }
      putRun(runs, run, first, regions[row], weight);

      int head = HEAD_WORDS * run;
      int valuesBytes = rows.valuesLength(row);
      if (rowNumbers[row] < 0) {
        PackedRun.putLoose(heads, head, rowNumbers[row], tails.size());
        for (int place = first + 1; place < end; place++) {
          tails.writeLong(rowNumbers[PackedRows.row(order, place)]);
        }
      } else if (end == first + 1 && PackedRun.fitsHead(valuesBytes)) {
        PackedRun.putShort(
            heads,
            head,
            rowNumbers[row],
            rows.nanos(row),
            rows.bodies(),
            rows.valuesOffset(row),
            valuesBytes);
      } else {
        PackedRun.putLong(heads, head, rowNumbers[row], rows.nanos(row), tails.size());
        addTail(rows, order, first, end);
      }
    }
    runs[RUN_INTS * run + PackedRows.FIRST_PLACE] = count;
  }

  /**
   * Makes a short run of each row for as long as it can, as with shuffled samples, but never of the
   * last. Returns how many. The loop has no calls, so it keeps its state in registers.
   */
  private int addLoneRows(RoutedRows rows, int first, int firstRun, int[] runs, long[] heads) {
    int[] regions = this.regions;
    long[] numbers = rowNumbers;
    byte[] bodies = rows.bodies();
    int row = first;
    for (int last = rows.count() - 1; row < last; row++) {
      int valuesBytes = rows.valuesLength(row);
      if (regions[row] == regions[row + 1]
          || numbers[row] < 0
          || !PackedRun.fitsHead(valuesBytes)) {
        break;
      }
      int run = firstRun + row - first;
      putRun(runs, run, row, regions[row], rows.weight(row));
      PackedRun.putShort(
          heads,
          HEAD_WORDS * run,
          numbers[row],
          rows.nanos(row),
          bodies,
          rows.valuesOffset(row),
          valuesBytes);
    }
    return row - first;
  }

  private static void putRun(int[] runs, int run, int firstPlace, int region, int weight) {
    runs[RUN_INTS * run + PackedRows.FIRST_PLACE] = firstPlace;
    runs[RUN_INTS * run + PackedRows.REGION] = region;
    runs[RUN_INTS * run + PackedRows.WEIGHT] = weight;
  }

  private boolean joins(int row, int other) {
    return regions[row] == regions[other] && (rowNumbers[row] ^ rowNumbers[other]) >= 0;
  }

  private void addTail(RoutedRows rows, int[] order, int first, int end) {
    int tail = tails.size();
    long lastNanos = 0;
    for (int place = first; place < end; place++) {
      int row = PackedRows.row(order, place);
      int valuesBytes = rows.valuesLength(row);
      long nanos = rows.nanos(row);
      byte[] out = tails.reserve(NumberedRows.HEAD_BYTES_MAX + valuesBytes + Bytes.SHORT_COPY);
      int at =
          place == first
              ? PackedRun.beginTail(out, tail, valuesBytes)
              : PackedRun.putRowHead(
                  out, tails.size(), rowNumbers[row], valuesBytes, nanos - lastNanos);
      tails.setSize(
          Bytes.copyWithSlack(rows.bodies(), rows.valuesOffset(row), out, at, valuesBytes));
      lastNanos = nanos;
    }
    PackedRun.endTail(tails.array(), tail, tails.size(), lastNanos);
  }
}
