package io.skerry.storage.files;

import io.skerry.logclient.Checkpoint;
import io.skerry.logclient.ManifestKey;
import io.skerry.lsm.Tombstones;
import io.skerry.lsm.Volume;
import io.skerry.storage.manifest.Holds;
import io.skerry.storage.manifest.ObjectKeys;
import io.skerry.storage.services.Services;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The end of a region's purge. Its listed files are clean by now, but replaced files and manifests
 * may still hold what was deleted. It is complete once a listing of the store shows none of them.
 */
public final class PurgeSweep {
  /** Which of the region's garbage it waits for. */
  public enum Scope {
    ALL,
    /** The late sweep, for what former leaders have stored. */
    EARLIER_EPOCHS,
    /** The same, where an upload of this leader may have landed late too. */
    EVERY_EPOCH
  }

  /** A read may hold up a sweep that is not hastened for this many deletion delays. */
  private static final int DELAYS_FOR_READERS = 12;

  private final Checkpointer region;
  private final Services services;
  private final FileWorkers workers;
  private final long afterId;
  private final long throughId;
  private final Scope scope;
  private final long beganNanos;
  private final Checkpoint beganAt;

  /** The volumes that may have labels which the files no longer do. */
  private final List<Volume> outdated;

  /** The garbage that it still waits for. Whatever becomes garbage later is not its concern. */
  private @Nullable List<String> left;

  private boolean listing;

  public PurgeSweep(
      Checkpointer region,
      Services services,
      FileWorkers workers,
      long afterId,
      long throughId,
      Scope scope) {
    this.region = region;
    this.services = services;
    this.workers = workers;
    this.afterId = afterId;
    this.throughId = throughId;
    this.scope = scope;
    beganNanos = services.loop().nowNanos();
    beganAt = region.data().checkpoint();
    outdated = new Indexer(services).indexing(region).outdated();
  }

  public boolean isOutdated(long purgeThrough) {
    return region.closed() || purgeThrough != throughId;
  }

  /** Returns what it waits for; empty if it is complete. */
  public String proceed(boolean hasten) {
    Janitor janitor = workers.janitor();
    if (!Collections.disjoint(outdated, region.data().manifest().volumes())) {
      workers.compactor().offerForPurge(region);
      return "the rewrite of its index";
    } else if (left != null && left.isEmpty()) {
      return "";
    } else if (left != null && left.stream().anyMatch(janitor::willDelete)) {
      long patienceNanos = services.settings().deletionDelay().toNanos() * DELAYS_FOR_READERS;
      if (hasten) {
        janitor.hasten(left, services.loop().nowNanos() - beganNanos > Holds.LEASE.toNanos());
      } else if (services.loop().nowNanos() - beganNanos > patienceNanos) {
        janitor.stopSparing(left);
      }
      return hasten
          ? "the deletion of replaced objects"
              + (janitor.seesFirmHold() ? ", after a backup has copied them" : "")
          : "the deletion of replaced objects, after --deletion-delay and any read or backup";
    } else if (left == null && !listing && workers.results().isStoring(region)) {
      return "an upload of cached results";
    } else if (!listing) {
      listing = true;
      janitor.sweepNow(region, isPurged(), this::onGarbage);
    }

    return left == null ? "a listing of the store" : "the deletion of " + left.getFirst();
  }

  private void onGarbage(Janitor.Leftovers found) {
    listing = false;
    List<String> ofAncestors =
        scope == Scope.ALL
            ? found.ofAncestors().toPurge()
            : found.ofAncestors().notKnownToBeNamed();
    left =
        stillLeft(
            Stream.concat(found.own().stream().filter(this::inScope), ofAncestors.stream())
                .toList());
  }

  private List<String> stillLeft(List<String> garbage) {
    Set<String> earlier = new HashSet<>(left == null ? garbage : left);
    return garbage.stream().filter(key -> earlier.contains(key) || isEarlierManifest(key)).toList();
  }

  /**
   * One whose put had failed may land after the first listing. It still has the delete's tombstone,
   * so until it is gone, no relative can tell that the files which they share are clean.
   */
  private boolean isEarlierManifest(String key) {
    return !key.equals(beganAt.key())
        && ManifestKey.parse(key)
            .filter(found -> found.region() == region.region())
            .filter(found -> found.version() <= beganAt.version())
            .isPresent();
  }

  /**
   * For any thread. Tells whether the manifest of a relative by splits, which the same deletes
   * reach, is from after its purge. An earlier one may land late, and name files that must go.
   */
  private Predicate<Tombstones> isPurged() {
    long applied = region.data().manifest().tombstones().appliedThrough();
    long due = Math.min(applied, throughId);
    return applied <= afterId
        ? _ -> true
        : ofRelative ->
            ofRelative.appliedThrough() >= due && ofRelative.through(throughId).isEmpty();
  }

  private boolean inScope(String key) {
    return scope != Scope.EARLIER_EPOCHS || ObjectKeys.epochOf(key).orElse(0) < region.epoch();
  }
}
