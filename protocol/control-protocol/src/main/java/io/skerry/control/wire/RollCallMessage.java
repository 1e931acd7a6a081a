package io.skerry.control.wire;

import io.skerry.base.codec.Tag;
import io.skerry.base.env.Address;
import io.skerry.base.env.Network;
import io.skerry.base.env.Protocol;
import java.util.List;

/**
 * How the controller finds out which storage nodes the gateways can reach, and how well storage
 * nodes reach the log. None of these is sent while nobody complains or is suspected.
 */
public sealed interface RollCallMessage {
  Protocol<RollCallMessage> PROTOCOL = Protocol.of(9, RollCallMessage.class);

  /**
   * From a gateway to the controller: writes or reads wait for a storage node that says nothing.
   */
  @Tag(1)
  record Complaint() implements RollCallMessage {}

  /** From the controller to a gateway, which pings these nodes and then names the absent. */
  @Tag(2)
  record Call(long round, List<Address> nodes) implements RollCallMessage {}

  /** From a gateway to a storage node, and from a storage node or the controller to a log node. */
  @Tag(3)
  record Ping() implements RollCallMessage {}

  /** A storage node's answer to a {@link Ping}. */
  @Tag(4)
  record Present() implements RollCallMessage {}

  /** The answer to a {@link Call}. */
  @Tag(5)
  record Absent(long round, List<Address> nodes) implements RollCallMessage {}

  /** From the controller to a gateway, each round: its clients are better off elsewhere. */
  @Tag(6)
  record CutOff() implements RollCallMessage {}

  /** From a storage node to the controller: no leader of some topic answers it. */
  @Tag(7)
  record LogComplaint() implements RollCallMessage {}

  /** From the controller to a storage node, which pings these nodes many times. */
  @Tag(8)
  record Measure(long round, List<Address> logNodes) implements RollCallMessage {}

  /** A log node's answer to a {@link Ping}, with what it has sent to the one who asks. */
  @Tag(9)
  record Counted(Network.Packets packets) implements RollCallMessage {}

  /** The answer to a {@link Measure}. */
  @Tag(10)
  record Measured(long round, List<Link> links) implements RollCallMessage {}

  /**
   * A storage node's link to one log node, over one round.
   *
   * @param busy whether a large message was crossing, behind which pings wait
   * @param roundTripNanos by TCP; 0 if that is unknown
   */
  record Link(
      Address logNode,
      boolean answered,
      boolean busy,
      Network.Packets sent,
      Network.Packets received,
      long roundTripNanos) {}
}
