package io.skerry.lsm.buffer;

import io.skerry.lsm.coding.Column;
import io.skerry.rows.ValueReader;
import io.skerry.rows.Values;
import org.jspecify.annotations.Nullable;

/**
 * Every field of one stream's rows. A scan goes a metric at a time, so without this a query for all
 * the fields of one device would walk and parse the same rows once for each of them.
 */
final class DecodedRows {
  /** About 1 MiB. Longer streams are read a field at a time. */
  private static final int POINTS_MAX = 128 << 10;

  private final long[] times;

  /** Field after field, as {@link Column} holds them. */
  private final long[] numbers;

  private final byte[] tags;

  private DecodedRows(int rows, int fields) {
    times = new long[rows];
    numbers = new long[rows * fields];
    tags = new byte[rows * fields];
  }

  static int rowsMax(int fields) {
    return POINTS_MAX / fields;
  }

  static long heapBytes(int rows, int fields) {
    return rows * (Long.BYTES + (Long.BYTES + 1L) * fields);
  }

  /** Null if a value is a string. */
  static @Nullable DecodedRows of(FoundRows found, byte[][] pages, int fields) {
    int rows = found.count();
    var decoded = new DecodedRows(rows, fields);
    var reader = new ValueReader();
    for (int row = 0; row < rows; row++) {
      int address = found.address(row);
      byte[] page = pages[RowLog.page(address)];
      decoded.times[row] = RowLog.timestamp(page, RowLog.offset(address));
      reader.reset(page, RowLog.offset(address) + RowLog.HEADER_BYTES);
      for (int at = row; at < decoded.tags.length; at += rows) {
        int tag = reader.next();
        if (tag == Values.STRING) {
          return null;
        }
        decoded.tags[at] = (byte) tag;
        decoded.numbers[at] = reader.number();
      }
    }
    return decoded;
  }

  /** Appends one field's points oldest write first, unless the column would be too heavy. */
  boolean appendTo(Column into, int field, int weightMax) {
    int rows = times.length;
    if (into.weight() > weightMax || rows > weightMax) {
      return false;
    }
    int first = into.extend(rows);
    System.arraycopy(times, 0, into.times(), first, rows);
    System.arraycopy(numbers, field * rows, into.numbers(), first, rows);
    System.arraycopy(tags, field * rows, into.tags(), first, rows);
    return true;
  }
}
