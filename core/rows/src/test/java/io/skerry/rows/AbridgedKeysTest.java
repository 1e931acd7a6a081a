package io.skerry.rows;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AbridgedKeysTest {
  private static final int ROWS = 12_000;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void rowsAreTheSameAsWithWholeKeysInFarLessMemory(int seed) {
    RoutedRows whole = build(seed, false);
    RoutedRows abridged = build(seed, true);

    assertThat(abridged.heapBytes()).isLessThan(whole.heapBytes() / 2);
    assertThat(abridged.bytes()).isEqualTo(whole.bytes());
    assertSame(abridged, whole);
    int[] some = IntStream.range(0, ROWS).filter(row -> row % 7 < 3).toArray();
    assertSame(abridged.only(some), whole.only(some));
  }

  private static void assertSame(RoutedRows actual, RoutedRows expected) {
    for (int row = 0; row < expected.count(); row++) {
      assertThat(actual.key(row)).isEqualTo(expected.key(row));
      assertThat(actual.values(row)).isEqualTo(expected.values(row));
      assertThat(actual.partition(row)).isEqualTo(expected.partition(row));
      assertThat(actual.keyHashLow(row)).isEqualTo(expected.keyHashLow(row));
      assertThat(actual.spelledBytes(row)).isEqualTo(expected.spelledBytes(row));
    }
  }

  /** Keys repeat, differ in their start, middle or end, or are nothing like the last. */
  private static RoutedRows build(int seed, boolean abridges) {
    var random = new Random(seed);
    var rows = new RowsBuilder(new Partitioner(4, List.of("le")));
    rows.setReplicaLabel(seed % 2 == 0 ? "le" : "");
    if (abridges) {
      rows.allowAbridging();
    }
    Schema schema = Schema.of("m_", List.of("v"));
    byte[] value = new byte[Values.MAX_NUMBER_BYTES];
    String[] texts = {"a", "x".repeat(4000), "1", "y".repeat(4000), "z"};
    for (int row = 0; row < ROWS; row++) {
      texts[random.nextInt(40) == 0 ? 4 * random.nextInt(2) : 2] = "1".repeat(random.nextInt(9));
      var labels =
          Map.of("a", texts[0], "b", texts[1], "le", texts[2], "p", texts[3], "z", texts[4]);
      Slice key = Keys.encode(random.nextInt(100) == 0 ? Map.of() : labels);
      rows.add(schema, 1, key, row, new Slice(value, 0, Values.putInteger(value, 0, row)));
    }
    return rows.build();
  }
}
