package io.skerry.sim.cluster;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.cluster.LastStart;
import io.skerry.base.cluster.Role;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import io.skerry.control.admin.Problem;
import io.skerry.control.wire.ControlMessage;
import io.skerry.log.store.LogSettings;
import io.skerry.sim.history.Write;
import io.skerry.sim.promises.Promise;
import io.skerry.testkit.SimDisk;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimStore;
import io.skerry.testkit.SimWorld;
import io.skerry.write.WriteMessage;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One further fault while the object store is away. No write may be refused in any of them. */
final class StoreOutageTest {
  private static final Duration PATIENCE = ofSeconds(20);

  private SimCluster cluster;
  private SimWorld world;
  private Clients clients;
  private Operator operator;
  private SimHost s1;

  private void start(int followers, int splitDepth, long bufferBytes) {
    cluster =
        new SimCluster(
            1,
            new Shape(3, 3, 1, 2, 6, 1, followers, bufferBytes, splitDepth),
            LogSettings.defaults());
    cluster.setFlushAge(Duration.ofHours(1));
    cluster.settleNothing();
    cluster.setCacheBytes(4 << 20);
    world = cluster.world();
    clients = new Clients(cluster);
    operator = new Operator(cluster);
    s1 = world.host("s1");
    world.hosts().forEach(cluster::start);
    cluster.awaitReady(PATIENCE);
    operator.awaitSettled(PATIENCE);
    clients.writeEveryRegion(PATIENCE);
    operator.flush(PATIENCE);
    clients.writeEveryRegion(PATIENCE);
    world.runFor(ofSeconds(2));
  }

  private void startOutage(int followers) {
    start(followers, 0, 1 << 20);
    world.store().setErrorChance(1);
    world.runFor(ofSeconds(15));
  }

