package io.skerry.gateway;

import io.skerry.rows.RoutedRows;
import java.util.Arrays;

/**
 * One request's rows as a {@link Packer} leaves them: grouped by region, in <i>runs</i>. If the
 * numbers of a run's keys and schemas were known, it is already in the form of a frame's rows. So
 * the loop works on runs, and reads a row only to give a number. Immutable.
 *
 * <p>A row's <i>place</i> is its position in the grouped order, which keeps each region's rows in
 * the order that they were sent.
 */
public final class PackedRows {
  /** The offset of a run that is not packed. */
  static final int LOOSE = -1;

  // For each run. One more first place ends the last.
  static final int FIRST_PLACE = 0;
  static final int REGION = 1;
  static final int WEIGHT = 2;
  static final int OFFSET = 3;
  static final int RUN_INTS = 4;

  /** By which its rows were given their regions. */
  final Packer.Routing routing;

  /** See {@link KeyNumbers#lastCut}. */
  final long lookedUpAfterCut;

  /** The packed runs, each a {@link PackedRun}. */
  final byte[] bytes;

  /** Two words for each of the rows' schemas. */
  final long[] schemaHashes;

  private final RoutedRows rows;
  private final int[] rowsByPlace;
  private final int[] runs;

  PackedRows(
      RoutedRows rows,
      Packer.Routing routing,
      long lookedUpAfterCut,
      long[] schemaHashes,
      int[] rowsByPlace,
      int[] runs,
      byte[] bytes) {
    this.rows = rows;
    this.routing = routing;
    this.lookedUpAfterCut = lookedUpAfterCut;
    this.schemaHashes = schemaHashes;
    this.rowsByPlace = rowsByPlace;
    this.runs = runs;
    this.bytes = bytes;
  }

  public RoutedRows rows() {
    return rows;
  }

  /** The heap that it keeps alive, its {@link #rows} included. */
  public long heapBytes() {
    return rows.heapBytes()
        + bytes.length
        + (long) Long.BYTES * schemaHashes.length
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

  /** Where the run is in {@link #bytes}, or {@link #LOOSE}. */
  int offset(int run) {
    return runs[run * RUN_INTS + OFFSET];
  }

  int firstPlace(int run) {
    return runs[run * RUN_INTS + FIRST_PLACE];
  }

  int endPlace(int run) {
    return firstPlace(run + 1);
  }

  /** The index in {@link #rows} of the row at a place. */
  int row(int place) {
    return rowsByPlace[place];
  }

  /** A copy of some rows, with no runs. Their new places are their positions in the argument. */
  PackedRows only(int[] places) {
    int[] kept = Arrays.stream(places).map(this::row).sorted().toArray();
    int[] order = Arrays.stream(places).map(at -> Arrays.binarySearch(kept, row(at))).toArray();
    return new PackedRows(
        rows.only(kept), routing, lookedUpAfterCut, schemaHashes, order, new int[0], new byte[0]);
  }
}
