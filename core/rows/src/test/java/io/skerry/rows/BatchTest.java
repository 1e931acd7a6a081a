package io.skerry.rows;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class BatchTest {
  @Test
  void readsBackEveryKindOfValue() {
    Schema schema = Schema.of("m_", List.of("a", "b", "c", "d", "e", "f"));
    Slice key = Keys.encode(Map.of("zone", "é", "id", "7", "empty", ""));
    BigInteger largest = BigInteger.TWO.pow(64).subtract(BigInteger.ONE);
    Slice batch =
        new BatchBuilder()
            .row(schema, key, -5, new BigDecimal("-230.10"), -0.0, Long.MIN_VALUE, largest, "hi", 3)
            .build();
    BatchReader rows = new BatchReader();
    rows.reset(batch);
    assertThat(rows.next()).isTrue();
    assertThat(rows.schema().names()).startsWith("m_a", "m_b").hasSize(6);
    assertThat(Keys.decode(rows.key()))
        .containsExactly(Map.entry("id", "7"), Map.entry("zone", "é"));
    assertThat(rows.timestamp()).isEqualTo(-5);
    ValueReader values = new ValueReader();
    values.reset(rows.array(), rows.valuesOffset());
    assertThat(values.next()).isEqualTo(2);
    assertThat(values.floatValue()).isEqualTo(-230.1);
    assertThat(values.next()).isEqualTo(Values.DOUBLE);
    assertThat(values.number()).isEqualTo(Long.MIN_VALUE);
    assertThat(values.next()).isEqualTo(Values.INTEGER);
    assertThat(values.number()).isEqualTo(Long.MIN_VALUE);
    assertThat(values.next()).isEqualTo(Values.UNSIGNED);
    assertThat(values.number()).isEqualTo(-1);
    assertThat(values.next()).isEqualTo(Values.STRING);
    assertThat(new String(values.string().toArray(), UTF_8)).isEqualTo("hi");
    assertThat(values.next()).isEqualTo(Values.INTEGER);
    assertThat(values.number()).isEqualTo(3);
    assertThat(rows.next()).isFalse();
  }

  @Test
  void floatsKeepTheirBits() {
    SplittableRandom random = new SplittableRandom(1);
    byte[] array = new byte[Values.MAX_NUMBER_BYTES];
    ValueReader values = new ValueReader();
    for (int round = 0; round < 200_000; round++) {
      boolean decimal = random.nextBoolean();
      double value =
          decimal
              ? Values.toDouble(random.nextInt(-999_999, 999_999), random.nextInt(10))
              : Double.longBitsToDouble(random.nextLong());
      Values.putDouble(array, 0, value);
      values.reset(array, 0);
      int tag = values.next();
      assertThat(Double.doubleToRawLongBits(values.floatValue()))
          .isEqualTo(Double.doubleToRawLongBits(value));
      assertThat(!decimal || tag <= Values.MAX_SCALE).isTrue();
    }
  }

  @Test
  void refusesABatchThatIsCutShort() {
    Slice batch = new BatchBuilder().point("m", Map.of("k", "v"), 1, 1.5).build();
    BatchReader rows = new BatchReader();
    for (int length = 2; length < batch.length(); length++) {
      rows.reset(batch.slice(0, length));
      assertThatThrownBy(rows::next).isInstanceOf(MalformedException.class);
    }
  }

  @Test
  void routingKeepsRowsInOrderWithTheirSchemasAndRegions() {
    Partitioner partitioner = new Partitioner(40, List.of());
    BatchBuilder batch = new BatchBuilder();
    for (int row = 0; row < 5000; row++) {
      batch.point("m" + row % 2000, Map.of("id", "d".repeat(1 + row % 90)), row, 1.5);
    }
    RoutedRows rows = RoutedRows.of(batch.build(), partitioner);
    assertThat(rows.count()).isEqualTo(5000);
    for (int row = 0; row < rows.count(); row++) {
      assertThat(partitioner.regionOf(rows.partition(row)))
          .isEqualTo(partitioner.regionOf(Map.of("id", "d".repeat(1 + row % 90))));
      assertThat(rows.nanos(row)).isEqualTo(row);
      assertThat(rows.schema(row).names()).containsExactly("m" + row % 2000);
    }
  }

  @Test
  void regionsNeverChange() {
    Map<String, String> labels = Map.of("device", "m7", "site", "s1");
    assertThat(new Partitioner(80_000, List.of()).regionOf(labels)).isEqualTo(73115);
    assertThat(new Partitioner(80_000, List.of("site", "device")).regionOf(labels))
        .isEqualTo(63673);
  }

  @Test
  void onlyPartitionLabelsChooseTheRegion() {
    Partitioner bySite = new Partitioner(1000, List.of("site"));
    int region = bySite.regionOf(Map.of("a", "x".repeat(300), "site", "s1", "z", "1"));
    assertThat(bySite.regionMatching(Map.of("site", "s1", "z", "2"))).hasValue(region);
    assertThat(bySite.regionOf(Map.of("site", "s2"))).isNotEqualTo(region);
    assertThat(bySite.regionMatching(Map.of("z", "1"))).isEmpty();
    assertThat(new Partitioner(1000, List.of()).regionMatching(Map.of("site", "s1"))).isEmpty();
  }
}
