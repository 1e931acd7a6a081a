package io.skerry.lsm.coding;

import static io.skerry.lsm.coding.BitWriter.numberBits;
import static io.skerry.lsm.coding.BitWriter.width;

import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.MalformedException;
import org.jspecify.annotations.Nullable;

/**
 * Codes up to {@link Column#CHUNK_POINTS} integers in whichever of four forms looks smallest. All
 * arithmetic wraps, so every 64-bit sequence comes back exactly. The count is not stored.
 */
public final class IntegerCodec {
  /** Bit-packed distances from a straight line: a level or a trend, with noise around it. */
  private static final int LINE = 0;

  /** Bit-packed differences between neighbours: counters and random walks. */
  private static final int DELTA = 1;

  /** Rice-coded differences, for those with outliers that would widen every packed value. */
  private static final int RICE = 2;

  /** Only the differences that are not the usual one: states, and clocks with gaps. */
  private static final int SPARSE = 3;

  private static final int NO_FORM = -1;
  private static final int FORM_BITS = 2;
  private static final int SLOPE_FRACTION_BITS = 8;

  /** Below this count, the fitted forms cannot earn back their parameters. */
  private static final int FITTED_COUNT_MIN = 12;

  private static final int RICE_ESCAPE = 12;
  private static final int RICE_SHIFT_MAX = 40;

  /** Added to the width of a packed form that {@link Patches} follow. */
  private static final int PATCHED = Long.SIZE + 1;

  /** Patches are so much quicker to read than Rice codes that they may take this fraction more. */
  private static final int SPARE_BITS_DIVISOR = 8;

  /**
   * A form that is as quick gives way only if it has over this many bits a value, and one is saved.
   */
  private static final int NARROW_BITS = 6;

  /** In a long sequence, the choice of form looks at one difference in this many. */
  private static final int SAMPLE_STRIDE = 7;

  private final long[] residuals = new long[Column.CHUNK_POINTS];

  /** Null unless it may write them. */
  private final @Nullable Patches patches;

  public IntegerCodec() {
    this(null);
  }

  IntegerCodec(@Nullable Patches patches) {
    this.patches = patches;
  }

  public void write(long[] values, int from, int count, BitWriter out) {
    if (count == 1) {
      out.writeSigned(values[from]);
      return;
    }
    long mark = out.bitCount();
    int form = writeUnpatched(values, from, count, out);
    long bits = out.bitCount() - mark;
    if (count >= FITTED_COUNT_MIN && (form == RICE || bits > (long) NARROW_BITS * count)) {
      long bitsMax = form == RICE ? bits + bits / SPARE_BITS_DIVISOR : bits - count;
      tryPatched(values, from, count, mark, bitsMax, out);
    }
  }

  /** Returns the form. */
  private int writeUnpatched(long[] values, int from, int count, BitWriter out) {
    long first = values[from];
    long min = first;
    long max = first;
    long deltaMin = Long.MAX_VALUE;
    long deltaMax = Long.MIN_VALUE;
    for (int index = from + 1; index < from + count; index++) {
      long value = values[index];
      long delta = value - values[index - 1];
      min = Math.min(min, value);
      max = Math.max(max, value);
      deltaMin = Math.min(deltaMin, delta);
      deltaMax = Math.max(deltaMax, delta);
    }
    int levelWidth = width(max - min);
    int deltaWidth = width(deltaMax - deltaMin);
    int levelBits = count * levelWidth + 1;
    int deltaBits = (count - 1) * deltaWidth + numberBits(Bytes.zigzag(deltaMin));
    if (count >= FITTED_COUNT_MIN && deltaWidth > 0) {
      int packedBits = Math.min(levelBits, deltaBits);
      int form = tryFitted(values, from, count, packedBits, levelWidth, out);
      if (form != NO_FORM) {
        return form;
      }
    }
    if (levelBits <= deltaBits) {
      writeLine(values, from, count, min, 0, levelWidth, out);
      return LINE;
    }
    writeHead(DELTA, first, deltaMin, out);
    out.writeNumber(deltaWidth);
    setDifferences(values, from, count, deltaMin);
    out.writePacked(residuals, count - 1, deltaWidth);
    return DELTA;
  }

