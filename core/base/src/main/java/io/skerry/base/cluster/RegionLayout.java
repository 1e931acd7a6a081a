package io.skerry.base.cluster;

import io.skerry.base.Invariant;
import io.skerry.base.env.ObjectStore;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * A cluster's regions and topics: those that it was formatted with, and those that {@link Splits}
 * have added. Immutable.
 *
 * <p>A split replaces a <i>parent</i> with two <i>children</i> that have new, consecutive ids. So
 * an id always means the same range and topic, and an outdated layout is incomplete but never
 * wrong. The parent is <i>retired</i> once the split has finished.
 */
public final class RegionLayout {
  /** Stands for no child: region 0 is never one. */
  public static final int UNSPLIT = 0;

  private final ClusterSpec cluster;
  private final Splits splits;
  private final int[] firstChildren;
  private final BitSet retired = new BitSet();
  private final BitSet liveTopics = new BitSet();

  public RegionLayout(ClusterSpec cluster, Splits splits) {
    this.cluster = cluster;
    this.splits = splits;
    firstChildren = new int[cluster.firstAddedRegion() + 2 * splits.parents().size()];
    for (int index = 0; index < splits.parents().size(); index++) {
      int parent = splits.parents().get(index);
      Invariant.check(firstChildren[parent] == UNSPLIT, "a region is split once");
      firstChildren[parent] = cluster.firstAddedRegion() + 2 * index;
      retired.set(parent);
    }
    splits.unfinished().forEach(retired::clear);
    // The id after the last stands for the regions that are yet to come.
    for (int region = 0; region <= idLimit(); region++) {
      if (!retired.get(region)) {
        liveTopics.set(cluster.topicOf(region));
      }
    }
  }

  public static RegionLayout of(ClusterSpec cluster, ClusterSettings settings) {
    return new RegionLayout(cluster, settings.get(Splits.SETTING));
  }

  /** Blocks. */
  public static RegionLayout load(ClusterSpec cluster, ObjectStore store) throws IOException {
    return of(cluster, SettingsStore.load(store));
  }

  public ClusterSpec cluster() {
    return cluster;
  }

  public Splits splits() {
    return splits;
  }

  /** One more than the highest id. */
  public int idLimit() {
    return firstChildren.length;
  }

  /** Whether the region holds points: it is known, and is neither retired nor the controller's. */
  public boolean isLive(int region) {
    return region >= 0
        && region < idLimit()
        && region != cluster.controlRegion()
        && !retired.get(region);
  }

  public boolean isRetired(int region) {
    return region >= 0 && retired.get(region);
  }

  /** Ascending. During a split, the parent and both children are among them. */
  public IntStream liveRegions() {
    return IntStream.range(0, idLimit()).filter(this::isLive);
  }

  /** The regions that will be left once every split has finished, ascending. */
  public IntStream leaves() {
    return liveRegions().filter(region -> firstChild(region) == UNSPLIT);
  }

  /** The region itself if it is unsplit, and otherwise its unsplit descendants, by range. */
  public IntStream leavesUnder(int region) {
    return leavesUnder(region, this::firstChild);
  }

  public static IntStream leavesUnder(int region, IntUnaryOperator firstChild) {
    int child = firstChild.applyAsInt(region);
    return child == UNSPLIT
        ? IntStream.of(region)
        : IntStream.concat(leavesUnder(child, firstChild), leavesUnder(child + 1, firstChild));
  }

  /** The child with the lower half, or {@link #UNSPLIT}. The other one has the next id. */
  public int firstChild(int region) {
    return region >= 0 && region < idLimit() ? firstChildren[region] : UNSPLIT;
  }

  public OptionalInt parent(int region) {
    int added = region - cluster.firstAddedRegion();
    return added < 0 ? OptionalInt.empty() : OptionalInt.of(splits.parents().get(added / 2));
  }

  /** The region, its parent, and so on up to one that the cluster was formatted with. */
  public IntStream lineage(int region) {
    return IntStream.iterate(region, each -> each >= 0, each -> parent(each).orElse(-1));
  }

  public HashRange range(int region) {
    OptionalInt parent = parent(region);
    return parent.isEmpty()
        ? new HashRange(cluster.regions(), (long) region << 32, 1L << 32)
        : range(parent.getAsInt()).half(region != firstChild(parent.getAsInt()));
  }

  /** The region that owns a partition, going by the finished splits. */
  public int regionOf(int partition) {
    return descend(
        partition, region -> isRetired(region) ? firstChild(region) : UNSPLIT, cluster.regions());
  }

  /** Follows a partition down from its formatted region, for as long as there are children. */
  public static int descend(int partition, IntUnaryOperator firstChild, int formatted) {
    long position = HashRange.positionOf(partition, formatted);
    int region = (int) (position >>> 32);
    for (int halves = (int) position; firstChild.applyAsInt(region) != UNSPLIT; halves <<= 1) {
      region = firstChild.applyAsInt(region) + (halves >>> 31);
    }
    return region;
  }

  /** One more than the highest topic. */
  public int topics() {
    return cluster.topics() + splits.founders().size();
  }

  /** Whether the topic is known and still needed. One whose regions are all retired is dropped. */
  public boolean hasTopic(int topic) {
    return topic >= 0 && topic < topics() && liveTopics.get(topic);
  }

  /** Ascending. */
  public IntStream liveTopics() {
    return IntStream.range(0, topics()).filter(this::hasTopic);
  }

  /** A topic's first log nodes; none if the topic is newer than this layout. */
  public List<String> founders(int topic) {
    if (topic < cluster.topics()) {
      return cluster.founders().get(topic);
    }
    return topic < topics() ? splits.founders().get(topic - cluster.topics()) : List.of();
  }
}
