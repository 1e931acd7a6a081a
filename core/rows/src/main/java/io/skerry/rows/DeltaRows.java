package io.skerry.rows;

import io.skerry.base.Invariant;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;

/**
 * Codes {@link NumberedRows} for the log, each as its difference from the row before. A part
 * depends on no other. Reusable.
 *
 * <pre>
 * row    = head:number step? (schema:number length:number? value* | change*)
 * change = difference:number | 0:u8 value
 * </pre>
 *
 * <p>The lowest bit of {@code head} says that the schema is that of the row before, and then each
 * value is a change to the one in its place there. A difference keeps that value's tag. The next
 * two bits give the form of the step in time, and the rest is the difference in the key's number.
 * The lowest bit of {@code schema} says that the values' length follows. Otherwise there is one
 * value, whose head gives its length. Differences and steps are zigzag.
 *
 * <p>A <i>number</i> has up to 56 bits, in one to eight bytes, low byte first. They begin with a
 * zero bit for each byte after the first, and then a one. So it is read with no branch, unlike a
 * varint, whose lengths here could not be predicted.
 */
public final class DeltaRows {
  private static final int NUMBER_BITS = 56;
  private static final int NO_STEP = 0;
  private static final int MILLIS = 1;
  private static final int NANOS = 2;

  /** Nanoseconds in eight bytes, and not as a number. */
  private static final int WIDE_NANOS = 3;

  private static final long NANOS_PER_MILLI = 1_000_000;

  /** Covers what precedes a row's values in either form, and what writers overwrite past them. */
  private static final int ROW_SLACK_BYTES = 64;

  private byte[] source = Slice.EMPTY.array();
  private int position;

  /** Appends the coded rows and returns true, unless they would take more room than they do. */
  public static boolean encode(Slice rows, ByteWriter out) {
    int start = out.size();
    byte[] plain = rows.array();
    int schema = -1;
    int key = 0;
    long nanos = 0;
    int before = 0;
    int beforeEnd = 0;
    NumberedRows row = new NumberedRows();
    for (row.reset(plain, rows.offset(), rows.length()); row.next(); ) {
      int values = row.valuesOffset();
      int length = row.valuesLength();
      boolean sameSchema = row.schema() == schema;
      byte[] array = out.reserve(ROW_SLACK_BYTES + Long.BYTES * length);
      int at = putHead(array, out.size(), sameSchema, row.key() - key, row.nanos() - nanos);
      if (sameSchema) {
        at = putChanges(plain, before, beforeEnd, values, values + length, array, at);
      } else {
        boolean sized = length == 0 || length != Values.headAndPayloadBytes(plain[values]);
        at = putNumber(array, at, 2L * row.schema() + (sized ? 1 : 0));
        at = sized ? putNumber(array, at, length) : at;
        at = Bytes.copyWithSlack(plain, values, array, at, length);
      }
      if (at - start > rows.length()) {
        out.setSize(start);
        return false;
      }
      out.setSize(at);
      schema = row.schema();
      key = row.key();
      nanos = row.nanos();
      before = values;
      beforeEnd = values + length;
    }
    return true;
  }

  private static int putHead(byte[] array, int at, boolean sameSchema, int keys, long nanos) {
    long millis = nanos / NANOS_PER_MILLI;
    boolean whole = millis * NANOS_PER_MILLI == nanos;
    long step = Bytes.zigzag(whole ? millis : nanos);
    int form =
        step == 0 ? NO_STEP : whole ? MILLIS : step >>> NUMBER_BITS == 0 ? NANOS : WIDE_NANOS;
    int end =
        putNumber(array, at, Bytes.zigzag(keys) << 3 | (long) form << 1 | (sameSchema ? 1 : 0));
    if (form == WIDE_NANOS) {
      Bytes.putLong(array, end, step);
      return end + Long.BYTES;
    }
    return form == NO_STEP ? end : putNumber(array, end, step);
  }

