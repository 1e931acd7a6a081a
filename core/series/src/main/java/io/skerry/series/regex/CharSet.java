package io.skerry.series.regex;

import java.util.function.IntPredicate;

/**
 * A class of characters. It is a test and not a list, so it takes no more room than its text. The
 * answers for ASCII are worked out beforehand.
 */
final class CharSet {
  static final CharSet ALL = new CharSet(_ -> true);
  static final CharSet ALL_BUT_NEWLINE = new CharSet(c -> c != '\n');

  private final IntPredicate test;
  private final long below64;
  private final long below128;

  CharSet(IntPredicate test) {
    this.test = test;
    below64 = bitsFrom(0, test);
    below128 = bitsFrom(Long.SIZE, test);
  }

  private static long bitsFrom(int first, IntPredicate test) {
    long bits = 0;
    for (int bit = 0; bit < Long.SIZE; bit++) {
      bits |= test.test(first + bit) ? 1L << bit : 0;
    }
    return bits;
  }

  boolean contains(int c) {
    return c < 128 ? ((c < 64 ? below64 : below128) >>> (c & 63) & 1) != 0 : test.test(c);
  }
}
