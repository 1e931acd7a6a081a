package io.skerry.lsm.coding;

import io.skerry.rows.Values;
import io.skerry.series.ByteKeyTable;
import java.util.Arrays;

/**
 * Codes the values of one chunk. Decimals are first brought to one scale. If all values then have
 * one tag, the chunk is that tag and one sequence. Otherwise it is {@link #MIXED}, the sequence of
 * tags, and a sequence for each tag that occurs, in ascending order.
 */
final class ValueEncoder implements ChunkEncoder {
  /** Codes one sequence. */
  @FunctionalInterface
  interface Integers {
    void write(long[] values, int from, int count, BitWriter out);
  }

  static final int TAG_BITS = 5;
  static final int MIXED = 31;

  /** Ten to each power, or zero where only a mantissa of zero could be scaled that far. */
  private static final long[] FACTORS = new long[Values.MAX_SCALE + 1];

  /** The largest mantissa that stays exact when multiplied by each factor. */
  private static final long[] SCALABLE_MAX = new long[Values.MAX_SCALE + 1];

  static {
    int power = 0;
    for (long factor = 1; factor < Values.MANTISSA_LIMIT; factor *= 10) {
      FACTORS[power] = factor;
      SCALABLE_MAX[power++] = (Values.MANTISSA_LIMIT - 1) / factor;
    }
  }

  private final Integers integers;
  private final long[] sequence = new long[Column.CHUNK_POINTS];
  private final int[] scaleCounts = new int[Values.MAX_SCALE + 1];
  private final ByteKeyTable dictionary = new ByteKeyTable();

  ValueEncoder(Integers integers) {
    this.integers = integers;
  }

  @Override
  public void write(Column column, int from, int count, BitWriter out) {
    writeByTag(column, from, count, unifyScales(column, from, count), out);
  }

  /** Brings the decimals to one scale where that pays, and returns a bit for each tag left. */
  int unifyScales(Column column, int from, int count) {
    byte[] tags = column.tags();
    int to = from + count;
    int present = Column.tagsPresent(tags, from, to);
    int scales = present & ((1 << Values.INTEGER) - 1);
    return Integer.bitCount(scales) > 1
        ? rescale(column, from, to, commonScale(tags, from, to, scales))
        : present;
  }

  void writeByTag(Column column, int from, int count, int present, BitWriter out) {
    byte[] tags = column.tags();
    int to = from + count;
    if (Integer.bitCount(present) == 1) {
      out.write(tags[from], TAG_BITS);
      writeSequence(tags[from], column.numbers(), from, count, column, out);
      return;
    }
    out.write(MIXED, TAG_BITS);
    for (int index = 0; index < count; index++) {
      sequence[index] = tags[from + index];
    }
    integers.write(sequence, 0, count, out);
    for (; present != 0; present &= present - 1) {
      int tag = Integer.numberOfTrailingZeros(present);
      int found = 0;
      for (int index = from; index < to; index++) {
        if (tags[index] == tag) {
          sequence[found++] = column.numbers()[index];
        }
      }
      writeSequence(tag, sequence, 0, found, column, out);
    }
  }

  /** The finest scale, unless a few much finer values are cheaper to keep apart. */
  private int commonScale(byte[] tags, int from, int to, int scales) {
    int finest = BitWriter.width(scales) - 1;
    if (finest - Integer.numberOfTrailingZeros(scales) <= 3) {
      return finest;
    }
    Arrays.fill(scaleCounts, 0);
    for (int index = from; index < to; index++) {
      if (tags[index] <= finest) {
        scaleCounts[tags[index]]++;
      }
    }
    int best = finest;
    int bestDigits = Integer.MAX_VALUE;
    int finer = 0;
    for (int scale = finest; scale >= 0; scale--) {
      int digits = (to - from - finer) * scale + finer * (finest + 8);
      if (digits < bestDigits) {
        best = scale;
        bestDigits = digits;
      }
      finer += scaleCounts[scale];
    }
    return best;
  }

  /** Moves every coarser decimal that stays exact to {@code scale}, and returns the tags left. */
  private static int rescale(Column column, int from, int to, int scale) {
    byte[] tags = column.tags();
    long[] numbers = column.numbers();
    int present = 0;
    for (int index = from; index < to; index++) {
      int tag = tags[index];
      if (tag <= scale && Math.abs(numbers[index]) <= SCALABLE_MAX[scale - tag]) {
        numbers[index] *= FACTORS[scale - tag];
        tag = scale;
        tags[index] = (byte) scale;
      }
      present |= 1 << tag;
    }
    return present;
  }

  private void writeSequence(
      int tag, long[] numbers, int from, int count, Column column, BitWriter out) {
    switch (tag) {
      case Values.DOUBLE -> writeRawFloats(numbers, from, count, out);
      case Values.STRING -> writeStrings(numbers, from, count, column, out);
      default -> integers.write(numbers, from, count, out);
    }
  }

  /** Floats that were once single precision end in 29 zero bits, which are left out. */
  void writeRawFloats(long[] bits, int from, int count, BitWriter out) {
    long union = Long.MIN_VALUE;
    for (int index = 0; index < count; index++) {
      union |= bits[from + index];
    }
    int shift = Long.numberOfTrailingZeros(union);
    for (int index = 0; index < count; index++) {
      sequence[index] = bits[from + index] >> shift;
    }
    out.writeNumber(shift);
    integers.write(sequence, 0, count, out);
  }

  private void writeStrings(long[] spans, int from, int count, Column column, BitWriter out) {
    dictionary.clear();
    for (int index = 0; index < count; index++) {
      sequence[index] = column.intern(spans[from + index], dictionary);
    }
    out.writeNumber(dictionary.size());
    for (int entry = 0; entry < dictionary.size(); entry++) {
      int start = dictionary.start(entry);
      out.writeBytes(dictionary.arena(), start, dictionary.end(entry) - start);
    }
    integers.write(sequence, 0, count, out);
  }
}
