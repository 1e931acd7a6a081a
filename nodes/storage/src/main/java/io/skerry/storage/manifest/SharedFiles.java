package io.skerry.storage.manifest;

import io.skerry.base.bytes.MalformedException;
import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.RegionLayout;
import io.skerry.base.env.ObjectStore;
import io.skerry.logclient.ManifestKey;
import io.skerry.lsm.Compaction;
import io.skerry.lsm.CompactionPlanner;
import io.skerry.lsm.FileInfo;
import io.skerry.lsm.Tombstones;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;

/**
 * The files that children take over from their parent. They stay in the folder of the region that
 * wrote them. Each region rewrites its part of the recent ones, and goes on sharing the settled
 * ones. An object is deleted once no manifest of a descendant names it.
 */
public final class SharedFiles {
  /**
   * The objects in ancestors' folders.
   *
   * @param named those of them that manifests are known to name
   */
  public record Listing(List<String> stored, List<String> garbage, Set<String> named) {
    /**
     * Those that a purge must see deleted. Files may stay once all who list them have searched
     * them.
     */
    public List<String> toPurge() {
      return stored.stream()
          .filter(key -> !named.contains(key) || !ObjectKeys.isData(key))
          .toList();
    }

    /** The garbage, or all of them if the manifests could not be told. */
    public List<String> notKnownToBeNamed() {
      return stored.stream().filter(key -> !named.contains(key)).toList();
    }
  }

  /** After so many splits a file is mostly others' series, which each of them would read past. */
  private static final int SPLITS_UNTIL_REWRITE = 3;

  /** That of a retired region's empty last manifest, which no leader's counter reaches. */
  private static final long MARKER_COUNTER = 999_999_999_999L;

  private SharedFiles() {}

  public static boolean isShared(FileInfo file, int region) {
    return !file.name().startsWith(ObjectKeys.prefix(region));
  }

  /**
   * The rewrite of the oldest files that are not to stay shared. Those that have lost their first
   * part to retention may follow a file of the region's own.
   */
  public static Optional<Compaction> planRewrite(
      List<FileInfo> files, ToIntFunction<FileInfo> splitsSince, long retainFromNanos) {
    return CompactionPlanner.groupsOf(files).stream()
        .filter(
            group ->
                group.stream()
                    .anyMatch(
                        file ->
                            splitsSince.applyAsInt(file)
                                >= (file.isSettled() ? SPLITS_UNTIL_REWRITE : 1)))
        .findFirst()
        .map(
            group ->
                new Compaction(
                    group,
                    retainFromNanos,
                    group.getFirst().provisional()
                        ? Compaction.Coding.QUICK
                        : Compaction.Coding.THRIFTY));
  }

  /**
   * Looks into the folders of the ancestors whose first descendant a region is, so that each is
   * listed by one region. Blocks.
   *
   * @param withKept whether to include the {@link KeptTables}
   * @param counts whether a manifest with these deletes is of use. If one that shares files is not,
   *     nothing is known to be named or to be garbage
   */
  public static Listing list(
      ObjectStore store,
      RegionLayout layout,
      int region,
      boolean withKept,
      Predicate<Tombstones> counts)
      throws IOException {
    Listing listing = new Listing(new ArrayList<>(), new ArrayList<>(), new HashSet<>());
    Heirs heirs = new Heirs(store, layout, counts);
    int child = region;
    for (int ancestor : layout.lineage(region).skip(1).toArray()) {
      if (layout.firstChild(ancestor) != child) {
        break;
      }
      child = ancestor;
      List<String> keys =
          ObjectKeys.list(store, layout.cluster(), ancestor).stream()
              .filter(key -> ObjectKeys.epochOf(key).isPresent())
              .filter(key -> withKept || !KeptTables.isKept(key))
              .filter(
                  key ->
                      ManifestKey.parse(key)
                          .filter(manifest -> manifest.counter() == MARKER_COUNTER)
                          .isEmpty())
              .toList();
      listing.stored.addAll(keys);
      if (!keys.isEmpty() && layout.isRetired(ancestor) && heirs.read(ancestor)) {
        keys.stream().filter(heirs.named::contains).forEach(listing.named::add);
        List<String> garbage = keys.stream().filter(key -> !heirs.named.contains(key)).toList();
        if (!garbage.isEmpty()) {
          leaveMarker(store, layout.cluster(), ancestor);
          listing.garbage.addAll(garbage);
        }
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
   * What the manifests of ever more distant ancestors' heirs name. A region's committed manifest is
   * always among those in the store, and no later one can name a shared file that it does not. So
   * each heir is read once.
   */
  private static final class Heirs {
    private final ObjectStore store;
    private final RegionLayout layout;
    private final Predicate<Tombstones> counts;
    private final Set<String> named = new HashSet<>();
    private final Set<Integer> seen = new HashSet<>();
    private boolean known = true;

    Heirs(ObjectStore store, RegionLayout layout, Predicate<Tombstones> counts) {
      this.store = store;
      this.layout = layout;
      this.counts = counts;
    }

    /**
     * Says whether all are known. A region that has been retired meanwhile proves nothing, since
     * its manifests may be half deleted.
     */
    boolean read(int ancestor) throws IOException {
      for (int heir :
          layout.leavesUnder(ancestor).flatMap(layout::lineage).filter(layout::isLive).toArray()) {
        known = known && (!seen.add(heir) || readManifestsOf(heir));
      }
      known = known && seen.stream().allMatch(RegionLayout.load(layout.cluster(), store)::isLive);
      return known;
    }

    private boolean readManifestsOf(int heir) throws IOException {
      List<ManifestKey> manifests =
          ManifestKey.among(store.list(ManifestKey.regionPrefix(layout.cluster(), heir)));
      for (ManifestKey key : manifests) {
        try {
          Manifest manifest = Manifest.load(store, heir, key.checkpoint());
          String own = ObjectKeys.prefix(heir);
          if (!counts.test(manifest.tombstones())
              && !manifest.objects().stream().allMatch(name -> name.startsWith(own))) {
            return false;
          }
          named.addAll(manifest.objects());
        } catch (NoSuchFileException | MalformedException replacedMeanwhile) {
          return false;
        }
      }
      return !manifests.isEmpty();
    }
  }
}
