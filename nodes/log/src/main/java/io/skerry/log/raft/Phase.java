package io.skerry.log.raft;

import java.util.List;

/** What a replica is doing. Each phase holds only its own data, which ends with it. */
public sealed interface Phase permits Recovery, Follower, Candidate, Leader {
  /** Runs once the phase is the replica's. */
  default void enter() {}

  default void leave() {}

  /** Runs ten times a second. Timeouts count ticks, so its own pause is not taken for a peer's. */
  void tick();

  /** A message whose term, if it has one, is not above the replica's. */
  void onMessage(String from, PeerMessage message);

  /** More of the journal is durable. */
  void onDurable();

  /** The peer has restarted, or its connection has broken. */
  default void onPeerLost(String peer) {}

  /** The object store has shown a later membership. */
  default void onMembershipChanged() {}

  /** Whether it has turned entries down because the disk has no room for them. */
  default boolean outOfRoom() {
    return false;
  }

  /** The peers that it takes entries from. */
  default List<String> sources() {
    return List.of();
  }

  /** Why the replica cannot take its full part yet; empty if it can. */
  String waiting();
}
