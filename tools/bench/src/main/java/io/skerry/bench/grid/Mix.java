package io.skerry.bench.grid;

/** Stateless randomness: the same inputs give the same bits on every machine. */
public final class Mix {
  private Mix() {}

  /** Returns 63 well-mixed bits of both arguments, using SplitMix64's finalizer. */
  public static long of(long key, long value) {
    long bits = key + (value + 1) * 0x9E3779B97F4A7C15L;
    bits = (bits ^ (bits >>> 30)) * 0xBF58476D1CE4E5B9L;
    bits = (bits ^ (bits >>> 27)) * 0x94D049BB133111EBL;
    return (bits ^ (bits >>> 31)) >>> 1;
  }

  /** Maps the low 32 of some mixed bits onto {@code [0, bound)} without a division. */
  public static int below(long bits, int bound) {
    return (int) (((bits & 0xFFFFFFFFL) * bound) >>> 32);
  }
}
