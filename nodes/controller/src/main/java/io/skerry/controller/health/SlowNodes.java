package io.skerry.controller.health;

import io.skerry.base.cluster.Role;
import io.skerry.base.env.Address;
import io.skerry.control.timing.TimingMessage;
import io.skerry.control.timing.TimingMessage.Finding;
import io.skerry.control.timing.TimingMessage.Findings;
import io.skerry.control.timing.TimingMessage.Watch;
import io.skerry.controller.cluster.Member;
import io.skerry.controller.cluster.Roster;
import io.skerry.controller.cluster.Topics;
import io.skerry.controller.process.ControllerContext;
import io.skerry.controller.process.Ticks;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sets aside the storage and log nodes that are slow beside their peers, and takes them back.
 *
 * <p>A few gateways, the examiners, time every log node and each suspected storage node. A node is
 * slow when most of them say so. Verdicts follow their messages and not this controller's timer,
 * since the controller may run on the slow machine itself.
 */
public final class SlowNodes {
  private static final Logger LOG = LoggerFactory.getLogger(SlowNodes.class);
  private static final int EXAMINERS = 3;

  /** One node in this many may be aside, which is enough for one zone of three. */
  private static final int ONE_IN = 3;

  /** Fewer slow processes than this say nothing about their machine. */
  private static final int MACHINE_QUORUM = 3;

  /** What one examiner last said: the evidence against each node that it finds slow. */
  private record Vote(boolean believed, Map<Address, Finding> evidence, long tick) {}

  private static final int VOTE_TICKS = 3 * Ticks.PER_SECOND;
  private static final int RETURN_TICKS = 4 * Ticks.PER_SECOND;

  private final ControllerContext around;
  private final Roster roster;
  private final WaitBoard board;
  private final Suspects suspects;
  private final LaggingLeaders leaders = new LaggingLeaders();
  private final Predicate<Member> busy;
  private final Consumer<Member> onChange;
  private final Map<Address, Vote> votes = new HashMap<>();

  /** The first saturated log node that was set aside, since the last time that none was so. */
  private @Nullable Member firstSaturated;

  private List<Member> examiners = List.of();
  private Watch watch = Watch.NOTHING;

  /**
   * Starts with no node aside.
   *
   * @param busy whether load explains a node's lateness, which excuses all but a slow network
   */
  public SlowNodes(
      ControllerContext around,
      Roster roster,
      WaitBoard board,
      Predicate<Member> busy,
      Consumer<Member> onChange) {
    this.around = around;
    this.roster = roster;
    this.board = board;
    this.busy = busy;
    this.onChange = onChange;
    suspects = new Suspects(around, roster);
  }

  public void onMessage(Address from, TimingMessage message) {
    if (message instanceof TimingMessage.Waits waits) {
      board.put(from, waits);
      if (board.review()) {
        suspects.review(board);
        direct(false);
      }
    } else if (message instanceof TimingMessage.Losing) {
      suspects.addLosing(from);
    } else if (message instanceof Findings findings) {
      Map<Address, Finding> evidence = new HashMap<>();
      findings.slow().forEach(finding -> evidence.put(finding.node(), finding));
      votes.put(from, new Vote(findings.believed(), evidence, around.ticks().now()));
      if (!findings.believed()) {
        suspects.forgetExcuses();
      }
      if (!evidence.isEmpty()) {
        judged().filter(node -> evidence.containsKey(node.address())).forEach(this::judge);
      }
    }
  }

  /**
   * A machine that stutters may lose its regions at its first stop, and then no wait would show it.
   * So a node that is back at once is examined before the balancer fills it.
   */
  public void onDown(Member node) {
    suspects.add(node, RETURN_TICKS);
  }

  public void everySecond(Topics topics) {
    votes.values().removeIf(vote -> around.ticks().since(vote.tick) > VOTE_TICKS);
    judged()
        .filter(node -> node.pace.slow() && node.pace.rested(around.ticks().now()))
        .forEach(this::takeBack);
    if (roster.saturated().isEmpty()) {
      firstSaturated = null;
    }
    board.review();
    suspects.review(board);
    leaders.everySecond(topics, board, (node, evidence) -> setAside(node, evidence, false));
    direct(true);
  }

  private Stream<Member> judged() {
    return Stream.of(Role.LOG, Role.STORAGE).flatMap(role -> roster.withRole(role).stream());
  }

  private void judge(Member node) {
    List<Member> jury = juryOf(node);
    List<Finding> evidence = new ArrayList<>();
    int voters = jury.size();
    for (Member examiner : jury) {
      Vote vote = votes.get(examiner.address());
      if (vote != null && !vote.believed) {
        voters--;
      } else if (vote != null && vote.evidence.containsKey(node.address())) {
        evidence.add(vote.evidence.get(node.address()));
      }
    }
    if (2 * evidence.size() > voters) {
      boolean inNetwork = 2 * evidence.stream().filter(Finding::inNetwork).count() > voters;
      setAside(node, evidence.getFirst().evidence(), inNetwork);
    } else {
      // The other examiners may not have been looking.
      suspects.add(node);
    }
  }

  /** Whether a node's waits or lost packets have stood out lately. */
  boolean suspected(Member node) {
    return suspects.all().contains(node) || suspects.losing(node);
  }

  /** Sets a node aside or keeps it there, and says whether it could. */
  boolean setAside(Member node, String evidence, boolean inNetwork) {
    boolean wasSlow = node.pace.slow();
    boolean excused = inheritedTheLoad(node) || excused(node, inNetwork);
    if (!node.up() || (!wasSlow && (excused || !makeRoom(node.role())))) {
      suspects.add(node);
      return false;
    }
    node.pace.onSlow(evidence, around.ticks().now());
    if (firstSaturated == null && node.saturation.holds(around.ticks().now())) {
      firstSaturated = node;
    }
    if (!wasSlow) {
      LOG.warn("{} node {} is slow: {}", node.role().label(), node.id(), node.pace.evidence());
      onChange.accept(node);
      judgeMachineOf(node);
    }
    return true;
  }

