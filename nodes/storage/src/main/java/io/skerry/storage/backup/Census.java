package io.skerry.storage.backup;

import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.RegionLayout;
import io.skerry.base.env.ObjectStore;
import io.skerry.logclient.ManifestKey;
import io.skerry.storage.manifest.ObjectKeys;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The regions of which a cluster's store has a manifest, or a data file that is not of a first
 * flush under way. Once the cluster has flushed, each has a manifest, and so has each of its
 * children. That tells a region whose manifest is lost from one that never had any.
 */
record Census(Set<Integer> written) {
  /** Blocks. */
  static Census take(ObjectStore store, ClusterSpec cluster, Workforce workforce)
      throws IOException {
    RegionLayout layout = RegionLayout.load(cluster, store);
    Set<Integer> written = new HashSet<>();
    for (int topic = 0; topic < layout.topics(); topic++) {
      ManifestKey.among(store.list(ManifestKey.topicPrefix(topic)))
          .forEach(key -> written.add(key.region()));
    }
    List<Integer> others =
        layout.liveRegions().filter(region -> !written.contains(region)).boxed().toList();
    List<Boolean> haveFiles =
        workforce.map(others, region -> showsCheckpoint(store.list(ObjectKeys.prefix(region))));
    for (int i = 0; i < others.size(); i++) {
      if (haveFiles.get(i)) {
        written.add(others.get(i));
      }
    }
    return new Census(written);
  }

  private static boolean showsCheckpoint(List<String> keys) {
    Set<String> unexplained = new HashSet<>(keys);
    for (String key : keys) {
      if (ObjectKeys.isData(key) && unexplained.contains(ObjectKeys.firstFlagOf(key))) {
        unexplained.remove(key);
      }
    }
    return unexplained.stream()
        .filter(key -> !ObjectKeys.isFlag(key) && !ObjectKeys.isTable(key))
        .anyMatch(key -> ObjectKeys.epochOf(key).isPresent());
  }

  /** The regions that were written to, and whose points are in none of these manifests. */
  List<Integer> omittedBy(RegionLayout layout, List<ManifestKey> manifests) {
    Map<Integer, ManifestKey> covered = Catalog.byLeaf(layout, manifests);
    return layout
        .leaves()
        .filter(leaf -> !covered.containsKey(leaf))
        .filter(leaf -> layout.lineage(leaf).anyMatch(written::contains))
        .boxed()
        .toList();
  }

  /** The regions that have less in these manifests than in a committed one, each with that one. */
  static Map<Integer, ManifestKey> fallenBack(
      RegionLayout layout, List<ManifestKey> manifests, List<ManifestKey> committed) {
    Map<Integer, ManifestKey> found = Catalog.byLeaf(layout, manifests);
    Map<Integer, ManifestKey> lacking = new TreeMap<>();
    for (ManifestKey wanted : committed.stream().sorted(ManifestKey.OLDEST_FIRST).toList()) {
      layout
          .leavesUnder(wanted.region())
          .filter(
              leaf ->
                  leaf != layout.cluster().controlRegion() && !holdsAllOf(found.get(leaf), wanted))
          .forEach(leaf -> lacking.put(leaf, wanted));
    }
    return lacking;
  }

  /** Both are of one lineage, in which a child has a higher number than its parent. */
  private static boolean holdsAllOf(@Nullable ManifestKey found, ManifestKey committed) {
    return found != null
        && (found.region() == committed.region()
            ? ManifestKey.OLDEST_FIRST.compare(found, committed) >= 0
            : found.region() > committed.region());
  }
}
