package io.skerry.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.LevelStore;
import io.skerry.base.cluster.RegionLayout;
import io.skerry.base.cluster.Role;
import io.skerry.base.cluster.SettingsStore;
import io.skerry.base.format.Levels;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import io.skerry.control.wire.ControlMessage;
import io.skerry.gateway.WriteResult;
import io.skerry.logclient.ManifestKey;
import io.skerry.rows.BatchBuilder;
import io.skerry.rows.Keys;
import io.skerry.rows.Partitioner;
import io.skerry.series.Matcher;
import io.skerry.series.retention.AuditLog;
import io.skerry.series.retention.Deletes;
import io.skerry.series.retention.Deletion;
import io.skerry.series.retention.FormerRollups;
import io.skerry.series.retention.Policy;
import io.skerry.series.retention.RestoredWrites;
import io.skerry.series.retention.RetentionChange;
import io.skerry.series.retention.RollupPeriods;
import io.skerry.series.retention.Selector;
import io.skerry.storage.manifest.Holds;
import io.skerry.storage.manifest.ObjectKeys;
import io.skerry.storage.services.StorageSettings;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator's purge ends, says what it waits for, and leaves no copy. */
final class ErasureTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final String CUSTOMER = "the-customer-who-left";

  private SimCluster cluster = start(1);
  private SimWorld world = cluster.world();
  private Operator operator = new Operator(cluster);

  @Test
  void whatADeposedLeaderUploadsAfterThePurgeOfItsRegionGoesToo() {
    write(CUSTOMER);
    SimHost leader = operator.posts().regionLeaders().getFirst();
    world.store().cutOff(leader.id(), true);
    world.network().isolate(leader.id());
    assertThat(call(delete(CUSTOMER))).isEqualTo(new AdminReply.Done());
    assertThat(((AdminReply.Failed) call(new AdminRequest.Purge())).cause()).contains(leader.id());
    assertThat(cluster.placesThatHold(CUSTOMER)).noneMatch(place -> place.startsWith("regions/"));

    world.store().cutOff(leader.id(), false);
    world.await(
        "the late upload",
        PATIENCE,
        () ->
            world.store().list("regions/0/").stream()
                .anyMatch(
                    key ->
                        key.startsWith("regions/0/1-")
                            && cluster.placesThatHold(CUSTOMER).contains(key)));
    leader.kill();
    world.network().heal();
    cluster.start(leader);
    cluster.awaitReady(PATIENCE);
    assertThat(call(new AdminRequest.Purge())).isEqualTo(new AdminReply.Done());
    assertThat(cluster.placesThatHold(CUSTOMER)).isEmpty();
  }

  @Test
  void theLogKeepsNothingOfADeposedLeadersLateAppend() {
    write("another");
    SimHost leader = operator.posts().regionLeaders().getFirst();
    world.hosts(Role.LOG).forEach(log -> world.network().cut(leader.id(), log.id()));
    write(CUSTOMER);
    assertThat(call(delete(CUSTOMER))).isEqualTo(new AdminReply.Done());
    assertThat(((AdminReply.Failed) call(new AdminRequest.Purge())).cause()).contains(leader.id());
    world.network().heal();
    purgeOnceAllAreBack();
    assertThat(cluster.count("skerry_log_fenced_total")).isPositive();
    assertThat(cluster.placesThatHold(CUSTOMER)).isEmpty();
  }

  /** It hears the leader's old heartbeats in good time, and so takes itself for level. */
  @Test
  void aLogFollowerThatLagsWipesOnlyOnceItHasTheErasedEntries() {
    write("another");
    SimHost leader = operator.posts().firstTopicLeader();
    SimHost late =
        world.hosts(Role.LOG).stream()
            .filter(host -> !host.equals(leader))
            .findFirst()
            .orElseThrow();
    for (int lag = 200; lag <= 5_000; lag += 200) {
      world.network().slowLink(leader.id(), late.id(), Duration.ofMillis(lag));
      world.runFor(Duration.ofSeconds(1));
    }
    write(CUSTOMER);
    call(delete(CUSTOMER));
    purgeOnceAllAreBack();
    world.runFor(Duration.ofSeconds(10));
    assertThat(cluster.placesThatHold(CUSTOMER)).isEmpty();
  }

  @Test
  void aDeposedLeadersReportDoesNotEndAPurge() {
    write(CUSTOMER);
    write("another");
    SimHost leader = operator.posts().regionLeaders().getFirst();
    world.network().isolate(leader.id());
    call(delete(CUSTOMER));
    world.store().failPuts(key -> key.startsWith("regions/"));
    operator.call(new AdminRequest.Purge(), _ -> {});
    world.runFor(Duration.ofSeconds(1));
    world.network().heal();
    world.hosts(Role.LOG).forEach(log -> world.network().cut(log.id(), leader.id()));
    world
        .network()
        .addFilter(
            (_, to, message) ->
                !to.equals(leader.id()) || !(message instanceof ControlMessage.Update));
    world.runFor(Duration.ofSeconds(3));
    assertThat(
            ((AdminReply.DeleteList) call(new AdminRequest.ListDeletes()))
                .deletes()
                .purgedThrough())
        .isZero();
  }

  @Test
  void aNodeThatReturnsBeforeAnUpgradeIsFinalizedIsNotPassedOver() {
    startUnfinalized();
    write(CUSTOMER);
    operator.flush(PATIENCE);
    SimHost leader = operator.posts().regionLeaders().getFirst();
    leader.kill();
    call(delete(CUSTOMER));
    assertThat(((AdminReply.Failed) call(new AdminRequest.Purge())).cause()).contains(leader.id());
    cluster.start(leader);
    purgeOnceAllAreBack();
    assertThat(cluster.placesThatHold(CUSTOMER)).isEmpty();
  }

  @Test
  void aForgottenNodeOfAnOldReleaseEndsAsSoonAsItIsHeardAgain() throws Exception {
    startUnfinalized();
    SimHost old = world.hosts(Role.STORAGE).getFirst();
    LevelStore levels = new LevelStore(world.store());
    levels.join(old.id(), 1, new Levels(1, 1));
    world.network().isolate(old.id());
    operator.await(new AdminRequest.Forget(old.id()), PATIENCE, AdminReply.Done.class::isInstance);
    levels.forget(levels.recordsOf(old.id()));
    world.network().heal();
    world.await("its end", Duration.ofSeconds(5), () -> !old.running());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDeleteCoversTheWriteOfARestoreThatWasLetInBeforeIt(boolean gatewayDies) throws Exception {
    String sign = RestoredWrites.sign(0, 1);
    assertThat(RestoredWrites.begin(world.store(), sign)).isTrue();
    List<AdminReply> replies = new ArrayList<>();
    operator.call(delete(CUSTOMER), replies::add);
    world.runFor(Duration.ofSeconds(10));
    write(CUSTOMER);
    if (!gatewayDies) {
      world.store().delete(sign);
    }
    world.await("the delete", Duration.ofSeconds(gatewayDies ? 25 : 3), () -> !replies.isEmpty());
    assertThat(call(new AdminRequest.Purge())).isEqualTo(new AdminReply.Done());
    assertThat(cluster.placesThatHold(CUSTOMER)).isEmpty();
    assertThat(world.store().get(sign)).isEmpty();
    assertThat(RestoredWrites.begin(world.store(), RestoredWrites.sign(0, 2))).isFalse();
  }

  @Test
  void aDeleteWaitsOnlyForTheRegionsThatItReaches() {
    write(CUSTOMER);
    world
        .network()
        .addFilter((_, _, message) -> !(message instanceof ControlMessage.DeleteProgress));
    var elsewhere = new Deletes.Reach(List.of(), 1);
    assertThat(call(new AdminRequest.Delete(delete("another").deletion(), elsewhere)))
        .isEqualTo(new AdminReply.Done());
    List<AdminReply> replies = new ArrayList<>();
    operator.call(delete(CUSTOMER), replies::add);
    world.runFor(Duration.ofSeconds(15));
    assertThat(replies).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDeleteNeitherFlushesNorWaitsForASibling(boolean manifestsFailToo) throws Exception {
    write("another", Writers.NOW_NANOS - Duration.ofDays(40).toNanos());
    write(CUSTOMER, Writers.NOW_NANOS - Duration.ofDays(40).toNanos(), 1);
    operator.flush(PATIENCE);
    world.await(
        "the settling", PATIENCE, () -> cluster.count("skerry_storage_settlings_total") > 0);
    call(new AdminRequest.Split(0));
    RegionLayout layout = RegionLayout.load(world.cluster(), world.store());
    int partition =
        new Partitioner(world.cluster()).partitionOf(Keys.encode(Map.of("a", CUSTOMER, "d", "0")));
    int sibling =
        layout
            .leaves()
            .filter(leaf -> leaf != layout.regionOf(partition))
            .findFirst()
            .orElseThrow();
    String manifests = ManifestKey.regionPrefix(world.cluster(), sibling);
    world
        .store()
        .failPuts(
            key ->
                key.startsWith(ObjectKeys.prefix(sibling))
                    || (manifestsFailToo && key.startsWith(manifests)));
    write("another");
    write(CUSTOMER, Writers.NOW_NANOS, 1);

    var pinned = new Deletes.Reach(List.of(), 0, List.of(partition));
    assertThat(call(new AdminRequest.Delete(delete(CUSTOMER).deletion(), pinned)))
        .isEqualTo(new AdminReply.Done());
    Deletes listed = ((AdminReply.DeleteList) call(new AdminRequest.ListDeletes())).deletes();
    assertThat(listed.appliedThrough() < listed.lastId()).isEqualTo(manifestsFailToo);

    world.store().failPuts(_ -> false);
    assertThat(cluster.placesThatHold(CUSTOMER))
        .anyMatch(place -> place.matches("regions/0/.*data"));
    purgeOnceAllAreBack();
    assertThat(cluster.placesThatHold(CUSTOMER)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPurgeWaitsForAFirmHoldButNotForEver(boolean renewed) {
    write(CUSTOMER);
    call(delete(CUSTOMER));
    world.store().put(Holds.key(0, 1, 0), Slice.EMPTY);
    String hold = Holds.firm(Holds.key(0, 2, 0));
    world.store().put(hold, Slice.EMPTY);
    List<String> held = parentsFiles();
    operator.call(new AdminRequest.Purge(), _ -> {});
    world.runFor(Duration.ofMinutes(2));
    assertThat(parentsFiles()).isNotEmpty().containsAll(held);
    assertThat(call(new AdminRequest.ListDeletes()).toString()).contains("a backup has copied");

    if (renewed) {
      world.store().put(Holds.firm(Holds.key(0, 2, 1)), Slice.EMPTY);
      world.runFor(Holds.LEASE.minusMinutes(2));
    }
    world.store().delete(hold);
    purgeOnceAllAreBack();
    assertThat(cluster.placesThatHold(CUSTOMER)).isEmpty();
  }

  @Test
  void noPowerLossBringsAWipedFileBack() {
    for (int seed = 1; seed <= 8; seed++) {
      cluster = start(seed);
      world = cluster.world();
      operator = new Operator(cluster);
      write(CUSTOMER);
      call(delete(CUSTOMER));
      List<String> copies = cluster.placesThatHold(CUSTOMER);
      assertThat(call(new AdminRequest.Purge())).isEqualTo(new AdminReply.Done());
      for (SimHost host : world.hosts()) {
        host.losePower();
        assertThat(host.disk().fileNames())
            .noneMatch(name -> copies.contains(host.id() + "/" + name));
      }
      assertThat(cluster.placesThatHold(CUSTOMER)).isEmpty();
    }
  }

  @Test
  void everyPageOfTheAuditIsNamedByTheNextOrByTheSettings() throws Exception {
    for (int customer = 0; customer < 3; customer++) {
      call(delete("customer-" + customer));
      assertThat(call(new AdminRequest.Purge())).isEqualTo(new AdminReply.Done());
    }
    call(delete("another"));

    List<String> chain = new ArrayList<>();
    AuditLog.Page page = SettingsStore.load(world.store()).get(AuditLog.RECENT);
    while (!page.previous().isEmpty()) {
      chain.addFirst(page.previous());
      page = AuditLog.pageAt(world.store(), page.previous());
    }
    assertThat(chain).hasSize(3).isEqualTo(AuditLog.pages(world.store()));
  }

  @Test
  void aRemovedRuleWithRollupsLosesItsLabelAndStillClosesItsTimes() throws Exception {
    Optional<Selector> rule = Optional.of(delete(CUSTOMER).deletion().selectors().getFirst());
    var hourly = new RollupPeriods(List.of(new RollupPeriods.Kept(3_600_000, Policy.FOREVER)));
    var set =
        new RetentionChange(
            rule,
            Optional.of(Duration.ofDays(3).toMillis()),
            false,
            Optional.of(1_000L),
            false,
            Optional.of(hourly));
    var remove =
        new RetentionChange(
            rule, Optional.empty(), true, Optional.empty(), false, Optional.empty());
    call(new AdminRequest.ChangeRetention(set, true, false));
    world.runFor(Duration.ofSeconds(5));
    call(new AdminRequest.ChangeRetention(remove, true, false));
    assertThat(cluster.placesThatHold(CUSTOMER)).isNotEmpty();

    call(delete(CUSTOMER));
    assertThat(call(new AdminRequest.Purge())).isEqualTo(new AdminReply.Done());
    assertThat(cluster.placesThatHold(CUSTOMER)).isEmpty();
    assertThat(SettingsStore.load(world.store()).get(FormerRollups.SETTING).list()).hasSize(1);
  }

  @Test
  void aPurgeEndsWhileOthersKeepComing() {
    world.store().setLatency(Duration.ofMillis(100));
    write(CUSTOMER);
    call(delete(CUSTOMER));
    List<AdminReply> first = new ArrayList<>();
    operator.call(new AdminRequest.Purge(), first::add);
    for (int later = 0; later < 60 && first.isEmpty(); later++) {
      operator.call(delete("customer-" + later), _ -> {});
      operator.call(new AdminRequest.Purge(), _ -> {});
      world.runFor(Duration.ofMillis(700));
    }
    assertThat(first).containsExactly(new AdminReply.Done());
    assertThat(call(new AdminRequest.Purge())).isEqualTo(new AdminReply.Done());
  }

  @Test
  void aPurgeNamesALogNodeThatIsUpButCutFromItsPeers() {
    write(CUSTOMER);
    SimHost leader = operator.posts().firstTopicLeader();
    SimHost cut =
        world.hosts(Role.LOG).stream()
            .filter(host -> !host.equals(leader))
            .findFirst()
            .orElseThrow();
    for (SimHost peer : world.hosts(Role.LOG)) {
      world.network().cut(cut.id(), peer.id().equals(cut.id()) ? leader.id() : peer.id());
      world.network().cut(peer.id().equals(cut.id()) ? leader.id() : peer.id(), cut.id());
    }
    world.await("the node to notice", PATIENCE, () -> !cluster.ready(cut));
    call(delete(CUSTOMER));
    var failed = (AdminReply.Failed) call(new AdminRequest.Purge());
    assertThat(failed.kind()).isEqualTo(AdminReply.Failed.Kind.UNAVAILABLE);
    assertThat(failed.cause()).contains(cut.id() + " (not ready)");
  }

  @Test
  void theListingNamesTheRegionThatAPurgeWaitsFor() {
    write(CUSTOMER);
    write("another");
    call(delete(CUSTOMER));
    world.store().failPuts(key -> key.startsWith("regions/"));
    operator.call(new AdminRequest.Purge(), _ -> {});
    world.runFor(Duration.ofSeconds(3));
    assertThat(call(new AdminRequest.ListDeletes()).toString())
        .containsPattern("region 0 on s[12]: the rewrite of its files");
  }

  @Test
  void aSplitSharesTheHistoryAndAnErasureTakesOnlyTheFileWithTheCustomer() {
    long yesterday = Writers.NOW_NANOS - Duration.ofDays(1).toNanos();
    write("another", yesterday - Duration.ofDays(1).toNanos());
    write("another", yesterday);
    write(CUSTOMER, yesterday);
    operator.flush(PATIENCE);
    world.await(
        "the settling", PATIENCE, () -> cluster.count("skerry_storage_settlings_total") > 0);
    operator.flush(PATIENCE);
    List<String> months = parentsFiles().subList(parentsFiles().size() - 2, parentsFiles().size());
    long compactions = cluster.count("skerry_storage_compactions_total");

    call(new AdminRequest.Split(0));
    world.runFor(Duration.ofSeconds(10));
    assertThat(operator.finishedSplits()).isOne();
    assertThat(cluster.count("skerry_storage_compactions_total")).isEqualTo(compactions);

    // With a node down, the purge gets no further than its first sweep of the store.
    SimHost down = world.hosts(Role.LOG).getLast();
    call(delete(CUSTOMER));
    down.kill();
    assertThat(((AdminReply.Failed) call(new AdminRequest.Purge())).cause()).contains(down.id());
    assertThat(cluster.placesThatHold(CUSTOMER)).noneMatch(place -> place.startsWith("regions/"));
    assertThat(parentsFiles()).containsExactly(months.getFirst());
  }

  @Test
  void aPurgeDoesNotWaitForTheVolumeOfAnUnrelatedSplit() {
    for (int day = 3; day < 100; day += 8) {
      write("another", Writers.NOW_NANOS - Duration.ofDays(day).toNanos());
    }
    operator.flush(PATIENCE);
    world.await(
        "a volume",
        PATIENCE,
        () -> world.store().list("regions/0/").stream().anyMatch(key -> key.endsWith(".volume")));
    world.runFor(Duration.ofSeconds(1));
    call(new AdminRequest.Split(0));
    call(new AdminRequest.Delete(delete(CUSTOMER).deletion(), new Deletes.Reach(List.of(), 1)));

    assertThat(call(new AdminRequest.Purge())).isEqualTo(new AdminReply.Done());
  }

  private List<String> parentsFiles() {
    return world.store().list("regions/0/").stream().filter(key -> key.endsWith(".data")).toList();
  }

  private static SimCluster start(long seed) {
    return start(seed, Levels.OF_THIS_RELEASE.newest());
  }

  private static SimCluster start(long seed, int formatLevel) {
    var cluster = new SimCluster(seed, new Shape(3, 2, 1, 1, 1, 1, 0, 1 << 20, 0));
    cluster.setDeletionDelay(StorageSettings.defaults().deletionDelay());
    cluster.world().hosts().forEach(host -> host.setFormatLevel(formatLevel));
    cluster.world().hosts().forEach(cluster::start);
    cluster.awaitReady(PATIENCE);
    return cluster;
  }

  private void startUnfinalized() {
    cluster = start(1, Levels.OF_THIS_RELEASE.oldest());
    world = cluster.world();
    operator = new Operator(cluster);
  }

  private void purgeOnceAllAreBack() {
    operator.await(new AdminRequest.Purge(), PATIENCE, AdminReply.Done.class::isInstance);
  }

  private static AdminRequest.Delete delete(String customer) {
    Selector selector = Selector.of(List.of(Matcher.equal("a", customer)));
    return new AdminRequest.Delete(
        new Deletion(List.of(selector), Long.MIN_VALUE, Long.MAX_VALUE), Deletes.Reach.EVERYWHERE);
  }

  private void write(String customer) {
    write(customer, Writers.NOW_NANOS);
  }

  private void write(String customer, long nanos) {
    write(customer, nanos, 8);
  }

  private void write(String customer, long nanos, int devices) {
    BatchBuilder points = new BatchBuilder();
    for (int device = 0; device < devices; device++) {
      points.point("kw", Map.of("a", customer, "d", "" + device), nanos, 1.5);
    }
    Slice batch = points.build();
    List<WriteResult> results = new ArrayList<>();
    SimCluster.Gateway gateway = cluster.anyGateway().orElseThrow();
    gateway.host().post(() -> gateway.node().write(batch, results::add));
    world.await("a write", PATIENCE, () -> results.contains(new WriteResult.Stored()));
  }

  private AdminReply call(AdminRequest request) {
    List<AdminReply> replies = new ArrayList<>();
    operator.call(request, replies::add);
    world.await("an answer", PATIENCE, () -> !replies.isEmpty());
    return replies.getFirst();
  }
}
