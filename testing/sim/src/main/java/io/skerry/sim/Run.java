package io.skerry.sim;

import io.skerry.base.cluster.Role;
import io.skerry.base.format.Levels;
import io.skerry.log.store.LogSettings;
import io.skerry.sim.cluster.Archivist;
import io.skerry.sim.cluster.Clients;
import io.skerry.sim.cluster.Corrector;
import io.skerry.sim.cluster.Operator;
import io.skerry.sim.cluster.Pair;
import io.skerry.sim.cluster.Panels;
import io.skerry.sim.cluster.ReadStorm;
import io.skerry.sim.cluster.Remover;
import io.skerry.sim.cluster.SelectiveReads;
import io.skerry.sim.cluster.Shape;
import io.skerry.sim.cluster.SimCluster;
import io.skerry.sim.faults.Ailments;
import io.skerry.sim.faults.BadLinks;
import io.skerry.sim.faults.Chaos;
import io.skerry.sim.faults.CrossedChores;
import io.skerry.sim.faults.DeepLog;
import io.skerry.sim.faults.Disasters;
import io.skerry.sim.faults.Doubles;
import io.skerry.sim.faults.LatentDamage;
import io.skerry.sim.faults.LogLosses;
import io.skerry.sim.faults.OutageFaults;
import io.skerry.sim.faults.Rejoins;
import io.skerry.sim.faults.SealTrigger;
import io.skerry.sim.faults.Slowdowns;
import io.skerry.sim.faults.SpillFaults;
import io.skerry.sim.faults.VoterChurn;
import io.skerry.sim.history.History;
import io.skerry.sim.history.Write;
import io.skerry.sim.promises.EveryRegionKeepsTakingWrites;
import io.skerry.sim.promises.MemoryPressureLeavesNoDoubt;
import io.skerry.sim.promises.NoReadFails;
import io.skerry.sim.promises.OneLeaderAtATime;
import io.skerry.sim.promises.OnlySlowNodesAreSetAside;
import io.skerry.sim.promises.Promise;
import io.skerry.sim.promises.Violation;
import io.skerry.sim.promises.WritesEndInTime;
import io.skerry.sim.promises.WritesPauseBriefly;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimWorld;
import io.skerry.write.WriteMessage;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One seed's run: a scenario under load, then calm in which the cluster must converge, then a power
 * loss of every host and a last read. Every promise is checked against all that clients saw.
 */
public final class Run {
  private static final Logger LOG = LoggerFactory.getLogger(Run.class);
  private static final Duration PATIENCE = Duration.ofSeconds(40);
  private static final Duration FREEZE = Duration.ofSeconds(15);

  private final long seed;
  private final Scenario scenario;
  private final boolean spills;
  private final SimCluster cluster;
  private final SimWorld world;
  private final Clients clients;
  private final SelectiveReads selective;
  private final Panels panels;
  private final Operator operator;
  private final OnlySlowNodesAreSetAside verdicts;
  private final Optional<Remover> remover;
  private final Optional<Pair> pair;
  private Optional<SpillFaults> spillFaults = Optional.empty();
  private OneLeaderAtATime oneLeader = new OneLeaderAtATime();
  private final List<Promise> promises = new ArrayList<>(List.of(new WritesEndInTime()));

