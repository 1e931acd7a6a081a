package io.skerry.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.logclient.Baseline;
import io.skerry.logclient.ManifestKey;
import io.skerry.lsm.FileInfo;
import io.skerry.storage.backup.Copier;
import io.skerry.storage.backup.Restore;
import io.skerry.storage.backup.Workforce;
import io.skerry.storage.manifest.Manifest;
import io.skerry.testkit.SimStore;
import io.skerry.testkit.SimWorld;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A manifest's upload fails, and lands after its leader is gone and its new file is deleted. */
class LateManifestTest {
  private final Rig rig = new Rig(1, 1, Rig.UNSETTLED.withFlushAge(Duration.ofHours(1)));
  private final SimStore store = rig.world.store();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theStoreStillRestoresWithAllThatWasFlushed(boolean moved) throws IOException {
    rig.world.cluster().format(store);
    rig.write(0, 2, 0);
    rig.flush(0);
    List<FileInfo> flushed = rig.manifest(0).files();
    rig.write(0, 2, 0);
    List<String> attempts = new ArrayList<>();
    store.failPuts(key -> key.startsWith("manifests/0/0/1-") && attempts.add(key));
    rig.askToFlush(0);
    rig.await("a failed upload", () -> rig.metric("s1", "store_failures_total") > 0);
    String unlisted = store.list("regions/0/").getLast();
    if (moved) {
      rig.move(0, "s2");
    } else {
      rig.host("s1").losePower();
      rig.lead("s2", 0);
    }
    rig.world.await("the file to go", Duration.ofMinutes(1), () -> store.get(unlisted).isEmpty());

    ManifestKey late = ManifestKey.parse(attempts.getFirst()).orElseThrow();
    FileInfo gone =
        new FileInfo(unlisted, 100, 50, 0, 1, 1, 0, false, 0, flushed.getFirst().spans());
    new Manifest(0, late.sequence(), List.of(flushed.getFirst(), gone), List.of())
        .save(store, late.key());

    SimStore restored = new SimWorld(0, rig.world.cluster()).store();
    new Restore(new Copier(store, restored, Workforce.SERIAL), OptionalLong.empty(), false)
        .run("new", rig.world.cluster().founders());
    ManifestKey key = Baseline.load(restored, 0).manifests().getFirst();
    assertThat(Manifest.load(restored, 0, key.checkpoint()).files())
        .isEqualTo(rig.manifest(0).files())
        .containsAll(flushed);
    rig.assertWhole(0);
  }
}
