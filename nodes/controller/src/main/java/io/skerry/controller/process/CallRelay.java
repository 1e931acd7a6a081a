package io.skerry.controller.process;

import io.skerry.base.env.Address;
import io.skerry.control.wire.ControlMessage;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.BiConsumer;

/**
 * A standby's part in the calls of a gateway that cannot reach the active controller. It passes
 * their messages on both ways, and repeats none, so to both ends it is only a slower link.
 */
final class CallRelay {
  private static final int MAX_CALLS = 8192;

  private final BiConsumer<Address, ControlMessage> send;
  private final SequencedMap<Long, Address> gateways = new LinkedHashMap<>();

  CallRelay(BiConsumer<Address, ControlMessage> send) {
    this.send = send;
  }

  void fromGateway(Address gateway, ControlMessage message, Address active) {
    if (message instanceof ControlMessage.Call call) {
      gateways.putLast(call.id(), gateway);
      if (gateways.size() > MAX_CALLS) {
        gateways.pollFirstEntry();
      }
      send.accept(active, call);
    } else if (message instanceof ControlMessage.Confirmed) {
      send.accept(active, message);
    }
  }

  void fromActive(ControlMessage message) {
    Address gateway =
        switch (message) {
          case ControlMessage.Confirm question -> gateways.get(question.id());
          case ControlMessage.Working working -> gateways.get(working.id());
          case ControlMessage.Answer answer -> gateways.remove(answer.id());
          default -> null;
        };
    if (gateway != null) {
      send.accept(gateway, message);
    }
  }
}
