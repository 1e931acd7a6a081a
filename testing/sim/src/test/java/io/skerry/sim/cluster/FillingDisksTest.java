package io.skerry.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.Role;
import io.skerry.gateway.WriteResult;
import io.skerry.log.store.LogSettings;
import io.skerry.rows.BatchBuilder;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The store is away, and the gateways hold several reserves of writes as the log's disks fill. */
final class FillingDisksTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final long RESERVE_BYTES = 1 << 20;
  private static final int WRITES = 400;

  @ParameterizedTest
  @CsvSource({"1, 1, 1", "2, 3, 1", "3, 3, 2", "4, 1, 2"})
  void everyWriteIsStoredOrRefused(long seed, int storageNodes, int topics) {
    var shape = new Shape(3, storageNodes, 3, 1, 6, topics, 0, 256 << 20, 0);
    var cluster =
        new SimCluster(seed, shape, LogSettings.defaults().withDiskReserveBytes(RESERVE_BYTES));
    SimWorld world = cluster.world();
    world.hosts().forEach(cluster::start);
    cluster.awaitReady(PATIENCE);
    new Clients(cluster).writeEveryRegion(PATIENCE);
    world.store().failPuts(_ -> true);
    for (SimHost host : world.hosts(Role.LOG)) {
      host.disk().setCapacity(host.disk().usedBytes() + 3 * RESERVE_BYTES);
    }
    world.runFor(Duration.ofSeconds(1));

    List<WriteResult> results = new ArrayList<>();
    for (int write = 0; write < WRITES; write++) {
      BatchBuilder points = new BatchBuilder();
      for (int device = 0; device < 20; device++) {
        String name = write + "/" + device + "x".repeat(1000);
        points.point("kw", Map.of("d", name), Writers.NOW_NANOS, 1.5);
      }
      Slice batch = points.build();
      SimCluster.Gateway gateway = cluster.anyGateway().orElseThrow();
      gateway.host().post(() -> gateway.node().write(batch, results::add));
    }
    world.await("the answers", PATIENCE, () -> results.size() == WRITES);
    assertThat(results.stream().<Class<?>>map(WriteResult::getClass).distinct())
        .containsExactlyInAnyOrder(WriteResult.Stored.class, WriteResult.Refused.class);
  }
}