  private boolean excused(Member node, boolean inNetwork) {
    return isOverloaded(node) || (!inNetwork && busy.test(node));
  }

  /** If the load has made a node elsewhere slow too, a further election would not help. */
  private boolean isOverloaded(Member node) {
    return node.saturation.holds(around.ticks().now())
        && firstSaturated != null
        && areApart(node, firstSaturated);
  }

  /** A queue in the network shows on no socket. It shows in that the lateness follows the lead. */
  private boolean inheritedTheLoad(Member node) {
    long now = around.ticks().now();
    List<Member> relieved =
        present(Role.LOG).stream()
            .filter(
                other -> node.role() == Role.LOG && !other.equals(node) && areApart(node, other))
            .filter(other -> other.pace.wasOnlyLoaded(now))
            .toList();
    relieved.forEach(other -> other.pace.onLoadElsewhere(now));
    return !relieved.isEmpty();
  }

  private static boolean areApart(Member node, Member other) {
    return node.zone().isEmpty() || !node.zone().equals(other.zone());
  }

  /**
   * Has a slow node's neighbours examined. Once most of a machine's are slow the rest follow, since
   * lost packets take seconds to show on each node, and writes wait for the last one.
   */
  private void judgeMachineOf(Member slow) {
    List<Member> machine =
        roster.withRole(Role.STORAGE).stream()
            .filter(node -> node.up() && node.address().host().equals(slow.address().host()))
            .toList();
    long now = around.ticks().now();
    long found =
        machine.stream()
            .filter(node -> node.pace.slow() && node.pace.wellTicks(now) <= VOTE_TICKS)
            .count();
    for (Member node : machine) {
      if (!node.usable()) {
        continue;
      }
      if (found >= MACHINE_QUORUM && 2 * found >= machine.size() && makeRoom(Role.STORAGE)) {
        node.pace.onSlow(
            "%d of the %d storage nodes on its machine are slow".formatted(found, machine.size()),
            now);
        LOG.warn("storage node {} is slow: {}", node.id(), node.pace.evidence());
        onChange.accept(node);
      } else {
        // The slow node's regions should not go next door, only to leave again.
        node.avoidUntil = now + VOTE_TICKS;
        suspects.add(node);
      }
    }
  }

  /** A gateway on the node's own machine cannot tell how that looks from outside. */
  private List<Member> juryOf(Member node) {
    List<Member> up = examiners.stream().filter(Member::up).toList();
    List<Member> outside =
        up.stream()
            .filter(gateway -> !gateway.address().host().equals(node.address().host()))
            .toList();
    return outside.isEmpty() ? up : outside;
  }

  private List<Member> present(Role role) {
    return roster.withRole(role).stream().filter(node -> node.up() && !node.evacuating()).toList();
  }

  int mostAside(Role role) {
    int present = present(role).size();
    return Math.min(present - 1, Math.ceilDiv(present, ONE_IN));
  }

  /** Says whether one more node may be set aside. One that only rests gives up its place. */
  private boolean makeRoom(Role role) {
    List<Member> aside = present(role).stream().filter(node -> node.pace.slow()).toList();
    int most = mostAside(role);
    if (aside.size() < most) {
      return true;
    }
    long now = around.ticks().now();
    Optional<Member> resting =
        aside.stream()
            .filter(node -> node.pace.resting(now))
            .max(Comparator.comparingLong(node -> node.pace.wellTicks(now)));
    resting.ifPresent(this::takeBack);
    return resting.isPresent() && aside.size() == most;
  }

  private void takeBack(Member node) {
    LOG.info("{} node {} is no longer slow", node.role().label(), node.id());
    node.pace.takeBack();
    onChange.accept(node);
  }

  /** Tells the examiners whom to time, if that has changed or it is time to repeat it. */
  private void direct(boolean repeat) {
    examiners = chooseExaminers();
    Watch next = Watch.NOTHING;
    if (!board.nodeMicros().isEmpty() || judged().anyMatch(node -> node.pace.slow())) {
      List<Member> loosely =
          judged()
              .filter(node -> node.role() == Role.LOG || node.pace.slow() || suspects.losing(node))
              .toList();
      next =
          new Watch(addresses(suspects.all()), addresses(loosely), addresses(suspects.witnesses()));
    }
    if (!next.equals(watch) || (repeat && !next.equals(Watch.NOTHING))) {
      watch = next;
      examiners.forEach(gateway -> around.link().sendTiming(gateway.address(), watch));
    }
  }

  /** The same ones each time, in as many zones and on as many machines as can be. */
  private List<Member> chooseExaminers() {
    List<Member> left = new ArrayList<>(roster.usable(Role.GATEWAY));
    List<Member> chosen = new ArrayList<>();
    Set<String> zones = new HashSet<>();
    Set<String> hosts = new HashSet<>();
    while (chosen.size() < EXAMINERS && !left.isEmpty()) {
      left.sort(
          Comparator.comparing((Member gateway) -> zones.contains(gateway.zone()))
              .thenComparing(gateway -> hosts.contains(gateway.address().host()))
              .thenComparing(Member::id));
      Member next = left.removeFirst();
      chosen.add(next);
      zones.add(next.zone());
      hosts.add(next.address().host());
    }
    return chosen;
  }

  private static List<Address> addresses(Collection<Member> nodes) {
    return nodes.stream().filter(Member::up).map(Member::address).toList();
  }
}
