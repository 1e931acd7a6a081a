package io.skerry.controller.balance;

import io.skerry.base.cluster.Role;
import io.skerry.controller.cluster.Member;
import io.skerry.controller.cluster.Region;
import io.skerry.controller.cluster.RegionMap;
import io.skerry.controller.cluster.Roster;
import io.skerry.controller.cluster.Surveys;
import io.skerry.controller.placement.MoveQueue;
import io.skerry.controller.placement.MoveQueue.Step;
import io.skerry.controller.placement.MoveRation;
import io.skerry.controller.placement.Placer;
import io.skerry.controller.placement.Quarantine;
import io.skerry.controller.process.ControllerContext;
import io.skerry.controller.process.Ticks;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Evens out load and memory in rounds: watch the nodes' totals, ask only the heavy nodes about
 * their regions, plan, move a few at a time, and let the measurements settle. Only the nodes that
 * are uneven are mended, so an even cluster sees no move.
 */
public final class Balancer {
  private static final Logger LOG = LoggerFactory.getLogger(Balancer.class);

  private static final int SETTLE_TICKS = 2 * Ticks.PER_SECOND;
  private static final int MAX_SOURCES = 128;
  private static final int MAX_STEPS = 1024;

  /**
   * A round's moves are spread out, since a shuffled write waits for the slowest node, and a burst
   * of replays always makes one slow.
   */
  private static final int MIN_MOVES_PER_SECOND = 20;

  private static final int NODES_PER_MOVE_A_SECOND = 8;
  private static final int MAX_ROUND_SECONDS = 20;

  /** Followers shift, a few a second, once a node has this many times as many as another. */
  private static final double UNEVEN_FOLLOWERS = 1.25;

  private static final int FOLLOWER_SHIFTS = 8;
  private static final int FOLLOWER_CANDIDATES = 64;

  /** A node counts as heavier, for this long, once one region holds a third of its write buffer. */
  private static final int HEAT_TICKS = 300 * Ticks.PER_SECOND;

  private static final double HEAT_SHARE_OF_MEAN = 0.5;
  private static final int MIN_REGIONS_FOR_HEAT = 8;

  /** While most gateways' writes wait this long, loads mislead and each replay adds to the wait. */
  private static final long LATE_WRITE_MICROS = 2_000_000;

  private static final int LATE_MEMORY_TICKS = 5 * Ticks.PER_SECOND;

  /** What lasts longer may be for want of balance, as when nodes were added to end it. */
  private static final int LONGEST_PAUSE_TICKS = 60 * Ticks.PER_SECOND;

  private final ControllerContext around;
  private final Roster roster;
  private final RegionMap regions;

  private final Surveys surveys;
  private final MoveQueue queue;
  private final MoveRation ration;
  private final Imbalance imbalance = new Imbalance();
  private final Stragglers stragglers;
  private final Map<Member, Long> hotUntil = new HashMap<>();

  private long settledAt;
  private long lookedAt = -SETTLE_TICKS;
  private long lateSince;
  private long lateUntil;
  private boolean surveying;

  public Balancer(
      ControllerContext around,
      Roster roster,
      RegionMap regions,
      MoveQueue queue,
      Surveys surveys) {
    this.around = around;
    this.roster = roster;
    this.regions = regions;
    this.queue = queue;
    ration = queue.ration();
    this.surveys = surveys;
    stragglers = new Stragglers(around);
  }

  public void everySecond(Supplier<Placer> placers) {
    long now = around.ticks().now();
    // It is not called during the first placement, a failover or a drain, which move regions too.
    if (!queue.isEmpty() || now - lookedAt > Ticks.PER_SECOND) {
      settledAt = now + SETTLE_TICKS;
    }
    lookedAt = now;
    if (!around.settings().balance()) {
      return;
    }
    boolean paused = pausesForWrites(now);
    // With a placer of its own, since a share that changes changes the mean.
    stragglers.review(new Placer(roster, around, regions.all().size()), paused);
    Placer placer = placers.get();
    if (placer.nodes().isEmpty()) {
      return;
    }
    Map<Member, Double> weights = weigh(placer);
    double mean = BalancePlan.mean(placer, weights);
    imbalance.observe(weights, mean);
    List<Member> cut = surveying ? List.of() : stragglers.takeCut();
    if (paused || !cut.isEmpty()) {
      queue.keepOnlyRelief();
    }
    if (!cut.isEmpty()) {
      survey(cut, () -> relieve(cut, placers.get()));
    }
    if (paused || surveying || now < settledAt) {
      return;
    }
    evenOutFollowers(placer);
    List<Member> uneven =
        Stream.concat(
                imbalance.uneven(placer.nodes(), this::isHot).stream(),
                stragglers.takeGrown().stream())
            .distinct()
            .toList();
    List<Member> crowded = new MemoryPlan(placer.nodes()).crowded();
    if (uneven.stream().anyMatch(node -> movesAllowed() > 0 || imbalance.urgent(node))
        || (movesAllowed() > 0 && !crowded.isEmpty())) {
      List<Member> sources =
          Stream.concat(
                  sources(weights, mean, uneven).stream(), crowded.stream().limit(MAX_SOURCES))
              .distinct()
              .toList();
      survey(sources, () -> balance(uneven, sources, placers.get()));
    }
  }

