package io.skerry.ingest.body;

import io.skerry.base.bytes.Bytes;

/**
 * Text handled eight bytes at a time. A word's first byte is its lowest. These read and write up to
 * a word past the range they are given, so arrays need slack.
 */
public final class Words {
  public static final long HIGH_BITS = 0x8080808080808080L;
  private static final long ONES = 0x0101010101010101L;
  private static final long ZERO_DIGITS = 0x3030303030303030L;

  private Words() {}

  /** Sets the high bit of the first byte that is under a bound. Later marks may be false. */
  public static long markBelow(long word, int bound) {
    return (word - ONES * bound) & ~word & HIGH_BITS;
  }

  public static long markEqual(long word, int value) {
    return markBelow(word ^ (ONES * value), 1);
  }

  /** The index of the first marked byte, or 8. */
  public static int firstMarked(long marks) {
    return Long.numberOfTrailingZeros(marks) >>> 3;
  }

  /** How many digits a word starts with. */
  public static int countDigits(long word) {
    long offsets = word ^ ZERO_DIGITS;
    return firstMarked(((offsets + ONES * (0x80 - 10)) | offsets) & HIGH_BITS);
  }

  /** The number that the first 1 to 8 bytes spell. */
  public static long parseDigits(long word, int count) {
    long digits = (word ^ ZERO_DIGITS) << (-count << 3);
    long pairs = ((digits * (1 + (10 << 8))) >>> 8) & 0x00FF00FF00FF00FFL;
    long quads = ((pairs * (1 + (100 << 16))) >>> 16) & 0x0000FFFF0000FFFFL;
    return (quads * (1 + (10_000L << 32))) >>> 32;
  }

  /** Ones over a word's first bytes: at least one, and at most all. */
  public static long mask(int count) {
    return -1L >>> (Long.SIZE - (Math.min(count, Long.BYTES) << 3));
  }

  /** Copies a short text and returns the offset after it. */
  public static int copy(byte[] from, int offset, int length, byte[] to, int at) {
    Bytes.putLong(to, at, Bytes.getLong(from, offset));
    if (length > Long.BYTES) {
      Bytes.putLong(to, at + Long.BYTES, Bytes.getLong(from, offset + Long.BYTES));
      if (length > 2 * Long.BYTES) {
        System.arraycopy(from, offset, to, at, length);
      }
    }
    return at + length;
  }

  /** Like {@link #copy}, with fewer branches for texts of any length. It overruns by up to 15. */
  public static int copyPairs(byte[] from, int offset, int length, byte[] to, int at) {
    Bytes.putLong(to, at, Bytes.getLong(from, offset));
    Bytes.putLong(to, at + 8, Bytes.getLong(from, offset + 8));
    if (length > 16) {
      Bytes.putLong(to, at + 16, Bytes.getLong(from, offset + 16));
      Bytes.putLong(to, at + 24, Bytes.getLong(from, offset + 24));
      if (length > 32) {
        System.arraycopy(from, offset, to, at, length);
      }
    }
    return at + length;
  }

  /** Copies a label's name or value with its length, as a key holds it. */
  public static int copySized(byte[] from, int offset, int length, byte[] to, int at) {
    return copy(from, offset, length, to, Bytes.putVarLong(to, at, length));
  }

  public static boolean isAscii(byte[] array, int from, int to) {
    long seen = 0;
    for (; from + 4 * Long.BYTES < to; from += 4 * Long.BYTES) {
      seen |= Bytes.getLong(array, from) | Bytes.getLong(array, from + 8);
      seen |= Bytes.getLong(array, from + 16) | Bytes.getLong(array, from + 24);
    }
    for (; from + Long.BYTES < to; from += Long.BYTES) {
      seen |= Bytes.getLong(array, from);
    }
    return from == to || ((seen | (Bytes.getLong(array, from) & mask(to - from))) & HIGH_BITS) == 0;
  }

  /** Whether a range is well-formed UTF-8, with no overlong forms and no surrogates. */
  public static boolean isUtf8(byte[] array, int from, int to) {
    while (from < to) {
      int lead = array[from++];
      if (lead >= 0) {
        continue;
      }
      int more = Integer.numberOfLeadingZeros(~lead << 24) - 1;
      if (more < 1 || more > 3 || from + more > to) {
        return false;
      }
      int point = lead & (0x3F >> more);
      for (int end = from + more; from < end; from++) {
        if ((array[from] & 0xC0) != 0x80) {
          return false;
        }
        point = point << 6 | (array[from] & 0x3F);
      }
      int least = more == 1 ? 0x80 : more == 2 ? 0x800 : 0x10000;
      if (point < least || point > Character.MAX_CODE_POINT || point >> 11 == 0xD800 >> 11) {
        return false;
      }
    }
    return true;
  }
}
