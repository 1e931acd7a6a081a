package io.skerry.controller.health;

import io.skerry.base.cluster.Role;
import io.skerry.base.env.Address;
import io.skerry.control.wire.RollCallMessage;
import io.skerry.controller.cluster.Member;
import io.skerry.controller.cluster.Roster;
import io.skerry.controller.process.ControllerContext;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds storage nodes that are cut off from the gateways.
 *
 * <p>A gateway's complaint convicts nobody, since the fault may be its own. It starts rounds, one a
 * second, in which a few gateways ping every storage node. A gateway that misses most of them is
 * not believed. A node is unreachable once most of the others have missed it in several rounds
 * running. The rounds go on until it is back, so its return rests on answers, not on the silence of
 * gateways that no longer write to it. Those who complain are called too, without a vote, and what
 * only some gateways miss is left to {@link GatewayLinks}.
 */
public final class RollCall {
  private static final int GATEWAYS_PER_ROUND = 3;
  private static final int ROUNDS_UNTIL_UNREACHABLE = 3;
  private static final int ROUNDS_UNTIL_BACK = 10;
  private static final int ROUNDS_PER_COMPLAINT = 3;
  private static final int COMPLAINERS_PER_ROUND = 8;

  private final ControllerContext around;
  private final Roster roster;
  private final Map<Address, Set<Address>> absentByGateway = new HashMap<>();
  private final GatewayLinks links;
  private final Set<Address> complaining = new HashSet<>();
  private List<Member> called = List.of();
  private List<Address> callers = List.of();
  private long round;
  private int roundsOwed;

  public RollCall(ControllerContext around, Roster roster, SlowNodes slowNodes) {
    this.around = around;
    this.roster = roster;
    links = new GatewayLinks(around, roster, slowNodes);
  }

  public void onMessage(Address from, RollCallMessage message) {
    if (message instanceof RollCallMessage.Complaint) {
      roundsOwed = ROUNDS_PER_COMPLAINT;
      complaining.add(from);
    } else if (message instanceof RollCallMessage.Absent absent && absent.round() == round) {
      absentByGateway.put(from, new HashSet<>(absent.nodes()));
    }
  }

  public void everySecond() {
    if (around.liveness().mostAreStarting()) {
      absentByGateway.values().forEach(Set::clear);
    }
    judge();
    judgeLinks();
    absentByGateway.clear();
    called =
        roster.withRole(Role.STORAGE).stream()
            .filter(node -> around.liveness().alive(node.id()))
            .toList();
    if (roundsOwed > 0
        || !links.watched().isEmpty()
        || called.stream().anyMatch(node -> node.unreachable)) {
      roundsOwed = Math.max(0, roundsOwed - 1);
      call();
    } else {
      callers = List.of();
    }
  }

  /** Gateways take turns, so a few that share a fault cannot decide several rounds running. */
  private void call() {
    round++;
    List<Member> gateways = roster.usable(Role.GATEWAY);
    callers =
        IntStream.range(0, Math.min(GATEWAYS_PER_ROUND, gateways.size()))
            .map(i -> Math.floorMod(round * GATEWAYS_PER_ROUND + i, gateways.size()))
            .mapToObj(turn -> gateways.get(turn).address())
            .toList();
    var call = new RollCallMessage.Call(round, called.stream().map(Member::address).toList());
    Stream.of(
            callers.stream(),
            links.watched().stream().map(Member::address),
            gateways.stream()
                .filter(gateway -> !links.watched().contains(gateway))
                .map(Member::address)
                .filter(complaining::contains)
                .limit(COMPLAINERS_PER_ROUND))
        .flatMap(addresses -> addresses)
        .distinct()
        .forEach(gateway -> around.link().sendRollCall(gateway, call));
    complaining.clear();
  }

  private void judgeLinks() {
    for (Member gateway : roster.usable(Role.GATEWAY)) {
      Set<Address> absent = absentByGateway.get(gateway.address());
      if (absent != null) {
        links.onAnswer(
            gateway,
            called.stream()
                .filter(node -> node.up() && !node.unreachable && absent.contains(node.address()))
                .toList());
      }
    }
    links.endRound();
  }

  /** A gateway that has not answered is a vote for leaving each node as it is. */
  private void judge() {
    List<Set<Address>> answers =
        callers.stream().filter(absentByGateway::containsKey).map(absentByGateway::get).toList();
    List<Set<Address>> believed =
        answers.stream().filter(absent -> 2 * absent.size() <= called.size()).toList();
    int voters = callers.size() - (answers.size() - believed.size());
    for (Member node : called) {
      long missed = believed.stream().filter(absent -> absent.contains(node.address())).count();
      long reached = believed.size() - missed;
      boolean contrary =
          node.unreachable ? reached > 0 && 2 * reached >= voters : 2 * missed > voters;
      node.roundsToTheContrary = contrary ? node.roundsToTheContrary + 1 : 0;
      if (node.roundsToTheContrary
          >= (node.unreachable ? ROUNDS_UNTIL_BACK : ROUNDS_UNTIL_UNREACHABLE)) {
        node.unreachable = !node.unreachable;
        node.roundsToTheContrary = 0;
      }
    }
  }
}
