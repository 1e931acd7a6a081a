package io.skerry.gateway;

import io.skerry.rows.RoutedRows;
import java.util.Arrays;

/**
 * One request's rows as a {@link Packer} leaves them: in <i>runs</i> of one region. If the numbers
 * of a run's keys and schemas were known, it is a {@link PackedRun}, and otherwise <i>loose</i>. So
 * the loop works on runs, and reads a row only to spell a text out. Immutable.
 *
 * <p>A row's <i>place</i> is its position in the runs, which keep each region's rows in the order
 * that they were sent.
 */
public final class PackedRows {
  /** The order of rows whose places are their indexes. */
  static final int[] AS_SENT = {};

  // For each run. One more first place ends the last.
  static final int FIRST_PLACE = 0;
  static final int REGION = 1;
  static final int WEIGHT = 2;
  static final int RUN_INTS = 3;

  /** By which its rows were given their regions. */
  final Packer.Routing routing;

  /** See {@link KeyNumbers#version}. */
  final long numbersVersion;

  // See PackedRun.
  final long[] heads;
  final byte[] tails;

  /** Two words for each of the rows' schemas. */
  final long[] schemaHashes;

  private final RoutedRows rows;
  private final int[] rowsByPlace;
  private final int[] runs;

  PackedRows(
      RoutedRows rows,
      Packer.Routing routing,
      long numbersVersion,
      long[] schemaHashes,
      int[] rowsByPlace,
      int[] runs,
      long[] heads,
      byte[] tails) {
    this.rows = rows;
    this.routing = routing;
    this.numbersVersion = numbersVersion;
    this.schemaHashes = schemaHashes;
    this.rowsByPlace = rowsByPlace;
    this.runs = runs;
    this.heads = heads;
    this.tails = tails;
  }

  public RoutedRows rows() {
    return rows;
  }

  /** The heap that it keeps alive, its {@link #rows} included. */
  public long heapBytes() {
    return rows.heapBytes()
        + tails.length
        + (long) Long.BYTES * (schemaHashes.length + heads.length)
        + (long) Integer.BYTES * (rowsByPlace.length + runs.length);
  }

  int runs() {
    return runs.length / RUN_INTS;
  }

  int region(int run) {
    return runs[run * RUN_INTS + REGION];
  }

  /** The sum of its rows' {@link RoutedRows#weight}. */
  int weight(int run) {
    return runs[run * RUN_INTS + WEIGHT];
  }

  boolean isLoose(int run) {
    return PackedRun.isLoose(heads, PackedRun.HEAD_WORDS * run);
  }

  int firstPlace(int run) {
    return runs[run * RUN_INTS + FIRST_PLACE];
  }

  int endPlace(int run) {
    return firstPlace(run + 1);
  }

  /** The index in {@link #rows} of the row at a place. */
  int row(int place) {
    return row(rowsByPlace, place);
  }

  static int row(int[] order, int place) {
    return order.length == 0 ? place : order[place];
  }

  /** A copy of some rows, with no runs. Their new places are their positions in the argument. */
  PackedRows only(int[] places) {
    int[] kept = Arrays.stream(places).map(this::row).sorted().toArray();
    int[] order = Arrays.stream(places).map(at -> Arrays.binarySearch(kept, row(at))).toArray();
    return new PackedRows(
        rows.only(kept),
        routing,
        numbersVersion,
        schemaHashes,
        order,
        new int[0],
        new long[0],
        new byte[0]);
  }
}
