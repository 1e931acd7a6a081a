package io.skerry.controller.health;

import static java.util.stream.Collectors.joining;

import io.skerry.base.cluster.Role;
import io.skerry.control.wire.RollCallMessage;
import io.skerry.controller.cluster.Member;
import io.skerry.controller.cluster.Roster;
import io.skerry.controller.process.ControllerContext;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deals with a gateway that misses storage nodes which the {@link RollCall} leaves up.
 *
 * <p>If it misses so few that all of them may be set aside, they are, and it serves again.
 * Otherwise nothing moves, and it is told to be unready, so that its clients go to another.
 */
final class GatewayLinks {
  private static final Logger LOG = LoggerFactory.getLogger(GatewayLinks.class);
  private static final int ROUNDS_UNTIL_CUT = 3;

  /** Leaves time for the regions of a node that is set aside to go. */
  private static final int ROUNDS_UNTIL_SICK = 5;

  private static final int MAX_NAMES = 8;

  private static final class Trouble {
    /** For how many rounds running it has missed each node, while it reached most. */
    Map<Member, Integer> missed = Map.of();

    /** Rises with each round in which it misses a leader, and falls with each other. */
    int blocked;
  }

  private final ControllerContext around;
  private final Roster roster;
  private final SlowNodes slowNodes;
  private final Map<Member, Trouble> troubles = new LinkedHashMap<>();

  GatewayLinks(ControllerContext around, Roster roster, SlowNodes slowNodes) {
    this.around = around;
    this.roster = roster;
    this.slowNodes = slowNodes;
  }

  /** The gateways that must be called in every round. */
  Set<Member> watched() {
    return troubles.keySet();
  }

  /** Takes one gateway's answer: the nodes that are up, and that it missed. */
  void onAnswer(Member gateway, List<Member> missed) {
    Trouble trouble = troubles.computeIfAbsent(gateway, _ -> new Trouble());
    Map<Member, Integer> before = trouble.missed;
    trouble.missed = new HashMap<>();
    if (missed.size() <= slowNodes.mostAside(Role.STORAGE)) {
      for (Member node : missed) {
        int rounds = before.getOrDefault(node, 0) + 1;
        trouble.missed.put(node, rounds);
        // A node that most gateways miss is about to be down.
        if (rounds >= ROUNDS_UNTIL_CUT && node.roundsToTheContrary == 0) {
          slowNodes.setAside(node, "gateway " + gateway.id() + " cannot reach it", true);
        }
      }
    }
    List<Member> leaders = missed.stream().filter(node -> !node.leads.isEmpty()).toList();
    trouble.blocked =
        Math.clamp(trouble.blocked + (leaders.isEmpty() ? -2 : 1), 0, ROUNDS_UNTIL_SICK);
    if (trouble.blocked == ROUNDS_UNTIL_SICK) {
      setCause(gateway, "it cannot reach " + names(leaders));
    } else if (trouble.blocked == 0) {
      setCause(gateway, "");
      if (missed.isEmpty()) {
        troubles.remove(gateway);
      }
    }
  }

  /** A gateway that reaches some regions is better than none, so the last ones stay ready. */
  void endRound() {
    for (Member gateway : List.copyOf(troubles.keySet())) {
      if (!gateway.usable()) {
        setCause(gateway, "");
        troubles.remove(gateway);
      } else if (!gateway.cutOffCause.isEmpty()
          && roster.usable(Role.GATEWAY).stream().anyMatch(this::reachesEveryLeader)) {
        around.link().sendRollCall(gateway.address(), new RollCallMessage.CutOff());
      }
    }
  }

  private boolean reachesEveryLeader(Member gateway) {
    Trouble trouble = troubles.get(gateway);
    return trouble == null || trouble.blocked == 0;
  }

  private static void setCause(Member gateway, String cause) {
    if (gateway.cutOffCause.isEmpty() && !cause.isEmpty()) {
      LOG.warn("gateway {} is sick: {}", gateway.id(), cause);
    }
    gateway.cutOffCause = cause;
  }

  private static String names(List<Member> nodes) {
    return nodes.stream().map(Member::id).sorted().limit(MAX_NAMES).collect(joining(", "))
        + (nodes.size() > MAX_NAMES ? " and more" : "");
  }
}
