package io.skerry.control.wire;

import io.skerry.base.codec.Tag;
import io.skerry.base.env.Address;
import java.util.List;

/**
 * The latest word on one subject, such as a node's orders for one region. A later fact with the
 * same key replaces an earlier one, so a receiver may never see the earlier.
 */
public sealed interface Fact permits RegionOrder, RegionReport, Fact.Route, Fact.Peer {
  /** The subject, within one {@link Feed}. */
  int key();

  /** Whether this says only that there is nothing to say, as the lack of a fact does. */
  default boolean blank() {
    return false;
  }

  /** To gateways: who serves a region, as {@link Peer} numbers. */
  @Tag(20)
  record Route(int region, long epoch, int leader, List<Integer> followers) implements Fact {
    /** The epoch of a route whose leader has yet to claim the region. Only its followers serve. */
    public static final long UNLED = 0;

    @Override
    public int key() {
      return region;
    }
  }

  /** To gateways: where the storage node with this number listens. */
  @Tag(21)
  record Peer(int number, Address address) implements Fact {
    @Override
    public int key() {
      return -1 - number;
    }
  }
}
