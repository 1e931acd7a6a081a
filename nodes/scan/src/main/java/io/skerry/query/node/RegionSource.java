package io.skerry.query.node;

import io.skerry.base.cluster.RegionLayout;
import io.skerry.base.env.Address;
import io.skerry.query.protocol.ReadIndex;
import io.skerry.query.protocol.Sought;
import io.skerry.query.protocol.SummaryUpdate;
import io.skerry.series.SeriesSnapshot;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** How the read service gets at a storage node's regions. Used on the node's loop. */
public interface RegionSource {
  /**
   * Takes a snapshot of each region that this node may answer for, and calls back once, on the
   * loop, with one answer for every region but those that have nothing which is sought. It must
   * call back within a few seconds, even if the log is silent, and may do so before it returns.
   *
   * <p>A leader's snapshot holds every write acknowledged before the read began: the log must have
   * confirmed its epoch in a round that began afterwards. The caller closes every snapshot, on the
   * loop, and a snapshot stays readable until then even if its region moves away.
   */
  void pin(Request request, Consumer<List<Answer>> onDone);

  /** The same, for a read that begins with this call. */
  default void pin(int[] regions, boolean followerWillDo, Consumer<List<Answer>> onDone) {
    pin(new Request(regions, followerWillDo, ReadIndex.NONE, List.of(), 0), onDone);
  }

  /** What it can add, at little cost, to a gateway's copies of its regions' summaries. */
  default List<SummaryUpdate> updatesFor(List<SummaryUpdate.Position> copies) {
    return List.of();
  }

  /** Whether it leads any of these regions, and has yet to replay what an earlier leader logged. */
  default boolean replaysAny(int[] regions) {
    return false;
  }

  /** Whether it needs the object store for regions that have failed over to it. */
  default boolean isRecovering() {
    return false;
  }

  /**
   * Some regions that a read wants.
   *
   * @param followerWillDo whether a follower's snapshot, which needs no confirming, is enough
   * @param sought if none, every region is pinned
   * @param settingsVersion that of the cluster's settings which the reader has
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Request(
      int[] regions,
      boolean followerWillDo,
      ReadIndex index,
      List<Sought> sought,
      long settingsVersion) {
    Request without(Set<Integer> refused) {
      int[] places =
          IntStream.range(0, regions.length).filter(i -> !refused.contains(regions[i])).toArray();
      return new Request(
          Arrays.stream(places).map(i -> regions[i]).toArray(),
          followerWillDo,
          index.at(places),
          sought,
          settingsVersion);
    }
  }

  /** What a node says of one region. */
  sealed interface Answer {}

  /**
   * With {@code ofFollower}, the snapshot may be so old that some of its files have been deleted.
   */
  record Pinned(int region, SeriesSnapshot snapshot, boolean ofFollower) implements Answer {}

  /**
   * The node cannot answer for the region now. It names the likely leader if it knows one, or the
   * first child if the region is split.
   */
  record NotHere(int region, Optional<Address> leader, int firstChild) implements Answer {
    /** A node names itself if it leads the region, and has yet to catch up with its log. */
    public static NotHere replayedBy(Address self, int region) {
      return new NotHere(region, Optional.of(self), RegionLayout.UNSPLIT);
    }
  }

  /** Its leader has long been without the object store, so asking again would be in vain. */
  record AwaitsStore(int region, String fault) implements Answer {}
}
