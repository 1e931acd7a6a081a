package io.skerry.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.gateway.WriteResult;
import io.skerry.log.store.LogSettings;
import io.skerry.rows.BatchBuilder;
import io.skerry.testkit.SimWorld;
import io.skerry.write.WriteMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A write that takes 6 s over each link, as the largest does at 50 Mbit/s. */
final class SlowLinksTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void aLargeWriteIsSentOnceAndNoNodeIsTakenForGone(long seed) {
    var shape = new Shape(3, 2, 1, 1, 1, 1, 0, 256 << 20, 0);
    var cluster = new SimCluster(seed, shape, LogSettings.defaults());
    SimWorld world = cluster.world();
    world.hosts().forEach(cluster::start);
    cluster.awaitReady(PATIENCE);
    world.runFor(Duration.ofSeconds(3));
    BatchBuilder points = new BatchBuilder();
    for (int device = 0; device < 3000; device++) {
      points.point("kw", Map.of("d", device + "x".repeat(1000)), Writers.NOW_NANOS, 1.5);
    }
    Slice batch = points.build();
    long elections = cluster.count("skerry_log_elections_total");
    List<String> receivers = new ArrayList<>();
    world
        .network()
        .addFilter(
            (_, to, message) -> {
              if (message instanceof WriteMessage write
                  && WriteMessage.PROTOCOL.codec().encode(write).length > batch.length() / 2) {
                receivers.add(to);
              }
              return true;
            });
    world.network().limitBandwidth(batch.length() / 6);

    List<WriteResult> results = new ArrayList<>();
    SimCluster.Gateway gateway = cluster.anyGateway().orElseThrow();
    gateway.host().post(() -> gateway.node().write(batch, results::add));
    world.await("the answer", PATIENCE, () -> !results.isEmpty());
    assertThat(results).containsExactly(new WriteResult.Stored());
    assertThat(receivers).hasSize(1);
    assertThat(cluster.count("skerry_log_elections_total")).isEqualTo(elections);
  }
}
