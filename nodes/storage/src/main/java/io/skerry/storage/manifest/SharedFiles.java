package io.skerry.storage.manifest;

import io.skerry.base.bytes.MalformedException;
import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.RegionLayout;
import io.skerry.base.env.ObjectStore;
import io.skerry.logclient.ManifestKey;
import io.skerry.lsm.Compaction;
import io.skerry.lsm.CompactionPlanner;
import io.skerry.lsm.FileInfo;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * The files that children take over from their parent. They stay in the folder of the region that
 * wrote them. Each region rewrites its part of them in the background, and the folder is emptied
 * once no manifest of a descendant names it.
 */
public final class SharedFiles {
  /** The objects in ancestors' folders, and those of them that are garbage. */
  public record Listing(List<String> stored, List<String> garbage) {}

  /** That of a retired region's empty last manifest, which no leader's counter reaches. */
  private static final long MARKER_COUNTER = 999_999_999_999L;

  private SharedFiles() {}

  public static boolean isShared(FileInfo file, int region) {
    return !file.name().startsWith(ObjectKeys.prefix(region));
  }

  /**
   * The rewrite of the oldest shared files, in a coding as good as the one that they have. Those
   * that have lost their first part to retention may follow a file of the region's own.
   */
  public static Optional<Compaction> planRewrite(
      List<FileInfo> files, int region, long retainFromNanos) {
    return CompactionPlanner.groupsOf(files).stream()
        .filter(group -> group.stream().anyMatch(file -> isShared(file, region)))
        .findFirst()
        .map(
            group ->
                new Compaction(
                    group,
                    retainFromNanos,
                    group.getFirst().provisional()
                        ? Compaction.Coding.QUICK
                        : Compaction.Coding.DENSE));
  }

  /**
   * Looks into a region's ancestors' folders. Blocks.
   *
   * @param all if false, only those of which it is the first descendant, so each is listed once
   */
  public static Listing list(ObjectStore store, RegionLayout layout, int region, boolean all)
      throws IOException {
    Listing listing = new Listing(new ArrayList<>(), new ArrayList<>());
    int child = region;
    for (int ancestor : layout.lineage(region).skip(1).toArray()) {
      if (!all && layout.firstChild(ancestor) != child) {
        break;
      }
      child = ancestor;
      List<String> keys =
          ObjectKeys.list(store, layout.cluster(), ancestor).stream()
              .filter(key -> ObjectKeys.epochOf(key).isPresent())
              .filter(
                  key ->
                      ManifestKey.parse(key)
                          .filter(manifest -> manifest.counter() == MARKER_COUNTER)
                          .isEmpty())
              .toList();
      listing.stored.addAll(keys);
      if (!keys.isEmpty() && layout.isRetired(ancestor) && isUnused(store, layout, ancestor)) {
        leaveMarker(store, layout.cluster(), ancestor);
        listing.garbage.addAll(keys);
      }
    }
    return listing;
  }

  /**
   * Stores an empty manifest that stays for good. Its name shows how far the region got, so that a
   * log that was rolled back is found out, and lets go of the region's entries once it is forced
   * on.
   */
  private static void leaveMarker(ObjectStore store, ClusterSpec cluster, int region)
      throws IOException {
    Optional<ManifestKey> newest =
        ManifestKey.among(store.list(ManifestKey.regionPrefix(cluster, region))).stream()
            .max(ManifestKey.OLDEST_FIRST);
    if (newest.isPresent() && newest.get().counter() != MARKER_COUNTER) {
      ManifestKey last = newest.get();
      ManifestKey marker =
          ManifestKey.of(
              cluster, region, last.epoch(), MARKER_COUNTER, last.version(), last.sequence());
      new Manifest(region, last.sequence(), List.of(), List.of())
          .save(store, marker.sealed().key());
    }
  }

  /**
   * A region's committed manifest is always among those in the store, and no later one can name a
   * shared file that it does not. A region that has been retired meanwhile proves nothing, since
   * its manifests may be half deleted.
   */
  private static boolean isUnused(ObjectStore store, RegionLayout layout, int ancestor)
      throws IOException {
    int[] leaves = layout.leavesUnder(ancestor).toArray();
    for (int leaf : leaves) {
      List<ManifestKey> manifests =
          ManifestKey.among(store.list(ManifestKey.regionPrefix(layout.cluster(), leaf)));
      if (manifests.isEmpty()) {
        return false;
      }
      for (ManifestKey key : manifests) {
        if (!namesNoneOf(store, key, ancestor)) {
          return false;
        }
      }
    }
    return Arrays.stream(leaves).allMatch(RegionLayout.load(layout.cluster(), store)::isLive);
  }

  private static boolean namesNoneOf(ObjectStore store, ManifestKey key, int ancestor)
      throws IOException {
    try {
      return Manifest.load(store, key.region(), key.checkpoint()).objects().stream()
          .noneMatch(name -> name.startsWith(ObjectKeys.prefix(ancestor)));
    } catch (NoSuchFileException | MalformedException replacedMeanwhile) {
      return false;
    }
  }
}
