package io.skerry.rows;

import io.skerry.base.bytes.Bytes;

/**
 * One value: a head byte, whose high five bits are a tag and low three a count of payload bytes,
 * then the payload. Head and payload fit one 8-byte load.
 *
 * <table>
 * <caption>Tags</caption>
 * <tr><td>0 to 22<td>a float that equals zigzag payload / 10^tag, with the mantissa under 2^53
 * <tr><td>{@link #INTEGER}<td>a signed integer, as a zigzag payload
 * <tr><td>{@link #STRING}<td>the payload is a length, and that many UTF-8 bytes follow
 * <tr><td>{@link #DOUBLE}, {@link #WIDE_INTEGER}, {@link #UNSIGNED}<td>no payload; 8 bytes follow
 * </table>
 *
 * <p>A decimal keeps the scale it was written with, so 1.50 and 1.5 differ here and are the same
 * float. The writers may overwrite up to {@link #MAX_NUMBER_BYTES} bytes.
 */
public final class Values {
  public static final int MAX_SCALE = 22;
  public static final int INTEGER = 23;
  public static final int STRING = 24;

  /** The bits of a float that is no short decimal, such as a NaN or negative zero. */
  public static final int DOUBLE = 25;

  /** A signed integer that needs more than 56 bits. */
  public static final int WIDE_INTEGER = 26;

  /** An unsigned integer of 2^63 or more. Smaller ones are written as signed. */
  public static final int UNSIGNED = 27;

  /** Mantissas are under this in size, where dividing by a power of ten rounds correctly. */
  public static final long MANTISSA_LIMIT = 1L << 53;

  public static final int MAX_NUMBER_BYTES = 1 + Long.BYTES;

  private static final double[] POWERS_OF_TEN = {
    1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15, 1e16,
    1e17, 1e18, 1e19, 1e20, 1e21, 1e22
  };

  // The scales at which a float's bits are tried as a decimal: under a million, and from there on.
  private static final int FINE_SCALE = 9;
  private static final int COARSE_SCALE = 4;

  private static final long FINE_BITS_LIMIT = Double.doubleToRawLongBits(1e6);
  private static final long COARSE_BITS_LIMIT = Double.doubleToRawLongBits(MANTISSA_LIMIT / 1e4);

  // The inverse of five modulo 2^64, and its powers.
  private static final long FIFTH = 0xCCCC_CCCC_CCCC_CCCDL;
  private static final long FIFTH_2 = 0x8F5C_28F5_C28F_5C29L;
  private static final long FIFTH_4 = 0xD288_CE70_3AFB_7E91L;
  private static final long FIFTH_8 = 0xC767_074B_22E9_0E21L;

  private Values() {}

  /** The float that a decimal stands for. */
  public static double toDouble(long mantissa, int scale) {
    return mantissa / POWERS_OF_TEN[scale];
  }

  /** What the mantissas of a scale are divided by. */
  public static double powerOfTen(int scale) {
    return POWERS_OF_TEN[scale];
  }

  /**
   * {@link #toDouble} for many of one scale. With the divisor outside it, the loop is vectorized.
   */
  public static void toDoubles(long[] mantissas, int scale, double[] floats, int count) {
    double divisor = POWERS_OF_TEN[scale];
    for (int index = 0; index < count; index++) {
      floats[index] = mantissas[index] / divisor;
    }
  }

  /** Like the other writers, returns the offset after the value. */
  public static int putDecimal(byte[] array, int offset, long mantissa, int scale) {
    return putPacked(array, offset, scale, Bytes.zigzag(mantissa));
  }

