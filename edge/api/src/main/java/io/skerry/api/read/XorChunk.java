package io.skerry.api.read;

import static java.lang.Double.doubleToRawLongBits;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;

/** Codes samples as a chunk of Prometheus' database. The result lasts until the next call. */
final class XorChunk {
  /** Where Prometheus ends its own chunks. */
  static final int SAMPLES_MAX = 120;

  /** The widths that a change of step may have, short of all 64 bits. */
  private static final int[] STEP_BITS = {14, 17, 20};

  private static final int LEADING_ZEROS_MAX = 31;

  private final ByteWriter out = new ByteWriter();
  private long pending;
  private int pendingBits;
  private int leadingZeros;
  private int trailingZeros;

  Slice encode(long[] millis, double[] values, int from, int to) {
    out.reset();
    pendingBits = 0;
    leadingZeros = Long.SIZE;
    put(to - from, Short.SIZE);
    // Up to the second value, everything is whole bytes.
    out.writeSignedVarLong(millis[from]);
    put(doubleToRawLongBits(values[from]), Long.SIZE);
    for (int i = from + 1; i < to; i++) {
      long step = millis[i] - millis[i - 1];
      if (i == from + 1) {
        out.writeVarLong(step);
      } else {
        putChangeOfStep(step - (millis[i - 1] - millis[i - 2]));
      }
      putChangeOfValue(doubleToRawLongBits(values[i]) ^ doubleToRawLongBits(values[i - 1]));
    }
    put(0, -pendingBits & 7);
    return out.slice();
  }

  private void putChangeOfStep(long change) {
    if (change == 0) {
      put(0, 1);
      return;
    }
    for (int bits : STEP_BITS) {
      put(1, 1);
      long half = 1L << (bits - 1);
      if (change > -half && change <= half) {
        put(0, 1);
        put(change, bits);
        return;
      }
    }
    put(1, 1);
    put(change, Long.SIZE);
  }

  private void putChangeOfValue(long xor) {
    if (xor == 0) {
      put(0, 1);
      return;
    }
    int leading = Math.min(Long.numberOfLeadingZeros(xor), LEADING_ZEROS_MAX);
    int trailing = Long.numberOfTrailingZeros(xor);
    if (leading >= leadingZeros && trailing >= trailingZeros) {
      put(0b10, 2);
    } else {
      leadingZeros = leading;
      trailingZeros = trailing;
      put(0b11, 2);
      put(leading, 5);
      put(Long.SIZE - leading - trailing, 6);
    }
    put(xor >>> trailingZeros, Long.SIZE - leadingZeros - trailingZeros);
  }

  /** Appends the low bits of a value, the highest first. */
  private void put(long value, int bits) {
    if (bits > Integer.SIZE) {
      put(value >>> Integer.SIZE, bits - Integer.SIZE);
      bits = Integer.SIZE;
    }
    pending = (pending << bits) | (value & ((1L << bits) - 1));
    for (pendingBits += bits; pendingBits >= Byte.SIZE; pendingBits -= Byte.SIZE) {
      out.writeByte((int) (pending >>> (pendingBits - Byte.SIZE)));
    }
  }
}
