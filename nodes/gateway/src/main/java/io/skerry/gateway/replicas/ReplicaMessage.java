package io.skerry.gateway.replicas;

import io.skerry.base.codec.Tag;
import io.skerry.base.env.Protocol;
import java.util.List;

/** What gateways tell each other of HA pairs. None is sent again: the next scrape repeats it. */
public sealed interface ReplicaMessage {
  Protocol<ReplicaMessage> PROTOCOL = Protocol.of(22, ReplicaMessage.class);

  /** The elections that one write changed. */
  @Tag(1)
  record Changed(List<Pair> pairs) implements ReplicaMessage {}

  /**
   * The replicas that send one target under the same labels.
   *
   * @param target a hash of the labels that name a target
   * @param shared the sorted hashes of the other labels that all its series have
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Pair(long target, long[] shared, Election election) {}
}