  /**
   * Writes and returns a sloped, Rice or sparse form if one should take under {@code bitsToBeat}.
   */
  private int tryFitted(
      long[] values, int from, int count, int bitsToBeat, int levelWidth, BitWriter out) {
    long slope = levelWidth < 44 ? slope(values, from, count) : 0;
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    long rise = 0;
    for (int index = from; index < from + count; index++) {
      long residual = values[index] - (rise >> SLOPE_FRACTION_BITS);
      rise += slope;
      min = Math.min(min, residual);
      max = Math.max(max, residual);
    }
    long step = usualStep(values, from, count);
    int widthSum = 0;
    int unusual = 0;
    int stride = count < 16 * SAMPLE_STRIDE ? 1 : SAMPLE_STRIDE;
    for (int index = from + 1; index < from + count; index += stride) {
      int width = width(Bytes.zigzag(values[index] - values[index - 1] - step));
      widthSum += stride * width;
      unusual += stride * ((width + 127) >>> 7);
    }
    int stepBits = numberBits(Bytes.zigzag(step));
    int shift = Math.max(0, (widthSum - count / 4) / (count - 1));
    int lineBits = count * width(max - min) + numberBits(Bytes.zigzag(slope));
    int riceBits = shift > RICE_SHIFT_MAX ? Integer.MAX_VALUE : stepBits + widthSum + count * 7 / 4;
    int sparseBits = stepBits + widthSum + unusual * (3 + numberBits(count / (unusual + 1)));
    int best = Math.min(lineBits, Math.min(riceBits, sparseBits));
    if (best >= bitsToBeat) {
      return NO_FORM;
    } else if (best == lineBits) {
      writeLine(values, from, count, min, slope, width(max - min), out);
      return LINE;
    }
    int form = best == sparseBits ? SPARSE : RICE;
    writeHead(form, values[from], step, out);
    setDifferences(values, from, count, step);
    if (form == SPARSE) {
      writeSparse(count - 1, out);
    } else {
      writeRice(count - 1, shift, out);
    }
    return form;
  }

  /** Replaces what follows the mark with a patched form, if that takes about so few bits. */
  private void tryPatched(
      long[] values, int from, int count, long mark, long bitsMax, BitWriter out) {
    if (patches == null) {
      return;
    }
    setDifferences(values, from, count, 0);
    Patches.Fit levels = patches.fit(values, from, count);
    Patches.Fit differences = patches.fit(residuals, 0, count - 1);
    boolean isLevel = levels.bits() <= differences.bits();
    Patches.Fit fit = isLevel ? levels : differences;
    if (fit.bits() + numberBits(Bytes.zigzag(values[from])) + Integer.SIZE > bitsMax) {
      return;
    }
    out.truncate(mark);
    if (isLevel) {
      writeHead(LINE, fit.base(), 0, out);
      setDistances(values, from, count, fit.base(), 0);
    } else {
      writeHead(DELTA, values[from], fit.base(), out);
      setDifferences(values, from, count, fit.base());
    }
    out.writeNumber(PATCHED + fit.width());
    Patches.write(residuals, isLevel ? count : count - 1, fit.width(), out);
  }

  /** The slope between the means of the two halves, which noise hardly moves. */
  private static long slope(long[] values, int from, int count) {
    int half = count / 2;
    int distance = count - half;
    long rise = 0;
    for (int index = from; index < from + half; index++) {
      rise += values[index + distance] - values[index];
    }
    return (rise << SLOPE_FRACTION_BITS) / ((long) half * distance);
  }

  /** The mean difference, unless three samples show that an outlier has carried it off. */
  static long usualStep(long[] values, int from, int count) {
    long a = values[from + count / 4] - values[from + count / 4 - 1];
    long b = values[from + count / 2] - values[from + count / 2 - 1];
    long c = values[from + 3 * count / 4] - values[from + 3 * count / 4 - 1];
    long low = Math.min(a, Math.min(b, c));
    long high = Math.max(a, Math.max(b, c));
    long median = a + b + c - low - high;
    long mean = (values[from + count - 1] - values[from]) / (count - 1);
    boolean repeated = median == low || median == high;
    return repeated || Math.abs(mean - median) > 4 * (high - low) ? median : mean;
  }

  private static void writeHead(int form, long base, long step, BitWriter out) {
    out.write(form, FORM_BITS);
    out.writeSigned(base);
    out.writeSigned(step);
  }

  private void writeLine(
      long[] values, int from, int count, long base, long slope, int width, BitWriter out) {
    writeHead(LINE, base, slope, out);
    out.writeNumber(width);
    setDistances(values, from, count, base, slope);
    out.writePacked(residuals, count, width);
  }

  /** Sets the residuals to the distances from a line. */
  private void setDistances(long[] values, int from, int count, long base, long slope) {
    long rise = 0;
    for (int index = 0; index < count; index++) {
      residuals[index] = values[from + index] - base - (rise >> SLOPE_FRACTION_BITS);
      rise += slope;
    }
  }

  /** Sets the residuals to the differences between neighbours, less {@code step}. */
  private void setDifferences(long[] values, int from, int count, long step) {
    for (int index = 0; index + 1 < count; index++) {
      residuals[index] = values[from + index + 1] - values[from + index] - step;
    }
  }

