package io.skerry.sim.cluster;

import io.skerry.base.cluster.Role;
import io.skerry.query.node.RegionSource;
import io.skerry.series.SeriesSnapshot;
import io.skerry.storage.StorageNode;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/** Reads regions at their leaders, with no gateway between. */
final class Leaders {
  private Leaders() {}

  static void forEachRegion(
      SimCluster cluster, int[] ids, BiConsumer<Integer, SeriesSnapshot> action) {
    SimWorld world = cluster.world();
    for (SimHost host : world.hosts(Role.STORAGE)) {
      RegionSource regions = ((StorageNode) cluster.node(host)).regionSource();
      List<RegionSource.Answer> answers = new ArrayList<>();
      host.post(() -> regions.pin(ids, false, answers::addAll));
      world.await("snapshots", Duration.ofSeconds(60), () -> !answers.isEmpty());
      for (RegionSource.Answer answer : answers) {
        if (answer instanceof RegionSource.Pinned pinned) {
          try (SeriesSnapshot snapshot = pinned.snapshot()) {
            action.accept(pinned.region(), snapshot);
          }
        }
      }
    }
  }
}
