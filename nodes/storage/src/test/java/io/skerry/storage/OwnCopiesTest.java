package io.skerry.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.control.wire.RegionOrder;
import io.skerry.storage.services.StorageSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node that restarts with many regions opens them from its disk. */
class OwnCopiesTest {
  private static final int REGIONS = 20;

  private final Rig rig =
      new Rig(
          1,
          REGIONS,
          Rig.UNSETTLED.withLsm(
              StorageSettings.defaults().lsm().withDay(Rig.UNSETTLED.lsm().day())));
  private final List<String> calls = new ArrayList<>();

  @BeforeEach
  void flushEveryRegion() {
    for (int region = 0; region < REGIONS; region++) {
      rig.write(region, 3, 0);
      rig.flush(region);
    }
    rig.host("s1").kill();
    rig.start("s1");
    rig.world.store().watch(calls::add);
  }

  @Test
  void theStoreIsAskedForNoManifest() {
    leadAllOn("s1");
    assertThat(calls).noneMatch(call -> call.startsWith("GET manifests/"));
  }

  @Test
  void aNodeWithoutCopiesAsksOnceForEach() {
    leadAllOn("s2");
    assertThat(calls).filteredOn(call -> call.startsWith("GET manifests/")).hasSize(REGIONS);
  }

  @Test
  void aManifestThatTheStoreHasLostIsStoredAgain() {
    String lost = rig.log.state(3).checkpoint().key();
    rig.world.store().delete(lost);
    orderAll("s1");
    rig.await("another manifest", () -> !rig.log.state(3).checkpoint().key().equals(lost));
    rig.lead("s2", 3);
    rig.assertWhole(3);
  }

  private void orderAll(String node) {
    IntStream.range(0, REGIONS)
        .forEach(region -> rig.order(node, new RegionOrder.Lead(region, 2, Optional.empty())));
  }

  private void leadAllOn(String node) {
    orderAll(node);
    for (int region = 0; region < REGIONS; region++) {
      rig.awaitLeader(node, region);
      rig.assertWhole(region);
    }
  }
}
