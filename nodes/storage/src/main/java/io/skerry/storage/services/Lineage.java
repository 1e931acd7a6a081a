package io.skerry.storage.services;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.HashRange;
import io.skerry.base.cluster.RegionLayout;
import io.skerry.base.cluster.Splits;
import io.skerry.lsm.FileInfo;
import io.skerry.lsm.Ownership;
import io.skerry.rows.Partitioner;
import io.skerry.series.SeriesKey;
import io.skerry.storage.manifest.SharedFiles;
import java.util.function.Predicate;

/** What this node knows of the cluster's splits, which is never wrong but may be incomplete. */
public final class Lineage {
  private final Partitioner partitioner;
  private RegionLayout layout;

  public Lineage(ClusterSpec cluster) {
    partitioner = new Partitioner(cluster);
    layout = new RegionLayout(cluster, Splits.NONE);
  }

  public void update(ClusterSettings settings) {
    layout = RegionLayout.of(layout.cluster(), settings);
    partitioner.spreadOver(layout.splits().spread());
  }

  public RegionLayout layout() {
    return layout;
  }

  public Partitioner partitioner() {
    return partitioner;
  }

  /** Whether the region came from a split. */
  public boolean isChild(int region) {
    return region >= layout.cluster().firstAddedRegion();
  }

  /** How many splits lie between the region that wrote a file and this one. */
  public int splitsSince(FileInfo file, int region) {
    return isChild(region)
        ? (int) layout.lineage(region).takeWhile(each -> SharedFiles.isShared(file, each)).count()
        : 0;
  }

  /**
   * A file in another region's folder came from an ancestor, and holds other regions' series too.
   */
  public Ownership ownership(int region) {
    if (!isChild(region)) {
      return Ownership.WHOLE;
    }
    HashRange range = layout.range(region);
    Predicate<SeriesKey> foreign =
        key -> !range.contains(partitioner.partitionOf(key.bytes(), key.offset(), key.length()));
    return file -> SharedFiles.isShared(file, region) ? foreign : null;
  }
}
