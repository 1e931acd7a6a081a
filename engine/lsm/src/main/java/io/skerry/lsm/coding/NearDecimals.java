package io.skerry.lsm.coding;

import io.skerry.base.bytes.Bytes;
import io.skerry.rows.Values;

/**
 * Codes floats that were short decimals before arithmetic or single precision got at them, such as
 * 0.20199999999999999 and 12.324000358581545. Each is a decimal, and what must be added to that
 * decimal's bits to get its own. Any float comes back exactly, since the addition wraps.
 *
 * <pre>
 * floats = scale:number single:u1 mantissas:dense corrections:dense
 * </pre>
 */
final class NearDecimals {
  private static final int SCALE_MAX = 12;
  private static final int CLOSE_SCALE_MAX = 6;
  private static final int SAMPLES = 16;

  /** If the corrections are wider than this on average, these floats were never decimals. */
  private static final int CORRECTION_BITS_MAX = 24;

  private final DenseIntegers mantissaCoder = new DenseIntegers();
  private final DenseIntegers correctionCoder = new DenseIntegers();
  private final long[] mantissas = new long[Column.CHUNK_POINTS];
  private final long[] corrections = new long[Column.CHUNK_POINTS];
  private int scale;
  private boolean single;
  private int sampleCorrectionBits;

  /** Chooses a scale and precision by a sample of the floats, and says whether any suits. */
  boolean fit(long[] floatBits, int count) {
    int bestBits = Integer.MAX_VALUE;
    for (int option = 0; option < 2 * (SCALE_MAX + 1); option++) {
      int digitBits = SAMPLES * (option / 2) * 10 / 3;
      if (digitBits >= bestBits) {
        break;
      }
      int correctionBits = 0;
      for (int sample = 0; sample < SAMPLES; sample++) {
        long bits = floatBits[sample * count / SAMPLES];
        long near = nearBits(mantissa(bits, option / 2, 0), option / 2, option % 2 == 1);
        correctionBits += BitWriter.width(Bytes.zigzag(bits - near));
      }
      if (correctionBits <= SAMPLES * CORRECTION_BITS_MAX
          && digitBits + correctionBits < bestBits) {
        bestBits = digitBits + correctionBits;
        sampleCorrectionBits = correctionBits;
        scale = option / 2;
        single = option % 2 == 1;
      }
    }
    return bestBits < Integer.MAX_VALUE;
  }

  /** Whether the last fit was so good that no other form is worth trying. */
  boolean fitsClosely() {
    return sampleCorrectionBits <= SAMPLES && scale <= CLOSE_SCALE_MAX;
  }

  /** Writes the floats that were last fitted. */
  void write(long[] floatBits, int count, BitWriter out) {
    long mantissa = 0;
    for (int index = 0; index < count; index++) {
      mantissa = mantissa(floatBits[index], scale, mantissa);
      mantissas[index] = mantissa;
      corrections[index] = floatBits[index] - nearBits(mantissa, scale, single);
    }
    out.writeNumber(scale);
    out.write(single ? 1 : 0, 1);
    mantissaCoder.write(mantissas, 0, count, out);
    correctionCoder.write(corrections, 0, count, out);
  }

  /** The nearest decimal's digits, or {@code otherwise} for a NaN or a float too large. */
  private static long mantissa(long bits, int scale, long otherwise) {
    double scaled = Math.rint(Double.longBitsToDouble(bits) / Values.toDouble(1, scale));
    return Math.abs(scaled) < (double) Values.MANTISSA_LIMIT ? (long) scaled : otherwise;
  }

  private static long nearBits(long mantissa, int scale, boolean single) {
    double decimal = Values.toDouble(mantissa, scale);
    return Double.doubleToRawLongBits(single ? (double) (float) decimal : decimal);
  }

  static void read(BitReader in, Column column, int from, int count) {
    int scale = in.readAtMost(SCALE_MAX);
    boolean single = in.read(1) == 1;
    long[] numbers = column.numbers();
    long[] corrections = new long[count];
    DenseIntegers.read(in, numbers, from, count);
    DenseIntegers.read(in, corrections, 0, count);
    for (int index = 0; index < count; index++) {
      boolean exact = !single && corrections[index] == 0;
      column.tags()[from + index] = (byte) (exact ? scale : Values.DOUBLE);
      if (!exact) {
        numbers[from + index] = nearBits(numbers[from + index], scale, single) + corrections[index];
      }
    }
  }
}
