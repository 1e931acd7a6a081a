package io.skerry.sim.faults;

import io.skerry.base.cluster.Node;
import io.skerry.base.cluster.Role;
import io.skerry.sim.cluster.SimCluster;
import io.skerry.testkit.SimDisk;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimStore;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes the object store away at any moment, and then harms storage nodes and gateways in turn. */
public final class OutageFaults {
  private static final Logger LOG = LoggerFactory.getLogger(OutageFaults.class);

  private final SimCluster cluster;
  private final SimWorld world;
  private final List<SimStore> copies = new ArrayList<>();

  public OutageFaults(SimCluster cluster) {
    this.cluster = cluster;
    world = cluster.world();
  }

  /** One outage. Every node runs again at its end. */
  public void run() {
    runFor(1_500, 3_000);
    SimHost dead = world.pick(world.hosts(Role.STORAGE));
    SimDisk.Image old = dead.disk().image();
    if (world.chance(0.3)) {
      dead.kill();
      cluster.start(dead);
      runFor(6_000, 7_000);
    }
    boolean hangs = world.chance(0.3);
    LOG.info("OUTAGE in which calls {}", hangs ? "hang" : "fail");
    setOutage(true, hangs);
    runFor(0, 4_000);
    if (world.chance(0.7)) {
      end(dead);
      runFor(6_000, 7_000);
    }
    for (int faults = world.random().nextInt(1, 3); faults > 0; faults--) {
      Role role = world.chance(0.7) ? Role.STORAGE : Role.GATEWAY;
      interrupt(world.pick(world.hosts(role).stream().filter(SimHost::running).toList()));
      runFor(6_000, 7_000);
    }
    revive(dead, old);
    runFor(0, 2_000);
    LOG.info("THE STORE IS BACK");
    setOutage(false, hangs);
    copies.forEach(copy -> copy.setErrorChance(0));
    // A start that the store shows to be wrong ends itself, at the latest once a call has timed
    // out.
    for (int second = 0; second < (hangs ? 40 : 8); second++) {
      world.runFor(Duration.ofSeconds(1));
      world.hosts().forEach(cluster::start);
    }
    if (cluster.awaitsStoreSinceItsStart()) {
      throw world.failure("DeferredStartsEnd: a node is still without the store");
    }
  }

  private void setOutage(boolean away, boolean hangs) {
    if (hangs) {
      world.hosts().forEach(host -> world.store().silence(host.id(), away));
    } else {
      world.store().setErrorChance(away ? 1 : 0);
    }
  }

  private void interrupt(SimHost host) {
    switch (world.random().nextInt(3)) {
      case 0 -> {
        host.pause();
        runFor(1_000, 3_000);
        host.resume();
      }
      case 1 -> {
        LOG.info("TERMINATE {}", host.id());
        Node node = cluster.node(host);
        boolean[] released = {false};
        host.post(() -> node.prepareToStop(() -> released[0] = true));
        var _ = world.runUntil(Duration.ofSeconds(3), () -> released[0]);
        host.kill();
      }
      default -> end(host);
    }
    runFor(0, 2_000);
    if (host.running()) {
      return;
    } else if (host.info().role() == Role.STORAGE && world.chance(0.3)) {
      LOG.info("THE STORE OF {} WILL COME BACK AS A COPY", host.id());
      copies.add(world.store().copy());
      copies.getLast().setErrorChance(1);
      cluster.start(host, copies.getLast());
    } else {
      cluster.start(host);
    }
  }

  /** The dead node comes back on its own disk, an older one or none. Only the first is let in. */
  private void revive(SimHost dead, SimDisk.Image old) {
    if (!dead.running() && world.chance(0.4)) {
      LOG.info("AN OLD OR EMPTY DISK for {}", dead.id());
      dead.disk().restore(world.chance(0.7) ? old : new SimDisk.Image(Map.of()));
    }
    if (dead.lastStart().isPresent()) {
      cluster.start(dead);
    }
  }

  private void end(SimHost host) {
    if (world.chance(0.5)) {
      host.kill();
    } else {
      host.losePower();
    }
  }

  private void runFor(int leastMillis, int mostMillis) {
    world.runFor(Duration.ofMillis(world.random().nextInt(leastMillis, mostMillis)));
  }
}
