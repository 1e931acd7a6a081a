package io.skerry.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.cluster.Role;
import io.skerry.log.LogNode;
import io.skerry.log.rollback.RollbackGuard;
import io.skerry.logclient.Receipts;
import io.skerry.sim.cluster.Clients;
import io.skerry.sim.cluster.Shape;
import io.skerry.sim.cluster.SimCluster;
import io.skerry.testkit.SimDisk;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every log disk goes back by one write, of which only the gateway still knows. */
class GatewayWitnessTest {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private final SimCluster cluster = new SimCluster(1, new Shape(3, 1, 1, 1, 1, 1, 0, 1 << 20, 1));
  private final SimWorld world = cluster.world();
  private final Clients clients = new Clients(cluster);
  private final List<SimHost> logs = world.hosts(Role.LOG);

  private Map<SimHost, SimDisk.Image> images() {
    Map<SimHost, SimDisk.Image> images = new LinkedHashMap<>();
    logs.forEach(host -> images.put(host, host.disk().image()));
    return images;
  }

  /** Returns the disks from before the write, with the log and the storage node stopped. */
  private Map<SimHost, SimDisk.Image> writeAndStop(boolean receipts) {
    world.network().addFilter((_, _, message) -> receipts || !(message instanceof Receipts));
    world.hosts().forEach(cluster::start);
    cluster.awaitReady(PATIENCE);
    clients.writeEveryRegion(PATIENCE);
    world.runFor(Duration.ofSeconds(12));
    world.hosts().forEach(host -> world.store().limitUploads(host.id(), 1));
    var old = images();
    clients.writeEveryRegion(PATIENCE);
    world.hosts(Role.STORAGE).forEach(SimHost::losePower);
    world.hosts(Role.CONTROLLER).forEach(SimHost::losePower);
    logs.forEach(SimHost::losePower);
    world.hosts().forEach(host -> world.store().limitUploads(host.id(), 0));
    return old;
  }

  private void startOn(Map<SimHost, SimDisk.Image> disks) {
    logs.forEach(SimHost::losePower);
    disks.forEach((host, image) -> host.disk().restore(image));
    logs.forEach(cluster::start);
  }

  private boolean stopped() {
    return logs.stream()
        .flatMap(host -> ((LogNode) cluster.node(host)).topics().stream())
        .anyMatch(topic -> topic.waiting().startsWith(RollbackGuard.BEHIND_CLIENTS));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theTopicWaitsForTheLatestDisks(boolean receipts) {
    var old = writeAndStop(receipts);
    var latest = images();
    startOn(old);
    assertThat(world.runUntil(PATIENCE, this::stopped)).isTrue();

    startOn(latest);
    world.hosts(Role.STORAGE).forEach(cluster::start);
    world.hosts(Role.CONTROLLER).forEach(cluster::start);
    cluster.awaitReady(PATIENCE);
    clients.readEveryRegion(PATIENCE);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 60})
  void aGatewayThatWasKilledStopsItAsItStarts(int secondsLater) {
    var old = writeAndStop(true);
    world.hosts(Role.GATEWAY).forEach(SimHost::kill);
    startOn(old);
    world.runFor(Duration.ofSeconds(secondsLater));

    world.hosts(Role.GATEWAY).forEach(cluster::start);

    assertThat(world.runUntil(Duration.ofSeconds(5), this::stopped)).isTrue();
  }

  @Test
  void soDoesOneWithASlowDiskThatWasKilledAsItAnswered() {
    world.hosts(Role.GATEWAY).forEach(host -> host.disk().setWriteCost(Duration.ofMillis(40)));
    aGatewayThatWasKilledStopsItAsItStarts(0);
  }

  @Test
  void itStaysStoppedIfThatGatewayIsLateAtTheNextStart() {
    var old = writeAndStop(true);
    SimHost gateway = world.hosts(Role.GATEWAY).getFirst();
    gateway.kill();
    cluster.start(gateway);
    startOn(old);
    assertThat(world.runUntil(PATIENCE, this::stopped)).isTrue();

    gateway.kill();
    startOn(old);

    assertThat(world.runUntil(PATIENCE, this::stopped)).isTrue();
  }

  @Test
  void soDoesOneThatIsAskedBeforeItHasReadItsFile() {
    var old = writeAndStop(true);
    SimHost gateway = world.hosts(Role.GATEWAY).getFirst();
    gateway.kill();
    gateway.disk().setReadCost(Duration.ofSeconds(3), 1 << 20);
    cluster.start(gateway);
    world.runFor(Duration.ofMillis(500));

    startOn(old);

    assertThat(world.runUntil(PATIENCE, this::stopped)).isTrue();
  }

  @Test
  void aGatewayWhoseDiskHangsStillAcknowledges() {
    world.hosts().forEach(cluster::start);
    cluster.awaitReady(PATIENCE);
    clients.writeEveryRegion(PATIENCE);
    world.hosts(Role.GATEWAY).forEach(host -> host.disk().setWriteCost(Duration.ofHours(1)));

    clients.writeEveryRegion(Duration.ofMillis(200));
    clients.writeEveryRegion(Duration.ofMillis(200));
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 60})
  void aGatewayThatWasCutOffStopsItLater(int seconds) {
    var old = writeAndStop(true);
    world.hosts(Role.GATEWAY).forEach(host -> world.network().isolate(host.id()));
    startOn(old);
    world.runFor(Duration.ofSeconds(seconds));
    assertThat(logs).allMatch(cluster::ready);

    world.network().heal();
    assertThat(world.runUntil(PATIENCE, this::stopped)).isTrue();
  }
}
