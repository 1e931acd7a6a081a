package io.skerry.storage.files;

import io.skerry.base.cluster.RegionLayout;
import io.skerry.base.env.Loop;
import io.skerry.base.env.ObjectStore;
import io.skerry.base.env.StoreNeed;
import io.skerry.logclient.Checkpoint;
import io.skerry.lsm.Tombstones;
import io.skerry.storage.data.Snapshots;
import io.skerry.storage.manifest.Holds;
import io.skerry.storage.manifest.KeptTables;
import io.skerry.storage.manifest.ObjectKeys;
import io.skerry.storage.manifest.SharedFiles;
import io.skerry.storage.services.Services;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes objects that no manifest will list again, once this node's readers are done with them and
 * those on other nodes have had time. A reader that finds its file gone fails, and never answers
 * short. A backup's {@link Holds hold} puts a region's deletions off, unless a purge hastens them.
 *
 * <p>The queue is only in memory. What a crash loses, and what it has no room for, is found by a
 * sweep, in which a leader compares its region's objects with its manifest.
 */
public final class Janitor {
  private static final Logger LOG = LoggerFactory.getLogger(Janitor.class);
  private static final int MAX_QUEUED = 200_000;
  private static final int DELETES_PER_JOB = 256;
  private static final int URGENT_SWEEPS_AT_ONCE = 4;
  private static final int FEW_SWEEPS = 16;

  /** Deletions fall due only this often, so that they share their requests. */
  private static final int ROUNDS_PER_DELAY = 5;

  private static final Duration LONGEST_ROUND = Duration.ofMinutes(1);

  private record Sweep(Checkpointer region, long dueNanos) {}

  /** A region's garbage, and all that its ancestors still store. */
  record Leftovers(List<String> own, SharedFiles.Listing ofAncestors) {}

  private record UrgentSweep(
      Checkpointer region, Predicate<Tombstones> counts, Consumer<Leftovers> onGarbage) {}

  private record Found(List<String> own, SharedFiles.Listing ofAncestors) {}

  private record Outcome(List<String> holds, List<String> spared) {}

  private final Services services;
  private final Snapshots snapshots;
  private final SequencedMap<String, Long> dueNanos = new LinkedHashMap<>();
  private final SequencedMap<Integer, Sweep> sweeps = new LinkedHashMap<>();
  private final Deque<UrgentSweep> urgentSweeps = new ArrayDeque<>();

  /** For each object that a purge wants gone now, whether it overrules even a firm hold. */
  private final Map<String, Boolean> hastened = new HashMap<>();

  /** The queued objects that no longer wait for readers on this node. */
  private final Set<String> overdue = new HashSet<>();

  /** The epoch of each upload that is under way. */
  private final List<Checkpointer> uploads = new ArrayList<>();

  /** When each hold of the latest listing was first seen. */
  private final Map<String, Long> holdSeenNanos = new HashMap<>();

  private long restsUntilNanos;
  private int jobs;
  private boolean deletedLast;

  public Janitor(Services services, Snapshots snapshots) {
    this.services = services;
    this.snapshots = snapshots;
    restsUntilNanos = services.loop().nowNanos();
  }

  void deleteLater(String key) {
    if (dueNanos.size() < MAX_QUEUED) {
      dueNanos.putIfAbsent(key, afterDelay());
    }
  }

  public void sweepLater(Checkpointer region) {
    Sweep queued = sweeps.get(region.region());
    if (queued == null || queued.region.closed()) {
      sweeps.putLast(region.region(), new Sweep(region, afterDelay()));
    }
  }

  void onUploadBegun(Checkpointer region) {
    uploads.add(region);
  }

  void onUploadEnded(Checkpointer region) {
    uploads.remove(region);
  }

  /** Whether an epoch that has ended may yet store an object. */
  public boolean awaitsLateUpload() {
    return uploads.stream().anyMatch(Checkpointer::closed);
  }

