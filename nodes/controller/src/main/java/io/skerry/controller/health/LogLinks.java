package io.skerry.controller.health;

import io.skerry.base.cluster.Role;
import io.skerry.base.env.Address;
import io.skerry.control.wire.RollCallMessage;
import io.skerry.control.wire.RollCallMessage.Link;
import io.skerry.controller.cluster.Member;
import io.skerry.controller.cluster.Roster;
import io.skerry.controller.cluster.Topics;
import io.skerry.controller.process.ControllerContext;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds bad links between storage and log nodes, and has one end of each set aside.
 *
 * <p>In rounds, one a second, the storage nodes that complain or are suspected, and a few others,
 * measure their links to every log node. An end is blamed only if the other end's other links are
 * sound, since otherwise the work would fare no better elsewhere. A bad link is measured until it
 * is mended, so its end does not return before that.
 */
public final class LogLinks {
  private static final int NEW_CALLERS_PER_ROUND = 8;
  private static final int WITNESSES = 3;
  private static final int SCORE_TO_ACT = 3;

  /** If writes still need the link after this, its other end is set aside too. */
  private static final int ROUNDS_TO_LEAVE = 4;

  /** Loss does not show in every round, least of all on a link that is left with pings. */
  private static final int ROUNDS_REMEMBERED = 10;

  private record Ends(Member storage, Member log) {}

  private static final class Trouble {
    /** Rises with each bad round, and falls with each other. */
    int score;

    boolean proven;
    long lastBadRound;
    int roundsInUse;
  }

  private final ControllerContext around;
  private final Roster roster;
  private final SlowNodes slowNodes;
  private final Set<Address> complaining = new HashSet<>();
  private final Map<Address, List<Link>> answers = new HashMap<>();
  private final Map<Ends, Trouble> troubles = new LinkedHashMap<>();

  /** The log nodes that answered the controller: no link explains a pause. */
  private final Set<Address> answering = new HashSet<>();

  private Set<Member> callers = Set.of();
  private long round;

  public LogLinks(ControllerContext around, Roster roster, SlowNodes slowNodes) {
    this.around = around;
    this.roster = roster;
    this.slowNodes = slowNodes;
  }

  public void onMessage(Address from, RollCallMessage message) {
    switch (message) {
      case RollCallMessage.LogComplaint _ -> complaining.add(from);
      case RollCallMessage.Counted _ -> answering.add(from);
      case RollCallMessage.Measured answer when answer.round() == round ->
          answers.put(from, answer.links());
      default -> {}
    }
  }

  public void everySecond(Topics topics) {
    Map<Ends, Link> links = measured();
    links.forEach((ends, link) -> judge(ends, link, links, topics));
    troubles.forEach(
        (_, trouble) -> trouble.score -= trouble.lastBadRound < round && trouble.score > 0 ? 1 : 0);
    troubles
        .values()
        .removeIf(
            trouble ->
                trouble.proven
                    ? round - trouble.lastBadRound > ROUNDS_REMEMBERED
                    : trouble.score == 0);
    answers.clear();
    answering.clear();
    call();
  }

  private Map<Ends, Link> measured() {
    Map<Ends, Link> links = new LinkedHashMap<>();
    for (Member log : up(Role.LOG).filter(node -> answering.contains(node.address())).toList()) {
      for (Member storage : callers) {
        answers.getOrDefault(storage.address(), List.of()).stream()
            .filter(link -> storage.up() && link.logNode().equals(log.address()))
            .forEach(link -> links.put(new Ends(storage, log), link));
      }
    }
    return links;
  }