  private Run(long seed, Scenario scenario, boolean spills) {
    this.seed = seed;
    this.spills = spills;
    this.scenario = scenario;
    Shape shape = Shape.draw(new SplittableRandom(~seed));
    if (!spills
        && scenario != Scenario.CHAOS
        && scenario != Scenario.REMOVALS
        && scenario != Scenario.STORE_OUTAGE
        && scenario != Scenario.SICK_NODE) {
      shape = shape.withWriteBufferBytes(1 << 20);
    }
    if (scenario == Scenario.TWO_LOG_NODES_LOST) {
      shape = shape.withLog(5);
    }
    if (scenario == Scenario.REJOIN) {
      shape = shape.withLog(3);
    }
    if (scenario.slows()) {
      shape = shape.withSeveralMachines(new SplittableRandom(seed));
    }
    if (scenario == Scenario.CROSSED_CHORES || scenario == Scenario.CUT_LINK) {
      shape = shape.withGateways(2);
    }
    if (scenario.splits(seed)) {
      shape = shape.withSplits();
    }
    if (scenario == Scenario.DEEP_LOG) {
      shape = DeepLog.deepen(shape);
    }
    LOG.info("{} on {}", scenario, shape);
    cluster = new SimCluster(seed, shape, scenario.log());
    if (scenario == Scenario.DEEP_LOG) {
      cluster.setFlushAge(DeepLog.FLUSH_AGE);
    } else if (scenario == Scenario.FAULTS_IN_OUTAGE) {
      // The usual cache is too small to keep most manifests.
      cluster.setCacheBytes(4 << 20);
    } else if (scenario == Scenario.STORE_OUTAGE) {
      // With the usual room on their disks, nodes would outlast the outage and refuse nothing.
      cluster.setSpillBytes(Long.bitCount(seed) % 2 == 0 ? 0 : shape.writeBufferBytes() / 4);
    }
    world = cluster.world();
    world.network().addFilter((from, to, message) -> oneLeader.allow(from, to, message));
    clients = new Clients(cluster);
    selective = new SelectiveReads(cluster);
    panels =
        new Panels(
            cluster,
            scenario == Scenario.ROLLUPS
                ? Panels.OF_ROLLUPS
                : scenario.hasPair(seed) ? Panels.WITH_PAIR : Panels.USUAL);
    operator = new Operator(cluster);
    verdicts = new OnlySlowNodesAreSetAside(world);
    promises.add(new NoReadFails(scenario::mayFail));
    if (!scenario.chaotic() && !spills) {
      verdicts.watch();
    }
    remover =
        scenario.removesPoints() ? Optional.of(new Remover(cluster, operator)) : Optional.empty();
    pair = scenario.hasPair(seed) ? Optional.of(new Pair(cluster)) : Optional.empty();
  }

  /** Throws an {@link AssertionError} that names the seed if a promise is broken. */
  public static Tally of(long seed) {
    return of(seed, Scenario.of(seed));
  }

  public static Tally of(long seed, Scenario scenario) {
    boolean spills = scenario == Scenario.SPILLS;
    return new Run(seed, spills ? Scenario.besideSpills(seed) : scenario, spills).perform();
  }

  private Tally perform() {
    if ((scenario == Scenario.CHAOS || scenario == Scenario.MOVES) && seed % 7 == 3) {
      finalizeMidway();
    }
    world.hosts().forEach(cluster::start);
    if (spills) {
      spillFaults = Optional.of(new SpillFaults(cluster));
    }
    try {
      switch (scenario) {
        case CHAOS -> chaos();
        case REMOVALS -> removals();
        case ROLLUPS -> rollups();
        case SPILLS -> throw new IllegalStateException("it runs beside another scenario");
        case MOVES -> moves();
        case FROZEN_LEADER -> frozenLeader();
        case DEATH_MID_MOVE -> deathMidMove();
        case DEATH_MID_SPLIT -> deathMidSplit();
        case DELETE_MID_SPLIT -> deleteMidSplit();
        case LENGTHENED_RETENTION -> lengthenedRetention();
        case CROSSED_CHORES -> crossChores();
        case STORE_OUTAGE -> storeOutage();
        case FAULTS_IN_OUTAGE -> faultsInOutage();
        case CUT_FROM_GATEWAYS -> cutFromGateways();
        case TWIN_LOG_NODE -> twinLogNode();
        case LATE_FRAMES -> lateFrames();
        case SICK_NODE -> ail(Ailments::spoilOneLinkToTheStore, Duration.ofSeconds(15));
        case PAUSE_IN_OUTAGE ->
            ail(Ailments::pauseALeaderWhileTheStoreIsDown, Duration.ofSeconds(4));
        case POISONED_REGION -> ail(Ailments::poisonARegion, Duration.ofSeconds(10));
        case SLOW_LOG_LEADER -> promises.add(slowdowns().slowALogLeader());
        case SLOW_STORAGE_MACHINE -> promises.add(slowdowns().slowAStorageMachine());
        case NOBODY_IS_SLOW -> slowdowns().slowNobodyInParticular();
        case READ_STORM -> readStorm();
        case DEEP_LOG -> deepLog();
        case CUT_LINK -> cutLink();
        case LATENT_DAMAGE -> latentDamage();
        case RESTART_BESIDE_DEAD_LOG_NODE -> loseLogNodes(LogLosses::restartBesideTheDead);
        case TWO_LOG_NODES_LOST -> loseLogNodes(LogLosses::loseBoth);
        case VOTER_CHURN -> voterChurn();
        case REJOIN -> rejoin();
        case ROLLED_BACK_LOG -> disasters().rollBackTheLog();
        case BRIEF_ROLLBACK -> disasters().rollBackBriefly();
        case DISK_FROM_BEFORE_FORCE -> disasters().findADiskAfterAForcedRecovery();
        case UNDONE_ROLLBACK -> disasters().undoARollback();
        case RESTORE -> disasters().restoreFromTheStore();
      }
      converge();
      remover.ifPresent(it -> it.finish(PATIENCE));
      panels.stop();
      restartEverything();
      remover.ifPresent(it -> it.readAll(PATIENCE));
      pair.ifPresent(it -> it.readAll(PATIENCE));
      selective.compareAtRest(PATIENCE);
    } catch (IOException failure) {
      throw world.failure("NoWayBack: " + failure);
    } catch (AssertionError stuck) {
      // A wrong answer says more than the stall that may follow from it.
      checkHistory(Promise.SAFETY);
      throw stuck;
    }
    checkHistory(Promise.SAFETY);
    checkHistory(promises);
    History history = cluster.history();
    return new Tally(
        1,
        world.nowNanos() / 1_000_000,
        world.network().messagesSent(),
        history.count(Write.Outcome.ACKNOWLEDGED),
        history.count(Write.Outcome.REFUSED),
        history.count(Write.Outcome.IN_DOUBT),
        history.reads().size(),
        operator.completedMoves(),
        operator.finishedSplits(),
        cluster.count("skerry_log_fenced_total"),
        cluster.count("skerry_storage_tables_restarted_total"),
        cluster.count("skerry_storage_settlings_total"),
        cluster.count("skerry_storage_spills_total"),
        cluster.count("skerry_storage_spill_merges_total"),
        cluster.count("skerry_storage_spills_lost_total"));
  }

