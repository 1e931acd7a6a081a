package io.skerry.controller.topics;

import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.NodeInfo;
import io.skerry.base.cluster.Role;
import io.skerry.control.wire.ControlMessage;
import io.skerry.control.wire.Session;
import io.skerry.control.wire.TopicStatus;
import io.skerry.controller.cluster.Member;
import io.skerry.controller.cluster.Roster;
import io.skerry.controller.cluster.Topics;
import io.skerry.controller.process.ControllerContext;
import io.skerry.controller.process.Ticks;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which log nodes hold each topic: off drained and dead nodes, across zones, and evenly.
 * The topic's leader carries out each change one safe step at a time. Nothing here is durable,
 * since the topics' own configurations show the next controller how far a change has come.
 */
public final class TopicKeeper {
  private static final Logger LOG = LoggerFactory.getLogger(TopicKeeper.class);

  /** How many topics one node may be copying at once to replace a replica, and to even out. */
  private static final int MAX_REPAIRS_PER_NODE = 4;

  private static final int MAX_SHIFTS_PER_NODE = 1;

  /** A hand-over holds up its topic for a few milliseconds. */
  private static final int TRANSFERS_PER_REVIEW = 4;

  /** How long a node must have been up before it is given replicas or leaders just to even out. */
  private static final int STABLE_TICKS = 10 * Ticks.PER_SECOND;

  /**
   * A store that is slow for all fails whichever node is trying it, and the others only look well.
   * So a node is given up for that only after a while, and is not trusted again at once.
   */
  private static final int STORELESS_TICKS = 15 * Ticks.PER_SECOND;

  private static final int DISTRUST_TICKS = 60 * Ticks.PER_SECOND;

  /** Replicas are evened out only so long after the last change that had a better reason. */
  private static final int CALM_TICKS = 20 * Ticks.PER_SECOND;

  /** Unless writes wait for longer, zones are mended as fast as replicas are replaced. */
  private static final long LATE_WRITE_MICROS = 250_000;

  /** The followers of a leader that has died say so sooner. */
  private static final int REVIEWS_UNTIL_DEPOSED = 3;

  private final ControllerContext around;
  private final Roster roster;
  private final long activatedAt;

  /** The voters that each topic is working toward. */
  private final Map<Integer, List<Member>> goals = new TreeMap<>();

  /** The topics whose goals only even out. */
  private final Set<Integer> evening = new HashSet<>();

  private final Map<Member, Long> storelessSince = new HashMap<>();
  private final Map<Member, Long> distrustedUntil = new HashMap<>();
  private final Map<Member, Integer> copying = new HashMap<>();

  /** By topic, for how many reviews running it has been {@link Topics#ledUnheard}. */
  private final Map<Integer, Integer> reviewsUnheard = new HashMap<>();

  /** When each node went down that has not been stable and ready since, as in a crash loop. */
  private final Map<Member, Long> failingSince = new HashMap<>();

  private final LeaderPlan leaderPlan;
  private final SilentLearners silent;
  private int transfersLeft;
  private long calmAt;

  public TopicKeeper(ControllerContext around, Roster roster) {
    this.around = around;
    this.roster = roster;
    leaderPlan = new LeaderPlan(roster, around.ticks(), around.liveness());
    silent = new SilentLearners(around);
    activatedAt = around.ticks().now();
  }

