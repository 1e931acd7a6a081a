package io.skerry.rows;

import static io.skerry.rows.DeltaRows.MILLIS;
import static io.skerry.rows.DeltaRows.NANOS;
import static io.skerry.rows.DeltaRows.NANOS_PER_MILLI;
import static io.skerry.rows.DeltaRows.NO_STEP;
import static io.skerry.rows.DeltaRows.WIDE_NANOS;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;

/** Writes one part after another as {@link DeltaRows}. */
public final class DeltaRowsWriter {
  private static final int NUMBER_BITS = 56;
  private static final int HEAD_BYTES_MAX = 4 * Long.BYTES;
  private static final int KEPT_BYTES = 1 << 20;

  private final ValueReader old = new ValueReader();
  private final ValueReader value = new ValueReader();
  private ByteWriter heads = new ByteWriter();
  private ByteWriter values = new ByteWriter();

  // The row before.
  private int lastSchema = -1;
  private int lastKey;
  private long lastNanos;
  private int lastFrom;
  private int lastTo;

  /** Converts {@link NumberedRows}. */
  public static Slice of(Slice numberedRows) {
    DeltaRowsWriter writer = new DeltaRowsWriter();
    writer.addAll(numberedRows);
    return writer.finish();
  }

  /** Adds {@link NumberedRows}, as all of a part. */
  public void addAll(Slice numberedRows) {
    byte[] array = numberedRows.array();
    NumberedRows row = new NumberedRows();
    for (row.reset(array, numberedRows.offset(), numberedRows.length()); row.next(); ) {
      int from = row.valuesOffset();
      add(row.schema(), row.key(), row.nanos(), array, from, from + row.valuesLength());
    }
  }

  /** Adds a row. The array must still have the values of the part's row before, where they were. */
  public void add(int schema, int key, long nanos, byte[] source, int from, int to) {
    boolean changes = schema == lastSchema && addChanges(source, from, to);
    byte[] array = heads.reserve(HEAD_BYTES_MAX);
    int at = putFlagsAndStep(array, heads.size(), changes, key - lastKey, nanos - lastNanos);
    if (!changes) {
      int length = to - from;
      boolean sized = length == 0 || length != Values.headAndPayloadBytes(source[from]);
      at = putNumber(array, at, 2L * schema + (sized ? 1 : 0));
      at = sized ? putNumber(array, at, length) : at;
      byte[] target = values.reserve(length + Bytes.SHORT_COPY);
      values.setSize(Bytes.copyWithSlack(source, from, target, values.size(), length));
    }
    heads.setSize(at);
    lastSchema = schema;
    lastKey = key;
    lastNanos = nanos;
    lastFrom = from;
    lastTo = to;
  }

  /** Appends the part, and begins the next. */
  public void finish(ByteWriter out) {
    if (heads.size() > 0) {
      byte[] array = out.reserve(Long.BYTES + heads.size() + values.size() + Bytes.SHORT_COPY);
      int at = putNumber(array, out.size(), heads.size());
      at = Bytes.copyWithSlack(heads.array(), 0, array, at, heads.size());
      out.setSize(Bytes.copyWithSlack(values.array(), 0, array, at, values.size()));
    }
    if (heads.size() + values.size() > KEPT_BYTES) {
      heads = new ByteWriter();
      values = new ByteWriter();
    }
    heads.reset();
    values.reset();
    // They would keep the last part's whole frame alive.
    old.reset(Slice.EMPTY.array(), 0);
    value.reset(Slice.EMPTY.array(), 0);
    lastSchema = -1;
    lastKey = 0;
    lastNanos = 0;
  }

  public Slice finish() {
    ByteWriter out = new ByteWriter(0);
    finish(out);
    return out.slice();
  }

  private static int putFlagsAndStep(byte[] array, int at, boolean changes, int keys, long nanos) {
    long millis = nanos / NANOS_PER_MILLI;
    boolean whole = millis * NANOS_PER_MILLI == nanos;
    long step = Bytes.zigzag(whole ? millis : nanos);
    int form =
        step == 0 ? NO_STEP : whole ? MILLIS : step >>> NUMBER_BITS == 0 ? NANOS : WIDE_NANOS;
    int end = putNumber(array, at, Bytes.zigzag(keys) << 3 | (long) form << 1 | (changes ? 1 : 0));
    if (form == WIDE_NANOS) {
      Bytes.putLong(array, end, step);
      return end + Long.BYTES;
    }
    return form == NO_STEP ? end : putNumber(array, end, step);
  }

  /** Adds nothing, and returns false, unless the row before has as many values. */
  private boolean addChanges(byte[] source, int from, int to) {
    byte[] array = values.reserve(2 * (to - from) + Bytes.SHORT_COPY);
    int at = values.size();
    old.reset(source, lastFrom);
    value.reset(source, from);
    for (int start = from; start < to && old.position() < lastTo; start = value.position()) {
      int tag = value.next();
      int bytes = value.position() - start;
      boolean alike = old.next() == tag && tag != Values.STRING;
      long difference = Bytes.zigzag(value.number() - old.number());
      if (alike && Bytes.varLongSize(difference) <= Math.min(Long.BYTES, 1 + bytes)) {
        at = putNumber(array, at, difference);
      } else {
        array[at] = 0;
        at = Bytes.copyWithSlack(source, start, array, at + 1, bytes);
      }
    }
    boolean asMany = value.position() == to && old.position() == lastTo;
    if (asMany) {
      values.setSize(at);
    }
    return asMany;
  }

  private static int putNumber(byte[] array, int at, long number) {
    int bytes = Bytes.varLongSize(number);
    Bytes.putLong(array, at, (number << 1 | 1) << (bytes - 1));
    return at + bytes;
  }
}
