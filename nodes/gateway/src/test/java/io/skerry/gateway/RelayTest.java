package io.skerry.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.cluster.Role;
import io.skerry.base.env.Address;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimWorld;
import io.skerry.write.Deadline;
import io.skerry.write.RelayMessage;
import io.skerry.write.WriteMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RelayTest {
  private static final int NODES = 12;

  private final SimWorld world = new SimWorld(1, SimWorld.spec(NODES, 1, 3));
  private final List<SimHost> gateways = hosts(Role.GATEWAY, "g", 3);
  private final List<SimHost> nodes = hosts(Role.STORAGE, "s", NODES);
  private final Map<SimHost, Relay> relays = new HashMap<>();

  /** Each frame of the last tick that arrived, as its gateway, node and cut. */
  private final List<List<Object>> arrived = new ArrayList<>();

  private int messages;
  private long cut;

  @BeforeEach
  void start() {
    nodes.forEach(node -> node.start(this::listen));
    for (SimHost gateway : gateways) {
      relays.put(
          gateway,
          gateway.start(
              context ->
                  new Relay(context, context.network().open(WriteMessage.PROTOCOL, (_, _) -> {}))));
    }
    tick(10);
  }

  @Test
  void eachNodeGetsAllItsFramesInOneMessage() {
    assertAllArrived(gateways);
    assertThat(messages).isEqualTo(NODES);
  }

  @Test
  void theOthersTakeOverFromADeadGateway() {
    gateways.getLast().losePower();
    tick(1);
    assertThat(arrived).isNotEmpty().hasSizeLessThan(2 * NODES);
    tick(7);
    assertAllArrived(gateways.subList(0, 2));
    assertThat(messages).isEqualTo(NODES);
  }

  @Test
  void aGatewayGoesRoundARelayThatCannotHearIt() {
    world.network().cut(gateways.getFirst().id(), gateways.getLast().id());
    tick(1);
    assertThat(arrived).hasSizeLessThan(3 * NODES);
    tick(8);
    assertAllArrived(gateways);
  }

  @Test
  void theOthersGoRoundARelayThatCannotReachItsNodes() {
    SimHost relay = gateways.getLast();
    nodes.forEach(node -> world.network().cut(relay.id(), node.id()));
    relay.post(() -> nodes.forEach(node -> relays.get(relay).cannotReach(node.info().address())));
    tick(2);
    arrived.removeIf(frame -> frame.contains(relay.info().address()));
    assertAllArrived(gateways.subList(0, 2));
  }

  private void assertAllArrived(List<SimHost> senders) {
    List<List<Object>> sent = new ArrayList<>();
    for (SimHost sender : senders) {
      nodes.forEach(node -> sent.add(List.of(sender.info().address(), node.id(), cut)));
    }
    assertThat(arrived).containsExactlyInAnyOrderElementsOf(sent);
  }

  private void tick(int times) {
    for (int i = 0; i < times; i++) {
      arrived.clear();
      messages = 0;
      cut++;
      Address meetingPoint = nodes.getFirst().info().address();
      for (SimHost gateway : gateways.stream().filter(SimHost::running).toList()) {
        gateway.post(() -> relays.get(gateway).tick(meetingPoint, () -> sendToAll(gateway)));
      }
      world.runFor(Duration.ofMillis(30));
    }
  }

  private void sendToAll(SimHost gateway) {
    var frame =
        new WriteMessage.Frame(0, 1, cut, new Deadline(0, 0), Slice.EMPTY, Slice.EMPTY, true);
    nodes.forEach(node -> relays.get(gateway).send(node.info().address(), frame));
  }

  private Object listen(NodeContext context) {
    String id = context.self().id();
    context
        .network()
        .open(
            WriteMessage.PROTOCOL,
            (from, frame) -> {
              messages++;
              arrived.add(List.of(from, id, ((WriteMessage.Frame) frame).cut()));
            });
    var channel =
        context
            .network()
            .open(
                RelayMessage.PROTOCOL,
                (_, message) -> {
                  if (message instanceof RelayMessage.Bundle(var frames)) {
                    messages++;
                    frames.forEach(in -> arrived.add(List.of(in.gateway(), id, in.frame().cut())));
                  }
                });
    List<Address> all = gateways.stream().map(gateway -> gateway.info().address()).toList();
    return context
        .loop()
        .after(
            Duration.ZERO, () -> all.forEach(to -> channel.send(to, new RelayMessage.Joined(all))));
  }

  private List<SimHost> hosts(Role role, String prefix, int count) {
    return IntStream.range(0, count).mapToObj(i -> world.addHost(role, prefix + i)).toList();
  }
}
