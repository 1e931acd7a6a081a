package io.skerry.lsm.coding;

import io.skerry.base.bytes.Bytes;

/**
 * Predicts each value from a level and a slope, which follow each error by a fraction (Holt's
 * smoothing). The constants go from a fixed line, for noise around a trend, to the last value, for
 * a random walk, and on to the last step. All arithmetic is in integers and wraps.
 */
enum Predictor {
  LINE(Predictor.NEVER, Predictor.NEVER, Column.CHUNK_POINTS),
  EIGHTH(3, 7, 64),
  QUARTER(2, 5, 32),
  HALF(1, Predictor.NEVER, 0),
  LAST(0, Predictor.NEVER, 0),
  TREND(0, 2, 0),
  CURVE(0, 0, 0);

  /** Values must be within this many bits of each other, or the fractions would overflow. */
  static final int RANGE_BITS = 36;

  private static final int NEVER = -1;
  private static final int FRACTION_BITS = 16;
  private static final long HALF_UNIT = 1L << (FRACTION_BITS - 1);

  /** The stored level is in quarters. */
  private static final int LEVEL_BITS = 2;

  private final int levelShift;
  private final int slopeShift;
  private final long levelMask;
  private final long slopeMask;

  /** The start is a line fitted to this many values. With none, it is the first value. */
  private final int fittedCount;

  private final int slopeBits;

  Predictor(int levelShift, int slopeShift, int fittedCount) {
    this.levelShift = Math.max(0, levelShift);
    this.slopeShift = Math.max(0, slopeShift);
    levelMask = levelShift == NEVER ? 0 : -1;
    slopeMask = slopeShift == NEVER ? 0 : -1;
    this.fittedCount = fittedCount;
    slopeBits = Integer.numberOfTrailingZeros(Math.max(1, fittedCount));
  }

  /** Where a sequence's prediction starts: at {@code base + level}, in their stored units. */
  static final class Start {
    long base;
    long level;
    long slope;
  }

  void fitStart(long[] values, int count, Start start) {
    start.base = values[0];
    start.level = 0;
    if (fittedCount == 0) {
      start.slope = slopeMask == 0 ? IntegerCodec.usualStep(values, 0, count) : 0;
      return;
    }
    int fitted = Math.min(count, fittedCount);
    long sum = 0;
    long moment = 0;
    for (int index = 0; index < fitted; index++) {
      long value = values[index] - values[0];
      sum += value;
      moment += value * (2L * index - (fitted - 1));
    }
    double slope = 6.0 * (double) moment / (fitted * (fitted * (double) fitted - 1));
    start.slope = Math.round(slope * (1 << slopeBits));
    double rise = (double) start.slope / (1 << slopeBits) * (fitted - 1) / 2;
    long level = Math.round(((double) sum / fitted - rise) * (1 << LEVEL_BITS));
    start.base += level >> LEVEL_BITS;
    start.level = level & BitReader.mask(LEVEL_BITS);
  }

  void writeStart(Start start, BitWriter out) {
    out.writeSigned(start.base);
    out.write(start.level, fittedCount == 0 ? 0 : LEVEL_BITS);
    out.writeSigned(start.slope);
  }

  /** Sets the zigzag residuals, and returns their sum, with each counted as at most the cap. */
  long subtract(long[] values, int count, Start start, long cap, long[] residuals) {
    long base = start.base;
    long level = start.level << (FRACTION_BITS - LEVEL_BITS);
    long slope = start.slope << (FRACTION_BITS - slopeBits);
    long sum = 0;
    for (int index = 0; index < count; index++) {
      long value = values[index] - base;
      long residual = Bytes.zigzag(value - ((level + HALF_UNIT) >> FRACTION_BITS));
      residuals[index] = residual;
      sum += Math.min(residual + (residual & 1), cap);
      long error = (value << FRACTION_BITS) - level;
      slope += error >> slopeShift & slopeMask;
      level += slope + (error >> levelShift & levelMask);
    }
    return sum;
  }

  /** Reads the start and the residuals, and undoes {@link #subtract}. */
  void read(BitReader in, long[] values, int from, int to) {
    long base = in.readSigned();
    long level = in.read(fittedCount == 0 ? 0 : LEVEL_BITS) << (FRACTION_BITS - LEVEL_BITS);
    long slope = in.readSigned() << (FRACTION_BITS - slopeBits);
    ResidualCoder.read(in, values, from, to);
    // Each step waits for the last one's level, so the level carries its rounding, and the error
    // comes from its fraction alone.
    long rounded = level + HALF_UNIT;
    for (int index = from; index < to; index++) {
      long residual = Bytes.unzigzag(values[index]);
      values[index] = base + (rounded >> FRACTION_BITS) + residual;
      long error = (residual << FRACTION_BITS) + HALF_UNIT - (rounded & (2 * HALF_UNIT - 1));
      slope += error >> slopeShift & slopeMask;
      rounded += slope + (error >> levelShift & levelMask);
    }
  }
}