  /**
   * Writes a float as the shortest decimal of up to nine places with its bits, or else raw.
   * Shuffled samples come in all sizes, so only that choice is a branch.
   */
  public static int putDouble(byte[] array, int offset, double value) {
    long bits = Double.doubleToRawLongBits(value);
    long size = bits & Long.MAX_VALUE;
    int scale =
        ((int) ((size - FINE_BITS_LIMIT) >> 63) & (FINE_SCALE - COARSE_SCALE))
            + ((int) ((size - COARSE_BITS_LIMIT) >> 63) & COARSE_SCALE);
    long mantissa = (long) Math.rint(value * POWERS_OF_TEN[scale]);
    if (!isDecimal(bits, mantissa, scale)) {
      return putWide(array, offset, DOUBLE, bits);
    }
    long decimal = Math.abs(mantissa) << 4 | scale;
    decimal = withoutZeros(decimal, 8, FIFTH_8, MANTISSA_LIMIT / 100_000_000);
    decimal = withoutZeros(decimal, 4, FIFTH_4, MANTISSA_LIMIT / 10_000);
    decimal = withoutZeros(decimal, 2, FIFTH_2, MANTISSA_LIMIT / 100);
    decimal = withoutZeros(decimal, 1, FIFTH, MANTISSA_LIMIT / 10);
    return putPacked(array, offset, (int) decimal & 15, 2 * (decimal >>> 4) + (bits >> 63));
  }

  /**
   * Takes so many zeros off a mantissa that is above its scale, if it has them and the scale
   * allows. Multiplying by the inverse divides a multiple exactly, and makes any other number
   * large.
   */
  private static long withoutZeros(long decimal, int zeros, long inverseOfFives, long quotientMax) {
    long quotient = Long.rotateRight((decimal >>> 4) * inverseOfFives, zeros);
    long scale = (decimal & 15) - zeros;
    long stays = (quotient | (quotientMax - quotient) | scale) >> 63;
    return (decimal & stays) | ((quotient << 4 | scale) & ~stays);
  }

  /** Writes the float whose bits a sender gave. Those of a void become an ordinary NaN. */
  public static int putSentBits(byte[] array, int offset, long bits) {
    return putDouble(
        array, offset, bits == ReplicaMarks.VOID_BITS ? Double.NaN : Double.longBitsToDouble(bits));
  }

  public static int putInteger(byte[] array, int offset, long value) {
    return putNumber(array, offset, INTEGER, value);
  }

  public static int putUnsigned(byte[] array, int offset, long value) {
    return value >= 0 ? putInteger(array, offset, value) : putWide(array, offset, UNSIGNED, value);
  }

  /** Writes what precedes a string's bytes. */
  public static int putStringHead(byte[] array, int offset, int length) {
    return putPacked(array, offset, STRING, length);
  }

  /** Writes what a {@link ValueReader} has read, unless that is a string. */
  static int putNumber(byte[] array, int offset, int tag, long number) {
    long zigzag = Bytes.zigzag(number);
    return tag <= INTEGER && zigzag >>> 56 == 0
        ? putPacked(array, offset, tag, zigzag)
        : putWide(array, offset, tag == INTEGER ? WIDE_INTEGER : tag, number);
  }

  static int headAndPayloadBytes(byte head) {
    return 1 + (head & 7);
  }

  /** Eight bytes, with zeros for any that lie past the array's end. */
  static long wordAt(byte[] array, int offset) {
    return offset <= array.length - Long.BYTES
        ? Bytes.getLong(array, offset)
        : lastWord(array, offset);
  }

  private static long lastWord(byte[] array, int offset) {
    long word = 0;
    for (int index = array.length - 1; index >= offset; index--) {
      word = word << 8 | (array[index] & 0xFF);
    }
    return word;
  }

  private static boolean isDecimal(long bits, long mantissa, int scale) {
    return mantissa > -MANTISSA_LIMIT
        && mantissa < MANTISSA_LIMIT
        && Double.doubleToRawLongBits(toDouble(mantissa, scale)) == bits;
  }

  private static int putPacked(byte[] array, int offset, int tag, long payload) {
    int payloadBytes = (Long.SIZE + 7 - Long.numberOfLeadingZeros(payload)) >>> 3;
    Bytes.putLong(array, offset, payload << 8 | tag << 3 | payloadBytes);
    return offset + 1 + payloadBytes;
  }

  private static int putWide(byte[] array, int offset, int tag, long bits) {
    array[offset] = (byte) (tag << 3);
    Bytes.putLong(array, offset + 1, bits);
    return offset + MAX_NUMBER_BYTES;
  }
}
