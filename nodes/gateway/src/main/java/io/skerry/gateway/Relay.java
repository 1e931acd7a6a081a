package io.skerry.gateway;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Address;
import io.skerry.base.env.Loop;
import io.skerry.base.env.Metrics;
import io.skerry.base.env.Network;
import io.skerry.write.RelayMessage;
import io.skerry.write.RelayMessage.Outbound;
import io.skerry.write.WriteMessage;
import io.skerry.write.WriteMessage.Frame;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's channel to the storage nodes. When ticks reach very many of them, the gateways share
 * the nodes out by a hash, and each hands its frames to the one that serves their node. A tick then
 * takes a message for each node, not one for each node and gateway. See journal/relay.md.
 *
 * <p>Gateways need not agree on who takes part: while they differ, a node just gets more messages.
 */
final class Relay implements Network.Channel<WriteMessage> {
  private static final long JOIN_NANOS = 1_000_000_000;

  /** A gateway that has handed nothing over for this long is given nothing to carry. */
  private static final long ABSENT_NANOS = 150_000_000;

  /** A larger frame costs more to copy than to send. */
  private static final int MAX_FRAME_BYTES = 32 << 10;

  /** A node counts as unreached for this long after the last sign of it. */
  private static final long UNREACHED_NANOS = 1_000_000_000;

  /** What another gateway said in its last handover, and when. */
  private record Heard(long nanos, boolean hearsUs, Set<Address> unreached) {}

  private final Loop loop;
  private final Address self;
  private final Network.Channel<WriteMessage> direct;
  private final Network.Channel<RelayMessage> channel;
  private final Bundler bundler;
  private final Metrics.Counter relayed;
  private final Map<Address, Heard> heard = new LinkedHashMap<>();
  private final Map<Address, Long> unreachedNanos = new LinkedHashMap<>();
  private final Map<Address, List<Outbound>> outboxes = new LinkedHashMap<>();
  private List<Address> joined = List.of();

  /** Who serves nodes in this tick, in an order that all share. Empty if nothing is relayed. */
  private List<Address> team = List.of();

  private long joinNanos;

  Relay(NodeContext context, Network.Channel<WriteMessage> direct) {
    loop = context.loop();
    self = context.self().address();
    this.direct = direct;
    channel = context.network().open(RelayMessage.PROTOCOL, this::receive);
    bundler = new Bundler(loop, channel);
    relayed =
        context
            .metrics()
            .counter("skerry_gateway_relayed_frames_total", "Frames sent by way of a relay");
    joinNanos = loop.nowNanos() - JOIN_NANOS;
  }

  /**
   * Runs the sending of a tick's new cuts so that their frames are relayed.
   *
   * @param meetingPoint the storage node through which gateways learn of each other
   */
  void tick(@Nullable Address meetingPoint, Runnable sendCuts) {
    long nowNanos = loop.nowNanos();
    if (meetingPoint != null && nowNanos - joinNanos >= JOIN_NANOS) {
      joinNanos = nowNanos;
      channel.send(meetingPoint, new RelayMessage.Join());
    }
    unreachedNanos.values().removeIf(nanos -> nowNanos - nanos > UNREACHED_NANOS);
    List<Address> present = present();
    joined.forEach(gateway -> outboxes.put(gateway, new ArrayList<>()));
    heard.keySet().forEach(gateway -> outboxes.put(gateway, new ArrayList<>()));

    team = present.size() > 1 ? present : List.of();
    sendCuts.run();
    team = List.of();

    List<Outbound> own = outboxes.remove(self);
    List<Address> unreached = List.copyOf(unreachedNanos.keySet());
    outboxes.forEach(
        (gateway, frames) ->
            channel.send(
                gateway, new RelayMessage.Handover(frames, heard.containsKey(gateway), unreached)));
    outboxes.clear();
    bundler.add(self, own == null ? List.of() : own, present);
  }

  @Override
  public void send(Address node, WriteMessage message) {
    if (!team.isEmpty()
        && message instanceof Frame frame
        && frame.parts().length() + frame.schemas().length() <= MAX_FRAME_BYTES) {
      Address server = serverOf(node);
      Heard said = heard.get(server);
      if (said == null || !said.unreached.contains(node)) {
        outboxes
            .computeIfAbsent(server, _ -> new ArrayList<>())
            .add(new Outbound(node, copy(frame)));
        relayed.increment();
        return;
      }
    }
    direct.send(node, message);
  }

  /** Has the other gateways go round this one to a node that does not answer it. */
  void cannotReach(Address node) {
    unreachedNanos.put(node, loop.nowNanos());
  }

  /** Addresses differ little, so their hashes are spread by a multiplication. */
  private Address serverOf(Address node) {
    long hash = (node.host().hashCode() * 65_537L + node.port()) * 0x9E3779B97F4A7C15L;
    return team.get((int) Math.unsignedMultiplyHigh(hash, team.size()));
  }

  /** This gateway, and those with which messages pass both ways. */
  private List<Address> present() {
    long nowNanos = loop.nowNanos();
    heard.values().removeIf(said -> nowNanos - said.nanos > ABSENT_NANOS);
    List<Address> present = new ArrayList<>(heard.keySet());
    present.removeIf(gateway -> !Objects.requireNonNull(heard.get(gateway)).hearsUs);
    present.add(self);
    present.sort(Comparator.comparing(Address::host).thenComparingInt(Address::port));
    return present;
  }

  private void receive(Address from, RelayMessage message) {
    if (message instanceof RelayMessage.Handover handover) {
      heard.put(
          from, new Heard(loop.nowNanos(), handover.hearsYou(), Set.copyOf(handover.unreached())));
      bundler.add(from, handover.frames(), present());
    } else if (message instanceof RelayMessage.Joined(List<Address> gateways)) {
      joined = gateways;
    }
  }

  /** It arrives with the other gateways' frames, so its node is not to wait for them. */
  private static Frame copy(Frame frame) {
    return new Frame(
        frame.slot(),
        frame.generation(),
        frame.cut(),
        frame.deadline(),
        Slice.of(frame.schemas().toArray()),
        Slice.of(frame.parts().toArray()),
        false);
  }
}
