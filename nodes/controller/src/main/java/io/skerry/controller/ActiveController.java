package io.skerry.controller;

import io.skerry.base.cluster.RegionLayout;
import io.skerry.base.cluster.Role;
import io.skerry.base.env.Address;
import io.skerry.base.env.Metrics;
import io.skerry.control.admin.AdminRequest;
import io.skerry.control.timing.TimingMessage;
import io.skerry.control.wire.ControlMessage;
import io.skerry.control.wire.ControlMessage.Heartbeat;
import io.skerry.control.wire.Feed;
import io.skerry.control.wire.NodeStatus;
import io.skerry.control.wire.RollCallMessage;
import io.skerry.control.wire.TopicStatus;
import io.skerry.controller.admin.Admin;
import io.skerry.controller.admin.Views;
import io.skerry.controller.balance.Balancer;
import io.skerry.controller.cluster.Dispatcher;
import io.skerry.controller.cluster.Identities;
import io.skerry.controller.cluster.Member;
import io.skerry.controller.cluster.Region;
import io.skerry.controller.cluster.RegionMap;
import io.skerry.controller.cluster.Roster;
import io.skerry.controller.cluster.Surveys;
import io.skerry.controller.cluster.Topics;
import io.skerry.controller.health.BusyGateways;
import io.skerry.controller.health.LogLinks;
import io.skerry.controller.health.RollCall;
import io.skerry.controller.health.SlowNodes;
import io.skerry.controller.health.StoreChecks;
import io.skerry.controller.health.WaitBoard;
import io.skerry.controller.placement.Drainer;
import io.skerry.controller.placement.Founding;
import io.skerry.controller.placement.MoveQueue;
import io.skerry.controller.placement.Moves;
import io.skerry.controller.placement.Placer;
import io.skerry.controller.placement.Quarantine;
import io.skerry.controller.placement.RegionKeeper;
import io.skerry.controller.process.ControllerContext;
import io.skerry.controller.process.Ticks;
import io.skerry.controller.settings.DeleteKeeper;
import io.skerry.controller.settings.RetentionKeeper;
import io.skerry.controller.settings.ServingKeeper;
import io.skerry.controller.settings.SettingsKeeper;
import io.skerry.controller.splits.SplitPolicy;
import io.skerry.controller.splits.Splitter;
import io.skerry.controller.state.ControlState;
import io.skerry.controller.state.StateWriter;
import io.skerry.controller.topics.TopicKeeper;
import io.skerry.logclient.Log;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The controller while it holds the control region's epoch. It hands each message to the part that
 * deals with it, and at the end of the turn lets the parts act on what has changed.
 */
final class ActiveController implements ControllerNode.Duty {
  /**
   * After this long without a commit, or without any answer from the log, standbys get no answers,
   * so one that can commit steps in.
   */
  private static final int STUCK_TICKS = 3 * Ticks.PER_SECOND;

  /** More would keep it from answering heartbeats, and a standby would take over. */
  private static final int REGIONS_PER_TURN = 2_000;

  private final ControllerContext around;
  private final StateWriter writer;
  private final EpochCheck epochCheck;
  private final Roster roster;
  private final RollCall rollCall;
  private final BusyGateways busyGateways;
  private final LogLinks logLinks;
  private final Dispatcher dispatcher;
  private final RegionMap regions;
  private final Moves moves;
  private final RegionKeeper regionKeeper;
  private final StoreChecks storeChecks;
  private final SlowNodes slowNodes;
  private final Quarantine quarantine;
  private final Drainer drainer;
  private final Surveys surveys;
  private final MoveQueue moveQueue;
  private final Founding founding;
  private final Balancer balancer;
  private final TopicKeeper topicKeeper;
  private final Identities identities;
  private final Views views;
  private final SettingsKeeper settings;
  private final ServingKeeper serving;
  private final RetentionKeeper retention;
  private final DeleteKeeper deletes;
  private final Splitter splitter;
  private final SplitPolicy splitPolicy;
  private final Admin admin;
  private final Metrics.Counter messages;
  private final Metrics.Counter regionVisits;
  private @Nullable Placer placer;
  private long oldestUncommitted;
  private long lastCommitAt;
  private boolean actScheduled;
  private boolean stopped;

