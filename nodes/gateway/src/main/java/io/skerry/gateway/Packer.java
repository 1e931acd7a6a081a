package io.skerry.gateway;

import static io.skerry.gateway.PackedRows.LOOSE;
import static io.skerry.gateway.PackedRows.RUN_INTS;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;
import io.skerry.control.RegionTree;
import io.skerry.rows.NumberSlots;
import io.skerry.rows.NumberedRows;
import io.skerry.rows.RoutedRows;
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

  /** The cache misses of so many look-ups overlap. What they fetch fits the first-level cache. */
  private static final int ROWS_PER_STEP = 128;

  private static final int KEPT_ROWS = 1 << 16;
  private static final int KEPT_BYTES = 2 << 20;

  private final Supplier<Routing> routing;
  private final KeyNumbers numbers;

  /** By region, its batch in the request in hand. It counts only if that batch names it back. */
  private int[] batchOfRegion = {};

  private int[] regionOfBatch = {};
  private int[] nextPlaceOfBatch = {};
  private int[] batchOfRow = {};
  private int[] regionOfPlace = {};

  private int[] runs = {0};
  private int runInts;
  private ByteWriter bytes = new ByteWriter();
  private long lastNanos;

  /** Keeps the reads that warm the cache from being dropped. */
  @SuppressWarnings("UnusedVariable")
  private long warmed;

  Packer(Supplier<Routing> routing, KeyNumbers numbers) {
    this.routing = routing;
    this.numbers = numbers;
  }

  /** Takes rows that were parsed with the gateway's {@link GatewayNode#partitioner}. */
  public PackedRows pack(RoutedRows rows) {
    // In this order: what is read later is then at least as new as what it is checked by.
    Routing routedBy = routing.get();
    long lastCut = numbers.lastCut();
    long[][] tables = numbers.tables();

    int count = rows.count();
    if (count > batchOfRow.length) {
      resize(count);
    }
    if (tables.length > batchOfRegion.length) {
      batchOfRegion = new int[tables.length];
    }
    int[] order = group(rows, routedBy.tree());
    long[] schemaHashes = hashSchemas(rows);
    runInts = 0;
    bytes.reset();
    for (int from = 0; from < count; from += ROWS_PER_STEP) {
      int to = Math.min(count, from + ROWS_PER_STEP);
      warm(rows, order, schemaHashes, tables, from, to);
      addRows(rows, order, schemaHashes, tables, from, to);
    }
    runs[runInts + PackedRows.FIRST_PLACE] = count;
    int[] ownRuns = Arrays.copyOf(runs, runInts + 1);
    var packed =
        new PackedRows(rows, routedBy, lastCut, schemaHashes, order, ownRuns, bytes.toArray());
    if (count > KEPT_ROWS || bytes.size() > KEPT_BYTES) {
      resize(0);
      bytes = new ByteWriter();
    }
    return packed;
  }

  private void resize(int rows) {
    regionOfBatch = new int[rows];
    nextPlaceOfBatch = new int[rows];
    batchOfRow = new int[rows];
    regionOfPlace = new int[rows];
    runs = new int[rows * RUN_INTS + 1];
  }

  /** Returns the rows by place, from a counting sort. */
  private int[] group(RoutedRows rows, RegionTree tree) {
    int count = rows.count();
    int batches = 0;
    for (int row = 0; row < count; row++) {
      int region = tree.regionOf(rows.partition(row));
      int batch = batchOfRegion[region];
      if (batch >= batches || regionOfBatch[batch] != region) {
        batch = batches++;
        batchOfRegion[region] = batch;
        regionOfBatch[batch] = region;
        nextPlaceOfBatch[batch] = 0;
      }
      batchOfRow[row] = batch;
      nextPlaceOfBatch[batch]++;
    }
    for (int batch = 0, place = 0; batch < batches; batch++) {
      int size = nextPlaceOfBatch[batch];
      nextPlaceOfBatch[batch] = place;
      place += size;
    }
    int[] order = new int[count];
    for (int row = 0; row < count; row++) {
      int place = nextPlaceOfBatch[batchOfRow[row]]++;
      order[place] = row;
      regionOfPlace[place] = regionOfBatch[batchOfRow[row]];
    }
    return order;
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

  /** Each loop follows one more pointer for every row, so that their cache misses overlap. */
  private void warm(
      RoutedRows rows, int[] order, long[] schemaHashes, long[][] tables, int from, int to) {
    long sum = 0;
    for (int place = from; place < to; place++) {
      sum += tables[regionOfPlace[place]].length;
    }
    int[] schemaIndexes = rows.schemaIndexes();
    for (int place = from; place < to; place++) {
      long[] table = tables[regionOfPlace[place]];
      sum += NumberSlots.touch(table, rows.keyHashLow(order[place]));
      sum += NumberSlots.touch(table, schemaHashes[2 * schemaIndexes[order[place]]]);
    }
    warmed = sum;
  }

  private void addRows(
      RoutedRows rows, int[] order, long[] schemaHashes, long[][] tables, int from, int to) {
    int[] schemaIndexes = rows.schemaIndexes();
    for (int place = from; place < to; place++) {
      int row = order[place];
      long[] table = tables[regionOfPlace[place]];
      int hash = 2 * schemaIndexes[row];
      int schema = NumberSlots.find(table, schemaHashes[hash], schemaHashes[hash + 1]);
      int key = NumberSlots.find(table, rows.keyHashLow(row), rows.keyHashHigh(row));
      boolean known = (schema | key) >= 0;
      int run = runFor(place, known);
      runs[run + PackedRows.WEIGHT] += rows.weight(row);
      if (known) {
        packRow(rows, row, runs[run + PackedRows.OFFSET], schema, key);
      }
    }
  }

  /** Where in {@link #runs} a row's run is: the last one if the row can join it, or a new one. */
  private int runFor(int place, boolean packed) {
    int region = regionOfPlace[place];
    int run = runInts - RUN_INTS;
    if (run < 0
        || runs[run + PackedRows.REGION] != region
        || (runs[run + PackedRows.OFFSET] != LOOSE) != packed) {
      run = runInts;
      runInts += RUN_INTS;
      runs[run + PackedRows.FIRST_PLACE] = place;
      runs[run + PackedRows.REGION] = region;
      runs[run + PackedRows.WEIGHT] = 0;
      runs[run + PackedRows.OFFSET] = packed ? bytes.size() : LOOSE;
    }
    return run;
  }

  private void packRow(RoutedRows rows, int row, int runOffset, int schema, int key) {
    int valuesBytes = rows.valuesLength(row);
    long nanos = rows.nanos(row);
    byte[] out = bytes.reserve(PackedRun.HEADER_BYTES + valuesBytes + Bytes.SHORT_COPY);
    int at = bytes.size();
    at =
        at == runOffset
            ? PackedRun.begin(out, at, schema, key, valuesBytes, nanos)
            : NumberedRows.putHead(out, at, schema, key, valuesBytes, nanos - lastNanos);
    at = Bytes.copyWithSlack(rows.bodies(), rows.valuesOffset(row), out, at, valuesBytes);
    PackedRun.extend(out, runOffset, at, nanos);
    bytes.setSize(at);
    lastNanos = nanos;
  }
}
