package io.skerry.controller.placement;

import io.skerry.base.Invariant;
import io.skerry.base.env.Loop;
import io.skerry.base.env.Metrics;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminReply.MoveView;
import io.skerry.control.wire.RegionReport;
import io.skerry.control.wire.RegionReport.Phase;
import io.skerry.controller.cluster.Member;
import io.skerry.controller.cluster.Refusals;
import io.skerry.controller.cluster.Region;
import io.skerry.controller.cluster.RegionMap;
import io.skerry.controller.cluster.Roster;
import io.skerry.controller.process.ControllerContext;
import io.skerry.controller.process.Ticks;
import io.skerry.controller.state.Change.Move;
import io.skerry.controller.state.Change.Placement;
import io.skerry.controller.state.Change.Reason;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Changes of leader, from the recorded plan to its end. The handover itself runs between storage
 * nodes and the log; the controller only watches the target's reports, so any controller can.
 */
public final class Moves {
  private static final Logger LOG = LoggerFactory.getLogger(Moves.class);
  private static final int TIMEOUT_SECONDS = 60;
  private static final int AVOID_TICKS = 5 * Ticks.PER_SECOND;
  private static final int HISTORY = 200;

  /**
   * How a failover from a slow node is shown. {@link Reason} is stored, so it has no such value.
   */
  private static final String SLOW = "slow";

  private record Running(
      Member from,
      Member to,
      Reason reason,
      String label,
      long startedAtTick,
      long startedAtMillis,
      long startedAtNanos,
      List<Consumer<AdminReply>> waiters) {}

  private final ControllerContext around;
  private final Roster roster;
  private final RegionMap regions;
  private final Map<Region, Running> running = new LinkedHashMap<>();
  private final Deque<MoveView> history = new ArrayDeque<>();
  private final Metrics.Durations pauses;
  private final MoveRation ration;
  private final ReturnPace returns = new ReturnPace();

  public Moves(ControllerContext around, Roster roster, RegionMap regions) {
    this.around = around;
    this.roster = roster;
    this.regions = regions;
    ration = new MoveRation(around.ticks());
    pauses =
        around
            .metrics()
            .durations("skerry_controller_move_pause_seconds", "The write pause of finished moves");
    for (String label :
        Stream.concat(Stream.of(Reason.values()).map(Reason::label), Stream.of(SLOW)).toList()) {
      counter(label, "done").add(0);
      counter(label, "aborted").add(0);
    }
    for (Region region : regions.all()) {
      region.placement.move().ifPresent(m -> track(region, roster.get(m.target()), m.reason()));
    }
  }

  public int count() {
    return running.size();
  }

  ReturnPace returns() {
    return returns;
  }

  public MoveRation ration() {
    return ration;
  }

  /** Starts to move a region that is {@link Region#atRest}. */
  public void start(Region region, Member target, Reason reason, long callId) {
    advance(region);
    if (reason == Reason.OPERATOR) {
      ration.onOperatorMove();
    }
    region.rateAtMove = reason == Reason.BALANCE ? Math.max(0, region.bytesPerSecond) : 0;
    region.readsAtMove = reason == Reason.BALANCE ? region.readsPerSecond : 0;
    region.memoryAtMove = region.memoryBytes;
    track(region, target, reason);
    regions.place(
        region, region.placement.withMove(new Move(target.id(), region.epoch + 1, reason, callId)));
  }

  /** Gives a region to a node that claims it first and replays it afterwards. */
  void failOver(Region region, Member target, Reason reason) {
    LOG.info(
        "region {} epoch {}: failing over from {} to {}",
        region.id,
        region.epoch,
        region.placement.leader(),
        target.id());
    abortAny(region);
    track(region, target, reason);
    regions.place(region, takenOver(region, target));
  }

  /**
   * The old leader becomes a follower, until the {@link RegionKeeper} sees the region served.
   * Should the store be away, it may be the only node that can read the region, once it wakes or
   * restarts.
   */
  private Placement takenOver(Region region, Member target) {
    Placement next = region.placement.ledBy(target.id());
    Member former = roster.get(region.placement.leader());
    boolean neverOpened =
        former.reports(region.id, Phase.OPENING) || former.reports(region.id, Phase.CATCHING_UP);
    return region.held || neverOpened || former.equals(target) ? next : followedBy(next, former);
  }