  public void review(Topics topics) {
    for (Member node : roster.withRole(Role.LOG)) {
      if (node.down()) {
        failingSince.putIfAbsent(node, node.presenceChangedAt);
      } else if (node.process != null
          && node.process.ready
          && around.ticks().since(node.presenceChangedAt) > STABLE_TICKS) {
        failingSince.remove(node);
      }
      if (node.up() && node.storeless) {
        storelessSince.putIfAbsent(node, around.ticks().now());
        distrustedUntil.put(node, around.ticks().now() + DISTRUST_TICKS);
      } else {
        storelessSince.remove(node);
      }
    }
    List<Member> usable = roster.usable(Role.LOG);
    silent.review(topics, ids(usable), goals.keySet());
    copying.clear();
    goals.entrySet().removeIf(goal -> !stillWanted(topics, goal.getKey(), goal.getValue()));
    evening.retainAll(goals.keySet());
    goals.forEach((topic, goal) -> expect(topics, topic, goal));
    @Nullable Member[] planned = plan(topics);
    transfersLeft = settled() ? TRANSFERS_PER_REVIEW : 0;
    for (int topic = 0; topic < topics.count(); topic++) {
      deposeIfUnheard(topics, topic);
      Member leader = topics.leader(topic);
      if (leader == null || leader.process == null) {
        continue;
      }
      List<Member> goal = goals.get(topic);
      if (goal == null) {
        goal = choose(topics, topic, usable);
        if (goal != null) {
          LOG.info(
              "topic {}: changing replicas from {} to {}",
              topic,
              topics.replicas(topic),
              ids(goal));
          goals.put(topic, goal);
          expect(topics, topic, goal);
        }
      }
      Session session = leader.process.session;
      if (goal != null) {
        calmAt = evening.contains(topic) ? calmAt : around.ticks().now() + CALM_TICKS;
        List<NodeInfo> voters = goal.stream().map(node -> node.record.info()).toList();
        around
            .link()
            .send(leader.address(), new ControlMessage.Reconfigure(session, topic, voters));
      }
      Member next = null;
      if ((lacksStore(leader) || (leader.storeless && leader.record.drained()))
          && (goal != null || topics.inSync(topic).size() < ClusterSpec.REPLICAS)) {
        // Each change of members goes through the leader's own link to the store.
        next = successor(topics, topic, leader).filter(node -> !distrusted(node)).orElse(null);
      } else if (goal == null) {
        next = betterLeader(topics, topic, leader, planned[topic]);
      }
      if (next != null) {
        LOG.info("topic {}: asking {} to hand over to {}", topic, leader.id(), next.id());
        around
            .link()
            .send(leader.address(), new ControlMessage.TransferLeader(session, topic, next.id()));
      }
    }
  }

  /** Flushes, splits and changes of members wait for a leader that this controller can reach. */
  private void deposeIfUnheard(Topics topics, int topic) {
    if (!topics.ledUnheard(topic)) {
      reviewsUnheard.remove(topic);
      return;
    }
    int reviews = reviewsUnheard.merge(topic, 1, Integer::sum);
    List<Member> heirs = heirs(topics, topic);
    if (reviews % REVIEWS_UNTIL_DEPOSED == 0 && !heirs.isEmpty()) {
      // They take turns, since one may be unable to stand.
      askToLead(topics, topic, heirs.get(reviews / REVIEWS_UNTIL_DEPOSED % heirs.size()));
    }
  }

  private static List<Member> heirs(Topics topics, int topic) {
    return topics.readyFollowers(topic).stream().filter(TopicKeeper::mayLead).toList();
  }

  private void askToLead(Topics topics, int topic, Member heir) {
    LOG.info("topic {}: asking {} to take the lead", topic, heir.id());
    Session session = Objects.requireNonNull(heir.process).session;
    around
        .link()
        .send(heir.address(), new ControlMessage.TakeLead(session, topic, topics.term(topic)));
  }

  /**
   * Each hand-over makes every storage node send its entries for that log node again. The plan also
   * shifts with each replica that moves. So leaders are not rearranged while the log recovers, nor
   * gathered while its links are saturated.
   */
  private boolean settled() {
    return goals.isEmpty()
        && (leaderPlan.spreads() || roster.saturated().isEmpty())
        && roster.withRole(Role.LOG).stream()
            .noneMatch(
                node ->
                    node.down() && around.ticks().since(node.presenceChangedAt) <= STABLE_TICKS);
  }

  public boolean anySlowLeader() {
    return roster.withRole(Role.LOG).stream()
        .filter(node -> node.up() && node.pace.slow())
        .anyMatch(
            node ->
                node.process != null
                    && node.process.replicas.stream().anyMatch(TopicStatus::leader));
  }

  /**
   * Has a follower take each topic that a slow node leads. A hand-over would stop the topic for
   * several of the leader's round trips. It takes both followers, since otherwise the slow node's
   * vote is needed, and so is its part in every commit.
   */
  public void deposeSlowLeaders(Topics topics) {
    @Nullable Member[] planned = plan(topics);
    for (int topic = 0; topic < topics.count(); topic++) {
      Member leader = topics.leader(topic);
      if (leader == null || !leader.pace.slow()) {
        continue;
      }
      List<Member> heirs = heirs(topics, topic);
      if (heirs.size() >= ClusterSpec.REPLICAS - 1) {
        Member best = planned[topic];
        askToLead(topics, topic, best != null && heirs.contains(best) ? best : heirs.getFirst());
      }
    }
  }

