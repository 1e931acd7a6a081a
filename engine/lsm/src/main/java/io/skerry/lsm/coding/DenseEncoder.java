package io.skerry.lsm.coding;

import static io.skerry.lsm.coding.ValueEncoder.TAG_BITS;

import io.skerry.rows.Values;

/**
 * Codes a chunk in the smallest of the forms that may suit it. Files of version 2 have only the
 * first.
 *
 * <pre>
 * chunk = values                   as {@link ValueEncoder} has them, with {@link IntegerCodec}
 *       | 30:u5 values             the same with {@link DenseIntegers}
 *       | 29:u5 floats             see {@link NearDecimals}
 * </pre>
 */
final class DenseEncoder implements ChunkEncoder {
  static final int DENSE = 30;
  static final int NEAR_DECIMALS = 29;

  private static final int FLOAT_TAGS = ((1 << Values.INTEGER) - 1) | 1 << Values.DOUBLE;

  /** Decimals that take more bits than this may have digits that mean nothing. */
  private static final int SHORT_DECIMAL_BITS = 16;

  private final ChunkEncoder quick = ChunkEncoder.quick();
  private final ValueEncoder byTag = new ValueEncoder(new DenseIntegers()::write);
  private final NearDecimals nearDecimals = new NearDecimals();
  private final long[] floatBits = new long[Column.CHUNK_POINTS];
  private final BitWriter trial = new BitWriter();

  @Override
  public void write(Column column, int from, int count, BitWriter out) {
    if (count < PredictedIntegers.COUNT_MIN) {
      quick.write(column, from, count, out);
      return;
    }
    long mark = out.bitCount();
    int present = byTag.unifyScales(column, from, count);
    boolean floats = (present & ~FLOAT_TAGS) == 0;
    boolean mixed = Integer.bitCount(present) > 1;
    boolean looked = floats && (mixed || present == 1 << Values.DOUBLE);
    boolean near = looked && fitNearDecimals(column, from, count);
    if (near && nearDecimals.fitsClosely()) {
      writeNearDecimals(count, out);
      return;
    }
    out.write(DENSE, TAG_BITS);
    byTag.writeByTag(column, from, count, present, out);
    if (out.bitCount() - mark < count / 2) {
      // A series that hardly changes would only pay for the longer header.
      trial.reset();
      quick.write(column, from, count, trial);
      out.keepShorter(mark, trial);
    }
    if (near
        || (floats
            && !looked
            && isLong(mark, count, out)
            && fitNearDecimals(column, from, count))) {
      trial.reset();
      writeNearDecimals(count, trial);
      out.keepShorter(mark, trial);
    }
    if (floats && mixed && isLong(mark, count, out)) {
      // Floats of full precision arrive as decimals of several scales among raw ones.
      trial.reset();
      trial.write(DENSE, TAG_BITS);
      trial.write(Values.DOUBLE, TAG_BITS);
      byTag.writeRawFloats(floatBits, 0, count, trial);
      out.keepShorter(mark, trial);
    }
  }

  private static boolean isLong(long mark, int count, BitWriter out) {
    return out.bitCount() - mark > (long) SHORT_DECIMAL_BITS * count;
  }

  /** Sets {@link #floatBits}, and says whether they are near decimals. */
  private boolean fitNearDecimals(Column column, int from, int count) {
    for (int index = 0; index < count; index++) {
      int tag = column.tags()[from + index];
      long number = column.numbers()[from + index];
      floatBits[index] =
          tag == Values.DOUBLE ? number : Double.doubleToRawLongBits(Values.toDouble(number, tag));
    }
    return nearDecimals.fit(floatBits, count);
  }

  private void writeNearDecimals(int count, BitWriter out) {
    out.write(NEAR_DECIMALS, TAG_BITS);
    nearDecimals.write(floatBits, count, out);
  }
}
