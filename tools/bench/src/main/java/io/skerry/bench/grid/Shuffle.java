package io.skerry.bench.grid;

import java.math.BigInteger;

/**
 * An invertible permutation that changes with every pass. A fixed order would flatter a store that
 * numbers series as it first meets them, since it would then walk its memory front to back.
 */
final class Shuffle {
  private static final int ORDERS = 16;

  private final int size;
  private final long key;
  private final long[] strides = new long[ORDERS];
  private final long[] inverses = new long[ORDERS];

  Shuffle(int size, long key) {
    this.size = size;
    this.key = key;
    BigInteger modulus = BigInteger.valueOf(size);
    for (int order = 0; order < ORDERS; order++) {
      BigInteger stride = BigInteger.valueOf(Mix.of(~key, order) % size);
      while (!stride.gcd(modulus).equals(BigInteger.ONE)) {
        stride = stride.add(BigInteger.ONE);
      }
      strides[order] = stride.longValue();
      inverses[order] = stride.modInverse(modulus).longValue();
    }
  }

  int itemAt(int position, long pass) {
    return (int) ((position * strides[order(pass)] + offset(pass)) % size);
  }

  int positionOf(int item, long pass) {
    return (int) (((long) item + size - offset(pass)) * inverses[order(pass)] % size);
  }

  private static int order(long pass) {
    return (int) (pass & (ORDERS - 1));
  }

  private int offset(long pass) {
    return Mix.below(Mix.of(key, pass), size);
  }
}
