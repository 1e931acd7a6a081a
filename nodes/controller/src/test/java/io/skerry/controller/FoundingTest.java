package io.skerry.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.cluster.SettingsStore;
import io.skerry.base.cluster.Splits;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminReply.RegionView;
import io.skerry.control.admin.AdminRequest;
import io.skerry.controller.process.ControllerSettings;
import io.skerry.testkit.SimWorld;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The first placement happens once. */
class FoundingTest {
  @Test
  void aClusterThatBeganWithASplitRegionKeepsItsPlacementThroughARestart() throws IOException {
    var settings = ControllerSettings.defaults().withBalance(false);
    var cluster = new ModelCluster(1, SimWorld.spec(5, 2, 3), settings, 1);
    List<Integer> parents = List.of(0);
    Splits splits =
        Splits.NONE.beginning(parents, List.of(List.of("l1", "l2", "l3"))).finishing(parents);
    SettingsStore.update(cluster.world.store(), stored -> stored.with(Splits.SETTING, splits));
    cluster.addStorage(3);
    cluster.run(10_000);
    assertThat(cluster.call(new AdminRequest.Drain("s3"))).isEqualTo(new AdminReply.Done());
    for (RegionView region : cluster.listRegions()) {
      cluster.call(new AdminRequest.Move(region.id(), "s1"));
    }

    cluster.restartControllers();
    cluster.run(20_000);
    assertThat(cluster.listRegions()).hasSize(6).extracting(RegionView::leader).containsOnly("s1");
  }
}