  /** All nodes begin at the format level before, and each hears of the finalize in its own time. */
  private void finalizeMidway() {
    int millis = world.random().nextInt(1_000, 10_000);
    for (SimHost host : world.hosts()) {
      host.setFormatLevel(Levels.OF_THIS_RELEASE.oldest());
      world.after(
          Duration.ofMillis(millis + world.random().nextLong(5_000)), host::finalizeUpgrade);
    }
  }

  private void checkHistory(List<Promise> checked) {
    try {
      checked.forEach(promise -> promise.check(cluster.history()));
      remover.ifPresent(Remover::check);
      pair.ifPresent(Pair::check);
    } catch (Violation violation) {
      throw world.failure(String.valueOf(violation.getMessage()));
    }
  }

  private void warmUp() {
    cluster.awaitReady(PATIENCE);
    operator.awaitSettled(PATIENCE);
    panels.start();
    clients.start();
    selective.start();
    pair.ifPresent(Pair::start);
    world.runFor(Duration.ofMillis(world.random().nextInt(2_000)));
  }

  private void chaos() {
    if (world.chance(0.9)) {
      warmUp();
    } else {
      clients.start();
      selective.start();
      panels.start();
      pair.ifPresent(Pair::start);
    }
    operator.startMoving();
    if (world.chance(0.5)) {
      operator.startDraining();
    }
    Chaos chaos = new Chaos(cluster, clients);
    world.runFor(Duration.ofSeconds(world.random().nextInt(4, 16)));
    chaos.heal();
  }

  private void removals() {
    warmUp();
    operator.startMoving();
    remover.orElseThrow().start();
    world.runFor(Duration.ofSeconds(5));
    Chaos chaos = new Chaos(cluster, clients);
    world.runFor(Duration.ofSeconds(world.random().nextInt(2, 12)));
    chaos.heal();
  }

  private void rollups() throws IOException {
    cluster.awaitReady(PATIENCE);
    operator.awaitSettled(PATIENCE);
    var archivist = new Archivist(cluster, operator);
    archivist.setRule();
    panels.start();
    boolean twice = world.chance(0.5);
    if (twice) {
      archivist.awaitRolledUp(false);
      archivist.setCoarserRule();
    }
    clients.start();
    operator.startMoving();
    archivist.watch(Duration.ofMillis(world.random().nextInt(10_000)));
    if (world.chance(0.25)) {
      newDisasters().restoreFromTheStore();
    } else {
      Chaos chaos = new Chaos(cluster, clients);
      archivist.watch(Duration.ofSeconds(world.random().nextInt(4, 12)));
      chaos.heal();
    }
    converge();
    archivist.awaitRolledUp(twice);
    if (world.chance(0.5)) {
      archivist.removeRule();
    }
    restartEverything();
    archivist.check();
  }

  private void crossChores() throws IOException {
    warmUp();
    new CrossedChores(cluster, operator, remover.orElseThrow(), newDisasters())
        .run(Scenario.pairOfChores(seed));
  }

