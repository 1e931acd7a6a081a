package io.skerry.rows;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PackingTest {
  private static final Partitioner ONE_REGION = new Partitioner(1, List.of());

  private final BatchPacker packer = new BatchPacker();
  private final BatchUnpacker unpacker = new BatchUnpacker();
  private final SplittableRandom random = new SplittableRandom(5);

  @Test
  void anyRowsComeBackAsTheyWere() {
    for (int round = 0; round < 1500; round++) {
      List<Object> expected = new ArrayList<>();
      Map<String, String> labels = new HashMap<>();
      packer.begin();
      for (int run = random.nextInt(3); run >= 0; run--) {
        Slice plain = randomBatch(labels, round % 10 == 0 ? 400 : 12);
        expected.addAll(rowsOf(plain));
        packer.add(RoutedRows.of(plain, ONE_REGION), 0);
      }
      Slice packed = Slice.of(packer.finish().toArray());
      assertThat(rowsOf(unpacker.unpack(packed))).isEqualTo(expected);
    }
  }

  @Test
  void repeatedLabelsShrinkButOnlySoFar() {
    BatchBuilder batch = new BatchBuilder();
    for (int row = 0; row < 1000; row++) {
      batch.point("m", Map.of("site", "s".repeat(500)), row, 1);
    }
    Slice plain = batch.build();
    packer.begin();
    packer.add(RoutedRows.of(plain, ONE_REGION), 0);
    Slice packed = packer.finish();
    assertThat(packed.length()).isBetween(plain.length() / 4 - 1000, plain.length() / 3);
    assertThat(unpacker.unpack(packed)).isEqualTo(plain);
    assertThat(unpacker.unpack(plain)).isSameAs(plain);
  }

  /** Each row changes a few labels of the one before. */
  private Slice randomBatch(Map<String, String> labels, int maxRows) {
    BatchBuilder batch = new BatchBuilder();
    for (int row = random.nextInt(maxRows); row >= 0; row--) {
      for (int change = random.nextInt(3); change > 0; change--) {
        int length = random.nextInt(random.nextInt(8) == 0 ? 200 : 18);
        String value = random.nextInt(4) == 0 ? "" : "v".repeat(length) + random.nextInt(2);
        labels.put("k".repeat(1 + random.nextInt(24)), value);
      }
      Object value = random.nextInt(9) == 0 ? "s".repeat(random.nextInt(300)) : random.nextDouble();
      batch.point(
          "m" + random.nextInt(300), labels, random.nextLong() >> random.nextInt(64), value);
    }
    return batch.build();
  }

  private static List<Object> rowsOf(Slice batch) {
    List<Object> rows = new ArrayList<>();
    BatchReader reader = new BatchReader();
    for (reader.reset(batch); reader.next(); ) {
      rows.add(reader.schema().names());
      rows.add(new Slice(reader.array(), reader.bodyOffset(), reader.bodyLength()));
    }
    return rows;
  }
}
