package io.skerry.lsm.coding;

import static io.skerry.lsm.coding.BitWriter.numberBits;
import static io.skerry.lsm.coding.BitWriter.width;

import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.MalformedException;
import java.util.Arrays;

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

  private static final int FORM_BITS = 2;
  private static final int SLOPE_FRACTION_BITS = 8;

  /** Below this count, the fitted forms cannot earn back their parameters. */
  private static final int FITTED_COUNT_MIN = 12;

  private static final int RICE_ESCAPE = 12;
  private static final int RICE_SHIFT_MAX = 40;

  private final long[] deltas = new long[Column.CHUNK_POINTS];
  private final long[] residuals = new long[Column.CHUNK_POINTS];

  public void write(long[] values, int from, int count, BitWriter out) {
    long first = values[from];
    if (count == 1) {
      out.writeSigned(first);
      return;
    }
    long min = first;
    long max = first;
    long deltaMin = Long.MAX_VALUE;
    long deltaMax = Long.MIN_VALUE;
    for (int index = 1; index < count; index++) {
      long value = values[from + index];
      long delta = value - values[from + index - 1];
      deltas[index] = delta;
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
      if (tryFitted(values, from, count, packedBits, levelWidth, out)) {
        return;
      }
    }
    if (levelBits <= deltaBits) {
      writeLine(values, from, count, min, 0, levelWidth, out);
    } else {
      out.write(DELTA, FORM_BITS);
      out.writeSigned(first);
      out.writeSigned(deltaMin);
      out.writeNumber(deltaWidth);
      out.writePacked(deltas, 1, count, deltaMin, deltaWidth);
    }
  }

  /** Writes a sloped, Rice or sparse form if one should take fewer than {@code bitsToBeat}. */
  private boolean tryFitted(
      long[] values, int from, int count, int bitsToBeat, int levelWidth, BitWriter out) {
    long slope = levelWidth < 44 ? slope(values, from, count) : 0;
    long step = usualStep(values[from + count - 1] - values[from], count);
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    int widthSum = 0;
    int unusual = 0;
    for (int index = 0; index < count; index++) {
      long residual = values[from + index] - ((slope * index) >> SLOPE_FRACTION_BITS);
      residuals[index] = residual;
      min = Math.min(min, residual);
      max = Math.max(max, residual);
    }
    for (int index = 1; index < count; index++) {
      int width = width(Bytes.zigzag(deltas[index] - step));
      widthSum += width;
      unusual += (width + 127) >>> 7;
    }
    int stepBits = numberBits(Bytes.zigzag(step));
    int shift = Math.max(0, (widthSum - count / 4) / (count - 1));
    int lineBits = count * width(max - min) + numberBits(Bytes.zigzag(slope));
    int riceBits = shift > RICE_SHIFT_MAX ? Integer.MAX_VALUE : stepBits + widthSum + count * 7 / 4;
    int sparseBits = stepBits + widthSum + unusual * (3 + numberBits(count / (unusual + 1)));
    int best = Math.min(lineBits, Math.min(riceBits, sparseBits));
    if (best >= bitsToBeat) {
      return false;
    } else if (best == lineBits) {
      writeLine(residuals, 0, count, min, slope, width(max - min), out);
    } else {
      out.write(best == sparseBits ? SPARSE : RICE, FORM_BITS);
      out.writeSigned(values[from]);
      out.writeSigned(step);
      if (best == sparseBits) {
        writeSparse(count, step, unusual, out);
      } else {
        writeRice(count, step, shift, out);
      }
    }
    return true;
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
  private long usualStep(long totalRise, int count) {
    long a = deltas[count / 4];
    long b = deltas[count / 2];
    long c = deltas[3 * count / 4];
    long low = Math.min(a, Math.min(b, c));
    long high = Math.max(a, Math.max(b, c));
    long median = a + b + c - low - high;
    long mean = totalRise / (count - 1);
    boolean repeated = median == low || median == high;
    return repeated || Math.abs(mean - median) > 4 * (high - low) ? median : mean;
  }

  private static void writeLine(
      long[] residuals, int from, int count, long base, long slope, int width, BitWriter out) {
    out.write(LINE, FORM_BITS);
    out.writeSigned(base);
    out.writeSigned(slope);
    out.writeNumber(width);
    out.writePacked(residuals, from, from + count, base, width);
  }

  private void writeSparse(int count, long step, int unusual, BitWriter out) {
    out.writeNumber(unusual);
    int previous = 0;
    for (int index = 1; index < count; index++) {
      if (deltas[index] != step) {
        out.writeNumber(index - previous - 1);
        out.writeSigned(deltas[index] - step);
        previous = index;
      }
    }
  }

  private void writeRice(int count, long step, int shift, BitWriter out) {
    out.writeNumber(shift);
    for (int index = 1; index < count; index++) {
      long residual = Bytes.zigzag(deltas[index] - step);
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
      in.readPacked(values, from, to, base, in.readAtMost(Long.SIZE));
      for (int index = 1; step != 0 && index < count; index++) {
        values[from + index] += (step * index) >> SLOPE_FRACTION_BITS;
      }
      return;
    }
    switch (form) {
      case DELTA -> in.readPacked(values, from + 1, to, step, in.readAtMost(Long.SIZE));
      case RICE -> readRice(in, values, from + 1, to, step);
      default -> readSparse(in, values, from + 1, to, step);
    }
    long value = base;
    values[from] = value;
    for (int index = from + 1; index < to; index++) {
      value += values[index];
      values[index] = value;
    }
  }

  private static void readRice(BitReader in, long[] deltas, int from, int to, long step) {
    int shift = in.readAtMost(RICE_SHIFT_MAX);
    for (int index = from; index < to; index++) {
      long word = in.peek();
      int zeros = Long.numberOfTrailingZeros(word);
      if (zeros < RICE_ESCAPE) {
        in.skip(zeros + 1 + shift);
        long low = word >>> (zeros + 1) & BitReader.mask(shift);
        deltas[index] = step + Bytes.unzigzag((long) zeros << shift | low);
      } else {
        in.skip(RICE_ESCAPE);
        deltas[index] = step + in.readSigned();
      }
    }
  }

  private static void readSparse(BitReader in, long[] deltas, int from, int to, long step) {
    Arrays.fill(deltas, from, to, step);
    int next = from;
    for (int left = in.readAtMost(to - from); left > 0; left--) {
      next += in.readAtMost(to - from);
      if (next >= to) {
        throw new MalformedException("a difference lies outside its chunk");
      }
      deltas[next++] += in.readSigned();
    }
  }
}