  ActiveController(
      ControllerContext around,
      ControlState state,
      Log.ClaimResult.Won claim,
      LongConsumer onEpochSeen) {
    this.around = around;
    epochCheck = new EpochCheck(around, onEpochSeen);
    Feed routes = new Feed();
    writer = new StateWriter(around.context(), state, claim, around.settings().snapshotEvery());
    roster = new Roster(around, state, writer, routes, this::onChange);
    dispatcher = new Dispatcher(around, roster, routes);
    regions =
        new RegionMap(
            RegionLayout.of(around.cluster(), around.link().settings()),
            state,
            roster,
            writer,
            dispatcher,
            this::actSoon);
    moves = new Moves(around, roster, regions);
    settings = new SettingsKeeper(around, roster);
    serving = new ServingKeeper(around, roster, settings);
    regionKeeper = new RegionKeeper(around, roster, regions, moves, serving::followers);
    storeChecks = new StoreChecks(around, roster, this::isBusy, this::onChange);
    WaitBoard waits = new WaitBoard(around.loop());
    slowNodes = new SlowNodes(around, roster, waits, this::isBusy, this::onChange);
    rollCall = new RollCall(around, roster, slowNodes);
    busyGateways = new BusyGateways(around, roster);
    logLinks = new LogLinks(around, roster, slowNodes);
    quarantine = new Quarantine(around, roster, regions, moves);
    drainer = new Drainer(around.ticks(), roster, regions, moves);
    surveys = new Surveys(around, regions);
    moveQueue = new MoveQueue(around.ticks(), moves);
    founding = new Founding(around, roster, regions, moveQueue);
    balancer = new Balancer(around, roster, regions, moveQueue, surveys);
    topicKeeper = new TopicKeeper(around, roster);
    identities = new Identities(around.context(), writer, around.log(), roster);
    views = new Views(around, roster, regions, waits);
    deletes = new DeleteKeeper(around, roster, regions, settings, serving);
    retention = new RetentionKeeper(around, roster, settings, deletes);
    splitter =
        new Splitter(around, roster, regions, settings, surveys, views::topics, moves::remember);
    splitPolicy = new SplitPolicy(around, roster, regions, surveys, splitter);
    admin =
        new Admin(
            around, roster, regions, moves, surveys, views, settings, retention, splitter, deletes);
    Metrics metrics = around.metrics();
    messages = metrics.counter("skerry_controller_messages_total", "Messages taken while active");
    regionVisits =
        metrics.counter("skerry_controller_region_visits_total", "Times a region was looked at");
    lastCommitAt = around.ticks().now();
    // Failover waits for every node that is not down, and some fell with the last controller.
    roster.review();
    views.publishMetrics(views.topics(), false);
  }

  long epoch() {
    return writer.epoch();
  }

  StateWriter writer() {
    return writer;
  }

  /** Whether another controller has claimed the settings, so that this one must stand by. */
  boolean superseded() {
    return settings.superseded();
  }

  void onRollCall(Address from, RollCallMessage message) {
    rollCall.onMessage(from, message);
    logLinks.onMessage(from, message);
  }

  void onTiming(Address from, TimingMessage message) {
    messages.increment();
    slowNodes.onMessage(from, message);
    if (message instanceof TimingMessage.Findings && topicKeeper.anySlowLeader()) {
      topicKeeper.deposeSlowLeaders(views.topics());
    }
  }

  void onMessage(Address from, ControlMessage.ToController message) {
    messages.increment();
    switch (message) {
      case Heartbeat heartbeat -> onHeartbeat(heartbeat);
      case ControlMessage.Reports reports -> onReports(reports);
      case ControlMessage.DeleteProgress progress -> deletes.onProgress(progress);
      case ControlMessage.Wiped answer -> deletes.onWiped(answer);
      case ControlMessage.LateSwept answer -> deletes.onLateSwept(answer);
      case ControlMessage.Call call -> {
        if (call.request() instanceof AdminRequest.FlushAll) {
          // After splits, topic 0 may hold nothing else whose flush would expose a rollback.
          writer.snapshot();
        }
        admin.onCall(from, call);
      }

      case ControlMessage.Confirmed answer -> admin.onConfirmed(answer);
      case ControlMessage.StoreProbed probed -> storeChecks.onProbed(probed);
      case ControlMessage.Loads loads -> {
        Member node = roster.find(loads.node());
        if (node != null) {
          surveys.onLoads(node, loads.regions());
        }
      }
    }
  }

