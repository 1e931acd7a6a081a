package io.skerry.sim.faults;

import io.skerry.base.cluster.Role;
import io.skerry.log.store.LogSettings;
import io.skerry.sim.cluster.Clients;
import io.skerry.sim.cluster.Shape;
import io.skerry.sim.cluster.SimCluster;
import io.skerry.sim.promises.Promise;
import io.skerry.sim.promises.RecoveryStopsNobody;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimWorld;
import java.time.Duration;

/**
 * A third of the regions fail over under load, each with hundreds of small entries that lie
 * scattered in the log. A read call takes milliseconds here, so that these cost what millions do on
 * a real disk.
 */
public final class DeepLog {
  public static final LogSettings LOG = LogSettings.tiny().withTopicBudgetBytes(2 << 20);
  public static final Duration FLUSH_AGE = Duration.ofHours(1);

  private static final int REGIONS = 36;
  private static final Duration WRITE_GAP = Duration.ofMillis(50);
  private static final Duration FILLING = Duration.ofSeconds(15);
  private static final Duration AFTERMATH = Duration.ofSeconds(15);

  private DeepLog() {}

  /** Three storage nodes with room for all their writes, and no followers to spare the replay. */
  public static Shape deepen(Shape drawn) {
    return new Shape(
        drawn.log(), 3, drawn.gateways(), drawn.controllers(), REGIONS, 1, 0, 64 << 20, 0);
  }

  /** In half of the runs a log node is lost with the storage node, as a zone would be. */
  public static Promise failOver(SimCluster cluster, Clients clients) {
    SimWorld world = cluster.world();
    clients.keepWritingEveryRegion(WRITE_GAP);
    world.runFor(FILLING);
    Duration perRead = Duration.ofMillis(world.random().nextInt(5, 15));
    world.hosts(Role.LOG).forEach(host -> host.disk().setReadCost(perRead, 100 << 20));

    long failedNanos = world.nowNanos();
    world.pick(world.hosts(Role.STORAGE)).losePower();
    if (world.chance(0.5)) {
      world.pick(world.hosts(Role.LOG)).losePower();
    }
    while (world.nowNanos() < failedNanos + AFTERMATH.toNanos()) {
      clients.readEachRegion();
      world.runFor(Duration.ofSeconds(3));
    }
    Promise promise = new RecoveryStopsNobody(failedNanos, world.nowNanos());
    for (SimHost host : world.hosts()) {
      host.disk().setReadCost(Duration.ZERO, 1 << 30);
      cluster.start(host);
    }
    return promise;
  }
}
