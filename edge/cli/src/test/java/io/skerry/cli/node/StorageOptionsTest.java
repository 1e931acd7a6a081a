package io.skerry.cli.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.cli.options.ByteSize;
import io.skerry.ingest.request.Limits;
import io.skerry.storage.services.StorageSettings;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StorageOptionsTest {
  private final StorageOptions options = new StorageOptions();

  @Test
  void memoryThatIsAddedForScansGoesToScansAlone() {
    StorageSettings usual = options.settings(options.heapBytes(false));
    options.scanMemory = new ByteSize(8L << 30);
    StorageSettings larger = options.settings(options.heapBytes(false));
    assertThat(larger.reads().memoryBytes()).isEqualTo(8L << 30);
    assertThat(larger.lsm()).isEqualTo(usual.lsm());
  }

  @Test
  void memoryForScansThatTheHeapLacksIsRefused() {
    options.scanMemory = new ByteSize(2L << 30);
    assertThatThrownBy(() -> options.settings(2L << 30))
        .hasMessageContaining("--scan-memory 2GiB")
        .hasMessageContaining("a larger --heap");
  }

  @Test
  void aSmallHeapHasRoomForTheLargestRequestAndItsCachesLeaveThat() {
    options.writeBuffer = new ByteSize(1 << 20);
    long heapBytes = options.heapBytes(true);
    StorageSettings settings = options.settings(heapBytes);
    long shared =
        settings.lsm().memoryCacheBytes()
            + settings.lsm().mergeHeapBytes()
            + settings.reads().memoryBytes()
            + settings.reads().resultCacheBytes();
    assertThat(heapBytes - shared).isGreaterThan(8L * Limits.ROWS_BYTES);
  }

  @Test
  void noHeapLetsAMergeWriteMoreThanAFileCanHold() {
    assertThat(options.settings(128L << 30).lsm().mergeHeapBytes() / 3)
        .isLessThan(Integer.MAX_VALUE / 2);
  }

  @Test
  void aNodeWithAMachineOfItsOwnScansOnMostOfItsCores() {
    assertThat(IntStream.of(1, 2, 3, 5, 8, 64).map(StorageOptions::scansAlone))
        .containsExactly(1, 1, 2, 4, 6, 12);
  }

  @Test
  void nodesThatShareAMachineScanOnHalfOfItsCoresAndNoMoreThanTheyNeedForThat() {
    for (int cores = 2; cores <= 24; cores += 2) {
      for (int nodes = 1; nodes <= 20; nodes++) {
        int each = StorageOptions.scansEach(cores, nodes);
        assertThat(nodes * each).isGreaterThanOrEqualTo(cores / 2);
        assertThat(nodes * (each - 1)).isLessThan(cores / 2);
      }
    }
  }
}
