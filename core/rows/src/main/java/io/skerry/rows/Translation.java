package io.skerry.rows;

import static io.skerry.rows.ForeignRows.END;
import static io.skerry.rows.ForeignRows.KEY;
import static io.skerry.rows.ForeignRows.ROW_INTS;
import static io.skerry.rows.ForeignRows.SCHEMA;
import static io.skerry.rows.ForeignRows.VALUES;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/**
 * What another process's {@link Numbering} of a region means in this one's. A row then costs two
 * reads of a small array, where its text would cost two hashes and two look-ups in a large table.
 */
public final class Translation {
  private static final int FIXED_BYTES = 48;

  private final long id;
  private int[] numbers = new int[4];
  private int count;

  /** The id tells the other's numbering from its earlier and later ones. */
  public Translation(long id) {
    this.id = id;
  }

  /** Whether it is of this numbering, and has had exactly so many of its texts. */
  public boolean isAt(long numbering, int texts) {
    return id == numbering && count == texts;
  }

  /** How many texts it has had. */
  public int count() {
    return count;
  }

  public long heapBytes() {
    return FIXED_BYTES + (long) Integer.BYTES * numbers.length;
  }

  /** Pulls the start of the array into the processor's cache. See {@link #warm}. */
  public int touch() {
    return numbers.length;
  }

  /**
   * Pulls into the processor's cache what writing some rows will look up.
   *
   * @return a sum of what was read, which the caller must keep so that the reads are not dropped
   */
  public int warm(ForeignRows rows, int from, int to) {
    int sum = 0;
    int last = numbers.length - 1;
    for (int at = from * ROW_INTS; at < to * ROW_INTS; at += ROW_INTS) {
      // A text that the part itself defines has no place yet.
      sum +=
          numbers[Math.min(last, rows.rows[at + KEY])]
              + numbers[Math.min(last, rows.rows[at + SCHEMA])];
    }
    return sum;
  }

  /** Takes the other's next texts, and writes those that are new to {@code own} as definitions. */
  public void define(ForeignRows rows, int from, int to, Numbering own, ByteWriter definitions) {
    if (count + to - from > numbers.length) {
      numbers = Arrays.copyOf(numbers, count + Math.max(to - from, 4 + count / 2));
    }
    for (int text = from; text < to; text++) {
      numbers[count++] = own.number(rows.texts, text, definitions);
    }
  }

  /** This process's numbers have changed. */
  public void renumber(IntUnaryOperator change) {
    for (int text = 0; text < count; text++) {
      numbers[text] = change.applyAsInt(numbers[text]);
    }
  }

  /** Writes a part's rows with this process's numbers. */
  public void write(ForeignRows rows, int from, int to, DeltaRowsWriter out) {
    int[] ints = rows.rows;
    for (int row = from, at = from * ROW_INTS; row < to; row++, at += ROW_INTS) {
      out.add(
          numbers[ints[at + SCHEMA]],
          numbers[ints[at + KEY]],
          rows.nanos[row],
          rows.array,
          ints[at + VALUES],
          ints[at + END]);
    }
  }

  /** The same, as {@link NumberedRows}. */
  public void write(ForeignRows rows, int from, int to, ByteWriter out) {
    int[] ints = rows.rows;
    for (int row = from, at = from * ROW_INTS; row < to; row++, at += ROW_INTS) {
      int length = ints[at + END] - ints[at + VALUES];
      long step = rows.nanos[row] - (row == from ? 0 : rows.nanos[row - 1]);
      byte[] array = out.reserve(NumberedRows.HEAD_BYTES_MAX + length + Bytes.SHORT_COPY);
      int schema = numbers[ints[at + SCHEMA]];
      int values =
          NumberedRows.putHead(array, out.size(), schema, numbers[ints[at + KEY]], length, step);
      out.setSize(Bytes.copyWithSlack(rows.array, ints[at + VALUES], array, values, length));
    }
  }
}
