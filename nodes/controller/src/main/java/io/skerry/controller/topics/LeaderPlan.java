package io.skerry.controller.topics;

import io.skerry.base.cluster.Role;
import io.skerry.controller.cluster.Member;
import io.skerry.controller.cluster.Roster;
import io.skerry.controller.cluster.Topics;
import io.skerry.controller.process.Liveness;
import io.skerry.controller.process.Ticks;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Chooses each topic's leader so that few log nodes lead. As regions move, a storage node comes to
 * write most topics, and at every tick it pays for a message to each node that leads one of them.
 * Replicas stay spread, and the loss of a node that leads nothing stops no write.
 *
 * <p>But a leader sends each byte to both followers. So once heavy writing has kept a log node's
 * link or loop short for a minute, every log node leads, until the writing has halved. A rate alone
 * does not decide: a cluster that catches up after a stall writes fast, and would then pay for
 * hand-overs and three times the messages. See journal/ten-times.md and journal/collapse.md.
 *
 * <p>Either way it prefers the zone in which most of a topic's regions are led, if there is one.
 */
final class LeaderPlan {
  /** Writing is heavy when log nodes journal more than this on average. */
  private static final long HEAVY_BYTES_PER_SECOND = 16 << 20;

  /** A loop is short when it runs for more than this share of the time. */
  private static final int SHORT_LOOP_PERCENT = 50;

  private static final int SHORT_TICKS_UNTIL_SPREAD = 60 * Ticks.PER_SECOND;

  /** A leader goes to a zone that has this share of its regions, and stays down to the second. */
  private static final double SHARE_TO_GO = 0.7;

  private static final double SHARE_TO_STAY = 0.6;

  private final Roster roster;
  private final Ticks ticks;
  private final Liveness liveness;

  /** When gathered leaders were last found to have room. */
  private long copedAt;

  /** The rate at which leaders were spread, or 0 while they are gathered. */
  private double spreadAtBytesPerSecond;

  LeaderPlan(Roster roster, Ticks ticks, Liveness liveness) {
    this.liveness = liveness;
    this.roster = roster;
    this.ticks = ticks;
    copedAt = ticks.now();
  }

  /**
   * For each topic its leader, or null if no voter is fit. But for the margin between those shares
   * the plan ignores who leads now, so it is the same at every review.
   */
  @Nullable Member[] review(Topics topics, List<Member> fit) {
    judgeLoad(fit);
    List<List<Member>> preferred = new ArrayList<>();
    for (int topic = 0; topic < topics.count(); topic++) {
      List<Member> voters = fitVoters(topics, topic, fit);
      List<Member> near = nearItsRegions(topic, topics.leader(topic), voters);
      preferred.add(near.isEmpty() ? voters : near);
    }
    return spreads() ? even(topics, fit, preferred) : gathered(fit, preferred);
  }

  boolean spreads() {
    return spreadAtBytesPerSecond > 0;
  }

  private void judgeLoad(List<Member> fit) {
    double mean = fit.stream().mapToLong(node -> node.journalBytesPerSecond).average().orElse(0);
    if (2 * mean < spreadAtBytesPerSecond) {
      spreadAtBytesPerSecond = 0;
    }
    if (spreads() || mean <= HEAVY_BYTES_PER_SECOND || fit.stream().noneMatch(this::isShort)) {
      copedAt = ticks.now();
    } else if (ticks.since(copedAt) >= SHORT_TICKS_UNTIL_SPREAD) {
      spreadAtBytesPerSecond = mean;
    }
  }

  /** Where all lack CPU, more leaders would only take more of it. */
  private boolean isShort(Member node) {
    return !liveness.shortOfCpu()
        && (node.saturation.holds(ticks.now()) || node.loopPercent > SHORT_LOOP_PERCENT);
  }

  private List<Member> nearItsRegions(int topic, @Nullable Member leader, List<Member> voters) {
    Map<String, Integer> byZone = new HashMap<>();
    roster.withRole(Role.STORAGE).stream()
        .filter(node -> node.leadsIn(topic) > 0)
        .forEach(node -> byZone.merge(node.zone(), node.leadsIn(topic), Integer::sum));
    int regions = byZone.values().stream().mapToInt(count -> count).sum();
    return voters.stream()
        .filter(
            node -> {
              boolean leadsThere = leader != null && leader.zone().equals(node.zone());
              double share = leadsThere ? SHARE_TO_STAY : SHARE_TO_GO;
              return byZone.getOrDefault(node.zone(), 0) >= share * regions;
            })
        .toList();
  }

  private static List<Member> fitVoters(Topics topics, int topic, List<Member> fit) {
    List<String> voters = topics.voters(topic);
    return fit.stream().filter(node -> voters.contains(node.id())).toList();
  }

  /** Gives each topic to a preferred voter that lacks its share, or to the one with the fewest. */
  private static @Nullable Member[] even(
      Topics topics, List<Member> fit, List<List<Member>> preferred) {
    @Nullable Member[] leaders = new Member[topics.count()];
    Map<Member, Integer> led = new HashMap<>();
    for (int topic = 0; topic < leaders.length; topic++) {
      List<Member> first =
          preferred.get(topic).stream()
              .filter(node -> led.getOrDefault(node, 0) * fit.size() < leaders.length)
              .toList();
      Member leader =
          (first.isEmpty() ? fitVoters(topics, topic, fit) : first)
              .stream()
                  .min(
                      Comparator.<Member>comparingInt(node -> led.getOrDefault(node, 0))
                          .thenComparing(Member::id))
                  .orElse(null);
      leaders[topic] = leader;
      if (leader != null) {
        led.merge(leader, 1, Integer::sum);
      }
    }
    return leaders;
  }

  /** A greedy cover that takes a zone at a time, since each zone holds every topic. */
  private static @Nullable Member[] gathered(List<Member> fit, List<List<Member>> preferred) {
    @Nullable Member[] leaders = new Member[preferred.size()];
    Map<Member, List<Integer>> uncovered = new LinkedHashMap<>();
    fit.stream()
        .sorted(Comparator.comparing(Member::id))
        .forEach(node -> uncovered.put(node, new ArrayList<>()));
    for (int topic = 0; topic < leaders.length; topic++) {
      for (Member voter : preferred.get(topic)) {
        Objects.requireNonNull(uncovered.get(voter)).add(topic);
      }
    }
    Set<String> zones = new HashSet<>();
    while (true) {
      uncovered.values().forEach(itsTopics -> itsTopics.removeIf(topic -> leaders[topic] != null));
      uncovered.values().removeIf(List::isEmpty);
      if (uncovered.isEmpty()) {
        return leaders;
      }
      Map.Entry<Member, List<Integer>> best =
          Collections.max(
              uncovered.entrySet(),
              Comparator.<Map.Entry<Member, List<Integer>>, Boolean>comparing(
                      node -> zones.contains(node.getKey().zone()))
                  .thenComparingInt(node -> node.getValue().size()));
      zones.add(best.getKey().zone());
      best.getValue().forEach(topic -> leaders[topic] = best.getKey());
    }
  }
}
