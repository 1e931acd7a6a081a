package io.skerry.controller.cluster;

import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.RegionLayout;
import io.skerry.base.cluster.Role;
import io.skerry.control.admin.AdminReply.TopicView;
import io.skerry.control.wire.TopicStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One look at the topics, put together from what each live log node last said. */
public final class Topics {
  private final RegionLayout layout;
  private final IntPredicate inUse;
  private final IntPredicate wasBlocked;
  private final IntPredicate servedLately;
  private final @Nullable TopicStatus[] newest;
  private final @Nullable Member[] leaders;
  private final List<List<String>> waiting = new ArrayList<>();
  private final List<List<Member>> following = new ArrayList<>();
  private final Map<String, Integer> replicaCounts = new HashMap<>();
  private final Map<String, Integer> leavingCounts = new HashMap<>();
  private final Map<String, Integer> leadCounts = new HashMap<>();
  private final Map<String, String> zones = new HashMap<>();
  private final Set<String> joined = new HashSet<>();
  private final Set<String> down = new HashSet<>();
  private final Set<String> unheard = new HashSet<>();

  /**
   * Takes the look.
   *
   * @param inUse false for a topic that a split has added, until it has its first region
   * @param wasBlocked whether an earlier look found the topic blocked
   * @param servedLately whether one found it serving, less long ago than a hand-over may take
   */
  public Topics(
      RegionLayout layout,
      Roster roster,
      IntPredicate inUse,
      IntPredicate wasBlocked,
      IntPredicate servedLately) {
    this.servedLately = servedLately;
    this.inUse = inUse;
    this.wasBlocked = wasBlocked;
    this.layout = layout;
    newest = new TopicStatus[layout.topics()];
    leaders = new Member[layout.topics()];
    for (int topic = 0; topic < count(); topic++) {
      waiting.add(new ArrayList<>());
      following.add(new ArrayList<>());
    }
    for (Member node : roster.withRole(Role.LOG)) {
      joined.add(node.id());
      zones.put(node.id(), node.zone());
      if (node.down()) {
        down.add(node.id());
      } else if (node.process == null || node.process.replicas.isEmpty()) {
        unheard.add(node.id());
      }
      if (node.up() && node.process != null) {
        node.process.replicas.forEach(status -> add(node, status));
      }
    }
    for (int topic = 0; topic < count(); topic++) {
      Stream.concat(voters(topic).stream(), learners(topic).stream())
          .forEach(id -> replicaCounts.merge(id, 1, Integer::sum));
      TopicStatus status = newest[topic];
      if (status != null) {
        status.leaving().forEach(id -> leavingCounts.merge(id, 1, Integer::sum));
      }
      Member leader = leaders[topic];
      if (leader != null) {
        leadCounts.merge(leader.id(), 1, Integer::sum);
      }
    }
  }

  /** One more than the highest id. A topic that is dropped has no voters and no leader. */
  public int count() {
    return newest.length;
  }

  public IntStream ids() {
    return layout.liveTopics();
  }

  public boolean has(int topic) {
    return layout.hasTopic(topic);
  }

  public @Nullable Member leader(int topic) {
    return leaders[topic];
  }

  /**
   * Whether the topic commits nothing. A controller that has not yet heard every replica cannot
   * tell, unless it knew already: a replica that starts does not end an outage.
   */
  public boolean blocked(int topic) {
    if (topic >= count()) {
      // A new controller may know of a region before the settings that add its topic.
      return false;
    }
    return !serves(topic)
        && !ledUnheard(topic)
        && (2 * votersDown(topic) >= voters(topic).size() || !servedLately.test(topic))
        && voters(topic).stream().anyMatch(joined::contains)
        && inUse.test(topic)
        && (wasBlocked.test(topic) || voters(topic).stream().noneMatch(unheard::contains));
  }

  /** Whether all other voters say that they follow a leader which counts as down here. */
  public boolean ledUnheard(int topic) {
    return leaders[topic] == null
        && votersDown(topic) > 0
        && readyFollowers(topic).size() >= Math.max(1, voters(topic).size() - 1);
  }

  private long votersDown(int topic) {
    return voters(topic).stream().filter(down::contains).count();
  }

  /**
   * Whether regions of the topic may be opened. A new topic serves before its last founder has
   * recovered, and until then would not survive the death of another.
   */
  public boolean takesRegions(int topic) {
    if (topic >= count()) {
      return false;
    }
    return inUse.test(topic)
        || voters(topic).stream()
            .filter(joined::contains)
            .allMatch(id -> serves(topic) && inSync(topic).contains(id));
  }

