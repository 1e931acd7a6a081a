package io.skerry.base;

import io.skerry.base.bytes.Slice;
import java.util.Arrays;

/**
 * The mark that ends the key of one <em>revision</em> of a series.
 *
 * <p>A store cannot tell a resend from a correction by when they arrive, so the sender ranks them.
 * Each revision is a key of its own, and at one timestamp the highest shows. After 999 with no
 * revision, 12 in revision 1 and 999 again, the series shows 12, and 999 is still stored.
 *
 * <p>The mark has the form of a replica's, so partitions, selectors, deletes and indexes take it
 * for a part of its series. No UTF-8 text has the byte 0xFD.
 *
 * <pre>
 * mark = 0x00 0x03 0xFD revision:u8 0xFF
 * </pre>
 */
public final class RevisionMarks {
  /** The revision of a plain write, which has no mark. */
  public static final int PLAIN = 0;

  public static final int HIGHEST = 255;
  public static final int BYTES = 5;

  private static final int VALUE_BYTES = BYTES - 2;
  private static final byte FIRST = (byte) 0xFD;
  private static final byte LAST = (byte) 0xFF;

  private RevisionMarks() {}

  /** The number from {@link #PLAIN} to {@link #HIGHEST} that a text spells, or else -1. */
  public static int parse(String text) {
    int number = text.matches("[0-9]{1,3}") ? Integer.parseInt(text) : -1;
    return number <= HIGHEST ? number : -1;
  }

  /** A copy of an unmarked key, with a revision's mark. */
  public static Slice after(Slice series, int revision) {
    Invariant.check(PLAIN < revision && revision <= HIGHEST, "a marked revision fits a byte");
    byte[] key = Arrays.copyOfRange(series.array(), series.offset(), series.end() + BYTES);
    byte[] mark = {0, VALUE_BYTES, FIRST, (byte) revision, LAST};
    System.arraycopy(mark, 0, key, series.length(), BYTES);
    return Slice.of(key);
  }

  /** The revision of a key, or of a mark alone. That of a replica or a rollup is plain. */
  public static int of(byte[] key, int offset, int length) {
    int end = offset + length;
    return length >= BYTES && key[end - BYTES] == 0 && key[end - BYTES + 1] == VALUE_BYTES
        ? ofValue(key, end - VALUE_BYTES, end)
        : PLAIN;
  }

  public static int of(Slice key) {
    return of(key.array(), key.offset(), key.length());
  }

  /** The same, from the value of a key's label with no name. */
  public static int ofValue(byte[] bytes, int from, int to) {
    return to - from == VALUE_BYTES && bytes[from] == FIRST && bytes[to - 1] == LAST
        ? Byte.toUnsignedInt(bytes[from + 1])
        : PLAIN;
  }
}
