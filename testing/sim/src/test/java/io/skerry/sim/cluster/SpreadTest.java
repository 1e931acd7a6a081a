package io.skerry.sim.cluster;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.RegionLayout;
import io.skerry.base.cluster.Role;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import io.skerry.gateway.GatewayNode;
import io.skerry.gateway.WriteResult;
import io.skerry.log.store.LogSettings;
import io.skerry.rows.BatchBuilder;
import io.skerry.rows.RoutedRows;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimWorld;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows without partition labels, in a cluster that began by giving them all to one region. */
final class SpreadTest {
  private static final Duration PATIENCE = ofSeconds(60);
  private static final int DEVICES = 40;

  private final Set<Long> acknowledged = new TreeSet<>();
  private long sent;
  private SimCluster cluster;
  private SimWorld world;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void splitsDivideThemAndKeepEachSeriesWhole(long seed) throws IOException {
    var spec = new ClusterSpec("old", 3, List.of("site"), SimWorld.spec(3, 1, 3).founders());
    cluster =
        new SimCluster(
            seed, new Shape(3, 3, 2, 1, 3, 1, 0, 4 << 20, 0), LogSettings.defaults(), spec);
    world = cluster.world();
    restart();
    write();
    assertThat(regionsWithSeries()).hasSize(1);

    restart();
    // This gateway hears of splits from the storage nodes alone.
    world.network().cut("c1", "g2");
    splitUnderWrites(layout().regionOf(0));
    SimHost victim = world.pick(world.hosts(Role.STORAGE));
    victim.losePower();
    cluster.start(victim);
    world.runFor(ofSeconds(10));
    for (int region : regionsWithSeries()) {
      splitUnderWrites(region);
    }
    assertThat(regionsWithSeries()).hasSize(4);

    world.network().heal();
    restart();
    write();
    assertThat(regionsWithSeries()).hasSize(4);
    assertThat(acknowledged).hasSize((int) sent);
  }

  private void restart() {
    for (SimHost host : world.hosts()) {
      host.kill();
    }
    world.hosts().forEach(cluster::start);
    cluster.awaitReady(PATIENCE);
  }

  private void splitUnderWrites(int region) {
    write();
    List<AdminReply> replies = new ArrayList<>();
    SimHost host = world.host("g1");
    GatewayNode gateway = (GatewayNode) cluster.node(host);
    host.post(() -> gateway.controlLink().call(new AdminRequest.Split(region), replies::add));
    while (replies.isEmpty()) {
      write();
    }
    assertThat(replies.getFirst()).isNotInstanceOf(AdminReply.Failed.class);
    write();
  }

  /** The rows wait between their parsing and their routing. */
  private void write() {
    for (SimHost host : world.hosts(Role.GATEWAY)) {
      long nanos = ++sent;
      BatchBuilder batch = new BatchBuilder();
      for (int device = 0; device < DEVICES; device++) {
        batch.point("up", Map.of("d", "d" + device), nanos, 1);
      }
      GatewayNode gateway = (GatewayNode) cluster.node(host);
      RoutedRows rows = RoutedRows.of(batch.build(), gateway.partitioner());
      Runnable write =
          () ->
              gateway.write(
                  rows,
                  result -> {
                    if (result instanceof WriteResult.Stored) {
                      acknowledged.add(nanos);
                    }
                  });
      world.after(ofMillis(world.random().nextInt(200)), () -> host.post(write));
    }
    world.runFor(ofMillis(20));
  }

  private RegionLayout layout() throws IOException {
    return RegionLayout.load(world.cluster(), world.store());
  }

  /** Also checks that each series is in one region, with all its points. */
  private Set<Integer> regionsWithSeries() throws IOException {
    world.runFor(ofSeconds(5));
    Set<Integer> regions = new TreeSet<>();
    Set<String> series = new HashSet<>();
    Leaders.forEachRegion(
        cluster,
        layout().leaves().toArray(),
        (region, snapshot) -> {
          try (SeriesCursor cursor = snapshot.open(Selection.of(), ScanGuard.NONE)) {
            while (cursor.next()) {
              regions.add(region);
              assertThat(series.add(cursor.key().toString())).isTrue();
              assertThat(cursor.points().size()).isEqualTo(acknowledged.size());
            }
          }
        });
    assertThat(series).hasSize(DEVICES);
    return regions;
  }
}
