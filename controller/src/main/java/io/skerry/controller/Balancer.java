package io.skerry.controller;

import io.skerry.controller.BalancePlan.Step;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Evens out load in rounds: watch the nodes' totals, ask only the heavy nodes about their regions,
 * plan, move a few at a time, and let the measurements settle.
 */
final class Balancer {
  private static final Logger LOG = LoggerFactory.getLogger(Balancer.class);

  /** A round starts when a node has been outside these shares of the mean for some seconds. */
  private static final double HEAVY = 1.10;

  private static final double LIGHT = 0.75;
  private static final int SECONDS_UNEVEN = 3;
  private static final int SETTLE_TICKS = 2 * Ticks.PER_SECOND;
  private static final int MAX_SOURCES = 128;
  private static final int MAX_STEPS = 1024;

  /** Followers shift, a few a second, once a node has this many times as many as another. */
  private static final double UNEVEN_FOLLOWERS = 1.25;

  private static final int FOLLOWER_SHIFTS = 8;
  private static final int FOLLOWER_CANDIDATES = 64;

  /** A node counts as heavier, for this long, once one region holds half of its write buffer. */
  private static final int HEAT_TICKS = 300 * Ticks.PER_SECOND;

  private static final double HEAT_SHARE_OF_MEAN = 0.5;
  private static final int MIN_REGIONS_FOR_HEAT = 8;

  private final Surroundings around;
  private final Roster roster;
  private final RegionMap regions;

  private final Surveys surveys;
  private final MoveQueue queue;
  private final Map<Member, Long> hotUntil = new HashMap<>();

  private long settledAt;
  private int secondsUneven;
  private boolean surveying;

  Balancer(
      Surroundings around, Roster roster, RegionMap regions, MoveQueue queue, Surveys surveys) {
    this.around = around;
    this.roster = roster;
    this.regions = regions;
    this.queue = queue;
    this.surveys = surveys;
  }

  void everySecond(Supplier<Placer> placers) {
    long now = around.ticks().now();
    if (!queue.isEmpty()) {
      settledAt = now + SETTLE_TICKS;
    }
    if (!around.settings().balance() || surveying || now < settledAt) {
      return;
    }
    Placer placer = placers.get();
    if (placer.nodes().isEmpty()) {
      return;
    }
    evenOutFollowers(placer);
    Map<Member, Double> weights = weigh(placer);
    double mean = weights.values().stream().mapToDouble(Double::doubleValue).average().orElse(0);
    boolean uneven = weights.values().stream().anyMatch(w -> w > HEAVY * mean || w < LIGHT * mean);
    secondsUneven = uneven ? secondsUneven + 1 : 0;
    if (secondsUneven >= SECONDS_UNEVEN) {
      secondsUneven = 0;
      List<Member> sources =
          weights.entrySet().stream()
              .filter(node -> node.getValue() > mean)
              .sorted(Map.Entry.<Member, Double>comparingByValue().reversed())
              .limit(MAX_SOURCES)
              .map(Map.Entry::getKey)
              .toList();
      surveying = true;
      surveys.ask(sources, () -> plan(sources, placers.get()));
    }
  }

  /**
   * A node that has been away follows nothing, so it takes a few from the one that follows most.
   */
  private void evenOutFollowers(Placer placer) {
    Member most =
        Collections.max(placer.nodes(), Comparator.comparingInt(node -> node.follows.size()));
    int shifts = 0;
    for (int id : most.follows.stream().limit(FOLLOWER_CANDIDATES).toList()) {
      Region region = regions.get(id);
      List<String> followers = new ArrayList<>(region.placement.followers());
      String zone = roster.get(region.placement.leader()).zone();
      Member next = placer.followerFor(region.placement, followers, zone);
      if (next != null
          && region.atRest()
          && most.follows.size() > UNEVEN_FOLLOWERS * next.follows.size() + 2
          && (!next.zone().equals(zone) || most.zone().equals(zone))
          && shifts++ < FOLLOWER_SHIFTS) {
        followers.set(followers.indexOf(most.id()), next.id());
        regions.place(region, region.placement.withFollowers(followers));
      }
    }
  }

  private Map<Member, Double> weigh(Placer placer) {
    long now = around.ticks().now();
    Map<Member, Double> weights = new LinkedHashMap<>();
    for (Member node : placer.nodes()) {
      if (node.leads.size() >= MIN_REGIONS_FOR_HEAT
          && 2 * node.storage.largestRegionBytes() > node.storage.bufferLimit()) {
        hotUntil.put(node, now + HEAT_TICKS);
      }
      boolean hot = hotUntil.getOrDefault(node, 0L) > now;
      weights.put(node, placer.weight(node) + (hot ? HEAT_SHARE_OF_MEAN * placer.mean() : 0));
    }
    return weights;
  }

  private void plan(List<Member> sources, Placer placer) {
    surveying = false;
    long now = around.ticks().now();
    Map<Member, List<Region>> movable = new LinkedHashMap<>();
    for (Member node : sources) {
      if (node.usable()) {
        movable.put(node, movableOn(node, now));
      }
    }
    List<Member> targets = placer.nodes().stream().filter(node -> node.avoidUntil <= now).toList();
    List<Step> steps = new BalancePlan(placer, weigh(placer), movable, targets).steps(MAX_STEPS);
    if (!steps.isEmpty()) {
      LOG.info("balancing load with {} moves", steps.size());
      queue.addAll(steps);
      settledAt = now + SETTLE_TICKS + Ticks.PER_SECOND;
    }
  }

  /** A region that holds half of a write buffer would only carry its trouble along. */
  private List<Region> movableOn(Member node, long now) {
    List<Region> movable = new ArrayList<>();
    for (int id : node.leads) {
      Region region = regions.get(id);
      if (region.atRest()
          && region.restUntil <= now
          && region.retryAt <= now
          && 2 * region.bufferBytes <= node.storage.bufferLimit()) {
        movable.add(region);
      }
    }
    return movable;
  }
}
