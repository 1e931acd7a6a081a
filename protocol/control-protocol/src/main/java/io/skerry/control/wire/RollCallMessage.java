package io.skerry.control.wire;

import io.skerry.base.codec.Tag;
import io.skerry.base.env.Address;
import io.skerry.base.env.Protocol;
import java.util.List;

/**
 * How the controller finds out which storage nodes the gateways can reach. None of these is sent
 * while every storage node answers its gateways.
 */
public sealed interface RollCallMessage {
  Protocol<RollCallMessage> PROTOCOL = Protocol.of(9, RollCallMessage.class);

  /** From a gateway to the controller: writes wait for a storage node that says nothing. */
  @Tag(1)
  record Complaint() implements RollCallMessage {}

  /** From the controller to a gateway, which pings these nodes and then names the absent. */
  @Tag(2)
  record Call(long round, List<Address> nodes) implements RollCallMessage {}

  /** From a gateway to a storage node. */
  @Tag(3)
  record Ping() implements RollCallMessage {}

  /** The answer to a {@link Ping}. */
  @Tag(4)
  record Present() implements RollCallMessage {}

  /** The answer to a {@link Call}. */
  @Tag(5)
  record Absent(long round, List<Address> nodes) implements RollCallMessage {}
}
