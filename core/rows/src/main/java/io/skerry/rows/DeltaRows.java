package io.skerry.rows;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;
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

  private final ValueReader old = new ValueReader();
  private byte[] source = Slice.EMPTY.array();
  private int head;
  private int headsEnd;
  private int value;
  private int schema;
  private int key;
  private long nanos;
  private boolean changes;

  /** Of the row's values, or of the row's before if they are changes. Negative for one value. */
  private int length;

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
        int from = 0;
        for (int bytes = 0; bytes < partBytes && row.next(); ) {
          from = values.size();
          bytes += Long.BYTES + row.readValues(values);
          part.add(row.schema, row.key, row.nanos, values.array(), from, values.size());
        }
        // The next row may be a change to the last.
        values.reset();
        values.write(values.array(), from, row.length);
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
    head = offset;
    int headBytes = bytes == 0 ? 0 : (int) readHeadNumber();
    headsEnd = head + headBytes;
    value = headsEnd;
    key = 0;
    nanos = 0;
  }

  /** Moves to the next row, if there is one. */
  public boolean next() {
    if (head >= headsEnd) {
      return false;
    }
    long flags = readHeadNumber();
    key += (int) Bytes.unzigzag(flags >>> 3);
    int form = (int) (flags >>> 1) & 3;
    if (form == WIDE_NANOS) {
      nanos += Bytes.unzigzag(Bytes.getLong(source, head));
      head += Long.BYTES;
    } else if (form != NO_STEP) {
      nanos += Bytes.unzigzag(readHeadNumber()) * (form == MILLIS ? NANOS_PER_MILLI : 1);
    }
    changes = (flags & 1) != 0;
    if (!changes) {
      long shape = readHeadNumber();
      schema = (int) (shape >>> 1);
      length = (shape & 1) == 0 ? -1 : (int) readHeadNumber();
    }
    return true;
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
   * for none, with a writer that ends in the values of the row before.
   */
  public int readValues(ByteWriter out) {
    int start = out.size();
    if (changes) {
      readChanges(out);
    } else {
      copy(length < 0 ? Values.headAndPayloadBytes(source[value]) : length, out);
    }
    length = out.size() - start;
    return length;
  }

  private void readChanges(ByteWriter out) {
    int room = Values.MAX_NUMBER_BYTES * length;
    byte[] array = out.reserve(room);
    int start = out.size();
    int at = start;
    for (old.reset(array, start - length); old.position() < start; ) {
      int tag = old.next();
      long word = Values.wordAt(source, value);
      if ((byte) word != 0) {
        value += bytesOf(word);
        at = Values.putNumber(array, at, tag, old.number() + Bytes.unzigzag(numberOf(word)));
      } else {
        out.setSize(at);
        copyValue(out);
        array = out.reserve(room);
        at = out.size();
      }
    }
    out.setSize(at);
  }

  private void copyValue(ByteWriter out) {
    ValueReader whole = new ValueReader();
    whole.reset(source, ++value);
    whole.next();
    copy(whole.position() - value, out);
  }

  private void copy(int bytes, ByteWriter out) {
    byte[] array = out.reserve(bytes + Bytes.SHORT_COPY);
    out.setSize(Bytes.copyWithSlack(source, value, array, out.size(), bytes));
    value += bytes;
  }

  private long readHeadNumber() {
    long word = Values.wordAt(source, head);
    head += bytesOf(word);
    return numberOf(word);
  }

  private static int bytesOf(long word) {
    return Long.numberOfTrailingZeros(word) + 1;
  }

  private static long numberOf(long word) {
    int unused = Long.SIZE - Byte.SIZE * bytesOf(word);
    return word << unused >>> (unused + bytesOf(word));
  }
}