  private Disasters disasters() {
    warmUp();
    operator.startMoving();
    return newDisasters();
  }

  private Disasters newDisasters() {
    return new Disasters(
        cluster,
        clients,
        operator,
        flushedNanos -> {
          checkHistory(Promise.SAFETY);
          cluster.history().loseTheLog(flushedNanos);
          remover.ifPresent(it -> it.loseTheLog(flushedNanos));
          // The log that goes on may give the same numbers again.
          oneLeader = new OneLeaderAtATime();
        });
  }

  private void moves() {
    promises.add(new WritesPauseBriefly(Duration.ofSeconds(1)));
    warmUp();
    operator.startMoving();
    operator.startDraining();
    world.runFor(Duration.ofSeconds(10));
  }

  private void frozenLeader() {
    promises.add(new WritesPauseBriefly(Duration.ofSeconds(2)));
    SimHost leader = startMoveAndStopAtAnyStep().from();
    leader.pause();
    world.runFor(FREEZE);
    leader.resume();
    world.runFor(Duration.ofSeconds(2));
  }

  private void deathMidMove() {
    promises.add(new WritesPauseBriefly(Duration.ofSeconds(10)));
    Operator.Move move = startMoveAndStopAtAnyStep();
    SimHost victim = world.pick(List.of(move.to(), move.controller(), move.topicLeader()));
    if (world.chance(0.5)) {
      victim.kill();
    } else {
      victim.losePower();
    }
    world.runFor(Duration.ofSeconds(11));
    cluster.start(victim);
  }

  /** A move's steps are a fraction of a millisecond apart, and all of them fit in this window. */
  private Operator.Move startMoveAndStopAtAnyStep() {
    warmUp();
    Operator.Move move = operator.startOneMove();
    world.runFor(Duration.ofNanos(world.random().nextLong(40_000_000)));
    return move;
  }

  /** The first split waits for its topic, so the second is the one whose steps fit this window. */
  private void deathMidSplit() {
    promises.add(new WritesPauseBriefly(Duration.ofSeconds(10)));
    warmUp();
    for (int splits = world.random().nextInt(3); splits > 0; splits--) {
      operator.splitAnyRegion();
      world.runFor(Duration.ofSeconds(2));
    }
    if (world.chance(0.5)) {
      SealTrigger.keepAGatewayInTheDark(world, Duration.ofSeconds(2));
    }
    operator.splitAnyRegion();
    if (world.chance(0.5)) {
      SealTrigger.killTheNextSealer(cluster);
      world.runFor(Duration.ofSeconds(11));
      return;
    }
    world.runFor(Duration.ofNanos(world.random().nextLong(600_000_000)));
    SimHost victim =
        world.pick(
            world.hosts(
                world.pick(List.of(Role.STORAGE, Role.STORAGE, Role.CONTROLLER, Role.LOG))));
    victim.losePower();
    world.runFor(Duration.ofSeconds(11));
    cluster.start(victim);
  }

  private void deleteMidSplit() {
    warmUp();
    operator.startMoving();
    remover.orElseThrow().start();
    int bytesPerSecond = world.random().nextInt(5_000, 50_000);
    world
        .hosts(Role.STORAGE)
        .forEach(host -> world.store().limitUploads(host.id(), bytesPerSecond));
    world.runFor(Duration.ofSeconds(12));
    world.hosts(Role.STORAGE).forEach(host -> world.store().limitUploads(host.id(), 0));
  }

  private void lengthenedRetention() {
    cluster.awaitReady(PATIENCE);
    operator.awaitSettled(PATIENCE);
    panels.start();
    new Corrector(cluster, operator).run();
  }

  private void storeOutage() {
    promises.add(new MemoryPressureLeavesNoDoubt());
    warmUp();
    world.store().failPuts(_ -> true);
    world.runFor(Duration.ofSeconds(45));
    world.store().failPuts(_ -> false);
  }

  private void faultsInOutage() {
    promises.add(
        new EveryRegionKeepsTakingWrites(
            Duration.ofSeconds(6), write -> write.outcome() == Write.Outcome.UNANSWERED));
    warmUp();
    operator.startMoving();
    remover.orElseThrow().start();
    new OutageFaults(cluster).run();
  }

