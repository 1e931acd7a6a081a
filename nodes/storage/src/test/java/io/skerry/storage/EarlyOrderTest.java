package io.skerry.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.control.wire.RegionOrder;
import io.skerry.series.retention.Deletes;
import io.skerry.series.retention.Deletion;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Orders can overtake the settings that tell of a split. */
class EarlyOrderTest {
  private final Rig rig = new Rig(3, 1);

  @Test
  void anUnknownChildCanBeDroppedWhileADeleteIsPending() {
    Deletes deletes =
        Deletes.NONE.with(1, 7, new Deletion(List.of(), 0, 1), Deletes.Reach.EVERYWHERE);
    StorageNode node = rig.node("s2");
    rig.host("s2")
        .post(
            () ->
                node.services()
                    .removals()
                    .update(ClusterSettings.NONE.with(Deletes.SETTING, deletes)));
    rig.order("s2", new RegionOrder.Drop(node.services().context().cluster().firstAddedRegion()));
    rig.runMillis(100);
    assertThat(node.regions().all()).isEmpty();
  }
}