  /** The dead nodes for want of which an added topic, which has no region yet, does not serve. */
  public List<String> awaitedFounders(int topic) {
    return !has(topic) || inUse.test(topic) || serves(topic)
        ? List.of()
        : voters(topic).stream().filter(down::contains).sorted().toList();
  }

  /** Whether a split has added the topic, and it has no region yet. */
  public boolean starting(int topic) {
    return !inUse.test(topic);
  }

  public boolean serves(int topic) {
    TopicStatus status = newest[topic];
    return status != null && status.serving();
  }

  public boolean anyBlocked() {
    return ids().anyMatch(this::blocked);
  }

  public boolean allLed() {
    return ids().allMatch(topic -> leaders[topic] != null);
  }

  /** Whether some replica of each topic has said who its members are. */
  public boolean allHeard() {
    return ids().allMatch(topic -> newest[topic] != null);
  }

  /** The founders stand in while no replica names any, as before an added topic's birth. */
  public List<String> voters(int topic) {
    TopicStatus status = newest[topic];
    return status != null && !status.voters().isEmpty()
        ? status.voters()
        : layout.hasTopic(topic) ? layout.founders(topic) : List.of();
  }

  /** The voters, and a learner that stands in for a missing one, as a demoted voter does. */
  public List<String> replicas(int topic) {
    List<String> voters = voters(topic);
    return voters.size() < ClusterSpec.REPLICAS
        ? Stream.concat(voters.stream(), learners(topic).stream()).toList()
        : voters;
  }

  /**
   * How badly a node's zone suits a topic that has these other replicas; 0 if none is there. Where
   * a zone must have two, it is best the one that has two of topic 0. Then that zone's loss stops
   * every topic, as it would in any case, and the other's stops none.
   */
  public long crowding(List<Member> others, Member node) {
    long beside = others.stream().filter(other -> other.zone().equals(node.zone())).count();
    long ofTopicZero = replicas(0).stream().filter(id -> node.zone().equals(zones.get(id))).count();
    return 2 * beside + (beside > 0 && ofTopicZero < 2 ? 1 : 0);
  }

  public List<String> learners(int topic) {
    TopicStatus status = newest[topic];
    return status == null ? List.of() : status.learners();
  }

  public List<String> silentLearners(int topic) {
    TopicStatus status = newest[topic];
    return status == null ? List.of() : status.silent();
  }

  public List<String> inSync(int topic) {
    TopicStatus status = newest[topic];
    return status == null || !status.leader() ? List.of() : status.inSync();
  }

  /** The voters that follow and lack nothing, by their own word and not the leader's. */
  public List<Member> readyFollowers(int topic) {
    return following.get(topic).stream().filter(node -> voters(topic).contains(node.id())).toList();
  }

  public long term(int topic) {
    TopicStatus status = newest[topic];
    return status == null ? 0 : status.term();
  }

  public int replicasOn(Member node) {
    return replicaCounts.getOrDefault(node.id(), 0);
  }

  /** Its replicas, with those whose removal may still be called off. */
  public int heldBy(Member node) {
    return replicasOn(node) + leavingCounts.getOrDefault(node.id(), 0);
  }

  public int ledBy(Member node) {
    return leadCounts.getOrDefault(node.id(), 0);
  }

  /** Counts a change that has been asked for, so that the next choice takes it into account. */
  public void expectReplicas(String node, int change) {
    replicaCounts.merge(node, change, Integer::sum);
  }

  public TopicView view(int topic, long waitMicros) {
    TopicStatus status = newest[topic];
    Member leader = leaders[topic];
    return new TopicView(
        topic,
        leader == null ? "" : leader.id(),
        replicas(topic),
        inSync(topic),
        status == null ? 0 : status.retainedBytes(),
        status == null ? List.of() : status.pinnedBy(),
        String.join("; ", waiting.get(topic)),
        blocked(topic),
        waitMicros,
        starting(topic));
  }

  private void add(Member node, TopicStatus status) {
    int topic = status.topic();
    if (!layout.hasTopic(topic)) {
      return;
    }
    if (!status.waiting().isEmpty()) {
      waiting.get(topic).add(node.id() + ": " + status.waiting());
    } else if (!status.leader()) {
      following.get(topic).add(node);
    }
    TopicStatus best = newest[topic];
    // A follower's higher term is no reason to overlook a leader: it may only have been recovering.
    if (best == null
        || (status.leader() && !best.leader())
        || (status.leader() == best.leader() && status.term() > best.term())) {
      newest[topic] = status;
      leaders[topic] = status.leader() ? node : null;
    }
  }
}
