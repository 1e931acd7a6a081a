package io.skerry.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.logclient.ManifestKey;
import io.skerry.lsm.FileStore;
import io.skerry.storage.manifest.Manifest;
import io.skerry.storage.manifest.StoredRegion;
import io.skerry.storage.services.StorageSettings;
import io.skerry.testkit.SimStore;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A storage node stops, with writes that an outage of the store has kept on its disk. */
class LastManifestsTest {
  private static final StorageSettings SETTINGS =
      Rig.UNSETTLED.withSpillBytes(64 << 20).withFlushAge(Duration.ofHours(1));

  private final Rig rig = new Rig(1, 2, SETTINGS);
  private final SimStore store = rig.world.store();

  /** With a pause, the first of the backlog's manifests already waits for the log. */
  @ParameterizedTest
  @ValueSource(ints = {0, 20_000})
  void withoutTheLogTheStoreGetsThemAll(int pauseMillis) throws IOException {
    writeInAnOutage();
    rig.host("l1").pause();
    store.failPuts(_ -> false);
    rig.runMillis(pauseMillis);
    stop();

    for (int region = 0; region < 2; region++) {
      assertThat(partsInStore(region)).isEqualTo(rig.sender.written(region));
    }
  }

  @Test
  void aLogThatReturnsGoesOnFromItsOwnCheckpoint() throws IOException {
    writeInAnOutage();
    rig.host("l1").pause();
    store.failPuts(_ -> false);
    rig.runMillis(20_000);
    stop();
    rig.host("l1").resume();
    rig.runMillis(1_000);

    rig.move(0, "s2");
    rig.host("s1").kill();
    rig.lead("s2", 1);
    rig.runMillis(60_000);
    for (int region = 0; region < 2; region++) {
      rig.assertWhole(region);
      assertThat(partsInStore(region)).isEqualTo(rig.sender.written(region));
    }
  }

  @Test
  void withTheLogNothingIsFlushed() throws IOException {
    rig.write(0, 3, 0);
    stop();
    assertThat(store.list(ManifestKey.PREFIX)).isEmpty();
  }

  private void writeInAnOutage() throws IOException {
    rig.world.cluster().format(store);
    rig.write(0, 1, 0);
    rig.flush(0);
    store.failPuts(_ -> true);
    for (int round = 0; round < 40; round++) {
      rig.write(round % 2, 3, 5_000);
      rig.askToFlush(round % 2);
    }
    rig.write(0, 2, 0);
    rig.runMillis(2_000);
    assertThat(rig.metric("s1", "spilled_bytes")).isPositive();
  }

  private void stop() {
    var stopped = new AtomicBoolean();
    rig.host("s1").post(() -> rig.node("s1").prepareToStop(() -> stopped.set(true)));
    rig.await("the stop", stopped::get);
  }

  /** In the manifest that a forced recovery would go on from. */
  private long partsInStore(int region) throws IOException {
    ManifestKey key = StoredRegion.of(rig.world.cluster(), region).best(store).orElseThrow();
    Manifest manifest = Manifest.load(store, region, key.checkpoint());
    var files = FileStore.forOneJob(store);
    try (var view = files.view(manifest.files(), List.of(), Long.MIN_VALUE, () -> {})) {
      return Content.parts(view, rig.sender);
    }
  }
}
