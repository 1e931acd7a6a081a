package io.skerry.gateway;

import io.skerry.control.RegionTree;
import io.skerry.rows.RoutedRows;
import io.skerry.rows.Schema;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Makes a tick's writes into cuts, by a counting sort of their rows. */
final class Cutter {
  /** Once a part is this large, later writes go in the next cut. A write is never split. */
  private static final int FULL_PART_BYTES = 1 << 20;

  private final RegionTree tree;

  /** The regions that the cut in hand touches. The two arrays are zero for all others. */
  private final BitSet touched = new BitSet();

  private int[] rowsOfRegion = {};
  private int[] bytesOfRegion = {};
  private final Map<Schema, Integer> schemaPlaces = new LinkedHashMap<>();
  private long lastNumber;

  Cutter(RegionTree tree) {
    this.tree = tree;
  }

  void resize(int regions) {
    rowsOfRegion = new int[regions];
    bytesOfRegion = new int[regions];
  }

  /** Returns the cuts in the order in which they must be sent. There is nearly always one. */
  List<Cut> cut(List<Write> writes, long nowNanos) {
    List<Cut> cuts = new ArrayList<>(1);
    int first = 0;
    for (int end = 1; end <= writes.size(); end++) {
      if (count(writes.get(end - 1).rows) >= FULL_PART_BYTES || end == writes.size()) {
        cuts.add(sort(writes.subList(first, end).toArray(new Write[0]), nowNanos));
        first = end;
      }
    }
    return cuts;
  }

  /** Returns the size of the largest part that the rows join. */
  private int count(RoutedRows rows) {
    int largest = 0;
    for (int row = 0; row < rows.count(); row++) {
      int region = tree.regionOf(rows.partition(row));
      if (rowsOfRegion[region]++ == 0) {
        touched.set(region);
      }
      bytesOfRegion[region] += rows.weight(row);
      largest = Math.max(largest, bytesOfRegion[region]);
    }
    return largest;
  }

  private Cut sort(Write[] writes, long nowNanos) {
    int parts = touched.cardinality();
    int[] regions = new int[parts];
    int[] firstRows = new int[parts + 1];
    int[] bytes = new int[parts];
    for (int part = 0, region = -1; part < parts; part++) {
      region = touched.nextSetBit(region + 1);
      regions[part] = region;
      bytes[part] = bytesOfRegion[region];
      firstRows[part + 1] = firstRows[part] + rowsOfRegion[region];
      // From here on, the place of the region's next row.
      rowsOfRegion[region] = firstRows[part];
    }
    int[] sorted = new int[firstRows[parts] * Cut.ROW_INTS];
    for (int write = 0; write < writes.length; write++) {
      place(write, writes[write].rows, sorted);
    }

    Schema[] schemas = schemaPlaces.keySet().toArray(new Schema[0]);
    schemaPlaces.clear();
    touched.clear();
    for (int region : regions) {
      rowsOfRegion[region] = 0;
      bytesOfRegion[region] = 0;
    }
    return new Cut(++lastNumber, nowNanos, writes, schemas, sorted, regions, firstRows, bytes);
  }

  private void place(int write, RoutedRows rows, int[] sorted) {
    int[] schemas = new int[rows.schemas().length];
    for (int index = 0; index < schemas.length; index++) {
      schemas[index] =
          schemaPlaces.computeIfAbsent(rows.schemas()[index], _ -> schemaPlaces.size());
    }
    for (int row = 0; row < rows.count(); row++) {
      int at = Cut.ROW_INTS * rowsOfRegion[tree.regionOf(rows.partition(row))]++;
      sorted[at + Cut.WRITE] = write;
      sorted[at + Cut.INDEX] = row;
      sorted[at + Cut.SCHEMA] = schemas[rows.schemaIndexes()[row]];
    }
  }
}