  @Override
  public void tick() {
    Ticks ticks = around.ticks();
    if (writer.oldestUncommitted() == 0 || writer.oldestUncommitted() != oldestUncommitted) {
      oldestUncommitted = writer.oldestUncommitted();
      lastCommitAt = ticks.now();
    }
    placer = null;
    roster.review();
    epochCheck.tick(
        roster.withRole(Role.LOG).stream().anyMatch(node -> node.down() && !node.forgotten));
    regionKeeper.tick();
    founding.tick();
    moves.tick();
    surveys.finishRounds();
    settings.tick();
    serving.tick();
    retention.tick();
    deletes.tick();
    splitter.tick(founding.placed());
    admin.tick();
    if (ticks.every(Ticks.PER_SECOND)) {
      if (founding.placed()
          && !regionKeeper.gathering()
          && !regionKeeper.recovery().underWay()
          && !drainer.working()) {
        balancer.everySecond(this::placer);
        splitPolicy.everySecond();
      }
      regionKeeper.spreadFollowers(this::placer);
      Topics topics = views.topics();
      views.publishMetrics(topics, true);
      views.announceOutage(topics);
      topicKeeper.review(topics);
      settings.chooseWitnesses(topics);
      roster.reviewLogContact(topics.allLed());
      rollCall.everySecond();
      busyGateways.everySecond();
      logLinks.everySecond(topics);
      storeChecks.everySecond();
      slowNodes.everySecond(topics);
      quarantine.everySecond();
    }
    act();
  }

  @Override
  public void onDisconnect(Address peer) {
    for (Member node : roster.all()) {
      if (node.up() && node.address().equals(peer)) {
        roster.review(node);
      }
    }
  }

  @Override
  public void stop() {
    stopped = true;
    epochCheck.stop();
    writer.close();
    settings.stop();
    retention.stop();
    deletes.stop();
    splitter.stop();
    admin.stop();
    views.publishMetrics(views.topics(), false);
  }

  private void onHeartbeat(Heartbeat heartbeat) {
    settings.onHeartbeat(heartbeat);
    retention.onHeartbeat(heartbeat);
    Member node = roster.onHeartbeat(heartbeat);
    Member.Incarnation process = node == null ? null : node.process;
    if (node == null || process == null) {
      return;
    }
    switch (heartbeat.status()) {
      case NodeStatus.Storage storage -> node.onStatus(storage);
      case NodeStatus.Topics(
              List<TopicStatus> replicas,
              long bytesPerSecond,
              boolean lowOnDisk,
              List<String> logsAside,
              boolean saturated,
              boolean storeless,
              int loopPercent,
              long secondsLeft) -> {
        process.replicas = replicas;
        node.journalBytesPerSecond = bytesPerSecond;
        node.loopPercent = loopPercent;
        node.logSecondsLeft = secondsLeft;
        if (lowOnDisk && !node.lowOnDisk) {
          node.lowOnDiskSince = around.ticks().now();
        }
        node.lowOnDisk = lowOnDisk;
        node.logsAside = logsAside;
        node.storeless = storeless;
        node.saturation.onStatus(saturated, around.ticks().now());
      }
      case NodeStatus.Gateway(boolean needsIdentity, long resumed, long writeWaitMicros) -> {
        node.writeWaitMicros = writeWaitMicros;
        if (needsIdentity) {
          identities.give(node, process, resumed, () -> acknowledge(node, process));
        }
      }
      case NodeStatus.None _ -> {}
    }
    process.orders.forgetBlanksThrough(process.cursor.received());
    process.cursor.beat();
    if (process.cursor.hasNext() && (process.reported() || node.role() == Role.GATEWAY)) {
      dispatcher.sendSoon(node);
      actSoon();
    }
    boolean due =
        node.role() == Role.CONTROLLER
            ? Math.max(around.ticks().since(lastCommitAt), epochCheck.ticksUnanswered())
                < STUCK_TICKS
            : !(heartbeat.status() instanceof NodeStatus.None)
                || process.leaving
                || process.acknowledgedVersion != process.reportsVersion;
    if (due) {
      acknowledge(node, process);
    }
    if (heartbeat.gatewayQuestion() != 0) {
      identities.newest(
          newest ->
              acknowledge(
                  node,
                  process,
                  Optional.of(
                      new ControlMessage.NewestGateways(heartbeat.gatewayQuestion(), newest))));
    }
  }

