package io.skerry.storage;

import io.skerry.control.wire.ControlMessage.DeleteProgress;
import io.skerry.control.wire.ControlMessage.RegionProgress;
import io.skerry.lsm.Tombstones;
import io.skerry.series.retention.Deletes;
import io.skerry.series.retention.Deletes.Delete;
import io.skerry.storage.files.Checkpointer;
import io.skerry.storage.files.PurgeSweep;
import io.skerry.storage.region.Leader;
import io.skerry.storage.region.Region;
import io.skerry.storage.region.Regions;
import io.skerry.storage.region.Workers;
import io.skerry.storage.services.Services;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Drives the cluster's deletes on in the regions that this node leads, and says how far they are.
 * It works when the controller surveys it, which is only while a delete or purge is under way.
 */
final class Deleter {
  private final Services services;
  private final Workers workers;
  private final Regions regions;
  private final Map<Integer, PurgeSweep> sweeps = new HashMap<>();

  Deleter(Services services, Workers workers, Regions regions) {
    this.services = services;
    this.workers = workers;
    this.regions = regions;
  }

  DeleteProgress survey() {
    Deletes deletes = services.removals().deletes();
    List<RegionProgress> progress = new ArrayList<>();
    long appliedByFollowers = deletes.lastId();
    sweeps.values().removeIf(sweep -> sweep.isOutdated(deletes.purgeThrough()));
    for (Region region : regions.all()) {
      Leader leader = region.openLeader();
      if (leader == null ? region.data().awaitsParent() : !leader.stage().holdsWholeRange()) {
        // In the middle of a split, a delete waits until the children have the parent's data.
        continue;
      }
      if (leader != null && leader.checkpointer().deletes().isMakingUp()) {
        continue;
      }
      // A finished delete is never begun again, since it would take writes sent after its answer.
      List<Delete> missing =
          services.deletesLacking(region.id(), region.data().manifest().tombstones()).stream()
              .filter(delete -> delete.id() > deletes.appliedThrough())
              .toList();
      long applied = missing.isEmpty() ? deletes.lastId() : missing.getFirst().id() - 1;
      if (leader != null) {
        missing.forEach(delete -> begin(leader, delete));
        boolean purged = applied >= deletes.purgeThrough() && purge(leader.checkpointer(), deletes);
        progress.add(new RegionProgress(region.id(), applied, purged ? deletes.purgeThrough() : 0));
      } else if (region.servesAsFollower()) {
        appliedByFollowers = Math.min(appliedByFollowers, applied);
      }
    }
    return new DeleteProgress(services.context().self().id(), progress, appliedByFollowers);
  }

  private static void begin(Leader leader, Delete delete) {
    long acknowledged = leader.intake().logged();
    if (leader.checkpointer().deletes().begin(delete, acknowledged)) {
      leader.flushThrough(acknowledged);
      leader.checkpointer().publish();
    }
  }

  /** Takes the purge of a region a step on, and says whether it is complete. */
  private boolean purge(Checkpointer region, Deletes deletes) {
    Tombstones tombstones = region.data().manifest().tombstones();
    if (deletes.purgeThrough() == deletes.purgedThrough()
        || tombstones.appliedThrough() <= deletes.purgedThrough()) {
      return true;
    } else if (!tombstones.through(deletes.purgeThrough()).isEmpty()) {
      workers.files().compactor().offer(region);
      return false;
    }
    return sweeps
        .computeIfAbsent(
            region.region(),
            _ -> new PurgeSweep(region, workers.files().janitor(), deletes.purgeThrough()))
        .proceed(deletes.hastenedThrough() > deletes.purgedThrough());
  }
}
