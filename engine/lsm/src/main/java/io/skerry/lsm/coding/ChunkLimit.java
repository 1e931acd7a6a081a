package io.skerry.lsm.coding;

import io.skerry.rows.Values;
import io.skerry.series.ByteKeyTable;

/**
 * Says where a chunk must end. Reads and merges decode chunks whole, so a chunk of long strings has
 * fewer points than others.
 */
public final class ChunkLimit {
  /** A chunk ends with the string that takes its dictionary past this. */
  public static final int TEXT_BYTES = 256 << 10;

  private final ByteKeyTable distinct = new ByteKeyTable();

  /** False if the column has too little text for that to end a chunk. */
  public static boolean mayCut(Column column) {
    return column.text().size() > TEXT_BYTES;
  }

  /** The points in a full chunk that starts at an index. The column may have fewer left. */
  public int pointsFrom(Column column, int from) {
    if (mayCut(column)) {
      distinct.clear();
      int end = Math.min(column.size(), from + Column.CHUNK_POINTS);
      for (int index = from; index < end; index++) {
        if (column.tags()[index] == Values.STRING) {
          column.intern(column.numbers()[index], distinct);
          if (distinct.start(distinct.size()) > TEXT_BYTES) {
            return index + 1 - from;
          }
        }
      }
    }
    return Column.CHUNK_POINTS;
  }
}