  @AfterEach
  void nothingIsRefusedOrLost() {
    clients.stop();
    clients.awaitAnswers(PATIENCE);
    assertThat(cluster.history().count(Write.Outcome.REFUSED)).isZero();
    assertThat(cluster.history().count(Write.Outcome.IN_DOUBT)).isZero();
    world.store().setErrorChance(0);
    world.hosts().forEach(host -> world.store().silence(host.id(), false));
    world.hosts().forEach(cluster::start);
    cluster.awaitReady(PATIENCE);
    world.await("every start's end", ofSeconds(40), () -> !cluster.awaitsStoreSinceItsStart());
    operator.flush(ofSeconds(60));
    world.hosts().forEach(SimHost::losePower);
    world.hosts(Role.STORAGE).forEach(host -> host.disk().wipe());
    world.hosts().forEach(cluster::start);
    clients.readEveryRegion(PATIENCE);
    Promise.SAFETY.forEach(promise -> promise.check(cluster.history()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDeadNodesRegionsTakeWritesAndAreReadAgainOnceItRestarts(boolean storeHangs) {
    start(0, 0, 1 << 20);
    world.store().setErrorChance(1);
    world.hosts().forEach(host -> world.store().silence(host.id(), storeHangs));
    clients.keepWritingEveryRegion(ofMillis(100));
    // Silent, as after a power loss, which in the simulator would take every unsynced copy too.
    s1.pause();
    world.runFor(ofSeconds(10));
    assertThat(states()).contains("logging");
    assertThat(problems()).anyMatch(text -> text.contains("take writes but cannot be read"));

    s1.kill();
    cluster.start(s1);
    clients.readEveryRegion(ofSeconds(5));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReadOfADeadNodesRegionsSoonFailsAndNamesTheStore(boolean storeHangs) {
    start(0, 0, 1 << 20);
    world.store().setErrorChance(1);
    world.hosts().forEach(host -> world.store().silence(host.id(), storeHangs));
    s1.kill();
    for (Duration limit : List.of(ofSeconds(22), ofSeconds(4))) {
      List<Boolean> outcome = new ArrayList<>();
      clients.readEveryRegion(outcome::add);
      world.await("the read's end", limit, () -> !outcome.isEmpty());
      assertThat(outcome).containsExactly(false);
      assertThat(cluster.history().failedReads().getLast().reason()).contains("the object store");
    }

    world.store().setErrorChance(0);
    world.hosts().forEach(host -> world.store().silence(host.id(), false));
    // A call that hangs must first time out.
    clients.readEveryRegion(ofSeconds(storeHangs ? 60 : 3));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aDrainWhileTheStoreHangsEndsAtOnceWithFollowersAndOtherwiseOnceItIsBack(int followers) {
    start(followers, 0, 1 << 20);
    world.hosts().forEach(host -> world.store().silence(host.id(), true));
    clients.keepWritingEveryRegion(ofMillis(100));
    world.runFor(ofSeconds(5));
    List<AdminReply> drained = new ArrayList<>();

    operator.call(new AdminRequest.Drain("s1"), drained::add);

    if (followers == 0) {
      world.runFor(ofSeconds(30));
      clients.readEveryRegion(ofSeconds(1));
      world.hosts().forEach(host -> world.store().silence(host.id(), false));
    }
    // A call that hangs must first time out.
    world.await("the drain", ofSeconds(followers == 0 ? 60 : 5), () -> !drained.isEmpty());
    assertThat(drained).containsExactly(new AdminReply.Done());
    clients.readEveryRegion(ofSeconds(1));
  }

  @Test
  void aNodeThatOnlyLoggedIsNoEvidenceAgainstARegion() {
    startOutage(0);
    for (String id : List.of("s1", "s2")) {
      world.host(id).kill();
      world.runFor(ofSeconds(8));
    }
    assertThat(states()).doesNotContain("held");
    world.hosts().forEach(cluster::start);
    clients.readEveryRegion(ofSeconds(5));
  }

  @Test
  void aLeaderThatStallsGetsItsRegionsBack() {
    startOutage(0);
    clients.keepWritingEveryRegion(ofMillis(100));
    s1.pause();
    world.runFor(ofSeconds(5));
    s1.resume();
    clients.readEveryRegion(ofSeconds(2));
  }

  @Test
  void followersKeepRegionsReadableThroughADeathAndARestart() {
    startOutage(1);
    clients.keepWritingEveryRegion(ofMillis(100));
    s1.kill();
    clients.readEveryRegion(ofSeconds(2));
    world.runFor(ofSeconds(10));
    world.host("s2").kill();
    world.runFor(ofSeconds(3));
    cluster.start(world.host("s2"));
    clients.readEveryRegion(ofSeconds(5));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newFollowersGetTheirCopiesFromTheLeadersAndOutlastASecondDeath(boolean storeHangs) {
    start(1, 0, 1 << 20);
    world.store().setErrorChance(1);
    world.hosts().forEach(host -> world.store().silence(host.id(), storeHangs));
    clients.keepWritingEveryRegion(ofMillis(100));
    for (String id : List.of("s1", "s2")) {
      world.runFor(ofSeconds(25));
      world.host(id).losePower();
      clients.readEveryRegion(ofSeconds(3));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aStoppingNodeStaysUnlessFollowersCanTakeItsRegions(int followers) {
    startOutage(followers);
    Set<String> reasons = new HashSet<>();
    world
        .network()
        .addFilter(
            (_, _, message) -> {
              if (message instanceof ControlMessage.Ack ack && !ack.whyKept().isEmpty()) {
                reasons.add(ack.whyKept());
              }
              return true;
            });
    boolean[] released = {false};
    s1.post(() -> cluster.node(s1).prepareToStop(() -> released[0] = true));
    assertThat(world.runUntil(ofSeconds(30), () -> released[0])).isEqualTo(followers > 0);
    if (followers == 0) {
      assertThat(reasons).anyMatch(reason -> reason.contains("cannot use the object store"));
    } else {
      s1.kill();
    }
    clients.readEveryRegion(ofSeconds(1));
    s1.kill();
  }

  @Test
  void aGatewayRestartsAgainAndAgainBesideALeaderWithoutItsManifest() {
    startOutage(0);
    s1.kill();
    for (int start = 0; start < 3; start++) {
      world.runFor(ofSeconds(2));
      world.host("g1").kill();
      cluster.start(world.host("g1"));
      world.await("g1", ofSeconds(3), () -> cluster.ready(world.host("g1")));
      clients.writeEveryRegion(ofSeconds(1));
    }
  }

  /** A forced recovery may have come before that start, and the old block may be used further. */
  @Test
  void aGatewayWhoseLastStartGotNoGenerationWaitsForTheStore() {
    start(0, 0, 1 << 20);
    SimHost g1 = world.host("g1");
    world.store().failPuts(key -> key.startsWith("generations/"));
    g1.kill();
    cluster.start(g1);
    world.runFor(ofSeconds(3));
    world.store().setErrorChance(1);
    g1.kill();
    cluster.start(g1);
    assertThat(g1.lastStart()).isPresent();
    assertThat(world.runUntil(ofSeconds(10), () -> cluster.ready(g1))).isFalse();

    world.store().failPuts(_ -> false);
    world.store().setErrorChance(0);
    cluster.awaitReady(PATIENCE);
    clients.writeEveryRegion(PATIENCE);
  }

  @Test
  void aDirectoryFromBeforeTheLatestStartIsNotLetIn() {
    start(0, 0, 1 << 20);
    SimDisk.Image old = s1.disk().image();
    s1.kill();
    cluster.start(s1);
    cluster.awaitReady(PATIENCE);
    world.store().setErrorChance(1);
    s1.losePower();
    s1.disk().restore(old);
    cluster.start(s1);
    assertThat(world.runUntil(ofSeconds(10), () -> cluster.ready(s1))).isFalse();

    world.store().setErrorChance(0);
    world.await("its end", PATIENCE, () -> !s1.running());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStartThatTheOutageCutShortDoesNotEndTheNext(boolean stored) throws IOException {
    start(0, 0, 1 << 20);
    SimHost g1 = world.host("g1");
    g1.noteAttempts((disk, start, _) -> LastStart.noteAttempt(disk, start, SimHost.STORE_NAME));
    g1.kill();
    g1.failToStart(true);
    g1.failToStart(stored);
    world.store().setErrorChance(1);
    cluster.start(g1);
    world.await("g1", PATIENCE, () -> cluster.ready(g1));

    world.store().setErrorChance(0);
    world.await("the store", PATIENCE, () -> !cluster.awaitsStoreSinceItsStart());
    assertThat(g1.running()).isTrue();
    clients.writeEveryRegion(PATIENCE);
  }

  @Test
  void restartedNodesRegainTheStoreWhileNoControllerRuns() {
    startOutage(0);
    List<SimHost> restarted = List.of(s1, world.host("g1"));
    restarted.forEach(SimHost::kill);
    restarted.forEach(cluster::start);
    cluster.awaitReady(PATIENCE);
    clients.writeEveryRegion(PATIENCE);
    world.hosts(Role.CONTROLLER).forEach(SimHost::kill);
    world.store().setErrorChance(0);
    world.runFor(ofSeconds(60));

    assertThat(restarted).allMatch(SimHost::running);
    assertThat(cluster.awaitsStoreSinceItsStart()).isFalse();
    clients.writeEveryRegion(PATIENCE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestartedNodeEndsOnlyIfNobodyIsLeftToVouchForIt(boolean oneIsLeft) {
    startOutage(0);
    SimHost g1 = world.host("g1");
    g1.kill();
    cluster.start(g1);
    cluster.awaitReady(PATIENCE);
    g1.pause();
    List<SimHost> replaced = new ArrayList<>(world.hosts(Role.CONTROLLER));
    replaced.addAll(world.hosts(Role.LOG).subList(oneIsLeft ? 1 : 0, 3));
    replaced.forEach(SimHost::kill);
    world.store().setErrorChance(0);
    replaced.forEach(cluster::start);
    g1.resume();

    world.await("its start's end", ofSeconds(35), () -> !cluster.awaitsStoreSinceItsStart());
    assertThat(g1.running()).isEqualTo(oneIsLeft);
    cluster.restartStartsThatHadToEnd(PATIENCE);
    cluster.awaitReady(PATIENCE);
    clients.writeEveryRegion(PATIENCE);
  }

  /** Or the simulator would hide a node that ends though it could have gone on. */
  @Test
  void aStartThatEndsWithoutNeedStaysDownThoughItsDirectoryIsLost() {
    startOutage(0);
    SimHost g1 = world.host("g1");
    g1.kill();
    cluster.start(g1);
    cluster.awaitReady(PATIENCE);
    g1.losePower();
    g1.disk().wipe();
    world.store().setErrorChance(0);

    cluster.restartStartsThatHadToEnd(PATIENCE);
    assertThat(g1.running()).isFalse();
  }

  @Test
  void aRestartedNodeWhoseDirectoryFailsEndsWhenTheStoreIsBack() {
    startOutage(0);
    s1.kill();
    cluster.start(s1);
    cluster.awaitReady(PATIENCE);
    s1.disk().setCapacity(0);
    world.store().setErrorChance(0);

    world.await("its end", PATIENCE, () -> !s1.running());
  }

  @Test
  void aStartThroughTheStoreReplacesOneWithoutIt() {
    startOutage(0);
    s1.kill();
    cluster.start(s1);
    cluster.awaitReady(PATIENCE);
    s1.pause();
    SimHost old = s1.replaceMachine();
    world.store().setErrorChance(0);
    cluster.start(s1);
    cluster.awaitReady(PATIENCE);
    old.resume();
    world.await("its end", PATIENCE, () -> !old.running());
    assertThat(cluster.ready(s1)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeWhoseStoreComesBackAsACopyPutsNoFileThere(boolean controllersEnd) {
    startOutage(0);
    s1.kill();
    SimStore copy = world.store().copy();
    copy.setErrorChance(1);
    cluster.start(s1, copy);
    cluster.awaitReady(PATIENCE);
    clients.writeEveryRegion(PATIENCE);
    operator.call(new AdminRequest.FlushAll(), _ -> {});
    world.runFor(ofSeconds(2));
    List<String> before = copy.list("regions/");
    if (controllersEnd) {
      world.hosts(Role.CONTROLLER).forEach(SimHost::kill);
    }

    copy.setErrorChance(0);
    world.store().setErrorChance(0);
    world.await("its end", PATIENCE, () -> !s1.running());
    assertThat(copy.list("regions/")).isEqualTo(before);
  }

  /** A record of the last start there would have the next take the copy for the directory's. */
  @Test
  void aCopyFromBeforeTheLastStartIsNotToldOfIt() {
    start(0, 0, 1 << 20);
    s1.kill();
    SimStore copy = world.store().copy();
    List<String> before = copy.list("incarnations/");
    cluster.start(s1);
    cluster.awaitReady(PATIENCE);
    world.runFor(ofSeconds(2));
    s1.kill();
    world.store().setErrorChance(1);
    copy.setErrorChance(1);
    cluster.start(s1, copy);
    cluster.awaitReady(PATIENCE);

    copy.setErrorChance(0);
    world.store().setErrorChance(0);
    world.await("its end", PATIENCE, () -> !s1.running());
    assertThat(copy.list("incarnations/")).isEqualTo(before);
  }

  @Test
  void aSplitsChildrenTakeWritesWhileTheyWaitForTheStore() {
    long bufferBytes = 128 << 10;
    start(0, 1, bufferBytes);
    boolean[] sealed = {false};
    world
        .network()
        .addFilter(
            (_, _, message) -> {
              if (!sealed[0]
                  && message instanceof WriteMessage.Reply reply
                  && reply.notices().stream().anyMatch(WriteMessage.Split.class::isInstance)) {
                world.store().setErrorChance(1);
                sealed[0] = true;
              }
              return true;
            });
    clients.keepWritingEveryRegion(ofMillis(50));
    operator.splitAnyRegion();
    world.await("the seal", PATIENCE, () -> sealed[0]);
    world.runFor(ofSeconds(60));
    assertThat(operator.finishedSplits()).isZero();
    assertThat(cluster.count("skerry_storage_entries_deferred_total")).isGreaterThan(2_000);
  }

  private List<String> states() {
    var reply =
        (AdminReply.Regions)
            operator.await(
                new AdminRequest.ListRegions(), PATIENCE, AdminReply.Regions.class::isInstance);
    return reply.regions().stream().map(AdminReply.RegionView::state).toList();
  }

  private List<String> problems() {
    var reply =
        (AdminReply.Problems)
            operator.await(
                new AdminRequest.ListProblems(), PATIENCE, AdminReply.Problems.class::isInstance);
    return reply.problems().stream().map(Problem::text).toList();
  }
}