  private void writeSparse(int count, BitWriter out) {
    int unusual = 0;
    for (int index = 0; index < count; index++) {
      unusual += residuals[index] == 0 ? 0 : 1;
    }
    out.writeNumber(unusual);
    int next = 0;
    for (int index = 0; index < count; index++) {
      if (residuals[index] != 0) {
        out.writeNumber(index - next);
        out.writeSigned(residuals[index]);
        next = index + 1;
      }
    }
  }

  private void writeRice(int count, int shift, BitWriter out) {
    out.writeNumber(shift);
    for (int index = 0; index < count; index++) {
      long residual = Bytes.zigzag(residuals[index]);
      long zeros = residual >>> shift;
      if (zeros >= 0 && zeros < RICE_ESCAPE) {
        out.write(((residual & BitReader.mask(shift)) << 1 | 1) << zeros, (int) zeros + 1 + shift);
      } else {
        out.write(0, RICE_ESCAPE);
        out.writeNumber(residual);
      }
    }
  }

  public static void read(BitReader in, long[] values, int from, int count) {
    if (count == 1) {
      values[from] = in.readSigned();
      return;
    }
    int form = (int) in.read(FORM_BITS);
    long base = in.readSigned();
    long step = in.readSigned();
    int to = from + count;
    if (form == LINE) {
      readPacked(in, values, from, to, base);
      for (int index = 1; step != 0 && index < count; index++) {
        values[from + index] += (step * index) >> SLOPE_FRACTION_BITS;
      }
      return;
    }
    values[from] = base;
    switch (form) {
      case DELTA -> readDelta(in, values, from + 1, to, step);
      case RICE -> readRice(in, values, from + 1, to, step);
      default -> readSparse(in, values, from + 1, to, step);
    }
  }

  private static void readPacked(BitReader in, long[] values, int from, int to, long base) {
    int width = in.readAtMost(PATCHED + Patches.WIDTH_MAX);
    in.readPacked(values, from, to, base, width < PATCHED ? width : width - PATCHED);
    if (width >= PATCHED) {
      Patches.apply(in, values, from, to, width - PATCHED);
    }
  }

  /** Like the other forms of differences, it goes on from the value before {@code from}. */
  private static void readDelta(BitReader in, long[] values, int from, int to, long step) {
    readPacked(in, values, from, to, step);
    long value = values[from - 1];
    for (int index = from; index < to; index++) {
      value += values[index];
      values[index] = value;
    }
  }

  private static void readRice(BitReader in, long[] values, int from, int to, long step) {
    int shift = in.readAtMost(RICE_SHIFT_MAX);
    int index = readRiceToEscape(in, values, from, to, step, shift);
    while (index < to) {
      in.skip(RICE_ESCAPE);
      values[index] = values[index - 1] + step + in.readSigned();
      index = readRiceToEscape(in, values, index + 1, to, step, shift);
    }
  }

  /** Returns where it stopped. The loop calls nothing, so all that it uses stays in registers. */
  private static int readRiceToEscape(
      BitReader in, long[] values, int from, int to, long step, int shift) {
    byte[] words = in.words();
    long lowMask = BitReader.mask(shift);
    // A word holds this many codes even if all are of the longest kind.
    int codesInWord = BitWriter.STEP_BITS / (RICE_ESCAPE + shift);
    long bit = in.position();
    long value = values[from - 1];
    long word = 0;
    int left = 0;
    int index = from;
    for (; index < to; index++) {
      if (left-- == 0) {
        word = BitReader.wordIn(words, bit);
        left = codesInWord - 1;
      }
      int zeros = Long.numberOfTrailingZeros(word);
      if (zeros >= RICE_ESCAPE) {
        break;
      }
      value += step + Bytes.unzigzag((long) zeros << shift | (word >>> (zeros + 1) & lowMask));
      values[index] = value;
      word >>>= zeros + 1 + shift;
      bit += zeros + 1 + shift;
    }
    in.moveTo(bit);
    return index;
  }

  private static void readSparse(BitReader in, long[] values, int from, int to, long step) {
    int next = from;
    for (int left = in.readAtMost(to - from); left > 0; left--) {
      int unusual = next + in.readAtMost(to - from);
      if (unusual >= to) {
        throw new MalformedException("a difference lies outside its chunk");
      }
      continueBy(step, values, next, unusual + 1);
      values[unusual] += in.readSigned();
      next = unusual + 1;
    }
    continueBy(step, values, next, to);
  }

  /** Sets each value to a step more than the one before it. */
  public static void continueBy(long step, long[] values, int from, int to) {
    long value = values[from - 1];
    for (int index = from; index < to; index++) {
      value += step;
      values[index] = value;
    }
  }
}
