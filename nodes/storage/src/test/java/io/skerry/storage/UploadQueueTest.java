package io.skerry.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.logclient.ManifestKey;
import io.skerry.storage.manifest.ObjectKeys;
import io.skerry.storage.services.StorageSettings;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** More regions wait for uploads than the uploader looks over for each. */
class UploadQueueTest {
  private static final int REGIONS = 48;
  private static final int LAST = REGIONS - 1;

  private final Rig rig =
      new Rig(
          1,
          REGIONS,
          StorageSettings.tiny().withWriteBufferBytes(16 << 20).withFlushAge(Duration.ofHours(1)));

  @Test
  void everyRegionIsFlushedAfterAnOutageInWhichSomeMoved() {
    rig.world.store().failPuts(_ -> true);
    IntStream.range(0, REGIONS).forEach(this::writeAndAskToFlush);
    rig.runMillis(3_000);
    IntStream.range(REGIONS - 8, REGIONS).forEach(region -> rig.move(region, "s2"));
    IntStream.range(0, REGIONS).forEach(this::writeAndAskToFlush);

    rig.world.store().failPuts(_ -> false);

    rig.await("all checkpoints", () -> IntStream.range(0, REGIONS).allMatch(this::isFlushed));
    IntStream.range(0, REGIONS).forEach(rig::assertWhole);
  }

  @Test
  void regionsWhoseUploadsFailHoldUpNoOther() {
    rig.world.store().failPuts(this::isOfOthers);
    IntStream.range(0, LAST).forEach(this::writeAndAskToFlush);

    assertLastIsFlushedTimeAfterTime();
  }

  @Test
  void regionsWhoseManifestsHangHoldUpNoOther() {
    // After a slow upload, a region's next file waits for its manifest.
    rig.world.store().setLatency(Duration.ofMillis(1_100));
    rig.world.store().delayPuts(key -> key.startsWith(ManifestKey.PREFIX), Duration.ofHours(1));
    IntStream.range(0, LAST).forEach(this::writeAndAskToFlush);
    rig.runMillis(40_000);
    rig.world.store().setLatency(Duration.ZERO);
    rig.world.store().delayPuts(_ -> false, Duration.ZERO);
    IntStream.range(0, LAST).forEach(this::writeAndAskToFlush);
    rig.runMillis(1_000);
    assertThat(IntStream.range(0, LAST).map(region -> (int) checkpointOf(region))).containsOnly(0);

    assertLastIsFlushedTimeAfterTime();
  }

  private void assertLastIsFlushedTimeAfterTime() {
    for (int flush = 0; flush < 4; flush++) {
      writeAndAskToFlush(LAST);
      rig.world.await("flush " + flush, Duration.ofMillis(500), () -> isFlushed(LAST));
    }
    rig.assertWhole(LAST);
  }

  private boolean isOfOthers(String key) {
    return key.startsWith("regions/") && !key.startsWith(ObjectKeys.prefix(LAST));
  }

  private void writeAndAskToFlush(int region) {
    rig.write(region, 1, 0);
    rig.askToFlush(region);
  }

  private long checkpointOf(int region) {
    return rig.log.state(region).checkpoint().sequence();
  }

  private boolean isFlushed(int region) {
    return checkpointOf(region) == rig.log.state(region).nextSequence() - 1;
  }
}
