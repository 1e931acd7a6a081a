package io.skerry.controller.state;

import io.skerry.base.cluster.NodeInfo;
import io.skerry.base.codec.Tag;
import io.skerry.base.format.Since;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** One durable fact. It replaces the last one about the same node or region. */
public sealed interface Change {
  /**
   * A node that has joined.
   *
   * @param number dense within the role; a gateway's slot
   * @param generation for a gateway, that of the last process to be given the slot
   */
  @Tag(1)
  record NodeRecord(NodeInfo info, int number, boolean drained, long generation) implements Change {
    public NodeRecord withInfo(NodeInfo newInfo) {
      return new NodeRecord(newInfo, number, drained, generation);
    }

    public NodeRecord withDrained(boolean nowDrained) {
      return new NodeRecord(info, number, nowDrained, generation);
    }

    public NodeRecord withGeneration(long newGeneration) {
      return new NodeRecord(info, number, drained, newGeneration);
    }
  }

  /**
   * Where a region should be. Who really leads it is for the log to say.
   *
   * @param leader empty until the region is first placed
   */
  @Tag(2)
  record Placement(int region, String leader, List<String> followers, Optional<Move> move)
      implements Change {
    public static Placement none(int region) {
      return new Placement(region, "", List.of(), Optional.empty());
    }

    /** The node that will lead if all goes well. */
    public String destination() {
      return move.map(Move::target).orElse(leader);
    }

    /** Ends any move, with this node as leader. */
    public Placement ledBy(String node) {
      List<String> others = followers.stream().filter(id -> !id.equals(node)).toList();
      return new Placement(region, node, others, Optional.empty());
    }

    public Placement withFollowers(List<String> nodes) {
      return new Placement(region, leader, List.copyOf(nodes), move);
    }

    public Placement withMove(Move plan) {
      return new Placement(region, leader, followers, Optional.of(plan));
    }
  }

  /** A node that is gone for good, until a later {@link NodeRecord} says otherwise. */
  @Tag(3)
  record Forgotten(String node) implements Change {}

  /** The node that a region goes back to once that is up; empty for none. */
  @Tag(4)
  @Since(5)
  record Home(int region, String node) implements Change {}

  /**
   * All that another controller needs to resume a move.
   *
   * @param epoch the one epoch that the target may claim
   * @param callId the operator's request, which may be repeated to the next controller; else 0
   */
  record Move(String target, long epoch, Reason reason, long callId) {}

  /** Why a region changes leader. */
  enum Reason {
    OPERATOR,
    BALANCE,
    DRAIN,
    RETURN,
    FAILOVER,
    SICK;

    public String label() {
      return name().toLowerCase(Locale.ROOT);
    }
  }
}
