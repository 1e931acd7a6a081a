package io.skerry.sim.faults;

import io.skerry.base.cluster.Role;
import io.skerry.sim.cluster.SimCluster;
import io.skerry.testkit.SimDisk;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimWorld;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Empties, rolls back and corrupts disks, within the fault model: among log nodes, one damaged disk
 * at a time, until its node says that it is ready. Other roles' disks have no such protection.
 */
final class DiskDamage {
  private static final Logger LOG = LoggerFactory.getLogger(DiskDamage.class);

  private final SimCluster cluster;
  private final SimWorld world;
  private final Map<String, List<SimDisk.Image>> images = new HashMap<>();
  private @Nullable SimHost damagedLogNode;

  /** A running node may not read a flipped bit until it next starts. */
  private boolean latent;

  DiskDamage(SimCluster cluster) {
    this.cluster = cluster;
    world = cluster.world();
  }

  void takeImage(SimHost host) {
    images.computeIfAbsent(host.id(), _ -> new ArrayList<>()).add(host.disk().image());
  }

  void onStart(SimHost host) {
    latent &= !host.equals(damagedLogNode);
  }

  /** Whether the model allows the loss of this disk now. If so, it counts as lost. */
  boolean mayLose(SimHost host) {
    if (host.info().role() == Role.LOG) {
      if (damagedLogNode != null
          && !host.equals(damagedLogNode)
          && (latent || !cluster.ready(damagedLogNode))) {
        return false;
      }
      damagedLogNode = host;
    }
    return true;
  }

  /** Damages the disk if the model allows. The host may be left without power. */
  void apply(Fault fault, SimHost host) {
    if (!mayLose(host)) {
      return;
    }
    LOG.info("{} on {}", fault, host.id());
    if (fault == Fault.CORRUPT_DISK && world.chance(0.5)) {
      latent |= host.equals(damagedLogNode);
    } else if (host.equals(damagedLogNode) && world.chance(0.5)) {
      // The machine keeps its marker.
      host.kill();
    } else {
      host.losePower();
    }
    List<SimDisk.Image> earlier = images.getOrDefault(host.id(), List.of());
    if (fault == Fault.CORRUPT_DISK) {
      host.disk().corrupt();
    } else if (fault == Fault.OLD_DISK && !earlier.isEmpty()) {
      host.disk().restore(world.pick(earlier));
    } else {
      host.disk().wipe();
    }
  }
}
