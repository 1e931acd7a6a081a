package io.skerry.controller.health;

import io.skerry.base.cluster.Role;
import io.skerry.control.wire.RollCallMessage;
import io.skerry.controller.cluster.Member;
import io.skerry.controller.cluster.Roster;
import io.skerry.controller.process.ControllerContext;
import io.skerry.controller.process.Ticks;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a gateway that is late for want of CPU to be unready, so that its senders go to others.
 * That lasts only while those have room: at least half of all gateways must be ready and prompt.
 */
public final class BusyGateways {
  private static final Logger LOG = LoggerFactory.getLogger(BusyGateways.class);
  private static final long LATE_MICROS = 250_000;
  private static final int SECONDS_LATE = 3;

  /** A gateway at which no write has ended may be idle, or very slow. */
  private static final int TROUBLE_TICKS = 5 * Ticks.PER_SECOND;

  /** If the others could not take the senders, they are not tried again for so long. */
  private static final int FULL_TICKS = 60 * Ticks.PER_SECOND;

  private final ControllerContext around;
  private final Roster roster;
  private final Map<Member, Long> troubledUntil = new HashMap<>();
  private Map<Member, Integer> secondsLate = Map.of();
  private int secondsFull;
  private long fullUntil;

  public BusyGateways(ControllerContext around, Roster roster) {
    this.around = around;
    this.roster = roster;
  }

  public void everySecond() {
    long now = around.ticks().now();
    List<Member> gateways = roster.usable(Role.GATEWAY);
    List<Member> serving = gateways.stream().filter(BusyGateways::serves).toList();
    troubledUntil.values().removeIf(until -> until <= now);
    for (Member gateway : gateways) {
      if (isLate(gateway)
          || (gateway.writeWaitMicros == 0 && around.liveness().starved(gateway.id()))) {
        troubledUntil.put(gateway, now + TROUBLE_TICKS);
      } else if (gateway.writeWaitMicros > 0) {
        troubledUntil.remove(gateway);
      }
    }
    long prompt = serving.stream().filter(node -> !troubledUntil.containsKey(node)).count();
    boolean room = 2 * prompt >= gateways.size();
    secondsFull = room ? 0 : secondsFull + 1;
    boolean needed = 2 * serving.size() < gateways.size() || secondsFull >= SECONDS_LATE;
    Map<Member, Integer> before = secondsLate;
    secondsLate = new HashMap<>();
    for (Member gateway : gateways) {
      boolean starving = isLate(gateway) && around.liveness().starved(gateway.id());
      int seconds =
          troubledUntil.containsKey(gateway)
              ? before.getOrDefault(gateway, 0) + (starving && room ? 1 : 0)
              : 0;
      secondsLate.put(gateway, seconds);
      if (seconds >= SECONDS_LATE && starving && room && now >= fullUntil) {
        setAside(gateway, now);
        secondsLate.remove(gateway);
      } else if (gateway.pace.slow() && (needed || gateway.pace.rested(now))) {
        LOG.info("gateway {} is no longer slow", gateway.id());
        gateway.pace.takeBack();
        fullUntil = needed ? now + FULL_TICKS : fullUntil;
      }
      if (gateway.pace.slow()) {
        around.link().sendRollCall(gateway.address(), new RollCallMessage.CutOff());
      }
    }
  }

  private static void setAside(Member gateway, long now) {
    String evidence =
        "it lacks CPU, and its writes wait for %d ms".formatted(gateway.writeWaitMicros / 1_000);
    if (!gateway.pace.slow()) {
      LOG.warn("gateway {} is slow: {}", gateway.id(), evidence);
    }
    gateway.pace.onSlow(evidence, now);
  }

  private static boolean serves(Member gateway) {
    return gateway.process != null
        && gateway.process.ready
        && gateway.cutOffCause.isEmpty()
        && !gateway.pace.slow();
  }

  private static boolean isLate(Member gateway) {
    return gateway.writeWaitMicros > LATE_MICROS;
  }
}
