package io.skerry.write;

import io.skerry.base.codec.Tag;
import io.skerry.base.env.Address;
import io.skerry.base.env.Protocol;
import java.util.List;

/**
 * How the gateways of a large cluster carry each other's frames, so that a storage node gets one
 * message a tick and not one from each. A relay keeps nothing and promises no more than the network
 * does. Replies, receipts and resent parts never pass through it.
 */
public sealed interface RelayMessage {
  Protocol<RelayMessage> PROTOCOL = Protocol.of(14, RelayMessage.class);

  /** A frame, and the storage node that it is for. */
  record Outbound(Address node, WriteMessage.Frame frame) {}

  /** A frame, and the gateway that cut it. */
  record Inbound(Address gateway, WriteMessage.Frame frame) {}

  /** To the leader of the first region: the sender would share in relaying. */
  @Tag(1)
  record Join() implements RelayMessage {}

  /** The answer: the gateways that have lately joined, the one that asked among them. */
  @Tag(2)
  record Joined(List<Address> gateways) implements RelayMessage {}

  /**
   * To each other gateway at each tick, even with no frames.
   *
   * @param frames for the nodes that the receiver serves
   * @param hearsYou whether the receiver's own handovers have lately arrived
   * @param unreached storage nodes that do not answer the sender, so it should not be asked to
   *     serve them
   */
  @Tag(3)
  record Handover(List<Outbound> frames, boolean hearsYou, List<Address> unreached)
      implements RelayMessage {}

  /** To a storage node: its frames of one tick. */
  @Tag(4)
  record Bundle(List<Inbound> frames) implements RelayMessage {}
}