  private boolean pausesForWrites(long now) {
    if (roster.writesWaitOver(LATE_WRITE_MICROS)) {
      lateSince = now < lateUntil ? lateSince : now;
      lateUntil = now + LATE_MEMORY_TICKS;
    }
    return now < Math.min(lateUntil, lateSince + LONGEST_PAUSE_TICKS);
  }

  private void survey(List<Member> sources, Runnable plan) {
    surveying = true;
    surveys.ask(
        sources,
        () -> {
          surveying = false;
          plan.run();
        });
  }

  /** Beyond the urgent ones. Overload skews the loads, and each replay would add to it. */
  private int movesAllowed() {
    return roster.saturated().isEmpty() && !around.liveness().shortOfCpu() ? ration.available() : 0;
  }

  /** The nodes that may have to give, heaviest first. Any can help to fill a light node. */
  private static List<Member> sources(
      Map<Member, Double> weights, double mean, List<Member> uneven) {
    ToDoubleFunction<Member> excess = node -> weights.getOrDefault(node, mean) - mean;
    boolean anyLight = uneven.stream().anyMatch(node -> excess.applyAsDouble(node) < 0);
    return (anyLight ? weights.keySet() : uneven)
        .stream()
            .filter(node -> excess.applyAsDouble(node) > 0)
            .sorted(Comparator.comparingDouble(excess).reversed())
            .limit(MAX_SOURCES)
            .toList();
  }

  private void relieve(List<Member> cut, Placer placer) {
    BalancePlan plan = new BalancePlan(placer, weigh(placer), movable(cut), targets(placer));
    plan.mend(cut, MAX_STEPS);
    begin(plan.steps());
  }

  private void balance(List<Member> uneven, List<Member> sources, Placer placer) {
    BalancePlan plan = new BalancePlan(placer, weigh(placer), movable(sources), targets(placer));
    plan.mend(uneven.stream().filter(imbalance::urgent).toList(), MAX_STEPS);
    plan.mend(uneven, Math.min(MAX_STEPS, movesAllowed()));
    plan.mendMemory(Math.min(MAX_STEPS, movesAllowed()));
    begin(plan.steps());
  }

  private void begin(List<Step> steps) {
    settledAt = around.ticks().now() + SETTLE_TICKS + Ticks.PER_SECOND;
    if (!steps.isEmpty()) {
      LOG.info("planning {} moves to even out load", steps.size());
      int bySize = roster.withRole(Role.STORAGE).size() / NODES_PER_MOVE_A_SECOND;
      int byPlan = steps.size() / MAX_ROUND_SECONDS;
      queue.addAll(steps, Math.max(MIN_MOVES_PER_SECOND, Math.max(bySize, byPlan)));
      ration.spend(steps.size());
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
          && 3 * node.storage.largestRegionBytes() > node.storage.bufferLimit()) {
        hotUntil.put(node, now + HEAT_TICKS);
      }
      weights.put(
          node, placer.weight(node) + (isHot(node) ? HEAT_SHARE_OF_MEAN * placer.mean() : 0));
    }
    return weights;
  }

  private boolean isHot(Member node) {
    return hotUntil.getOrDefault(node, 0L) > around.ticks().now();
  }

  /** A node that waits for the store takes fewer writes, and so looks lighter than it is. */
  private List<Member> targets(Placer placer) {
    return placer.nodes().stream()
        .filter(node -> node.avoidUntil <= around.ticks().now())
        .filter(node -> !node.storage.storeTroubled())
        .toList();
  }

  private Map<Member, List<Region>> movable(List<Member> sources) {
    Map<Member, List<Region>> movable = new LinkedHashMap<>();
    for (Member node : sources) {
      if (node.usable()) {
        movable.put(node, movableOn(node, around.ticks().now()));
      }
    }
    return movable;
  }

  /** A region that holds a third of a write buffer would only carry its trouble along. */
  private List<Region> movableOn(Member node, long now) {
    List<Region> movable = new ArrayList<>();
    for (int id : node.leads) {
      Region region = regions.get(id);
      if (region.atRest()
          && !region.held
          && !Quarantine.onTrial(region)
          && region.restUntil <= now
          && region.retryAt <= now
          && !region.fillsBufferOf(node)) {
        movable.add(region);
      }
    }
    return movable;
  }
}
