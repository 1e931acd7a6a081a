package io.skerry.storage.files;

import io.skerry.base.bytes.MalformedException;
import io.skerry.base.cluster.RegionLayout;
import io.skerry.base.env.Loop;
import io.skerry.logclient.ManifestKey;
import io.skerry.lsm.Tombstones;
import io.skerry.storage.manifest.Manifest;
import io.skerry.storage.manifest.ObjectKeys;
import io.skerry.storage.services.Services;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A new leader cannot know its predecessors' {@link DoubtfulUploads}. While those can still land,
 * and if the region has had a recent purge, it watches for objects that appear under their keys. No
 * reader has seen those, so the ones that a sweep finds to be garbage go at once.
 */
final class LateArrivals {
  /** An older delete's purge has ended long ago. A wrong clock only leaves more to the sweeps. */
  private static final Duration RECENT = Duration.ofHours(3);

  private record Opening(Manifest manifest, long purgedThrough) {
    /** Whether a finished purge has deleted every manifest with these tombstones. */
    boolean hasPurged(Tombstones older) {
      long applied = manifest.tombstones().appliedThrough();
      return !older.through(purgedThrough).isEmpty()
          || (older.appliedThrough() < applied && applied <= purgedThrough);
    }
  }

  private record Look(Map<Integer, Set<String>> keysByRegion, Set<String> arrived) {}

  private final Checkpointer region;
  private final Services services;
  private final Janitor janitor;
  private final long openedNanos;

  /** Null unless an upload may have landed after the purge, while the region had no leader. */
  private final @Nullable Opening unwatched;

  private final List<String> toHasten = new ArrayList<>();
  private final Set<String> stillRead = new HashSet<>();
  private Map<Integer, Set<String>> known = Map.of();

  /** What a purge's latest listing showed, until a look has gone by it. */
  private @Nullable Set<String> survivors;

  private long dueNanos;
  private boolean looking;

  LateArrivals(Checkpointer region, boolean afterFailure, Services services, Janitor janitor) {
    this.region = region;
    this.services = services;
    this.janitor = janitor;
    openedNanos = services.loop().nowNanos();
    dueNanos = openedNanos;
    unwatched =
        afterFailure && hasRecentPurge()
            ? new Opening(region.data().manifest(), services.removals().deletes().purgedThrough())
            : null;
  }

  boolean isOver() {
    return region.closed()
        || services.loop().nowNanos() - openedNanos > DoubtfulUploads.DOUBT.toNanos();
  }

  /** A repeated upload may bring back, between two looks, the very key that a purge has deleted. */
  void onListedForPurge(Checkpointer listed, Set<String> keys) {
    if (listed.equals(region)) {
      survivors = keys;
      stillRead.retainAll(keys);
    }
  }

  /** A file that was spared for a reader looks like an upload that landed unwatched. */
  boolean awaitsReaders() {
    return unwatched != null
        && services.loop().nowNanos() - openedNanos < DoubtfulUploads.PACE.toNanos();
  }

  void onStillRead(Collection<String> keys) {
    String folder = ObjectKeys.prefix(region.region());
    keys.stream().filter(key -> key.startsWith(folder)).forEach(stillRead::add);
  }

  private boolean hasRecentPurge() {
    long idMillis =
        Math.min(
            services.removals().deletes().purgeThrough(),
            region.data().manifest().tombstones().appliedThrough());
    return idMillis > 0 && services.loop().wallMillis() - idMillis < RECENT.toMillis();
  }

  /** Takes a step, and returns the objects that are to be deleted now. */
  List<String> tick() {
    long now = services.loop().nowNanos();
    if (!looking && now - dueNanos >= 0 && hasRecentPurge()) {
      looking = true;
      dueNanos = now + DoubtfulUploads.PACE.toNanos();
      RegionLayout layout = services.lineage().layout();
      Map<Integer, Set<String>> before = known;
      Set<String> survived = survivors;
      long epoch = region.epoch();
      services
          .loop()
          .offload(
              Loop.Pool.IO,
              () -> look(layout, epoch, before, survived),
              look -> onLook(look, survived),
              _ -> looking = false);
    }
    if (awaitsReaders()) {
      return List.of();
    }
    toHasten.removeAll(stillRead);
    // An earlier epoch's files are queued only once this one has a manifest.
    List<String> queued = toHasten.stream().filter(janitor::willDelete).toList();
    toHasten.removeAll(queued);
    return queued;
  }

  private void onLook(Look look, @Nullable Set<String> survived) {
    survivors = Objects.equals(survivors, survived) ? null : survivors;
    looking = false;
    known = look.keysByRegion;
    if (!look.arrived.isEmpty()) {
      janitor.sweepNow(
          region,
          false,
          found ->
              Stream.concat(found.own().stream(), found.ofAncestors().garbage().stream())
                  .filter(look.arrived::contains)
                  .forEach(toHasten::add));
    }
  }

  /** Blocks. */
  private Look look(
      RegionLayout layout,
      long epoch,
      Map<Integer, Set<String>> before,
      @Nullable Set<String> survived)
      throws IOException {
    int own = region.region();
    var look = new Look(new HashMap<>(), new HashSet<>());
    for (int each : layout.lineage(own).filter(id -> id == own || layout.isRetired(id)).toArray()) {
      List<String> keys = ObjectKeys.list(services.context().store(), layout.cluster(), each);
      look.keysByRegion.put(each, Set.copyOf(keys));
      Set<String> expected = before.get(each);
      if (expected == null) {
        expected =
            each == own && unwatched != null ? inUseAmong(keys, unwatched) : Set.copyOf(keys);
      }
      for (String key : keys) {
        boolean isNew = !expected.contains(key) || (survived != null && !survived.contains(key));
        if (isNew && (each != own || ObjectKeys.epochOf(key).orElse(epoch) < epoch)) {
          look.arrived.add(key);
        }
      }
    }
    return look;
  }

  /**
   * The manifests that belong there, and what they name. Any other object was never listed, or has
   * had its whole deletion delay. Blocks.
   */
  private Set<String> inUseAmong(List<String> keys, Opening opening) throws IOException {
    Set<String> present = new HashSet<>(keys);
    present.addAll(opening.manifest.objects());
    String folder = ObjectKeys.prefix(region.region());
    Set<String> inUse = new HashSet<>();
    for (ManifestKey key : ManifestKey.among(keys)) {
      Manifest manifest;
      try {
        manifest = Manifest.load(services.context().store(), key.region(), key.checkpoint());
      } catch (NoSuchFileException _) {
        continue;
      } catch (MalformedException _) {
        return present;
      }
      // A manifest is deleted before its files.
      if (!opening.hasPurged(manifest.tombstones())
          && manifest.objects().stream()
              .filter(name -> name.startsWith(folder))
              .allMatch(present::contains)) {
        inUse.add(key.key());
        inUse.addAll(manifest.objects());
      }
    }
    return inUse;
  }
}