  private void judge(Ends ends, Link link, Map<Ends, Link> links, Topics topics) {
    LinkFault fault = LinkFault.of(link).orElse(null);
    List<Member> blamed = fault == null ? List.of() : blame(ends, fault, links);
    if (fault == null || blamed.isEmpty()) {
      return;
    }
    Trouble trouble = troubles.computeIfAbsent(ends, _ -> new Trouble());
    trouble.lastBadRound = round;
    trouble.score = Math.min(trouble.score + 1, SCORE_TO_ACT);
    trouble.proven |= trouble.score == SCORE_TO_ACT;
    boolean logLeads = topics.ledBy(ends.log) > 0;
    List<Member> aside = blamed.stream().filter(node -> node.pace.slow()).toList();
    if (!aside.isEmpty() && trouble.proven) {
      boolean inUse = logLeads && !ends.storage.leads.isEmpty();
      trouble.roundsInUse += inUse ? 1 : 0;
      if (trouble.roundsInUse <= ROUNDS_TO_LEAVE) {
        setAside(aside.getFirst(), ends, fault, link);
      } else {
        (inUse ? blamed : aside).forEach(node -> setAside(node, ends, fault, link));
      }
    } else if (trouble.score == SCORE_TO_ACT && (logLeads || mostLinksAreBad(ends.storage))) {
      for (Member node : blamed) {
        if (setAside(node, ends, fault, link)) {
          return;
        }
      }
    }
  }

  /** Then the fault is its own, and its link to a leader need not show it too. */
  private boolean mostLinksAreBad(Member storage) {
    long bad =
        troubles.entrySet().stream()
            .filter(link -> link.getKey().storage.equals(storage) && link.getValue().proven)
            .count();
    return 2 * bad > up(Role.LOG).count();
  }

  /** The ends whose work would fare better elsewhere, the likelier culprit first. */
  private static List<Member> blame(Ends ends, LinkFault fault, Map<Ends, Link> links) {
    List<Link> toLog = new ArrayList<>();
    List<Link> fromStorage = new ArrayList<>();
    links.forEach(
        (other, link) -> {
          if (other.log.equals(ends.log) != other.storage.equals(ends.storage)) {
            (other.log.equals(ends.log) ? toLog : fromStorage).add(link);
          }
        });
    double againstStorage = soundShare(toLog, fault);
    double againstLog = soundShare(fromStorage, fault);
    List<Member> both = List.of(ends.storage, ends.log);
    return (againstStorage >= againstLog ? both : both.reversed())
        .stream()
            .filter(node -> fault.clears(node.role() == Role.LOG ? againstLog : againstStorage))
            .toList();
  }

  private static double soundShare(List<Link> links, LinkFault fault) {
    return links.stream().mapToInt(link -> fault.spares(link) ? 1 : 0).average().orElse(0);
  }

  private boolean setAside(Member node, Ends ends, LinkFault fault, Link link) {
    Member other = node.role() == Role.LOG ? ends.storage : ends.log;
    String evidence =
        "its link to %s node %s %s"
            .formatted(other.role().label(), other.id(), fault.describe(link));
    return slowNodes.setAside(node, evidence, true);
  }

  private void call() {
    round++;
    callers = new LinkedHashSet<>();
    troubles.keySet().forEach(ends -> callers.add(ends.storage));
    addCallers(
        up(Role.STORAGE)
            .filter(node -> complaining.contains(node.address()) || slowNodes.suspected(node)),
        NEW_CALLERS_PER_ROUND);
    complaining.clear();
    if (callers.isEmpty()) {
      return;
    }
    addCallers(up(Role.STORAGE), WITNESSES);
    List<Address> logNodes = up(Role.LOG).map(Member::address).toList();
    logNodes.forEach(node -> around.link().sendRollCall(node, new RollCallMessage.Ping()));
    var order = new RollCallMessage.Measure(round, logNodes);
    callers.forEach(node -> around.link().sendRollCall(node.address(), order));
  }

  private void addCallers(Stream<Member> candidates, int most) {
    List<Member> fresh =
        new ArrayList<>(candidates.filter(node -> !callers.contains(node)).toList());
    Collections.shuffle(fresh, around.loop().random());
    fresh.stream().limit(most).forEach(callers::add);
  }

  private Stream<Member> up(Role role) {
    return roster.withRole(role).stream().filter(Member::up);
  }
}
