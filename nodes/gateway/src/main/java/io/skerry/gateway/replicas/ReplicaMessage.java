package io.skerry.gateway.replicas;

import io.skerry.base.codec.Tag;
import io.skerry.base.env.Protocol;
import java.util.List;

/** What gateways tell each other of HA pairs. */
public sealed interface ReplicaMessage {
  Protocol<ReplicaMessage> PROTOCOL = Protocol.of(22, ReplicaMessage.class);

  /** The elections that one write changed. It is not sent again: the next scrape repeats it. */
  @Tag(1)
  record Changed(List<Pair> pairs) implements ReplicaMessage {}

  /** The elections by which one write has left samples out. It is repeated until answered. */
  @Tag(2)
  record Proposal(long id, List<Pair> pairs) implements ReplicaMessage {}

  /** A proposal is merged, and these of its pairs then had other terms than it gave. */
  @Tag(3)
  record Merged(long id, List<Pair> differing) implements ReplicaMessage {}

  /**
   * The replicas that send one target under the same labels.
   *
   * @param target a hash of the labels that name a target
   * @param shared the sorted hashes of the other labels that all its series have
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Pair(long target, long[] shared, Election election) {}
}