  /** Sweeps a region for a purge, ahead of the others. See {@link SharedFiles#list}. */
  void sweepNow(Checkpointer region, Predicate<Tombstones> counts, Consumer<Leftovers> onGarbage) {
    urgentSweeps.add(new UrgentSweep(region, counts, onGarbage));
    work();
  }

  /** Gives a reader on another node a whole delay again, unless a purge waits for the object. */
  public void spare(List<String> keys) {
    keys.stream()
        .filter(key -> willDelete(key) && !overdue.contains(key))
        .forEach(key -> dueNanos.putLast(key, afterDelay()));
  }

  boolean seesFirmHold() {
    return holdSeenNanos.keySet().stream().anyMatch(Holds::isFirm);
  }

  boolean willDelete(String key) {
    return dueNanos.containsKey(key);
  }

  /** Has these objects deleted when they are due, even if this node's readers hold them. */
  void stopSparing(List<String> keys) {
    keys.stream().filter(this::willDelete).forEach(overdue::add);
  }

  /** Gives readers and backups no more time with these objects. Manifests must lead. */
  void hasten(List<String> keys, boolean overFirmHolds) {
    long now = services.loop().nowNanos();
    List<String> queued = keys.stream().filter(this::willDelete).toList();
    queued.reversed().forEach(key -> dueNanos.putFirst(key, now));
    queued.forEach(key -> hastened.merge(key, overFirmHolds, Boolean::logicalOr));
    stopSparing(queued);
    work();
  }

  public void tick() {
    work();
  }

  /**
   * Does what is due, one job or a few urgent sweeps at a time. After a failure it rests until
   * called again.
   */
  private void work() {
    if (jobs > 0) {
      return;
    }
    long now = services.loop().nowNanos();
    List<String> due = deletable(now);
    // On a busy node some deletion is always due, so they take turns with urgent sweeps.
    deletedLast = !due.isEmpty() && (urgentSweeps.isEmpty() || !deletedLast);
    if (deletedLast) {
      delete(due);
      return;
    }
    while (jobs < URGENT_SWEEPS_AT_ONCE && !urgentSweeps.isEmpty()) {
      UrgentSweep urgent = urgentSweeps.removeFirst();
      sweep(
          urgent.region,
          true,
          urgent.counts,
          urgent.onGarbage,
          () -> {
            if (!urgent.region.closed()) {
              urgentSweeps.add(urgent);
            }
          });
    }
    while (jobs == 0
        && restsUntilNanos - now <= 0
        && !sweeps.isEmpty()
        && sweeps.firstEntry().getValue().dueNanos - now <= 0) {
      Checkpointer region = sweeps.pollFirstEntry().getValue().region;
      if (!region.closed()) {
        restsUntilNanos = now + restNanos();
        sweep(region, false, _ -> true, _ -> {}, () -> sweepLater(region));
      }
    }
  }

  /**
   * All nodes queue their sweeps together, after a start or a zone's loss and in rounds from then
   * on. So a long queue is spread over a few deletion delays.
   */
  private long restNanos() {
    long delay = services.settings().deletionDelay().toNanos();
    return sweeps.size() < FEW_SWEEPS ? 0 : 2 * delay / Math.max(4 * FEW_SWEEPS, sweeps.size());
  }

  /** The next objects that are due. Those still being read wait for another delay. */
  private List<String> deletable(long now) {
    List<String> due = new ArrayList<>();
    for (Map.Entry<String, Long> entry : dueNanos.entrySet()) {
      if (entry.getValue() - now > 0 || due.size() == DELETES_PER_JOB) {
        break;
      }
      due.add(entry.getKey());
    }
    if (due.isEmpty()) {
      return due;
    }
    List<String> inUse =
        due.stream()
            .filter(snapshots.filesInUse()::contains)
            .filter(key -> !overdue.contains(key))
            .toList();
    inUse.forEach(key -> dueNanos.putLast(key, afterDelay()));
    due.removeAll(inUse);
    return due;
  }