  private @Nullable Member[] plan(Topics topics) {
    return leaderPlan.review(
        topics, roster.usable(Role.LOG).stream().filter(this::stable).toList());
  }

  private static boolean mayLead(Member node) {
    return node.usable() && !node.pace.slow();
  }

  private boolean stillWanted(Topics topics, int topic, List<Member> goal) {
    List<String> voters = topics.voters(topic);
    boolean met =
        voters.size() == goal.size()
            && voters.containsAll(ids(goal))
            && topics.learners(topic).isEmpty();
    return topics.has(topic)
        && !met
        && goal.stream().noneMatch(node -> stuck(topics, topic, node))
        && goal.stream().allMatch(node -> node.usable() || voters.contains(node.id()));
  }

  /**
   * Whether a node that has yet to vote lacks the room, the store or the leader for its copy,
   * unlike a spare.
   */
  private boolean stuck(Topics topics, int topic, Member node) {
    return (lacksStore(node)
            || silent.avoids(topic, node)
            || (node.lowOnDisk && overdue(node.lowOnDiskSince)))
        && !topics.voters(topic).contains(node.id())
        && roster.usable(Role.LOG).stream()
            .anyMatch(
                spare ->
                    !spare.cannotTakeReplica()
                        && !silent.avoids(topic, spare)
                        && !topics.replicas(topic).contains(spare.id()));
  }

  private void expect(Topics topics, int topic, List<Member> goal) {
    List<String> voters = topics.voters(topic);
    for (Member node : goal) {
      if (!voters.contains(node.id())) {
        copying.merge(node, 1, Integer::sum);
        topics.expectReplicas(node.id(), topics.learners(topic).contains(node.id()) ? 0 : 1);
      }
    }
    voters.stream()
        .filter(id -> !ids(goal).contains(id))
        .forEach(id -> topics.expectReplicas(id, -1));
  }

  /** The voters that the topic should have, or null if it should stay as it is. */
  private @Nullable List<Member> choose(Topics topics, int topic, List<Member> usable) {
    List<String> replicas = topics.replicas(topic);
    List<Member> kept = new ArrayList<>();
    replicas.stream().map(roster::find).filter(Objects::nonNull).forEach(kept::add);
    if (kept.size() < replicas.size() && !overdue(activatedAt)) {
      return null;
    }
    if (kept.size() < ClusterSpec.REPLICAS) {
      return toppedUp(topics, topic, kept, usable);
    }
    kept.sort(leastWanted(topics, topic, List.copyOf(kept)).reversed());
    if (kept.size() > ClusterSpec.REPLICAS) {
      return without(kept, kept.getFirst());
    }
    for (Member outgoing : kept) {
      List<Member> rest = without(kept, outgoing);
      boolean repair =
          outgoing.record.drained() || dead(outgoing) || stuck(topics, topic, outgoing);
      boolean hurries = repair || !roster.writesWaitOver(LATE_WRITE_MICROS);
      Member incoming =
          newcomer(
              topics, topic, rest, usable, hurries ? MAX_REPAIRS_PER_NODE : MAX_SHIFTS_PER_NODE);
      if (incoming != null && (repair || improves(topics, topic, rest, outgoing, incoming))) {
        if (!repair && topics.crowding(rest, outgoing) == topics.crowding(rest, incoming)) {
          evening.add(topic);
        }
        return List.of(rest.getFirst(), rest.getLast(), incoming);
      } else if (repair) {
        break;
      }
    }
    boolean needlessLearner = !replicas.containsAll(topics.learners(topic));
    return needlessLearner ? kept : null;
  }

  /** For a topic with a founder that never came, or that an operator has cut down to survivors. */
  private @Nullable List<Member> toppedUp(
      Topics topics, int topic, List<Member> voters, List<Member> usable) {
    List<Member> goal = new ArrayList<>(voters);
    while (goal.size() < ClusterSpec.REPLICAS) {
      Member incoming = newcomer(topics, topic, goal, usable, MAX_REPAIRS_PER_NODE);
      if (incoming == null) {
        return null;
      }
      goal.add(incoming);
    }
    return goal;
  }

