package io.skerry.lsm.coding;

import static io.skerry.lsm.coding.BitWriter.width;

import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.MalformedException;
import java.util.Arrays;

/**
 * Lets integers be packed in a width that their outliers do not fit. Each outlier's higher bits
 * follow as a <em>patch</em>. Unlike Rice codes, such integers are read without a branch, and none
 * waits for the length of the one before. From format level 4.
 *
 * <pre>
 * patches = count:number width:number (position:u8 high:zigzag)*
 * </pre>
 */
final class Patches {
  /** The widest that the packed bits can be. */
  static final int WIDTH_MAX = 48;

  private static final int POSITION_BITS = 8;
  private static final int SAMPLES = 15;

  /** How to pack some integers: as distances from a base, in about so many bits in all. */
  record Fit(long base, int width, int bits) {}

  private final long[] samples = new long[SAMPLES];
  private final int[] countByWidth = new int[Long.SIZE + 1];

  Fit fit(long[] values, int from, int count) {
    long base = lowestUsual(values, from, count);
    Arrays.fill(countByWidth, 0);
    long union = 0;
    for (int index = from; index < from + count; index++) {
      countByWidth[width(values[index] - base)]++;
      union |= Bytes.zigzag(values[index] - base);
    }
    Fit best = new Fit(base, 0, Integer.MAX_VALUE);
    for (int width = 0, outliers = count; width <= WIDTH_MAX && outliers > 0; width++) {
      outliers -= countByWidth[width];
      int bits = count * width + outliers * (POSITION_BITS + Math.max(1, width(union) - width));
      best = bits < best.bits ? new Fit(base, width, bits) : best;
    }
    return best;
  }

  /** The lowest value that is no further below the bulk of a sample than that is wide. */
  private long lowestUsual(long[] values, int from, int count) {
    for (int sample = 0; sample < SAMPLES; sample++) {
      samples[sample] = values[from + sample * count / SAMPLES];
    }
    Arrays.sort(samples);
    long lowest = samples[2];
    long fence = lowest - (samples[SAMPLES - 3] - lowest);
    for (int index = from; index < from + count; index++) {
      if (values[index] < lowest && values[index] >= fence) {
        lowest = values[index];
      }
    }
    return lowest;
  }

  /** Packs the low bits of the distances, and adds the patches. */
  static void write(long[] distances, int count, int width, BitWriter out) {
    int outliers = 0;
    long union = 0;
    for (int index = 0; index < count; index++) {
      long high = distances[index] >> width;
      outliers += high == 0 ? 0 : 1;
      union |= Bytes.zigzag(high);
      out.write(distances[index] & BitReader.mask(width), width);
    }
    out.writeNumber(outliers);
    out.writeNumber(width(union));
    for (int index = 0; index < count; index++) {
      long high = distances[index] >> width;
      if (high != 0) {
        out.write(index, POSITION_BITS);
        out.writeWide(Bytes.zigzag(high), width(union));
      }
    }
  }

  /** Adds the patches to values that were packed in this width. */
  static void apply(BitReader in, long[] values, int from, int to, int width) {
    int outliers = in.readAtMost(to - from);
    int highWidth = in.readAtMost(Long.SIZE);
    int firstBits = Math.min(POSITION_BITS + highWidth, BitWriter.STEP_BITS);
    int restBits = POSITION_BITS + highWidth - firstBits;
    for (int patch = 0; patch < outliers; patch++) {
      long first = in.read(firstBits);
      long high = first >>> POSITION_BITS;
      if (restBits > 0) {
        high |= in.read(restBits) << (firstBits - POSITION_BITS);
      }
      int index = from + (int) (first & BitReader.mask(POSITION_BITS));
      if (index >= to) {
        throw new MalformedException("a patch lies outside its chunk");
      }
      values[index] += Bytes.unzigzag(high) << width;
    }
  }
}
