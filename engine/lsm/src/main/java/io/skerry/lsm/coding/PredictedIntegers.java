package io.skerry.lsm.coding;

import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.MalformedException;

/**
 * Codes integers as entropy-coded errors of a {@link Predictor}, or as {@link IntegerCodec} does if
 * that is about as small, since it is faster to read.
 *
 * <pre>
 * integers = 0:u1 plain | 1:u1 predictor:u3 base:signed level slope:signed residuals
 * </pre>
 */
final class PredictedIntegers {
  private static final Predictor[] PREDICTORS = Predictor.values();
  private static final int PREDICTOR_BITS = 3;

  /** Fewer values do not earn back the parameters. */
  static final int COUNT_MIN = 32;

  /** About what the predictor and its start take, beside the first value. */
  private static final int START_BITS = 12;

  private static final int CHUNKS_PER_SEARCH = 8;
  private static final int SAMPLES = 16;

  /** A chunk with a lower cap mostly keeps its step, which the plain forms may suit far better. */
  private static final long TRUSTED_CAP_MIN = 8;

  private final IntegerCodec plain = new IntegerCodec();
  private final ResidualCoder coder = new ResidualCoder();
  private long[] residuals = new long[Column.CHUNK_POINTS];
  private long[] trialResiduals = new long[Column.CHUNK_POINTS];
  private Predictor.Start start = new Predictor.Start();
  private Predictor.Start trialStart = new Predictor.Start();
  private long errorSum;

  /** The last search's choice. One metric's chunks come together, and tend to be alike. */
  private int chosen = PREDICTORS.length / 2;

  /** How many more chunks may take that choice without a search. */
  private int trusted;

  /** Writes the first {@code count} values, which lie within {@code range} of each other. */
  void write(long[] values, int count, long range, BitWriter out) {
    long cap =
        count < COUNT_MIN || range >>> Predictor.RANGE_BITS != 0 ? 0 : errorCap(values, count);
    if (cap >= TRUSTED_CAP_MIN && trusted > 0) {
      trusted--;
      errorSum = Long.MAX_VALUE;
      improves(chosen, values, count, cap);
      coder.fit(residuals, count, meanError(count));
      writePredicted(count, out);
      return;
    }
    long mark = out.bitCount();
    out.write(0, 1);
    plain.write(values, 0, count, out);
    long plainBits = out.bitCount() - mark - BitWriter.numberBits(Bytes.zigzag(values[0]));
    if (cap > 0 && plainBits >= count / 2) {
      choosePredictor(values, count, cap);
      int bits = START_BITS + coder.fit(residuals, count, meanError(count));
      if (bits < plainBits - plainBits / 64) {
        out.truncate(mark);
        writePredicted(count, out);
        trusted = CHUNKS_PER_SEARCH - 1;
      }
    }
  }

  /**
   * A few times the usual zigzag change of step, by a sample. An error far beyond that must not
   * decide the predictor or the scale.
   */
  private static long errorCap(long[] values, int count) {
    int widths = 0;
    int changes = 0;
    for (int sample = 0; sample < SAMPLES; sample++) {
      int index = 2 + sample * (count - 2) / SAMPLES;
      long change = values[index] - 2 * values[index - 1] + values[index - 2];
      widths += BitWriter.width(Bytes.zigzag(change));
      changes += change == 0 ? 0 : 1;
    }
    return 2 * changes < SAMPLES ? TRUSTED_CAP_MIN / 2 : TRUSTED_CAP_MIN << (widths / SAMPLES);
  }

  private double meanError(int count) {
    return (errorSum + 1) / (2.0 * count);
  }

  private void writePredicted(int count, BitWriter out) {
    out.write(chosen << 1 | 1, 1 + PREDICTOR_BITS);
    PREDICTORS[chosen].writeStart(start, out);
    coder.write(residuals, count, out);
  }

  private void choosePredictor(long[] values, int count, long cap) {
    errorSum = Long.MAX_VALUE;
    int first = chosen;
    improves(first, values, count, cap);
    for (int step = -1; step <= 1 && chosen == first; step += 2) {
      int next = first + step;
      while (next >= 0 && next < PREDICTORS.length && improves(next, values, count, cap)) {
        next += step;
      }
    }
  }

  /** Tries a predictor, and chooses it if it is the best so far. */
  private boolean improves(int candidate, long[] values, int count, long cap) {
    PREDICTORS[candidate].fitStart(values, count, trialStart);
    long sum = PREDICTORS[candidate].subtract(values, count, trialStart, cap, trialResiduals);
    if (sum >= errorSum) {
      return false;
    }
    long[] spareResiduals = residuals;
    residuals = trialResiduals;
    trialResiduals = spareResiduals;
    Predictor.Start spareStart = start;
    start = trialStart;
    trialStart = spareStart;
    errorSum = sum;
    chosen = candidate;
    return true;
  }

  static void read(BitReader in, long[] values, int from, int count) {
    if (in.read(1) == 0) {
      IntegerCodec.read(in, values, from, count);
      return;
    }
    int predictor = (int) in.read(PREDICTOR_BITS);
    if (predictor >= PREDICTORS.length) {
      throw new MalformedException("unknown predictor " + predictor);
    }
    PREDICTORS[predictor].read(in, values, from, from + count);
  }
}
