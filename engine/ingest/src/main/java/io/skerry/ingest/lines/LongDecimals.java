package io.skerry.ingest.lines;

import java.math.BigInteger;

/**
 * Rounds a decimal whose digits have been read already, as in Eisel and Lemire's method. A library
 * would read them again, which takes longer than this does.
 */
final class LongDecimals {
  static final int PLACES_MAX = 24;

  private static final int FRACTION_BITS = 52;

  // For each count of places: the first 64 bits of that power of a tenth, and the bits of ten's.
  private static final long[] TENTHS = new long[PLACES_MAX + 1];
  private static final int[] POWER_BITS = new int[PLACES_MAX + 1];

  static {
    for (int places = 1; places <= PLACES_MAX; places++) {
      BigInteger power = BigInteger.TEN.pow(places);
      POWER_BITS[places] = power.bitLength();
      TENTHS[places] = BigInteger.ONE.shiftLeft(63 + power.bitLength()).divide(power).longValue();
    }
  }

  private LongDecimals() {}

  /**
   * The float nearest to an unsigned number with one or more places. It is NaN for zero, and for
   * the few that are too near to a tie to tell.
   */
  static double nearest(long digits, int places) {
    int zeros = Long.numberOfLeadingZeros(digits);
    // The true product is above this, by less than two.
    long product = Math.unsignedMultiplyHigh(digits << zeros, TENTHS[places]);
    int top = (int) (product >>> 63);
    int roundingBit = 9 + top;
    if (digits == 0 || Long.numberOfTrailingZeros(product + 1) == roundingBit) {
      return Double.NaN;
    }
    long rounded = ((product >>> roundingBit) + 1) >>> 1;
    long exponent = top + 11L - zeros - POWER_BITS[places] + FRACTION_BITS + Double.MAX_EXPONENT;
    return Double.longBitsToDouble(((exponent - 1) << FRACTION_BITS) + rounded);
  }
}
