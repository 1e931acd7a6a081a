package io.skerry.lsm.coding;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.rows.Values;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

final class DenseEncoderTest {
  private final Random random = new Random(1);
  private ChunkEncoder encoder = ChunkEncoder.dense();

  @Test
  void integersOfEveryShapeAtEveryWidthComeBack() {
    for (int round = 0; round < 30_000; round++) {
      long[] level = {anyWidth()};
      long step = anyWidth();
      long factor = random.nextInt(4) == 0 ? anyWidth() : 1;
      double spread = Math.pow(2, random.nextDouble(-3, 40));
      int outliers = 1 << random.nextInt(12);
      int shape = random.nextInt(4);
      long[] few = {anyWidth(), anyWidth(), anyWidth(), anyWidth(), anyWidth()};
      roundTrip(
          anyCount(),
          _ -> {
            long noise =
                (long) (spread * random.nextGaussian() / (shape == 0 ? random.nextDouble() : 1));
            noise += random.nextInt(outliers) == 0 ? anyWidth() : 0;
            level[0] += step + (shape == 1 ? noise : 0);
            return shape == 2 ? few[random.nextInt(few.length)] : (level[0] + noise) * factor;
          });
    }
  }

  @Test
  void floatsNearDecimalsAndFarFromThemComeBack() {
    List<Double> odd =
        List.of(
            -0.0, 0.0, 1 / 0.0, 1e300, -1e-300, 9e15, Double.longBitsToDouble(0x7ff0000000000002L));
    for (int round = 0; round < 10_000; round++) {
      double unit = Math.pow(10, -random.nextInt(15));
      long level = anyWidth() >> 10;
      int spread = 1 << random.nextInt(30);
      int oddOnes = 1 << random.nextInt(10);
      int shape = random.nextInt(4);
      roundTrip(
          anyCount(),
          _ -> {
            double value = (double) (level + random.nextInt(-spread, spread)) * unit;
            if (random.nextInt(oddOnes) == 0) {
              return odd.get(random.nextInt(odd.size()));
            }
            return switch (shape) {
              case 0 -> (double) (float) value;
              case 1 -> value / 3;
              default -> value;
            };
          });
    }
  }

  /** Each limit is the shape's entropy, and about half a bit for the header and the model. */
  @Test
  void commonShapesTakeCloseToTheirEntropy() {
    long[] walk = {1000};
    assertThat(bitsEach(_ -> 230L)).isLessThan(0.1);
    assertThat(bitsEach(index -> 5000L + 77L * index + random.nextInt(20))).isLessThan(4.32 + 0.6);
    assertThat(bitsEach(_ -> Math.round(10 * random.nextGaussian()))).isLessThan(5.37 + 0.45);
    assertThat(bitsEach(_ -> walk[0] += Math.round(random.nextGaussian()))).isLessThan(2.11 + 0.45);
    assertThat(bitsEach(_ -> 4096L * random.nextInt(16))).isLessThan(4 + 0.45);
    assertThat(bitsEach(_ -> (double) (random.nextInt(256) / 1000f))).isLessThan(8 + 0.45);
  }

  @Test
  void theThriftyEncoderIsDenseOnlyWhereThatSavesABitAValue() {
    IntFunction<Object> pages = _ -> 4096L * random.nextInt(8);
    assertThat(bitsEach(ChunkEncoder.quick(), pages)).isGreaterThan(14);
    assertThat(bitsEach(ChunkEncoder.thrifty(), pages)).isLessThan(3.5);
    IntFunction<Object> noise = _ -> (long) random.nextInt(40);
    assertThat(bitsEach(ChunkEncoder.dense(), noise)).isLessThan(5.9);
    assertThat(bitsEach(ChunkEncoder.thrifty(), noise)).isBetween(5.95, 6.15);
  }

  /** Stored chunks can be read only with the very tables that wrote them. */
  @Test
  void theDistributionsNeverChange() {
    int hash = 0;
    for (int number = 0; number < Distribution.COUNT; number++) {
      Distribution distribution = Distribution.numbered(number);
      assertThat(Arrays.stream(distribution.shares).sum()).isEqualTo(Distribution.STATES);
      assertThat(distribution.shares[Distribution.ESCAPE]).isPositive();
      hash =
          31 * hash
              + Arrays.hashCode(
                  Arrays.stream(distribution.steps).map(DenseEncoderTest::asReleased).toArray());
    }
    assertThat(hash).isEqualTo(-2032868004);
  }

  /** A step in the layout that the released hash was taken of. */
  private static int asReleased(int step) {
    int rawBits = step >>> 6 & 63;
    int wide = Distribution.DIRECT + rawBits - Distribution.DIRECT_BITS;
    int symbol = step < 0 ? Distribution.ESCAPE : rawBits > 0 ? wide : step >> 22;
    return (step >>> 12 & 1023) << 17 | symbol << 9 | rawBits << 4 | (step & 63);
  }

  private int anyCount() {
    return random.nextBoolean() ? Column.CHUNK_POINTS : 1 + random.nextInt(Column.CHUNK_POINTS);
  }

  private long anyWidth() {
    return random.nextInt(4) == 0 ? 0 : random.nextLong() >> random.nextInt(64);
  }

  /** Starts afresh, since an encoder expects a chunk to be like the one before. */
  private double bitsEach(IntFunction<Object> shape) {
    return bitsEach(ChunkEncoder.dense(), shape);
  }

  private double bitsEach(ChunkEncoder fresh, IntFunction<Object> shape) {
    encoder = fresh;
    long bits = 0;
    for (int chunk = 0; chunk < 20; chunk++) {
      bits += roundTrip(Column.CHUNK_POINTS, shape);
    }
    return bits / (20.0 * Column.CHUNK_POINTS);
  }

  /** Codes longs or doubles after some other bits and points, and returns the bits they took. */
  private long roundTrip(int count, IntFunction<Object> shape) {
    int from = random.nextInt(3);
    Column column = new Column();
    column.extend(from + count);
    byte[] row = new byte[2 * Values.MAX_NUMBER_BYTES];
    for (int index = 0; index < count; index++) {
      Object value = shape.apply(index);
      if (value instanceof Long integer) {
        Values.putInteger(row, 0, integer);
      } else {
        Values.putDouble(row, 0, (Double) value);
      }
      column.setValue(from + index, row, 0, 0);
    }
    long[] expected = meanings(column, from);
    BitWriter out = new BitWriter();
    int before = random.nextInt(1, 20);
    out.write(BitReader.mask(before), before);
    encoder.write(column, from, count, out);
    long bits = out.bitCount() - before;
    out.writeNumber(12345);

    BitReader in = new BitReader(Slice.of(out.slice().toArray()));
    assertThat(in.read(before)).isEqualTo(BitReader.mask(before));
    Column read = new Column();
    read.extend(from + count);
    ValueDecoder.read(in, read, from, count);
    assertThat(meanings(read, from)).isEqualTo(expected);
    assertThat(in.readNumber()).isEqualTo(12345);
    return bits;
  }

  /** Each value's type and bits, whichever way a float is held. */
  private static long[] meanings(Column column, int from) {
    long[] meanings = new long[2 * column.size()];
    for (int index = from; index < column.size(); index++) {
      int tag = column.tags()[index];
      long number = column.numbers()[index];
      boolean decimal = tag <= Values.MAX_SCALE;
      meanings[2 * index] = decimal ? Values.DOUBLE : tag;
      meanings[2 * index + 1] =
          decimal ? Double.doubleToRawLongBits(Values.toDouble(number, tag)) : number;
    }
    return meanings;
  }
}
