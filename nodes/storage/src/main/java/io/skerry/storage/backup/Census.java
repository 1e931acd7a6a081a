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
        .anyMatch(key -> !ObjectKeys.isFlag(key) && ObjectKeys.epochOf(key).isPresent());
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
}