  private static Placement followedBy(Placement placement, Member node) {
    return placement.withFollowers(
        Stream.concat(placement.followers().stream(), Stream.of(node.id())).toList());
  }

  /** Calls off a failover, and leaves the region with the node that still leads it. */
  void leaveWith(Region region, Member holder) {
    abortAny(region);
    regions.place(region, region.placement.ledBy(holder.id()));
  }

  private void abortAny(Region region) {
    Running earlier = running.get(region);
    if (earlier != null) {
      Member to = earlier.to;
      end(region, earlier, 0, whyPassedOver(to, region));
    }
  }

  private static String whyPassedOver(Member target, Region region) {
    RegionReport report = target.report(region.id);
    if (target.down()) {
      return target.id() + " went down as well";
    }
    return report != null && report.awaitsStore()
        ? target.id() + " cannot load the manifest"
        : target.ailment();
  }

  /** Ends the move of a region that has been retired. */
  public void cancel(Region region) {
    Running move = running.get(region);
    if (move != null) {
      end(region, move, 0, "it has been split");
    }
  }

  /** Calls back when the region's move has ended. */
  public void await(Region region, Consumer<AdminReply> waiter) {
    Objects.requireNonNull(running.get(region)).waiters.add(waiter);
  }

  /** Takes the next step, if any, for a region with no uncommitted placement. */
  public void advance(Region region) {
    Running move = running.get(region);
    if (move == null) {
      return;
    }
    Placement placement = region.placement;
    RegionReport report = move.to.report(region.id);
    boolean arrived = move.to.equals(region.holder) && region.served();
    long pauseMicros = report == null ? 0 : report.pauseMicros();
    if (placement.move().isEmpty()) {
      if (arrived) {
        end(region, move, pauseMicros, "");
      } else if (move.to.down()) {
        abortAny(region);
      }
    } else if (arrived) {
      Placement next = placement.ledBy(move.to.id());
      if (next.followers().size() < placement.followers().size()
          && (move.from.usable() || roster.storeSeemsAway())) {
        next = followedBy(next, move.from);
      }
      conclude(region, move, next, pauseMicros, "");
    } else {
      String cause = causeToAbort(region, move, placement.move().get(), report);
      if (!cause.isEmpty()) {
        move.to.avoidUntil = around.ticks().now() + AVOID_TICKS;
        region.retryAt = around.ticks().now() + Ticks.PER_SECOND;
        conclude(region, move, placement.ledBy(placement.leader()), 0, cause);
      } else if ((move.from.down() || move.from.relieved()) && move.to.up()) {
        regions.place(region, takenOver(region, move.to));
      }
    }
  }

  /** Has overdue moves looked at. */
  public void tick() {
    for (Map.Entry<Region, Running> oldest : running.entrySet()) {
      if (!overdue(oldest.getValue())) {
        break;
      }
      regions.touch(oldest.getKey());
    }
  }

  public List<MoveView> views() {
    List<MoveView> views = new ArrayList<>();
    running.forEach((region, move) -> views.add(view(region, move, phase(region), 0, "")));
    Collections.reverse(views);
    views.addAll(history);
    return views;
  }

  private String causeToAbort(
      Region region, Running move, Move plan, @Nullable RegionReport report) {
    String target = move.to.id();
    if (move.to.down()) {
      return target + " went down";
    } else if (!move.to.ailment().isEmpty()
        && !move.to.equals(region.holder)
        && !(move.reason == Reason.DRAIN && canLeadWithoutStore(move.to, region))) {
      return move.to.ailment();
    } else if (report != null
        && report.phase() == Phase.DECLINED
        && report.epoch() == plan.epoch()) {
      return target + " declined: " + report.cause();
    } else if (region.epoch > plan.epoch()
        || (report != null && report.phase() == Phase.DEPOSED && report.epoch() >= plan.epoch())) {
      return "epoch " + region.epoch + " was claimed before " + target + " could lead";
    }
    return overdue(move) ? target + " did not take over within " + TIMEOUT_SECONDS + " s" : "";
  }

