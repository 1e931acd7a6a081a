package io.skerry.controller;

import io.skerry.base.cluster.Role;
import io.skerry.controller.BalancePlan.Step;
import io.skerry.controller.state.Change.Reason;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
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
  private static final int MAX_MOVES_PER_NODE = 2;
  private static final int MAX_MOVES = 64;

  /** For this long after the first placement, late nodes get their share even with balance off. */
  private static final int FOUNDING_TICKS = 120 * Ticks.PER_SECOND;

  /** A node counts as heavier, for this long, once one region holds half of its write buffer. */
  private static final int HEAT_TICKS = 300 * Ticks.PER_SECOND;

  private static final double HEAT_SHARE_OF_MEAN = 0.5;
  private static final int MIN_REGIONS_FOR_HEAT = 8;

  private final Surroundings around;
  private final Roster roster;
  private final RegionMap regions;
  private final Moves moves;
  private final Surveys surveys;
  private final List<Step> queue = new ArrayList<>();
  private final Map<Member, Long> hotUntil = new HashMap<>();
  private long foundingUntil;
  private int foundingNodes;
  private long settledAt;
  private int secondsUneven;
  private boolean surveying;

  Balancer(Surroundings around, Roster roster, RegionMap regions, Moves moves, Surveys surveys) {
    this.around = around;
    this.roster = roster;
    this.regions = regions;
    this.moves = moves;
    this.surveys = surveys;
  }

  void onFirstPlacement() {
    foundingUntil = around.ticks().now() + FOUNDING_TICKS;
    foundingNodes = roster.usable(Role.STORAGE).size();
  }

  /** Gives late founders an even share by count, at once. */
  void welcomeFounders(Supplier<Placer> placer) {
    if (around.ticks().now() >= foundingUntil
        || roster.withRole(Role.STORAGE).size() == foundingNodes
        || !queue.isEmpty()
        || moves.count() > 0) {
      return;
    }
    List<Member> nodes = placer.get().nodes();
    if (nodes.stream().anyMatch(node -> node.bytesPerSecond > 0) && around.settings().balance()) {
      foundingUntil = 0;
    } else if (nodes.stream().allMatch(this::allAtRest)) {
      evenOutCounts(nodes);
      if (queue.isEmpty()
          && roster.withRole(Role.STORAGE).stream()
              .allMatch(n -> n.usable() || !n.up() || n.evacuating())) {
        foundingNodes = roster.withRole(Role.STORAGE).size();
      }
    }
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

  /** Starts as many planned moves as the limits allow. */
  void pump() {
    for (Iterator<Step> steps = queue.iterator(); steps.hasNext() && moves.count() < MAX_MOVES; ) {
      Step step = steps.next();
      if (!step.region().atRest()
          || !step.from().equals(step.region().holder)
          || !step.to().usable()
          || step.to().avoidUntil > around.ticks().now()) {
        steps.remove();
      } else if (step.from().movesOut < MAX_MOVES_PER_NODE
          && step.to().movesIn < MAX_MOVES_PER_NODE) {
        steps.remove();
        moves.start(step.region(), step.to(), Reason.BALANCE, 0);
        settledAt = around.ticks().now() + SETTLE_TICKS;
      }
    }
  }

  private boolean allAtRest(Member node) {
    return node.leads.stream().allMatch(id -> regions.get(id).atRest());
  }

  private void evenOutCounts(List<Member> nodes) {
    if (nodes.isEmpty()) {
      return;
    }
    List<Member> fullestFirst = new ArrayList<>(nodes);
    fullestFirst.sort(Comparator.comparingInt(node -> -node.leads.size()));
    int total = nodes.stream().mapToInt(node -> node.leads.size()).sum();
    Deque<Region> spare = new ArrayDeque<>();
    for (int rank = 0; rank < nodes.size(); rank++) {
      Member node = fullestFirst.get(rank);
      int share = total / nodes.size() + (rank < total % nodes.size() ? 1 : 0);
      node.leads.stream().skip(share).map(regions::get).forEach(spare::add);
      for (int held = node.leads.size(); held < share && !spare.isEmpty(); held++) {
        Region region = spare.remove();
        queue.add(new Step(region, roster.get(region.placement.leader()), node));
      }
    }
  }

  /** A node that has been away follows nothing, so it takes a few from the most followed. */
  private void evenOutFollowers(Placer placer) {
    if (placer.nodes().isEmpty()) {
      return;
    }
    Comparator<Member> byFollows = Comparator.comparingInt(node -> node.follows.size());
    Member most = Collections.max(placer.nodes(), byFollows);
    int started = 0;
    for (int id : List.copyOf(most.follows)) {
      Region region = regions.get(id);
      List<String> followers = new ArrayList<>(region.placement.followers());
      String zone = roster.get(region.placement.leader()).zone();
      Member next = placer.followerFor(region.placement, followers, zone);
      if (next == null || most.follows.size() <= 1.25 * next.follows.size() + 2) {
        if (++started >= MAX_MOVES) {
          return;
        }
      } else if (region.atRest() && (!next.zone().equals(zone) || most.zone().equals(zone))) {
        followers.set(followers.indexOf(most.id()), next.id());
        regions.place(region, region.placement.withFollowers(followers));
        started += MAX_MOVES / 8;
        if (started >= MAX_MOVES) {
          return;
        }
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
    queue.addAll(new BalancePlan(placer, weigh(placer), movable, targets).steps(MAX_STEPS));
    if (!queue.isEmpty()) {
      LOG.info("balancing load with {} moves", queue.size());
      pump();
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
