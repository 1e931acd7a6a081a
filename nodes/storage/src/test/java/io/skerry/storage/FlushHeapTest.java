package io.skerry.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.lsm.FileInfo;
import io.skerry.rows.BatchBuilder;
import java.time.Duration;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** A flush's index of labels can take far more heap than the buffer that it is made from. */
class FlushHeapTest {
  private static final int LABELS = 200;
  private static final int KEYS_PER_PART = 10;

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
