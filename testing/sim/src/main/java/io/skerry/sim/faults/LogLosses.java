package io.skerry.sim.faults;

import io.skerry.base.cluster.Role;
import io.skerry.sim.cluster.SimCluster;
import io.skerry.sim.promises.LogLossesStopNobody;
import io.skerry.sim.promises.Promise;
import io.skerry.testkit.SimDisk;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A log node dies, and then a second one fails too. Each script returns what must have held. */
public final class LogLosses {
  private static final Duration FIVE_SECONDS = Duration.ofSeconds(5);
  private static final Duration TEN_SECONDS = Duration.ofSeconds(10);

  private final SimCluster cluster;
  private final SimWorld world;
  private final SimHost first;
  private final SimHost second;

  public LogLosses(SimCluster cluster) {
    this.cluster = cluster;
    world = cluster.world();
    List<SimHost> nodes = new ArrayList<>(world.hosts(Role.LOG));
    first = world.pick(nodes);
    nodes.remove(first);
    second = world.pick(nodes);
  }

  /** The second restarts on a good, old or empty disk, while the first stays dead. */
  public Promise restartBesideTheDead() {
    SimDisk.Image old = second.disk().image();
    world.runFor(Duration.ofMillis(world.random().nextInt(1_000)));
    lose(first);
    world.runFor(FIVE_SECONDS);
    old = world.chance(0.5) ? old : second.disk().image();
    world.runFor(Duration.ofMillis(world.random().nextInt(500)));

    second.losePower();
    switch (world.random().nextInt(3)) {
      case 0 -> second.disk().restore(old);
      case 1 -> second.disk().wipe();
      default -> {}
    }
    world.runFor(Duration.ofMillis(world.random().nextInt(4_000)));
    cluster.start(second);
    Promise promise = expectWritesWithin(FIVE_SECONDS);
    returnEmpty(first);
    return promise;
  }

  /** Both are lost with their disks. Half of the time no controller runs meanwhile. */
  public Promise loseBoth() {
    if (world.chance(0.5)) {
      world.hosts(Role.CONTROLLER).forEach(SimHost::kill);
    }
    lose(first);
    world.runFor(TEN_SECONDS);
    lose(second);
    Promise promise = expectWritesWithin(TEN_SECONDS);
    returnEmpty(first);
    returnEmpty(second);
    world.hosts().forEach(cluster::start);
    return promise;
  }

  /** Its peers see their connections break, or only silence. */
  private void lose(SimHost host) {
    if (world.chance(0.5)) {
      host.kill();
    } else {
      host.losePower();
    }
  }

  private Promise expectWritesWithin(Duration limit) {
    long sinceNanos = world.nowNanos();
    world.runFor(limit.plusSeconds(2));
    return new LogLossesStopNobody(sinceNanos, world.nowNanos(), limit);
  }

  private void returnEmpty(SimHost host) {
    host.disk().wipe();
    cluster.start(host);
  }
}
