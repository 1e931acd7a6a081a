package io.skerry.sim.faults;

import io.skerry.base.cluster.Role;
import io.skerry.control.wire.ControlMessage;
import io.skerry.logclient.LogMessage;
import io.skerry.sim.cluster.SimCluster;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimWorld;
import io.skerry.write.WriteMessage;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;

/** Faults aimed at the few milliseconds around a region's seal, which random timing seldom hits. */
public final class SealTrigger {
  private SealTrigger() {}

  /** The next leader to ask for a seal dies just before or after it is committed, for 3 s. */
  public static void killTheNextSealer(SimCluster cluster) {
    SimWorld world = cluster.world();
    AtomicBoolean struck = new AtomicBoolean();
    world
        .network()
        .addFilter(
            (from, _, message) -> {
              if (message instanceof LogMessage.Publish publish
                  && publish.checkpoint().sealed()
                  && !struck.getAndSet(true)) {
                SimHost leader = world.host(from);
                world.after(
                    Duration.ofNanos(world.random().nextLong(3_000_000)), leader::losePower);
                world.after(Duration.ofSeconds(3), () -> cluster.start(leader));
              }
              return true;
            });
  }

  /** For some seconds, all news of splits to one gateway is lost. */
  public static void keepAGatewayInTheDark(SimWorld world, Duration time) {
    String gateway = world.pick(world.hosts(Role.GATEWAY)).id();
    long endNanos = world.nowNanos() + time.toNanos();
    world
        .network()
        .addFilter(
            (_, to, message) ->
                !to.equals(gateway) || world.nowNanos() > endNanos || !isNews(message));
  }

  private static boolean isNews(Object message) {
    return message instanceof ControlMessage.Settings
        || (message instanceof WriteMessage.Reply reply
            && reply.notices().stream().anyMatch(WriteMessage.Split.class::isInstance));
  }
}