  /** Whether the node is one of the region's followers, and has no fault but the store's. */
  static boolean canLeadWithoutStore(Member node, Region region) {
    return region.placement.followers().contains(node.id())
        && node.up()
        && !node.evacuating()
        && !node.relieved();
  }

  private boolean overdue(Running move) {
    return around.ticks().since(move.startedAtTick) > (long) TIMEOUT_SECONDS * Ticks.PER_SECOND;
  }

  private void track(Region region, Member target, Reason reason) {
    Member from = roster.get(region.placement.leader());
    if (reason == Reason.DRAIN && !from.record.drained()) {
      regions.keepHome(region, from);
    } else if (reason == Reason.OPERATOR || reason == Reason.BALANCE) {
      regions.forgetHome(region);
    } else if (reason == Reason.RETURN) {
      returns.onBegun();
    }
    String label = reason == Reason.SICK && !from.health.relieved() ? SLOW : reason.label();
    Loop loop = around.loop();
    long tick = around.ticks().now();
    running.put(
        region,
        new Running(
            from,
            target,
            reason,
            label,
            tick,
            loop.wallMillis(),
            loop.nowNanos(),
            new ArrayList<>()));
  }

  /** Ends a move, and answers once the outcome is durable, when the next move can begin. */
  private void conclude(
      Region region, Running move, Placement outcome, long pauseMicros, String cause) {
    List<Consumer<AdminReply>> waiters = List.copyOf(move.waiters);
    move.waiters.clear();
    AdminReply reply = end(region, move, pauseMicros, cause);
    regions.place(region, outcome, () -> waiters.forEach(waiter -> waiter.accept(reply)));
  }

  /** Adds a move or a split that has ended to those that are listed. */
  public void remember(MoveView view) {
    history.addFirst(view);
    if (history.size() > HISTORY) {
      history.removeLast();
    }
  }

  private AdminReply end(Region region, Running move, long pauseMicros, String cause) {
    Running ended = running.remove(region);
    Invariant.check(move.equals(ended), "only the move under way ends, and only once");
    if (move.reason == Reason.RETURN) {
      returns.onEnded(cause.isEmpty(), pauseMicros);
    }
    String outcome = cause.isEmpty() ? "done" : "aborted";
    MoveView view = view(region, move, outcome, pauseMicros, cause);
    remember(view);
    counter(move.label, outcome).increment();
    LOG.info(
        "region {} epoch {}: move from {} to {} ({}) {} after {} ms {}",
        region.id,
        region.epoch,
        view.from(),
        view.to(),
        view.reason(),
        outcome,
        view.durationMillis(),
        cause);
    AdminReply reply;
    if (cause.isEmpty()) {
      region.restUntil = around.ticks().now() + Ticks.of(around.settings().moveCooldown());
      if (move.reason != Reason.FAILOVER) {
        pauses.recordNanos(pauseMicros * 1000);
      }
      if (move.to.equals(region.home)) {
        regions.forgetHome(region);
      }
      reply = new AdminReply.Moved(region.epoch, pauseMicros, move.to.id());
    } else {
      reply = Refusals.conflict("the move of region " + region.id + " was aborted: " + cause);
    }
    move.waiters.forEach(waiter -> waiter.accept(reply));
    return reply;
  }

  private Metrics.Counter counter(String reason, String outcome) {
    return around
        .metrics()
        .counter(
            "skerry_controller_moves_total",
            "Changes of a region's leader",
            "reason",
            reason,
            "outcome",
            outcome);
  }

  private static String phase(Region region) {
    if (region.uncommitted > 0) {
      return "recording";
    }
    return region.moving() && region.epoch < region.placement.move().orElseThrow().epoch()
        ? "catching_up"
        : "taking_over";
  }

  private MoveView view(Region region, Running move, String phase, long pauseMicros, String cause) {
    return new MoveView(
        region.id,
        move.from.id(),
        move.to.id(),
        move.label,
        phase,
        move.startedAtMillis,
        (around.loop().nowNanos() - move.startedAtNanos) / 1_000_000,
        pauseMicros,
        cause);
  }
}
