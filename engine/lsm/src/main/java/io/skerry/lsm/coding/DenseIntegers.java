package io.skerry.lsm.coding;

import io.skerry.base.bytes.MalformedException;
import java.util.Arrays;

/**
 * Codes integers smaller than {@link IntegerCodec} does, for several times its CPU. Readings often
 * use few of the numbers in their range, as when a sensor counts in steps of 0.067. So it first
 * takes out a common divisor, and tries each value's rank among the distinct ones.
 *
 * <pre>
 * integers = (divisor - 1):number [remainder:signed] (0:u1 predicted | 1:u1 ranked)
 * ranked   = (distinct - 1):number predicted predicted   the distinct values, ascending; the ranks
 * </pre>
 */
final class DenseIntegers {
  private static final int SKETCH_BITS = 10;

  private final PredictedIntegers predicted = new PredictedIntegers();
  private final PredictedIntegers predictedDistinct = new PredictedIntegers();
  private final PredictedIntegers predictedRanks = new PredictedIntegers();
  private final long[] quotients = new long[Column.CHUNK_POINTS];
  private final long[] distinct = new long[Column.CHUNK_POINTS];
  private final long[] sketch = new long[(1 << SKETCH_BITS) / Long.SIZE];
  private final BitWriter trial = new BitWriter();

  void write(long[] values, int from, int count, BitWriter out) {
    long min = values[from];
    long max = min;
    for (int index = from; index < from + count; index++) {
      min = Math.min(min, values[index]);
      max = Math.max(max, values[index]);
    }
    long range = max - min;
    long divisor = range > 0 ? commonDivisor(values, from, count, min, range) : 1;
    out.writeNumber(divisor - 1);
    System.arraycopy(values, from, quotients, 0, count);
    if (divisor > 1) {
      out.writeSigned(Math.floorMod(min, divisor));
      for (int index = 0; index < count; index++) {
        quotients[index] = Math.floorDiv(quotients[index], divisor);
      }
      range /= divisor;
    }
    long mark = out.bitCount();
    out.write(0, 1);
    predicted.write(quotients, count, range, out);
    if (out.bitCount() - mark > 2L * count && isSparse(count, range)) {
      writeRanked(count, range);
      out.keepShorter(mark, trial);
    }
  }

  private static long commonDivisor(long[] values, int from, int count, long min, long range) {
    long divisor = range;
    for (int index = from; index < from + count && divisor > 1; index++) {
      for (long rest = (values[index] - min) % divisor; rest != 0; ) {
        long next = divisor % rest;
        divisor = rest;
        rest = next;
      }
    }
    return divisor;
  }

  /** Whether values repeat and leave most of their range unused, by a count of their hashes. */
  private boolean isSparse(int count, long range) {
    Arrays.fill(sketch, 0);
    for (int index = 0; index < count; index++) {
      int hash = (int) ((quotients[index] * 0x9e3779b97f4a7c15L) >>> (Long.SIZE - SKETCH_BITS));
      sketch[hash >>> 6] |= 1L << hash;
    }
    int found = 0;
    for (long word : sketch) {
      found += Long.bitCount(word);
    }
    return 3 * found < 2 * count && Long.compareUnsigned(range, 2L * found) > 0;
  }

  private void writeRanked(int count, long range) {
    System.arraycopy(quotients, 0, distinct, 0, count);
    Arrays.sort(distinct, 0, count);
    int size = 1;
    for (int index = 1; index < count; index++) {
      if (distinct[index] != distinct[size - 1]) {
        distinct[size++] = distinct[index];
      }
    }
    for (int index = 0; index < count; index++) {
      quotients[index] = Arrays.binarySearch(distinct, 0, size, quotients[index]);
    }
    trial.reset();
    trial.write(1, 1);
    trial.writeNumber(size - 1);
    predictedDistinct.write(distinct, size, range, trial);
    predictedRanks.write(quotients, count, size, trial);
  }

  static void read(BitReader in, long[] values, int from, int count) {
    long divisor = in.readNumber() + 1;
    long remainder = divisor == 1 ? 0 : in.readSigned();
    if (in.read(1) == 0) {
      PredictedIntegers.read(in, values, from, count);
    } else {
      readRanked(in, values, from, count);
    }
    for (int index = from; divisor != 1 && index < from + count; index++) {
      values[index] = values[index] * divisor + remainder;
    }
  }

  private static void readRanked(BitReader in, long[] values, int from, int count) {
    long[] distinct = new long[in.readAtMost(count - 1) + 1];
    PredictedIntegers.read(in, distinct, 0, distinct.length);
    PredictedIntegers.read(in, values, from, count);
    for (int index = from; index < from + count; index++) {
      if (values[index] < 0 || values[index] >= distinct.length) {
        throw new MalformedException("a rank is beyond the distinct values");
      }
      values[index] = distinct[(int) values[index]];
    }
  }
}
