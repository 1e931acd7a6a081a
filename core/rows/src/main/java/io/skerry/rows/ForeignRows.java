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

  /** Where the rest of a row begins after its two numbers, and where it ends. */
  static final int REST = 2;

  static final int END = 3;
  static final int ROW_INTS = 4;

  private static final int KEPT_ROWS = 1 << 16;

  final HashedRows texts;
  byte[] array = Slice.EMPTY.array();
  int[] rows = new int[16 * ROW_INTS];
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
    }
    int[] out = rows;
    int end = (count + more) * ROW_INTS;
    for (int at = count * ROW_INTS; at < end; at += ROW_INTS) {
      int schema = in.readVarInt();
      int key = in.readVarInt();
      if ((schema | key) < 0 || schema >= limit || key >= limit) {
        throw new MalformedException("a row has a number that is not defined");
      }
      out[at + SCHEMA] = schema;
      out[at + KEY] = key;
      out[at + REST] = in.position();
      in.skip(NumberedRows.bytesAfter(in.readVarInt()));
      out[at + END] = in.position();
    }
    count += more;
  }
}