  private static List<Member> without(List<Member> nodes, Member left) {
    return nodes.stream().filter(node -> !node.equals(left)).toList();
  }

  private Comparator<Member> leastWanted(Topics topics, int topic, List<Member> voters) {
    return Comparator.comparing(this::dead)
        .thenComparing(node -> stuck(topics, topic, node))
        .thenComparing(node -> node.record.drained())
        .thenComparing(Member::down)
        .thenComparing(node -> inZone(voters, node) > 1)
        .thenComparingInt(topics::replicasOn);
  }

  private @Nullable Member newcomer(
      Topics topics, int topic, List<Member> kept, List<Member> usable, int limit) {
    // The best node is waited for even when it is busy, so haste never costs a zone.
    return usable.stream()
        .filter(node -> !topics.replicas(topic).contains(node.id()) && !kept.contains(node))
        .min(
            Comparator.comparing(Member::cannotTakeReplica)
                .thenComparing(node -> silent.avoids(topic, node))
                .thenComparingLong(node -> topics.crowding(kept, node))
                .thenComparing(node -> node.pace.slow())
                .thenComparing(node -> !topics.learners(topic).contains(node.id()))
                .thenComparingInt(topics::replicasOn))
        .filter(node -> copying.getOrDefault(node, 0) < limit)
        .orElse(null);
  }

  private boolean improves(
      Topics topics, int topic, List<Member> kept, Member outgoing, Member incoming) {
    if (topics.inSync(topic).size() < ClusterSpec.REPLICAS
        || !stable(incoming)
        || incoming.cannotTakeReplica()) {
      return false;
    }
    long zoneGain = topics.crowding(kept, outgoing) - topics.crowding(kept, incoming);
    return zoneGain > 0
        || (zoneGain == 0
            && around.settings().balance()
            && around.ticks().now() >= calmAt
            && copying.getOrDefault(incoming, 0) < MAX_SHIFTS_PER_NODE
            && topics.replicasOn(outgoing) - topics.replicasOn(incoming) >= 2);
  }

  /**
   * An in-sync voter that should lead instead, because the leader is leaving or is not the one
   * planned.
   */
  private @Nullable Member betterLeader(
      Topics topics, int topic, Member leader, @Nullable Member planned) {
    Member next = successor(topics, topic, leader).orElse(null);
    if (next == null || leader.record.drained()) {
      return next;
    }
    boolean transfers =
        around.settings().balance()
            && !leader.pace.slow()
            && topics.count() > 1
            && planned != null
            && !planned.equals(leader)
            && !distrusted(planned)
            && topics.inSync(topic).contains(planned.id())
            && transfersLeft-- > 0;
    return transfers ? planned : null;
  }

  private Optional<Member> successor(Topics topics, int topic, Member leader) {
    return topics.inSync(topic).stream()
        .flatMap(id -> Stream.ofNullable(roster.find(id)))
        .filter(node -> mayLead(node) && !node.equals(leader))
        .min(Comparator.comparing(this::distrusted).thenComparingInt(topics::ledBy));
  }

  private boolean lacksStore(Member node) {
    Long since = storelessSince.get(node);
    return since != null && around.ticks().since(since) >= STORELESS_TICKS;
  }

  private boolean distrusted(Member node) {
    return around.ticks().now() < distrustedUntil.getOrDefault(node, 0L);
  }

  private boolean stable(Member node) {
    return around.ticks().since(node.presenceChangedAt) > STABLE_TICKS && !node.pace.slow();
  }

  private boolean dead(Member node) {
    return node.down() && overdue(failingSince.getOrDefault(node, node.presenceChangedAt));
  }

  private boolean overdue(long since) {
    return around.ticks().since(since) > Ticks.of(around.settings().replaceLogAfter());
  }

  private static long inZone(List<Member> nodes, Member like) {
    return nodes.stream().filter(node -> node.zone().equals(like.zone())).count();
  }

  private static List<String> ids(List<Member> nodes) {
    return nodes.stream().map(Member::id).toList();
  }
}