  private static int putChanges(
      byte[] plain, int before, int beforeEnd, int from, int to, byte[] array, int at) {
    ValueReader old = new ValueReader();
    ValueReader value = new ValueReader();
    old.reset(plain, before);
    value.reset(plain, from);
    for (int start = from; start < to; start = value.position()) {
      int tag = value.next();
      boolean alike = old.next() == tag && tag != Values.STRING;
      long difference = Bytes.zigzag(value.number() - old.number());
      if (alike && difference >>> NUMBER_BITS == 0) {
        at = putNumber(array, at, difference);
      } else {
        array[at] = 0;
        at = Bytes.copyWithSlack(plain, start, array, at + 1, value.position() - start);
      }
    }
    Invariant.check(old.position() == beforeEnd, "rows of one schema have as many values");
    return at;
  }

  private static int putNumber(byte[] array, int at, long number) {
    int bytes = Bytes.varLongSize(number);
    Bytes.putLong(array, at, (number << 1 | 1) << (bytes - 1));
    return at + bytes;
  }

  /** Appends the rows that were {@linkplain #encode encoded}. */
  public void decode(Slice coded, ByteWriter out) {
    source = coded.array();
    position = coded.offset();
    int end = position + coded.length();
    long schema = 0;
    long key = 0;
    int values = out.size();
    while (position < end) {
      int changedBytes = Values.MAX_NUMBER_BYTES * (out.size() - values);
      int copiedBytes = Math.min(end - position, Rows.MAX_VALUES_BYTES);
      byte[] array = out.reserve(ROW_SLACK_BYTES + changedBytes + copiedBytes);
      long head = readNumber();
      key += Bytes.unzigzag(head >>> 3);
      long step = readStep((int) (head >>> 1) & 3);
      int stepBytes = (Long.SIZE + 7 - Long.numberOfLeadingZeros(step)) >>> 3;
      boolean sameSchema = (head & 1) != 0;
      schema = sameSchema ? schema : readNumber();
      int lengths = Bytes.putVarLong(array, Bytes.putVarLong(array, out.size(), schema >>> 1), key);
      if (sameSchema) {
        int before = values;
        Bytes.putLong(array, lengths + Integer.BYTES, step);
        values = lengths + Integer.BYTES + stepBytes;
        out.setSize(readChanges(array, before, out.size(), values));
        putWideVarInt(array, lengths, (out.size() - values) << NumberedRows.STEP_BITS | stepBytes);
      } else {
        int length =
            (schema & 1) != 0 ? (int) readNumber() : Values.headAndPayloadBytes(source[position]);
        int at = Bytes.putVarLong(array, lengths, length << NumberedRows.STEP_BITS | stepBytes);
        Bytes.putLong(array, at, step);
        values = at + stepBytes;
        out.setSize(copy(length, array, values));
      }
    }
    source = Slice.EMPTY.array();
  }

  /** Returns zigzag nanoseconds. */
  private long readStep(int form) {
    if (form == WIDE_NANOS) {
      position += Long.BYTES;
      return Bytes.getLong(source, position - Long.BYTES);
    }
    long step = form == NO_STEP ? 0 : readNumber();
    return form == MILLIS ? Bytes.zigzag(Bytes.unzigzag(step) * NANOS_PER_MILLI) : step;
  }

  private int readChanges(byte[] array, int before, int beforeEnd, int at) {
    ValueReader old = new ValueReader();
    for (old.reset(array, before); old.position() < beforeEnd; ) {
      int tag = old.next();
      at =
          source[position] == 0
              ? copyValue(array, at)
              : Values.putNumber(array, at, tag, old.number() + Bytes.unzigzag(readNumber()));
    }
    return at;
  }

  private int copyValue(byte[] array, int at) {
    ValueReader value = new ValueReader();
    value.reset(source, ++position);
    value.next();
    return copy(value.position() - position, array, at);
  }

  private int copy(int length, byte[] array, int at) {
    position += length;
    return Bytes.copyWithSlack(source, position - length, array, at, length);
  }

  private long readNumber() {
    long word = Values.wordAt(source, position);
    int bytes = Long.numberOfTrailingZeros(word) + 1;
    position += bytes;
    int unused = Long.SIZE - Byte.SIZE * bytes;
    return word << unused >>> (unused + bytes);
  }

  /** A varint of four bytes whatever its size, so that what follows can be written first. */
  private static void putWideVarInt(byte[] array, int at, int value) {
    array[at] = (byte) (value | 0x80);
    array[at + 1] = (byte) (value >>> 7 | 0x80);
    array[at + 2] = (byte) (value >>> 14 | 0x80);
    array[at + 3] = (byte) (value >>> 21);
  }
}
