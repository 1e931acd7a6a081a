package io.skerry.lsm.coding;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import io.skerry.rows.Values;
import java.util.Arrays;
import java.util.Random;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;

final class IntegerCodecTest {
  private final Random random = new Random(1);
  private final IntegerCodec codec = new IntegerCodec();
  private final IntegerCodec patching = new IntegerCodec(new Patches());

  @Test
  void everyShapeAtEveryWidthComesBack() {
    for (int round = 0; round < 100_000; round++) {
      long level = anyWidth();
      long step = anyWidth();
      int noiseShift = random.nextInt(64);
      int noisy = 1 << random.nextInt(8);
      int outliers = 1 << random.nextInt(12);
      boolean walk = random.nextBoolean();
      long[] values = new long[1 + random.nextInt(random.nextBoolean() ? 20 : Column.CHUNK_POINTS)];
      for (int index = 0; index < values.length; index++) {
        long noise = random.nextInt(noisy) == 0 ? random.nextLong() >> noiseShift : 0;
        noise += random.nextInt(outliers) == 0 ? anyWidth() : 0;
        values[index] = level + noise;
        level += step + (walk ? noise : 0);
      }
      roundTrip(codec, values);
      roundTrip(patching, values);
    }
  }

  @Test
  void commonShapesTakeCloseToTheirEntropy() {
    assertThat(bitsEach(_ -> 230)).isLessThan(0.1);
    assertThat(bitsEach(index -> index < 100 ? 0 : 1)).isLessThan(0.2);
    assertThat(bitsEach(index -> 1_000_000 + 77L * index + random.nextInt(12))).isLessThan(4.3);
    assertThat(bitsEach(index -> (index == 9 ? 100 : 2300) + random.nextInt(8))).isLessThan(5);
    assertThat(bitsEach(index -> 1000L * index + random.nextInt(8) + (index > 50 ? 1 << 30 : 0)))
        .isLessThan(5.5);
  }

  @Test
  void patchesKeepSpikesAndResetsFromWideningTheRest() {
    long[] gauge = new long[Column.CHUNK_POINTS];
    long[] counter = new long[gauge.length];
    for (int index = 1; index < gauge.length; index++) {
      gauge[index] = 700L + random.nextInt(256) + (index % 30 == 0 ? 3000 : 0);
      counter[index] = index == 99 ? 0 : counter[index - 1] + gauge[index];
    }
    assertThat(roundTrip(patching, gauge)).isLessThan(9L * gauge.length);
    assertThat(roundTrip(patching, counter)).isLessThan(9L * gauge.length);
    assertThat(roundTrip(codec, gauge)).isGreaterThan(9L * gauge.length);
    assertThat(roundTrip(codec, counter)).isGreaterThan(9L * gauge.length);
  }

  @Test
  void historyIsDenseOnlyWhereThatSavesMuch() {
    assertThat(tagInHistory(_ -> random.nextInt(600))).isEqualTo(Values.INTEGER);
    assertThat(tagInHistory(_ -> 1000L * random.nextInt(600))).isEqualTo(DenseEncoder.DENSE);
  }

  private static long tagInHistory(IntToLongFunction shape) {
    Column column = new Column();
    column.extend(Column.CHUNK_POINTS);
    Arrays.setAll(column.numbers(), shape);
    Arrays.fill(column.tags(), (byte) Values.INTEGER);
    BitWriter out = new BitWriter();
    ChunkEncoder.forHistory().write(column, 0, column.size(), out);
    return new BitReader(out.slice()).read(ValueEncoder.TAG_BITS);
  }

  @Test
  void storedPatchesStayReadableAndInsideTheirChunk() {
    BitWriter out = new BitWriter();
    out.write(0, 2);
    out.writeSigned(100);
    out.writeSigned(0);
    out.writeNumber(65 + 4);
    out.write(0x321, 12);
    out.writeNumber(1);
    out.writeNumber(2);
    out.write(2, 8);
    out.write(3, 2);
    long[] read = new long[4];

    IntegerCodec.read(new BitReader(out.slice()), read, 0, 3);
    assertThat(read).containsExactly(101, 102, 103 - 32, 0);

    out.truncate(out.bitCount() - 10);
    out.write(3, 10);
    assertThatThrownBy(() -> IntegerCodec.read(new BitReader(out.slice()), read, 0, 3))
        .isInstanceOf(MalformedException.class);
  }

  private long anyWidth() {
    return random.nextInt(4) == 0 ? 0 : random.nextLong() >> random.nextInt(64);
  }

  private double bitsEach(IntToLongFunction shape) {
    long[] values = new long[Column.CHUNK_POINTS];
    Arrays.setAll(values, shape);
    return (double) roundTrip(codec, values) / values.length;
  }

  private static long roundTrip(IntegerCodec codec, long[] values) {
    BitWriter out = new BitWriter();
    codec.write(values, 0, values.length, out);
    long bits = out.bitCount();
    out.writeNumber(12345);
    BitReader in = new BitReader(Slice.of(out.slice().toArray()));
    long[] read = new long[values.length];
    IntegerCodec.read(in, read, 0, read.length);
    assertThat(read).isEqualTo(values);
    assertThat(in.readNumber()).isEqualTo(12345);
    return bits;
  }
}
