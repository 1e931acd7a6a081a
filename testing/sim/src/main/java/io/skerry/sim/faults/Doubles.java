package io.skerry.sim.faults;

import io.skerry.base.cluster.Role;
import io.skerry.sim.cluster.SimCluster;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimStore;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Processes that bear the names of the cluster's nodes: twins, and the nodes of a copy. */
public final class Doubles {
  private static final Logger LOG = LoggerFactory.getLogger(Doubles.class);
  private static final Duration COPY_LIFE = Duration.ofSeconds(8);

  private Doubles() {}

  /** Starts a node again on an empty machine while it is only paused. Returns the paused one. */
  public static SimHost startTwin(SimCluster cluster, SimHost host) {
    host.pause();
    SimHost old = host.replaceMachine();
    cluster.start(host);
    return old;
  }

  /**
   * A restore drill: copies the store and the disks, and runs the copy beside the original for a
   * while. Its log nodes start last, so its other nodes dial the original's first.
   */
  public static void runCopy(SimCluster cluster) {
    LOG.info("COPIED CLUSTER");
    SimWorld world = cluster.world();
    SimStore store = world.store().copy();
    for (SimHost original : world.hosts()) {
      Role role = original.info().role();
      if (role != Role.GATEWAY) {
        SimHost copy = original.copyFor(store);
        int delayMillis = (role == Role.LOG ? 2_000 : 0) + world.random().nextInt(2_000);
        world.after(Duration.ofMillis(delayMillis), () -> cluster.startCopy(copy));
        world.after(COPY_LIFE, copy::kill);
      }
    }
  }

  /**
   * The order of events in which a twin makes a second majority. One log node is cut off and misses
   * writes, which the twin and the third commit. Then those two stop, and the old process wakes
   * beside the one that is behind, while the store cannot tell it that it has been replaced.
   */
  public static void splitMajorities(SimCluster cluster, List<SimHost> voters, Duration patience) {
    SimWorld world = cluster.world();
    SimHost doubled = voters.get(0);
    SimHost behind = voters.get(1);
    SimHost old = startTwin(cluster, doubled);
    cluster.awaitReady(patience);
    world.store().setErrorChance(1);
    world.network().isolate(behind.id());
    world.runFor(Duration.ofMillis(world.random().nextInt(300, 2_500)));
    voters.get(2).kill();
    doubled.pause();
    behind.pause();
    world.runFor(Duration.ofMillis(50));
    world.network().heal();
    old.resume();
    behind.resume();
    world.runFor(Duration.ofSeconds(4));
    world.store().setErrorChance(0);
    doubled.resume();
    cluster.start(voters.get(2));
    world.await("the replaced process to end", patience, () -> !old.running());
  }
}
