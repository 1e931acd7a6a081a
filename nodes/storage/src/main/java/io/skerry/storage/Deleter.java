package io.skerry.storage;

import io.skerry.control.wire.ControlMessage.DeleteProgress;
import io.skerry.control.wire.ControlMessage.LateSwept;
import io.skerry.control.wire.ControlMessage.RegionProgress;
import io.skerry.control.wire.ControlMessage.SweepLate;
import io.skerry.series.retention.Deletes;
import io.skerry.series.retention.Deletes.Delete;
import io.skerry.storage.files.PurgeSweep;
import io.skerry.storage.manifest.Manifest;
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
  private final DoubtfulUploads doubts;
  private final Map<Integer, PurgeSweep> sweeps = new HashMap<>();
  private final Map<Integer, PurgeSweep> lateSweeps = new HashMap<>();

  Deleter(Services services, Workers workers, Regions regions, DoubtfulUploads doubts) {
    this.doubts = doubts;
    this.services = services;
    this.workers = workers;
    this.regions = regions;
  }

  /** Unless {@code heldFrom} is 0, it begins only the deletes with a lower id. */
  DeleteProgress survey(long heldFrom) {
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
        missing.stream()
            .filter(delete -> heldFrom == 0 || delete.id() < heldFrom)
            .forEach(delete -> begin(leader, delete));
        workers.files().compactor().offerForDelete(leader.checkpointer());
        String awaited = applied >= deletes.purgeThrough() ? purge(leader, deletes) : "a flush";
        long purged = awaited.isEmpty() ? deletes.purgeThrough() : 0;
        progress.add(new RegionProgress(region.id(), applied, purged, awaited));
      } else if (region.servesAsFollower()) {
        appliedByFollowers = Math.min(appliedByFollowers, applied);
      }
    }
    return new DeleteProgress(services.context().self().id(), progress, appliedByFollowers);
  }

  private void begin(Leader leader, Delete delete) {
    // A region that only shares files with the owners has none of the series in its buffers.
    boolean owns = delete.reach().mayBeOwnedBy(leader.region(), services.lineage().layout());
    long acknowledged = owns ? leader.intake().logged() : 0;
    if (leader
        .checkpointer()
        .deletes()
        .begin(delete, acknowledged, services.removals().deleteReach())) {
      leader.flushThrough(acknowledged);
      leader.checkpointer().publish();
    }
  }

  /** Takes the purge of a region a step on, and says what it waits for; empty if it is complete. */
  private String purge(Leader leader, Deletes deletes) {
    Manifest manifest = leader.data().manifest();
    if (deletes.purgeThrough() == deletes.purgedThrough()) {
      return "";
    } else if (services.deletesLacking(leader.region(), manifest.tombstones()).stream()
        .anyMatch(delete -> delete.id() <= deletes.purgeThrough())) {
      // A later leader has applied it.
      return "a report from its leader";
    } else if (manifest.tombstones().appliedThrough() <= deletes.purgedThrough()) {
      return "";
    } else if (!manifest.tombstones().through(deletes.purgeThrough()).isEmpty()) {
      workers.files().compactor().offerForPurge(leader.checkpointer());
      return "the rewrite of its files"
          + workers.files().compactor().hindrance(leader.checkpointer());
    } else if (!sweeps.containsKey(leader.region()) && !leader.forgetKeys(deletes.purgeThrough())) {
      return "a flush";
    }
    return sweeps
        .computeIfAbsent(
            leader.region(),
            _ ->
                sweepOf(
                    leader, deletes.purgedThrough(), deletes.purgeThrough(), PurgeSweep.Scope.ALL))
        .proceed(deletes.hastenedThrough() > deletes.purgedThrough());
  }

  /** Rids the regions that it leads of the uploads that landed after the purge's sweep. */
  LateSwept sweepLate(SweepLate order) {
    lateSweeps.values().removeIf(sweep -> sweep.isOutdated(order.throughId()));
    List<Integer> swept = new ArrayList<>();
    for (Region region : regions.all()) {
      Leader leader = region.openLeader();
      if (leader != null && leader.stage().holdsWholeRange() && sweepLate(leader, order)) {
        swept.add(region.id());
      }
    }
    return new LateSwept(order.throughId(), swept);
  }

  private boolean sweepLate(Leader leader, SweepLate order) {
    boolean isFirstLeader = leader.epoch() == 1 && !services.lineage().isChild(leader.region());
    boolean inDoubt =
        doubts.hadAny() && leader.data().manifest().tombstones().appliedThrough() > order.afterId();
    var scope = inDoubt ? PurgeSweep.Scope.EVERY_EPOCH : PurgeSweep.Scope.EARLIER_EPOCHS;
    return (isFirstLeader && !inDoubt)
        || lateSweeps
            .computeIfAbsent(
                leader.region(), _ -> sweepOf(leader, order.afterId(), order.throughId(), scope))
            .proceed(order.hasten())
            .isEmpty();
  }

  private PurgeSweep sweepOf(Leader leader, long afterId, long throughId, PurgeSweep.Scope scope) {
    return new PurgeSweep(
        leader.checkpointer(), services, workers.files(), afterId, throughId, scope);
  }
}
