package io.skerry.control;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Address;
import io.skerry.base.env.Loop;
import io.skerry.base.env.Network;
import io.skerry.control.wire.RollCallMessage;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** A gateway's part in a roll call. */
final class RollCaller {
  /** Short of the second between calls, so that the answer is in before the next. */
  static final Duration TIME_TO_ANSWER = Duration.ofMillis(700);

  /** The controller repeats its verdict once a second, for as long as it stands. */
  private static final Duration VERDICT_LIFE = Duration.ofMillis(2_500);

  private static final int ROUNDS_UNTIL_CUT_OFF = 3;

  private final Loop loop;
  private final Network network;
  private final Network.Channel<RollCallMessage> channel;

  /** An answer that is late for its own round counts for the next: slow is not absent. */
  private final Set<Address> present = new HashSet<>();

  private int freshVerdicts;
  private int roundsAlone;

  RollCaller(NodeContext context) {
    loop = context.loop();
    network = context.network();
    channel = context.network().open(RollCallMessage.PROTOCOL, this::receive);
  }

  void complain(Address controller) {
    channel.send(controller, new RollCallMessage.Complaint());
  }

  boolean cutOff() {
    return freshVerdicts > 0 || roundsAlone >= ROUNDS_UNTIL_CUT_OFF;
  }

  /**
   * A round of its own, for a gateway that no verdict can reach. Every gateway may be in that state
   * at once, so it takes the silence of most leaders, and not of a third.
   */
  void callAlone(List<Address> leaders) {
    ping(leaders, absent -> roundsAlone = 2 * absent.size() > leaders.size() ? roundsAlone + 1 : 0);
  }

  void onControllerHeard() {
    roundsAlone = 0;
  }

  private void receive(Address from, RollCallMessage message) {
    if (message instanceof RollCallMessage.Call call) {
      ping(
          call.nodes(),
          absent -> channel.send(from, new RollCallMessage.Absent(call.round(), absent)));
    } else if (message instanceof RollCallMessage.Present) {
      present.add(from);
    } else if (message instanceof RollCallMessage.CutOff) {
      freshVerdicts++;
      loop.after(VERDICT_LIFE, () -> freshVerdicts--);
    }
  }

  private void ping(List<Address> nodes, Consumer<List<Address>> onAbsent) {
    nodes.forEach(node -> channel.send(node, new RollCallMessage.Ping()));
    loop.after(
        TIME_TO_ANSWER,
        () -> {
          // The ping or its answer may wait behind a large write or result.
          nodes.stream().filter(network::busyWith).forEach(present::add);
          List<Address> absent = nodes.stream().filter(node -> !present.contains(node)).toList();
          present.clear();
          onAbsent.accept(absent);
        });
  }
}