  private void acknowledge(Member node, Member.Incarnation process) {
    acknowledge(node, process, Optional.empty());
  }

  private void acknowledge(
      Member node,
      Member.Incarnation process,
      Optional<ControlMessage.NewestGateways> newestGateways) {
    process.acknowledgedVersion = process.reportsVersion;
    List<Address> controllers =
        roster.withRole(Role.CONTROLLER).stream().filter(Member::up).map(Member::address).toList();
    boolean released = process.leaving && drainer.released(node);
    around
        .link()
        .send(
            node.address(),
            new ControlMessage.Ack(
                process.session,
                process.reportsVersion,
                released,
                controllers,
                process.identity,
                settings.witnesses(),
                around.storeAccess().fails() && missesAStandby(),
                true,
                newestGateways,
                process.leaving && !released ? drainer.whyKept(node) : ""));
  }

  private boolean missesAStandby() {
    return roster.withRole(Role.CONTROLLER).stream().anyMatch(Member::down);
  }

  private void onReports(ControlMessage.Reports reports) {
    Member node = roster.find(reports.node());
    Member.Incarnation process = node == null ? null : node.process;
    if (node == null
        || process == null
        || !process.session.equals(reports.session())
        || !reports.delta().follows(process.reportsVersion)) {
      return;
    }
    boolean first = !process.reported();
    regions.onReports(node, process, reports.delta());
    if (first) {
      quarantine.inherit(process);
      dispatcher.sendSoon(node);
      regionKeeper.reviewGathering();
      onChange(node);
    }
  }

  private void onChange(Member node) {
    if (node.role() != Role.STORAGE) {
      return;
    }
    placer = null;
    if (node.down()) {
      quarantine.onDown(node);
      slowNodes.onDown(node);
    }
    regions.touchAll(node.involved);
    drainer.onChange(node);
    if (node.usable() || (node.up() && node.record.drained())) {
      regionKeeper.retryWanting();
    }
    actSoon();
  }

  /**
   * Whether load explains that a node is late, in its answers or its uploads. A storage node's load
   * would follow its regions. A log node's work is done better elsewhere, unless most lack CPU.
   */
  private boolean isBusy(Member node) {
    var liveness = around.liveness();
    boolean burdened = regionKeeper.recovery().burdens(node);
    return node.role() == Role.STORAGE
        ? (burdened || liveness.lackedCpu(node.id())) && !liveness.stuttersAlone(node.id())
        : burdened || liveness.shortOfCpu();
  }

  private void actSoon() {
    if (!actScheduled) {
      actScheduled = true;
      around.loop().atTurnEnd(this::act);
    }
  }

  private void act() {
    actScheduled = false;
    if (stopped) {
      return;
    }
    List<Region> changed = regions.takeDirty(REGIONS_PER_TURN);
    for (Region region : changed) {
      regionVisits.increment();
      regionKeeper.recovery().review(region);
      if (region.retired) {
        moves.cancel(region);
        quarantine.forget(region);
        views.onChange(region);
        continue;
      }
      quarantine.review(region);
      if (region.uncommitted == 0) {
        moves.advance(region);
      }
      if (region.uncommitted == 0 && !region.moving()) {
        regionKeeper.keep(region, placer());
      }
      dispatcher.refresh(region);
      views.onChange(region);
    }
    if (changed.size() == REGIONS_PER_TURN) {
      actScheduled = true;
      around.loop().after(Duration.ZERO, this::act);
      return;
    }
    drainer.pump(this::placer);
    moveQueue.pump();
    dispatcher.flush();
  }

  private Placer placer() {
    if (placer == null) {
      placer = new Placer(roster, around, regions.all().size());
    }
    return placer;
  }
}
