package io.skerry.rows;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;
import java.util.Arrays;
import java.util.Iterator;
import java.util.function.IntPredicate;

/**
 * A reusable cursor over a part's rows as the log and a write buffer take them: numbered, and each
 * as its difference from the row before. A {@link DeltaRowsWriter} writes them.
 *
 * <pre>
 * rows   = headBytes:number head* (value* | change*)*
 * head   = flags:number step? (schema:number length:number?)?
 * change = difference:number | 0:u8 value
 * </pre>
 *
 * <p>The lowest bit of {@code flags} says that the schema is that of the row before, and then each
 * value is a change to the one in its place there. A difference keeps that value's tag. The next
 * two bits say whether the step in time is absent, in milliseconds, in nanoseconds, or eight bytes.
 * The rest is the difference in the key's number. The lowest bit of {@code schema} says that the
 * values' length follows. Otherwise there is one value, whose head gives its length. Differences
 * and steps are zigzag. No rows take no bytes.
 *
 * <p>A <i>number</i> has up to 56 bits, in one to eight bytes, low byte first. They begin with a
 * zero bit for each byte after the first, and then a one. So it is read with no branch, unlike a
 * varint, whose lengths here could not be predicted.
 */
public final class DeltaRows {
  static final int NO_STEP = 0;
  static final int MILLIS = 1;
  static final int NANOS = 2;

  /** Nanoseconds in eight bytes, and not as a number. */
  static final int WIDE_NANOS = 3;

  static final long NANOS_PER_MILLI = 1_000_000;

  /** By the form of a step. */
  private static final long[] UNITS = {0, NANOS_PER_MILLI, 1, 1};

  private static final byte[] NO_TAGS = {};
  private static final long[] NO_NUMBERS = {};
  private static final int UNREAD = -1;

  private final ValueReader whole = new ValueReader();
  private byte[] source = Slice.EMPTY.array();
  private int head;
  private int headsEnd;
  private int value;
  private int schema;
  private int key;
  private long nanos;
  private boolean changes;

  /** Of the values of a row that has them whole. Negative for one value. */
  private int length;

  /** Where the last such row's values start. */
  private int wholeStart;

  /** The values of the row before, which are read only once a row changes them. */
  private byte[] tags = NO_TAGS;

  private long[] numbers = NO_NUMBERS;
  private int valueCount;

  /** A copy of the rows whose schema and key both have a number that passes the test. */
  public static Slice filter(Slice rows, IntPredicate test) {
    DeltaRows row = new DeltaRows();
    DeltaRowsWriter kept = new DeltaRowsWriter();
    ByteWriter values = new ByteWriter();
    for (row.reset(rows.array(), rows.offset(), rows.length()); row.next(); ) {
      int from = values.size();
      row.readValues(values);
      if (test.test(row.schema) && test.test(row.key)) {
        kept.add(row.schema, row.key, row.nanos, values.array(), from, values.size());
      }
    }
    return kept.finish();
  }

  /** The rows in their order, as parts that take about so many bytes once they are read. */
  public static Iterator<Slice> split(Slice rows, int partBytes) {
    DeltaRows row = new DeltaRows();
    row.reset(rows.array(), rows.offset(), rows.length());
    DeltaRowsWriter part = new DeltaRowsWriter();
    ByteWriter values = new ByteWriter();
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return row.head < row.headsEnd;
      }

