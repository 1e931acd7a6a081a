package io.skerry.control.wire;

import io.skerry.base.codec.Tag;
import io.skerry.base.env.Address;
import java.util.Optional;

/** What a storage node is to do with one region. Each order replaces the one before. */
public sealed interface RegionOrder extends Fact {
  int region();

  @Override
  default int key() {
    return region();
  }

  /**
   * Lead the region at {@code epoch} or later.
   *
   * <p>A node that holds such an epoch has nothing to do. Any other makes one claim that expects
   * {@code epoch - 1}. If that is lost, or the node is fenced later, it reports {@link
   * RegionReport.Phase#DEPOSED} and waits for another order. So an order that comes late, or to a
   * node that was paused, cannot depose a newer leader.
   *
   * @param from in a move, the leader to catch up with first; empty to claim as soon as the
   *     region's manifest is loaded
   * @param held whether only to log writes, since replaying or reading the region may end the node
   * @param bytesPerSecond the region's smoothed write rate so far, or 0 if it is not known
   * @param memoryBytes likewise, the largest that its buffer has been lately
   * @param readsPerSecond likewise, see {@link NodeStatus.Storage#readsPerSecond}
   */
  @Tag(1)
  record Lead(
      int region,
      long epoch,
      Optional<Address> from,
      boolean held,
      long bytesPerSecond,
      long memoryBytes,
      long readsPerSecond)
      implements RegionOrder {
    public Lead(int region, long epoch, Optional<Address> from) {
      this(region, epoch, from, false);
    }

    public Lead(int region, long epoch, Optional<Address> from, boolean held) {
      this(region, epoch, from, held, 0, 0, 0);
    }
  }

  /** Tail the region's log and serve follower reads. */
  @Tag(2)
  record Follow(int region) implements RegionOrder {}

  /** Let go of the region. No flush is needed: its entries are in the log. */
  @Tag(3)
  record Drop(int region) implements RegionOrder {
    @Override
    public boolean blank() {
      return true;
    }
  }
}