  /** Writes may be refused until the failover, and none after it. */
  private void cutFromGateways() {
    SimHost leader = startMoveAndStopAtAnyStep().to();
    long resumedNanos = world.nowNanos() + Duration.ofSeconds(10).toNanos();
    promises.add(new WritesPauseBriefly(Duration.ofSeconds(1), resumedNanos));
    int ways = world.random().nextInt(3);
    for (SimHost gateway : world.hosts(Role.GATEWAY)) {
      if (ways != 0) {
        world.network().cut(gateway.id(), leader.id());
      }
      if (ways != 1) {
        world.network().cut(leader.id(), gateway.id());
      }
    }
    world.runFor(Duration.ofSeconds(25));
    world.network().heal();
  }

  private void cutLink() {
    warmUp();
    promises.add(
        new BadLinks(cluster, clients, operator, verdicts).cutOne(Scenario.kindOfCut(seed)));
  }

  private void lateFrames() {
    warmUp();
    Duration delay = Duration.ofMillis(world.random().nextInt(19_000, 28_000));
    world
        .network()
        .delay(world.pick(world.hosts(Role.GATEWAY)).id(), WriteMessage.Numbered.class, delay);
    world.runFor(delay.plusSeconds(4));
    world.network().heal();
  }

  private void twinLogNode() {
    warmUp();
    List<SimHost> voters =
        new ArrayList<>(world.cluster().founders().getFirst().stream().map(world::host).toList());
    Collections.shuffle(voters, world.random());
    Doubles.splitMajorities(cluster, voters, PATIENCE);
  }

  /** Nothing is flushed until the storage nodes have lost their buffers. */
  private void latentDamage() {
    warmUp();
    world.store().failPuts(key -> !key.startsWith("log/"));
    world.runFor(Duration.ofSeconds(1));
    if (world.chance(0.5)) {
      // An idle log keeps its open segment, so damage to what a start replays piles up too.
      clients.stop();
      selective.stop();
    }
    LatentDamage.onEachLogNodeInTurn(cluster, PATIENCE);
    world.hosts(Role.STORAGE).forEach(SimHost::losePower);
    world.store().failPuts(_ -> false);
    world.hosts().forEach(cluster::start);
  }

  private void deepLog() {
    cluster.awaitReady(PATIENCE);
    operator.awaitSettled(PATIENCE);
    promises.add(DeepLog.failOver(cluster, clients));
  }

  private void rejoin() throws IOException {
    warmUp();
    new Rejoins(cluster).run().ifPresent(promises::add);
  }

  private void loseLogNodes(Function<LogLosses, Promise> script) {
    warmUp();
    promises.add(script.apply(new LogLosses(cluster)));
  }

  private Slowdowns slowdowns() {
    warmUp();
    world.runFor(Duration.ofSeconds(2));
    return new Slowdowns(cluster, clients, operator, verdicts);
  }

  private void readStorm() {
    promises.add(new WritesPauseBriefly(Duration.ofSeconds(1)));
    ReadStorm storm = new ReadStorm(cluster);
    warmUp();
    storm.run();
  }

  private void voterChurn() {
    warmUp();
    operator.startMoving();
    operator.startDraining();
    new VoterChurn(cluster).run();
  }

  private void ail(Consumer<Ailments> ailment, Duration longestStop) {
    Ailments ailments = new Ailments(cluster);
    promises.add(new EveryRegionKeepsTakingWrites(longestStop, ailments::excuses));
    warmUp();
    ailment.accept(ailments);
  }

  private void converge() {
    LOG.info("CONVERGE");
    spillFaults.ifPresent(SpillFaults::heal);
    operator.stop();
    world.runFor(Duration.ofMillis(500));
    clients.stop();
    selective.stop();
    cluster.restartStartsThatHadToEnd(PATIENCE);
    cluster.awaitReady(PATIENCE);
    operator.awaitSettled(PATIENCE);
    pair.ifPresent(it -> it.finish(PATIENCE));
    clients.writeEveryRegion(PATIENCE);
    clients.awaitAnswers(PATIENCE);
    clients.readEveryRegion(PATIENCE);
    if (world.chance(0.3)) {
      LogSettings log = scenario == Scenario.DEEP_LOG ? DeepLog.LOG : LogSettings.tiny();
      operator.awaitTrimmed(2 * log.topicBudgetBytes(), PATIENCE);
      if (cluster.shape().splitDepth() > 0) {
        operator.awaitSharedFilesGone(PATIENCE.multipliedBy(2));
      }
    }
  }

  private void restartEverything() {
    world.hosts().forEach(SimHost::losePower);
    world.hosts(Role.STORAGE).forEach(host -> host.disk().wipe());
    world.hosts().forEach(cluster::start);
    cluster.awaitReady(PATIENCE);
    clients.readEveryRegion(PATIENCE);
  }
}
