package io.skerry.sim.faults;

import io.skerry.log.raft.PeerMessage;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimNetwork;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Strikes the sender or receiver of a message as it is sent. The rarer the kind of message, the
 * likelier the strike, so faults land between the steps of moves, flushes, elections and membership
 * changes, and not only among the heartbeats.
 */
final class StepTrigger implements SimNetwork.Filter {
  private final SimWorld world;
  private final double eagerness;
  private final Consumer<SimHost> strike;
  private final Map<Class<?>, int[]> seen = new HashMap<>();

  StepTrigger(SimWorld world, double eagerness, Consumer<SimHost> strike) {
    this.world = world;
    this.eagerness = eagerness;
    this.strike = strike;
  }

  @Override
  public boolean allow(String from, String to, Object message) {
    Object step = message instanceof PeerMessage.Envelope envelope ? envelope.body() : message;
    int count = ++seen.computeIfAbsent(step.getClass(), _ -> new int[1])[0];
    if (count < 50 && world.chance(eagerness / count)) {
      SimHost victim = world.host(world.chance(0.5) ? from : to);
      world.after(
          Duration.ofNanos(world.chance(0.5) ? 0 : world.random().nextLong(3_000_000)),
          () -> strike.accept(victim));
    }
    return true;
  }
}
