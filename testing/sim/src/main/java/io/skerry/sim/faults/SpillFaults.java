package io.skerry.sim.faults;

import io.skerry.base.cluster.Role;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import io.skerry.sim.cluster.Operator;
import io.skerry.sim.cluster.SimCluster;
import io.skerry.testkit.SimDisk;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds flushed files up between their flush and their checkpoint, again and again, and harms them
 * there. It runs beside another scenario, whose moves, splits and deletes then meet such files.
 *
 * <p>Each spell stops one step for some regions: the files' puts, the tables' or the manifests'.
 * Meanwhile spilled files are damaged, lost or put back, and their nodes lose power.
 */
public final class SpillFaults {
  private static final Logger LOG = LoggerFactory.getLogger(SpillFaults.class);
  private static final String SPILLED = "cache-local-";

  /** The other scenario may wait for a delete or a backup, which endless faults would starve. */
  private static final Duration LONGEST = Duration.ofSeconds(30);

  private final SimCluster cluster;
  private final SimWorld world;
  private final int longestGapMillis;
  private boolean active = true;

  public SpillFaults(SimCluster cluster) {
    this.cluster = cluster;
    world = cluster.world();
    longestGapMillis = 300 << world.random().nextInt(6);
    world.after(LONGEST, this::heal);
    after(2_000, this::holdUp);
    after(longestGapMillis, this::harm);
  }

  public void heal() {
    if (!active) {
      return;
    }
    active = false;
    mendStore();
    world.hosts(Role.STORAGE).forEach(this::restart);
    world.after(Duration.ofSeconds(2), this::liftHolds);
  }

  /** A region whose leaders lost power in a row is held, for minutes if one did so in its trial. */
  private void liftHolds() {
    var operator = new Operator(cluster);
    operator.call(
        new AdminRequest.ListRegions(),
        reply -> {
          if (reply instanceof AdminReply.Regions(var regions)) {
            regions.stream()
                .filter(region -> region.state().equals("held"))
                .map(region -> new AdminRequest.Move(region.id(), region.leader()))
                .forEach(lift -> operator.call(lift, _ -> {}));
          }
        });
  }

  private void holdUp() {
    String region =
        world.chance(0.5) ? "/" : "/" + world.random().nextInt(cluster.shape().regions()) + "/";
    String kind = world.pick(List.of(".data", ".data", ".data", ".table", "manifests/"));
    Predicate<String> keys = key -> key.contains(region) && key.contains(kind);
    LOG.info("HOLD UP {} in {}", kind, region);
    if (world.chance(0.6)) {
      world.store().failPuts(keys);
    } else {
      world.store().delayPuts(keys, Duration.ofMillis(world.random().nextInt(200, 4_000)));
    }
    after(
        10_000,
        () -> {
          mendStore();
          after(4_000, this::holdUp);
        });
  }

  private void mendStore() {
    world.store().failPuts(_ -> false);
    world.store().delayPuts(_ -> false, Duration.ZERO);
  }

  private void harm() {
    SimHost host = world.pick(world.hosts(Role.STORAGE));
    SimDisk disk = host.disk();
    List<String> spilled =
        disk.fileNames().stream().filter(name -> name.startsWith(SPILLED)).toList();
    if (host.running() && !spilled.isEmpty()) {
      String file = world.pick(spilled);
      int harm = world.random().nextInt(8);
      LOG.info("HARM {} to {} on {}", harm, file, host.id());
      switch (harm) {
        case 0 -> disk.corrupt(file);
        case 1 -> disk.lose(file);
        case 2 -> spilled.forEach(disk::lose);
        case 3 -> disk.cutShort(file, world.random().nextInt(500));
        case 4 -> disk.replace(file, world.pick(spilled));
        case 5 -> disk.makeUnreadable(file, world.random().nextInt(100));
        case 6 -> host.losePowerAtCall(world.random().nextInt(1, 12));
        default -> host.losePower();
      }
      if (harm >= 6) {
        after(1_500, () -> restart(host));
      }
    }
    after(longestGapMillis, this::harm);
  }

  /** Unless the whole cluster has been stopped, as for a restore. */
  private void restart(SimHost host) {
    host.losePowerAtCall(0);
    if (world.hosts(Role.LOG).stream().anyMatch(SimHost::running)) {
      cluster.start(host);
    }
  }

  private void after(int mostMillis, Runnable task) {
    world.after(
        Duration.ofMillis(world.random().nextInt(mostMillis)),
        () -> {
          if (active) {
            task.run();
          }
        });
  }
}