  private void delete(List<String> keys) {
    jobs++;
    ObjectStore store = services.context().store();
    RegionLayout layout = services.lineage().layout();
    List<String> lapsed = lapsedHolds();
    List<String> patient = keys.stream().filter(key -> !hastened.containsKey(key)).toList();
    List<String> yielding =
        keys.stream().filter(key -> !hastened.getOrDefault(key, false)).toList();
    services
        .loop()
        .offload(
            Loop.Pool.IO,
            StoreNeed.SPARE.of(
                () -> {
                  store.deleteAll(lapsed);
                  List<String> holds = Holds.list(store);
                  Set<String> held = new HashSet<>();
                  for (String hold : holds) {
                    List<String> folders = Holds.folders(hold, layout);
                    (Holds.isFirm(hold) ? yielding : patient)
                        .stream()
                            .filter(key -> folders.stream().anyMatch(key::startsWith))
                            .forEach(held::add);
                  }
                  List<String> spared = keys.stream().filter(held::contains).toList();
                  List<String> doomed = keys.stream().filter(key -> !spared.contains(key)).toList();
                  doomed.forEach(services.files()::forget);
                  ObjectKeys.delete(store, doomed);
                  return new Outcome(holds, spared);
                }),
            outcome -> {
              holdSeenNanos.keySet().retainAll(Set.copyOf(outcome.holds));
              outcome.holds.forEach(
                  hold -> holdSeenNanos.putIfAbsent(hold, services.loop().nowNanos()));
              putBack(keys, outcome.spared);
              services.metrics().objectsDeleted.add(keys.size() - outcome.spared.size());
              jobs--;
              work();
            },
            failure -> {
              // To the back, so that one object that cannot be deleted holds up no others.
              putBack(keys, keys);
              onFailure(failure);
            });
  }

  private void putBack(List<String> tried, List<String> left) {
    tried.forEach(dueNanos::remove);
    tried.forEach(hastened::remove);
    tried.forEach(overdue::remove);
    left.forEach(this::deleteLater);
  }

  /** A clock that jumps ahead ends a hold early, which only costs its backup another attempt. */
  private List<String> lapsedHolds() {
    long now = services.loop().nowNanos();
    return holdSeenNanos.entrySet().stream()
        .filter(hold -> now - hold.getValue() > Holds.LEASE.toNanos())
        .map(Map.Entry::getKey)
        .toList();
  }

  private void sweep(
      Checkpointer region,
      boolean forPurge,
      Predicate<Tombstones> counts,
      Consumer<Leftovers> onGarbage,
      Runnable tryAgain) {
    jobs++;
    ObjectStore store = services.context().store();
    RegionLayout layout = services.lineage().layout();
    Checkpoint before = region.data().checkpoint();
    services
        .loop()
        .offload(
            Loop.Pool.IO,
            StoreNeed.SPARE.of(
                () ->
                    new Found(
                        ObjectKeys.listWithProofs(store, layout.cluster(), region.region()),
                        SharedFiles.list(store, layout, region.region(), forPurge, counts))),
            found -> {
              found.ofAncestors.garbage().forEach(this::deleteLater);
              if (!region.closed()) {
                List<String> garbage =
                    region.objects().garbageAmong(ObjectKeys.subjectsOf(found.own)).stream()
                        .filter(key -> forPurge || !KeptTables.isKept(key))
                        .toList();
                region.objects().lookFor(before, found.own);
                region.discard(garbage);
                onGarbage.accept(new Leftovers(garbage, found.ofAncestors));
              }
              jobs--;
              work();
            },
            failure -> {
              tryAgain.run();
              onFailure(failure);
            });
  }

  private void onFailure(Exception failure) {
    jobs--;
    services.metrics().storeFailures.increment();
    LOG.debug("cannot clean up the object store: {}", failure.toString());
  }

  private long afterDelay() {
    long delay = services.settings().deletionDelay().toNanos();
    long round = Math.clamp(delay / ROUNDS_PER_DELAY, 1, LONGEST_ROUND.toNanos());
    return Math.ceilDiv(services.loop().nowNanos() + delay, round) * round;
  }
}
