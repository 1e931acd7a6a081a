package io.skerry.api.read;

import io.skerry.base.bytes.Bytes;

/**
 * Writes numbers as decimal text, eight digits at a time. Each method returns where its text ends,
 * and may scribble beyond that, within {@link #ROOM} bytes of where it began.
 */
final class Digits {
  static final int ROOM = 32;

  private static final long EIGHT_DIGITS = 100_000_000;
  private static final long ASCII_ZEROS = 0x3030303030303030L;

  private Digits() {}

  static int putInteger(byte[] array, int position, long value) {
    array[position] = '-';
    int start = value < 0 ? position + 1 : position;
    long high = Math.abs(value / EIGHT_DIGITS);
    long low = Math.abs(value % EIGHT_DIGITS);
    if (high == 0) {
      return putShort(array, start, low);
    }
    int end =
        high < EIGHT_DIGITS
            ? putShort(array, start, high)
            : putEight(array, putShort(array, start, high / EIGHT_DIGITS), high % EIGHT_DIGITS);
    return putEight(array, end, low);
  }

  /** Writes a count of millionths, with no trailing zeros. */
  static int putMillionths(byte[] array, int position, long millionths) {
    return putDecimal(array, position, millionths / 1_000_000, millionths % 1_000_000 * 100);
  }

  static int putThousandths(byte[] array, int position, long thousandths) {
    return putDecimal(array, position, thousandths / 1000, thousandths % 1000 * 100_000);
  }

  /** The fraction has eight digits, and the sign of the whole number. */
  private static int putDecimal(byte[] array, int position, long whole, long fraction) {
    array[position] = '-';
    int point =
        putInteger(array, whole < 0 || fraction < 0 ? position + 1 : position, Math.abs(whole));
    if (fraction == 0) {
      return point;
    }
    long digits = spread(Math.abs(fraction));
    array[point] = '.';
    Bytes.putLong(array, point + 1, digits | ASCII_ZEROS);
    return point + 1 + Long.BYTES - Long.numberOfLeadingZeros(digits) / Byte.SIZE;
  }

  private static int putShort(byte[] array, int position, long value) {
    long digits = spread(value);
    int leadingZeros = Math.min(Long.BYTES - 1, Long.numberOfTrailingZeros(digits) / Byte.SIZE);
    Bytes.putLong(array, position, (digits >>> (Byte.SIZE * leadingZeros)) | ASCII_ZEROS);
    return position + Long.BYTES - leadingZeros;
  }

  private static int putEight(byte[] array, int position, long value) {
    Bytes.putLong(array, position, spread(value) | ASCII_ZEROS);
    return position + Long.BYTES;
  }

  /**
   * A digit in each byte, the first in the lowest. It splits the number into fours, pairs and
   * single digits, dividing all the parts at once by multiplying with reciprocals.
   */
  private static long spread(long value) {
    long fours = (value / 10_000) | ((value % 10_000) << 32);
    long highPairs = ((fours * 10_486) >>> 20) & 0x0000007f0000007fL;
    long pairs = highPairs | ((fours - 100 * highPairs) << 16);
    long tens = ((pairs * 103) >>> 10) & 0x000f000f000f000fL;
    return tens | ((pairs - 10 * tens) << 8);
  }
}