      @Override
      public Slice next() {
        values.reset();
        for (int bytes = 0; bytes < partBytes && row.next(); ) {
          int from = values.size();
          bytes += Long.BYTES + row.readValues(values);
          part.add(row.schema, row.key, row.nanos, values.array(), from, values.size());
        }
        return part.finish();
      }
    };
  }

  /** Whether every number in the rows is below a count. */
  public static boolean areBelow(Slice rows, int count) {
    DeltaRows row = new DeltaRows();
    for (row.reset(rows.array(), rows.offset(), rows.length()); row.next(); ) {
      if (row.schema >= count || row.key >= count) {
        return false;
      }
    }
    return true;
  }

  public void reset(byte[] array, int offset, int bytes) {
    source = array;
    moveTo(offset, bytes);
  }

  /** Moves to before another part of the same array. */
  public void moveTo(int offset, int bytes) {
    long word = bytes == 0 ? 1 : Values.wordAt(source, offset);
    head = offset + bytesOf(word);
    headsEnd = head + (int) numberOf(word);
    value = headsEnd;
    key = 0;
    nanos = 0;
  }

  /** Moves to the next row, if there is one. */
  public boolean next() {
    int at = head;
    if (at >= headsEnd) {
      return false;
    }
    long word = Values.wordAt(source, at);
    long flags = numberOf(word);
    at += bytesOf(word);
    key += (int) Bytes.unzigzag(flags >>> 3);
    int form = (int) (flags >>> 1) & 3;
    word = Values.wordAt(source, at);
    if (form == WIDE_NANOS) {
      nanos += Bytes.unzigzag(word);
      at += Long.BYTES;
    } else {
      // Whether there is a step could not be predicted.
      nanos += Bytes.unzigzag(numberOf(word)) * UNITS[form];
      at += bytesOf(word) & (-form >> 31);
    }
    changes = (flags & 1) != 0;
    head = changes ? at : readShape(at);
    return true;
  }

  private int readShape(int from) {
    long word = Values.wordAt(source, from);
    long shape = numberOf(word);
    int at = from + bytesOf(word);
    schema = (int) (shape >>> 1);
    if ((shape & 1) == 0) {
      length = -1;
      return at;
    }
    word = Values.wordAt(source, at);
    length = (int) numberOf(word);
    return at + bytesOf(word);
  }

  public int schema() {
    return schema;
  }

  public int key() {
    return key;
  }

  public long nanos() {
    return nanos;
  }

  /**
   * Appends the row's {@link Values}, and returns their length. Call it for every row of a part or
   * for none.
   */
  public int readValues(ByteWriter out) {
    if (changes) {
      return readChanges(out);
    }
    int bytes = length < 0 ? Values.headAndPayloadBytes(source[value]) : length;
    wholeStart = value;
    valueCount = UNREAD;
    copy(value, bytes, out);
    value += bytes;
    return bytes;
  }

  private int readChanges(ByteWriter out) {
    if (valueCount == UNREAD) {
      readWholeRow();
    }
    int start = out.size();
    for (int index = addDifferences(0, out);
        index < valueCount;
        index = addDifferences(index + 1, out)) {
      whole.reset(source, value + 1);
      tags[index] = (byte) whole.next();
      numbers[index] = whole.number();
      copy(value + 1, whole.position() - value - 1, out);
      value = whole.position();
    }
    return out.size() - start;
  }

  /** Appends the values from an index on, and returns that of the first which is no difference. */
  private int addDifferences(int first, ByteWriter out) {
    int count = valueCount;
    byte[] array = out.reserve(Values.MAX_NUMBER_BYTES * (count - first));
    int at = out.size();
    int from = value;
    int index = first;
    for (; index < count && source[from] != 0; index++) {
      long word = Values.wordAt(source, from);
      from += bytesOf(word);
      numbers[index] += Bytes.unzigzag(numberOf(word));
      at = Values.putNumber(array, at, tags[index], numbers[index]);
    }
    out.setSize(at);
    value = from;
    return index;
  }

  private void readWholeRow() {
    int count = 0;
    for (whole.reset(source, wholeStart); whole.position() < value; count++) {
      if (count == tags.length) {
        tags = Arrays.copyOf(tags, 2 * count + Long.BYTES);
        numbers = Arrays.copyOf(numbers, tags.length);
      }
      tags[count] = (byte) whole.next();
      numbers[count] = whole.number();
    }
    valueCount = count;
  }

  private void copy(int from, int bytes, ByteWriter out) {
    byte[] array = out.reserve(bytes + Bytes.SHORT_COPY);
    out.setSize(Bytes.copyWithSlack(source, from, array, out.size(), bytes));
  }

  private static int bytesOf(long word) {
    return Long.numberOfTrailingZeros(word) + 1;
  }

  private static long numberOf(long word) {
    int bytes = bytesOf(word);
    return (word >>> bytes) & ~(-1L << (7 * bytes));
  }
}
