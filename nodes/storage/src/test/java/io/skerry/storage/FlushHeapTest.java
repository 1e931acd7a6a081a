package io.skerry.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.lsm.FileInfo;
import io.skerry.rows.BatchBuilder;
import io.skerry.rows.Keys;
import io.skerry.rows.Schema;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** A flush's index of labels can take far more heap than the buffer that it is made from. */
class FlushHeapTest {
  private static final int LABELS = 200;
  private static final int KEYS_PER_PART = 10;

  @Test
  void soIsOneWhoseKeysAlternateBetweenOverlappingSetsOfFields() {
    Rig rig =
        new Rig(
            1, 1, Rig.UNSETTLED.withWriteBufferBytes(16 << 20).withFlushAge(Duration.ofHours(1)));
    Random random = new Random(1);
    List<Schema> sets = new ArrayList<>();
    while (sets.size() < 12) {
      sets.add(
          Schema.of("m_", random.ints(0, 60).distinct().limit(30).mapToObj(n -> "f" + n).toList()));
    }
    Object[] values = Collections.nCopies(30, 0L).toArray();
    for (int key = 0; key < 120; key++) {
      BatchBuilder batch = new BatchBuilder();
      for (int row = 0; row < 200; row++) {
        Slice labels = Keys.encode(Map.of("d", "d" + key));
        batch.row(sets.get(row % 12), labels, random.nextLong(1L << 40), values);
      }
      rig.host("g1").post(() -> rig.sender.write(0, batch.build()));
      rig.runMillis(20);
    }
    rig.runMillis(1_000);

    long pointsThatFit = rig.memory("s1").flushHeapBytes() / 16;
    assertThat(rig.manifest(0).files())
        .isNotEmpty()
        .extracting(FileInfo::points)
        .allMatch(points -> points <= pointsThatFit);
  }

  @Test
  void aBufferOfManyLabelsIsFlushedLongBeforeItsRowsWouldFillIt() {
    Rig rig =
        new Rig(
            1, 1, Rig.UNSETTLED.withWriteBufferBytes(16 << 20).withFlushAge(Duration.ofHours(1)));
    Random random = new Random(1);
    for (int part = 0; part < 60; part++) {
      BatchBuilder batch = new BatchBuilder();
      for (int key = 0; key < KEYS_PER_PART; key++) {
        Map<String, String> labels = new TreeMap<>();
        while (labels.size() < LABELS) {
          labels.put("l" + labels.size(), Integer.toString(random.nextInt(4)));
        }
        batch.point("m", labels, 1, 1L);
      }
      rig.host("g1").post(() -> rig.sender.write(0, batch.build()));
      rig.runMillis(20);
    }
    rig.runMillis(1_000);

    long keysThatFit = rig.memory("s1").flushHeapBytes() / 2 / (100 * LABELS);
    assertThat(rig.manifest(0).files())
        .isNotEmpty()
        .extracting(FileInfo::series)
        .allMatch(series -> series <= keysThatFit + 3 * KEYS_PER_PART);
  }
}
