package io.skerry.rows;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DeltaRowsTest {
  private static final int KINDS = 6;
  private static final long[] EDGES = {
    0, -1, Long.MIN_VALUE, Long.MAX_VALUE, 1L << 55, (1L << 55) - 1, -(1L << 55), -(1L << 55) - 1
  };

  private final SplittableRandom random = new SplittableRandom(1);
  private final DeltaRowsWriter writer = new DeltaRowsWriter();

  @Test
  void rowsOfEveryKindReadBack() {
    for (int round = 0; round < 2000; round++) {
      BatchBuilder batch = new BatchBuilder();
      int fields = 1;
      long nanos = 0;
      for (int row = random.nextInt(1, 30); row > 0; row--) {
        fields = random.nextInt(3) == 0 ? random.nextInt(1, 12) : fields;
        nanos += random.nextInt(3) == 0 ? 0 : anyLong() * (random.nextBoolean() ? 1 : 1_000_000);
        Object[] values = new Object[fields];
        int usual = round;
        Arrays.setAll(
            values, field -> value(random.nextInt(8) == 0 ? random.nextInt(KINDS) : usual + field));
        batch.row(schema(fields), key(random.nextInt(20)), nanos, values);
      }
      assertThat(codedBytes(batch)).isPositive();
    }
  }

  @Test
  void theWidestRowsReadBack() {
    Object[] floats = new Object[Rows.MAX_VALUES_BYTES / Values.MAX_NUMBER_BYTES];
    Arrays.fill(floats, Math.PI);
    Object[] zeros = new Object[floats.length];
    Arrays.fill(zeros, 0);
    Object[] large = new Object[floats.length];
    Arrays.fill(large, 1L << 54);
    BatchBuilder batch = new BatchBuilder();
    for (Object[] values : new Object[][] {floats, floats, zeros, large}) {
      batch.row(schema(values.length), key(0), 0, values);
    }
    batch.row(schema(1), key(0), 0, "");
    batch.row(schema(1), key(0), 0, "x".repeat(Rows.MAX_VALUES_BYTES - 4));
    assertThat(codedBytes(batch)).isPositive();
  }

  @Test
  void aSitesReadingsTakeAByteEachAndOneForTheirRow() {
    BatchBuilder batch = new BatchBuilder();
    for (int device = 0; device < 1000; device++) {
      Object volts = BigDecimal.valueOf(2300 + random.nextInt(60), 1);
      Object hertz = BigDecimal.valueOf(4990 + random.nextInt(20), 2);
      batch.row(schema(2), key(device), 1_800_000_000_000_000_000L, volts, hertz);
    }
    assertThat(codedBytes(batch)).isBetween(3000, 3020);
  }

  /** Checks that the rows read back, whole and filtered, and returns their coded size. */
  private int codedBytes(BatchBuilder batch) {
    HashedRows hashed = HashedRows.of(batch.build());
    ByteWriter plain = new ByteWriter();
    new Numbering().write(hashed, 0, hashed.count(), new ByteWriter(), plain);
    ByteWriter out = new ByteWriter(0);
    writer.addAll(Slice.of(plain.toArray()));
    writer.finish(out);
    Slice coded = Slice.of(out.toArray());
    assertHolds(coded, plain, _ -> true);
    IntPredicate some = number -> number % 3 != 2;
    assertHolds(DeltaRows.filter(coded, some), plain, some);
    return coded.length();
  }

  private static void assertHolds(Slice coded, ByteWriter plain, IntPredicate kept) {
    NumberedRows expected = new NumberedRows();
    DeltaRows row = new DeltaRows();
    row.reset(coded.array(), coded.offset(), coded.length());
    ByteWriter values = new ByteWriter(0);
    for (expected.reset(plain.array(), 0, plain.size()); expected.next(); ) {
      if (kept.test(expected.schema()) && kept.test(expected.key())) {
        assertThat(row.next()).isTrue();
        assertThat(new long[] {row.schema(), row.key(), row.nanos()})
            .containsExactly(expected.schema(), expected.key(), expected.nanos());
        int length = row.readValues(values);
        assertThat(new Slice(values.array(), values.size() - length, length))
            .isEqualTo(new Slice(plain.array(), expected.valuesOffset(), expected.valuesLength()));
      }
    }
    assertThat(row.next()).isFalse();
  }

  private Object value(int kind) {
    return switch (kind % KINDS) {
      case 0 -> anyLong();
      case 1 -> BigDecimal.valueOf(anyLong() >> 11, random.nextInt(4) == 0 ? Values.MAX_SCALE : 2);
      case 2 -> Double.longBitsToDouble(Double.doubleToLongBits(Math.E) + anyLong());
      case 3 -> new BigInteger(Long.toUnsignedString(anyLong()));
      case 4 -> "s".repeat(random.nextInt(random.nextInt(1, 400)));
      default -> 1_000_000 + random.nextInt(100);
    };
  }

  private long anyLong() {
    return random.nextInt(8) == 0
        ? EDGES[random.nextInt(EDGES.length)]
        : random.nextLong() >> random.nextInt(64);
  }

  private static Schema schema(int fields) {
    return Schema.of("m_", IntStream.range(0, fields).mapToObj(field -> "f" + field).toList());
  }

  private static Slice key(int device) {
    return Keys.encode(Map.of("device", "d" + device));
  }
}
