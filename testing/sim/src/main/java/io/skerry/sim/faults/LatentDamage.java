package io.skerry.sim.faults;

import io.skerry.base.cluster.Role;
import io.skerry.sim.cluster.SimCluster;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Damage to entries that nobody reads, on one log node after another. */
public final class LatentDamage {
  private static final Logger LOG = LoggerFactory.getLogger(LatentDamage.class);

  /** Two passes of the scrub over the simulator's small logs. */
  private static final Duration SCRUB_TIME = Duration.ofSeconds(4);

  private static final int MOST_BITS_IN_A_FILE = 60;

  private LatentDamage() {}

  /**
   * Goes on to the next log node as soon as all say that they are ready. Ends with all of them off,
   * so that only their disks count.
   */
  public static void onEachLogNodeInTurn(SimCluster cluster, Duration patience) {
    SimWorld world = cluster.world();
    boolean whileRunning = world.chance(0.5);
    for (SimHost host : world.hosts(Role.LOG)) {
      if (whileRunning) {
        damage(world, host);
        world.runFor(SCRUB_TIME);
      } else {
        // After a start the segments lie behind an index file, and the next one does not read them.
        host.kill();
        cluster.start(host);
        cluster.awaitReady(patience);
        host.losePower();
        damage(world, host);
        cluster.start(host);
      }
      cluster.awaitReady(patience);
    }
    world.hosts(Role.LOG).forEach(SimHost::losePower);
  }

  private static void damage(SimWorld world, SimHost host) {
    LOG.info("LATENT DAMAGE on {}", host.id());
    for (String name : host.disk().fileNames()) {
      if (!name.startsWith("index-") || world.chance(0.1)) {
        for (int bits = world.random().nextInt(MOST_BITS_IN_A_FILE); bits > 0; bits--) {
          host.disk().corrupt(name);
        }
      }
    }
  }
}
