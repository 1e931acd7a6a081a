package io.skerry.sim.cluster;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import io.skerry.gateway.GatewayNode;
import io.skerry.gateway.WriteResult;
import io.skerry.log.store.LogSettings;
import io.skerry.logclient.LogMessage;
import io.skerry.rows.BatchBuilder;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A gateway's readiness after the whole cluster has stopped, and some regions do not open. */
final class UnopenedRegionsTest {
  private static final Duration PATIENCE = ofSeconds(40);

  private final SimCluster cluster =
      new SimCluster(1, new Shape(6, 2, 1, 1, 4, 2, 0, 1 << 20, 0), LogSettings.defaults());
  private final SimWorld world = cluster.world();

  UnopenedRegionsTest() {
    world.hosts().forEach(cluster::start);
    cluster.awaitReady(PATIENCE);
    BatchBuilder points = new BatchBuilder();
    IntStream.range(0, 100)
        .forEach(id -> points.point("kw", Map.of("id", "d" + id), Writers.NOW_NANOS, 1));
    List<WriteResult> results = new ArrayList<>();
    world.host("g1").post(() -> gateway().write(points.build(), results::add));
    world.await("a write", PATIENCE, () -> results.contains(new WriteResult.Stored()));
    List<AdminReply> replies = new ArrayList<>();
    world
        .host("g1")
        .post(() -> gateway().controlLink().call(new AdminRequest.FlushAll(), replies::add));
    world.await("a flush", PATIENCE, () -> replies.contains(new AdminReply.Done()));
    world.hosts().forEach(SimHost::kill);
  }

  @Test
  void aTopicWithoutQuorumDelaysItByHalfAMinute() {
    List<String> lost = world.cluster().founders().get(1).subList(0, 2);
    world.hosts().stream().filter(host -> !lost.contains(host.id())).forEach(cluster::start);
    assertUnreadyFor(ofSeconds(30));
    world.await("g1 to be ready", PATIENCE, gateway()::ready);
    assertThat(gateway().routes().complete()).isFalse();
  }

  @Test
  void soDoesALostManifest() {
    world.store().list("manifests/1/3/").forEach(world.store()::delete);
    world.hosts().forEach(cluster::start);
    assertUnreadyFor(ofSeconds(30));
    world.await("g1 to be ready", PATIENCE, gateway()::ready);
    assertThat(gateway().controlLink().explain("")).contains("region 3", "manifests/1/3/");
  }

  @Test
  void anyOtherRegionIsAwaitedUntilNoneHasOpenedForFiveMinutes() {
    Set<Integer> unopened = new HashSet<>(Set.of(2, 3));
    world
        .network()
        .addFilter(
            (_, _, message) ->
                !(message instanceof LogMessage.Claim claim && unopened.contains(claim.region())));
    world.hosts().forEach(cluster::start);
    assertUnreadyFor(ofMinutes(1));
    unopened.remove(2);
    assertUnreadyFor(ofMinutes(5));
    world.await("g1 to be ready", PATIENCE, gateway()::ready);
    assertThat(gateway().routes().complete()).isFalse();
  }

  @Test
  void aGatewayWithNoRouteStaysUnready() {
    world.store().failGets(key -> key.startsWith("manifests/"));
    world.hosts().forEach(cluster::start);
    assertUnreadyFor(ofMinutes(6));
  }

  private void assertUnreadyFor(Duration time) {
    assertThat(world.runUntil(time, gateway()::ready)).isFalse();
  }

  private GatewayNode gateway() {
    return (GatewayNode) cluster.node(world.host("g1"));
  }
}
