package io.skerry.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.control.wire.RegionOrder;
import io.skerry.logclient.ManifestKey;
import io.skerry.logclient.RegionState;
import io.skerry.series.SeriesSnapshot;
import io.skerry.storage.manifest.StoredRegion;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every log disk has gone back unseen, and a node that has applied more wins a claim. */
class RolledBackLogTest {
  private final Rig rig = new Rig(1, 1, Rig.UNSETTLED.withFlushAge(Duration.ofHours(1)));

  @ParameterizedTest
  @ValueSource(strings = {"s1", "s2"})
  void aWriteThatItAcknowledgesThenIsKept(String heir) {
    rig.order("s2", new RegionOrder.Follow(0));
    rig.write(0, 2, 0);
    RegionState old = rig.log.state(0);
    List<Slice> oldEntries = rig.log.entries(0);
    rig.write(0, 1, 0);
    rig.await(
        "the follower to apply it", () -> rig.node("s2").regions().get(0).data().applied() == 3);
    rig.log.load(0, old, oldEntries);

    rig.lead(heir, 0);
    Sender other = rig.addSender(2);
    rig.host(other.name()).post(() -> other.route(0, rig.log.state(0).epoch(), rig.address(heir)));
    rig.runMillis(2);
    rig.host(other.name()).post(() -> other.write(0, 0));
    rig.await("an acknowledgement", () -> other.acknowledged(0) == 1);
    rig.flush(0);

    try (SeriesSnapshot snapshot = rig.pin(heir, 0, false).orElseThrow()) {
      assertThat(Content.values(snapshot, "left", other)).containsExactly(1);
      assertThat(Content.values(snapshot, "left", rig.sender)).containsExactly(1, 2);
    }
  }

  /** The latest disks may be put back, and name a manifest that the old ones take for garbage. */
  @Test
  void aFlushThatItPassedIsInTheStoreAtEveryMoment() throws IOException {
    rig.write(0, 2, 0);
    RegionState old = rig.log.state(0);
    rig.flush(0);
    long flushed = rig.log.state(0).checkpoint().sequence();
    rig.host("s1").kill();
    rig.log.load(0, old, rig.log.entries(0));

    rig.lead("s2", 0);
    for (int moment = 0; moment < 3_000; moment++) {
      rig.runMillis(10);
      var best = StoredRegion.of(rig.world.cluster(), 0).best(rig.world.store());
      assertThat(best.map(ManifestKey::sequence)).contains(flushed);
    }
    assertThat(rig.storedObjects(0)).hasSameElementsAs(rig.listedObjects(0));
  }
}
