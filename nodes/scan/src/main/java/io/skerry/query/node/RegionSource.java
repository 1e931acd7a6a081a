package io.skerry.query.node;

import io.skerry.base.env.Address;
import io.skerry.series.SeriesSnapshot;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** How the read service gets at a storage node's regions. Used on the node's loop. */
public interface RegionSource {
  /**
   * Takes a snapshot of each region that this node may answer for, and calls back once, on the
   * loop, with one answer for every region. It must call back within a few seconds, even if the log
   * is silent, and may do so before it returns.
   *
   * <p>A leader's snapshot holds every write acknowledged before this call: the log must have
   * confirmed its epoch in a round that began afterwards. The caller closes every snapshot, on the
   * loop, and a snapshot stays readable until then even if its region moves away.
   *
   * @param followerWillDo whether a follower's snapshot, which needs no confirming, is enough
   */
  void pin(int[] regions, boolean followerWillDo, Consumer<List<Answer>> onDone);

  /** What a node says of one region. */
  sealed interface Answer {}

  record Pinned(int region, SeriesSnapshot snapshot) implements Answer {}

  /**
   * The node cannot answer for the region now. It names the likely leader if it knows one, or the
   * first child if the region is split.
   */
  record NotHere(int region, Optional<Address> leader, int firstChild) implements Answer {}
}
