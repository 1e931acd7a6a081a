package io.skerry.rows;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import java.util.Arrays;

/**
 * {@link NumberedRows} in one array that another process has numbered, with the texts that they
 * define, ready for a {@link Translation}. Reusable.
 */
public final class ForeignRows {
  static final int SCHEMA = 0;
  static final int KEY = 1;

  /** Where a row's values begin, and where they end. */
  static final int VALUES = 2;

  static final int END = 3;
  static final int ROW_INTS = 4;

  private static final int KEPT_ROWS = 1 << 16;

  final HashedRows texts;
  byte[] array = Slice.EMPTY.array();
  int[] rows = new int[16 * ROW_INTS];
  long[] nanos = new long[16];
  private int count;

  public ForeignRows(Digests hasher) {
    texts = new HashedRows(hasher);
  }

  /** Forgets everything, and lets go of the array. */
  public void clear() {
    texts.clear();
    array = Slice.EMPTY.array();
    count = 0;
    if (rows.length > KEPT_ROWS * ROW_INTS) {
      rows = new int[KEPT_ROWS * ROW_INTS];
      nanos = new long[KEPT_ROWS];
    }
  }

  public int count() {
    return count;
  }

  public int textCount() {
    return texts.schemaCount;
  }

  /** Reads texts, each after its length, that take so many bytes. */
  public void readTexts(ByteReader in, int bytes) {
    for (int end = in.position() + bytes; in.position() < end; ) {
      int length = in.readVarInt();
      texts.addSchema(in.array(), in.skip(length), length);
    }
  }

  /** Reads rows, whose numbers must be below a limit. */
  public void readRows(ByteReader in, int more, int limit) {
    array = in.array();
    if ((count + more) * ROW_INTS > rows.length) {
      rows = Arrays.copyOf(rows, 2 * (count + more) * ROW_INTS);
      nanos = Arrays.copyOf(nanos, 2 * (count + more));
    }
    int[] out = rows;
    long time = 0;
    int end = (count + more) * ROW_INTS;
    for (int at = count * ROW_INTS; at < end; at += ROW_INTS) {
      int schema = in.readVarInt();
      int key = in.readVarInt();
      if ((schema | key) < 0 || schema >= limit || key >= limit) {
        throw new MalformedException("a row has a number that is not defined");
      }
      out[at + SCHEMA] = schema;
      out[at + KEY] = key;
      int lengths = in.readVarInt();
      int stepBytes = NumberedRows.stepBytes(lengths);
      time += NumberedRows.stepAt(array, in.skip(stepBytes), stepBytes);
      nanos[at / ROW_INTS] = time;
      out[at + VALUES] = in.skip(lengths >>> NumberedRows.STEP_BITS);
      out[at + END] = in.position();
    }
    count += more;
  }
}
