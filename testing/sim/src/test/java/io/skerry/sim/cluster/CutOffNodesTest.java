package io.skerry.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.Setting;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import io.skerry.gateway.GatewayNode;
import io.skerry.gateway.WriteResult;
import io.skerry.log.store.LogSettings;
import io.skerry.query.node.RegionSource;
import io.skerry.query.protocol.ReadIndex;
import io.skerry.rows.BatchBuilder;
import io.skerry.series.Matcher;
import io.skerry.series.retention.Deletes;
import io.skerry.series.retention.Deletion;
import io.skerry.series.retention.Lapses;
import io.skerry.series.retention.Retention;
import io.skerry.series.retention.RetentionChange;
import io.skerry.series.retention.Selector;
import io.skerry.sim.history.History;
import io.skerry.storage.StorageNode;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Once a change has succeeded, no node serves by the settings before it, whatever is cut. */
final class CutOffNodesTest {
  private static final Duration PATIENCE = Duration.ofSeconds(40);
  private static final Setting<Long> SIZE = Setting.of("size", Long.class, 0L);
  private static final String STORE = "store";

  private SimCluster cluster;
  private SimWorld world;

  @ParameterizedTest
  @ValueSource(strings = {"c1", "c1 store", "c1 l1 l2 l3", "c1 l1 store"})
  void aGatewayThatIsCutOffLearnsOfAChangeAndStaysReady(String from) {
    start(1, 2, 0);
    cut("g2", from);
    assertThat(call(AdminRequest.Configure.of(SIZE, 7L))).isEqualTo(new AdminReply.Done());
    assertThat(gateway("g2").controlLink().settings().get(SIZE)).isEqualTo(7);
    assertThat(gateway("g2").ready()).isTrue();
  }

  @Test
  void aGatewayThatCannotLearnOfAChangeHasStoppedServingWhenItSucceeds() {
    start(1, 2, 0);
    cut("g2", "c1 l1 l2 l3 store");
    assertThat(call(AdminRequest.Configure.of(SIZE, 7L))).isEqualTo(new AdminReply.Done());
    assertThat(gateway("g2").ready()).isFalse();

    world.store().cutOff("g2", false);
    world.await("g2 to be ready", PATIENCE, gateway("g2")::ready);
    assertThat(gateway("g2").controlLink().settings().get(SIZE)).isEqualTo(7);
  }

  @ParameterizedTest
  @ValueSource(strings = {"c1", "c1 store"})
  void aLongerRetentionOpensNoTimeUntilAStorageNodeThatIsCutOffHasDeletedItsLeftovers(String from) {
    start(1, 1, 0);
    cluster.setFlushAge(Duration.ofHours(1));
    world.host("s1").kill();
    cluster.start(world.host("s1"));
    write(Duration.ofDays(31));
    retain(Duration.ofDays(7));
    cut("s1", from);
    world.runFor(Duration.ofSeconds(10));
    List<AdminReply> replies = send(retention(Duration.ofDays(365)));
    world.runFor(Duration.ofSeconds(20));
    assertThat(replies).isEmpty();
    assertThat(Lapses.inForce(gateway("g1").controlLink().settings()).closed()).hasSize(1);
    world.store().cutOff("s1", false);
    world.runFor(Duration.ofSeconds(5));
    assertThat(read()).as("leftovers in the buffer").isZero();

    world.network().heal();
    world.await("the answer", PATIENCE, () -> !replies.isEmpty());
    assertThat(replies.getFirst()).isInstanceOf(AdminReply.RetentionState.class);
    assertThat(read()).isZero();
    cut("s1", from);
    write(Duration.ofDays(30));
    assertThat(read()).isEqualTo(1);

    world.store().cutOff("s1", false);
    world.runFor(Duration.ofSeconds(30));
    world.network().heal();
    assertThat(call(new AdminRequest.Purge())).isEqualTo(new AdminReply.Done());
    assertThat(read()).isEqualTo(1);
  }

  /** The node is as one that was suspended: it holds its lease, and has missed a change. */
  @ParameterizedTest
  @ValueSource(strings = {"c1", "c1 store"})
  void aStorageNodeThatIsBehindItsReaderCatchesUpBeforeItAnswers(String from) {
    start(1, 1, 0);
    write(Duration.ofDays(31));
    cut("s1", from);
    send(retention(Duration.ofDays(7)));
    long pointNanos = Writers.NOW_NANOS - Duration.ofDays(31).toNanos();
    world.await(
        "the gateway to hide the point",
        PATIENCE,
        () ->
            gateway("g1").controlLink().settings().get(Retention.SETTING).visible().earliestNanos()
                > pointNanos);
    assertThat(read()).isZero();
  }

  @Test
  void aReadDoesNotWaitForSettingsThatOnlyItsGatewayHas() {
    start(1, 1, 0);
    write(Duration.ZERO);
    world.host("c1").kill();
    world.store().cutOff("s1", true);
    var request =
        new RegionSource.Request(new int[] {0}, false, ReadIndex.NONE, List.of(), Long.MAX_VALUE);
    RegionSource source = ((StorageNode) cluster.node(world.host("s1"))).regionSource();
    List<RegionSource.Answer> answers = new ArrayList<>();
    world.host("s1").post(() -> source.pin(request, answers::addAll));
    world.await("an answer", Duration.ofMillis(500), () -> !answers.isEmpty());
    assertThat(answers).singleElement().isInstanceOf(RegionSource.Pinned.class);
  }

  @Test
  void writesAndReadsGoOnWithoutTheControllerAndTheStoreAndALogNode() {
    start(1, 1, 0);
    assertServesThroughOutage();
  }

  @Test
  void changesOutwaitAForgottenGatewayOnlyUntilItHasStoppedServing() {
    start(1, 2, 0);
    cut("g2", "c1");
    world.runFor(Duration.ofSeconds(3));
    assertThat(call(new AdminRequest.Forget("g2"))).isEqualTo(new AdminReply.Done());
    for (long size = 1; size <= 5; size++) {
      assertThat(call(AdminRequest.Configure.of(SIZE, size))).isEqualTo(new AdminReply.Done());
      assertThat(gateway("g2").controlLink().lease().held()).isFalse();
    }

    long beganNanos = world.nowNanos();
    call(AdminRequest.Configure.of(SIZE, 6L));
    assertThat(Duration.ofNanos(world.nowNanos() - beganNanos)).isLessThan(Duration.ofSeconds(1));

    world.network().heal();
    world.await("g2 to be ready", PATIENCE, gateway("g2")::ready);
    call(AdminRequest.Configure.of(SIZE, 7L));
    assertThat(gateway("g2").controlLink().settings().get(SIZE)).isEqualTo(7);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void logNodesThatTopic0HasLeftVouchForNothing(boolean drained) {
    create(new Shape(5, 1, 2, 1, 1, 1, 0, 1 << 20, 0));
    startAll();
    assertThat(replicasOfTopic0()).containsExactlyInAnyOrder("l1", "l2", "l3");
    cut("g2", "c1 l3");
    for (String node : List.of("l1", "l2")) {
      if (drained) {
        assertThat(call(new AdminRequest.Drain(node))).isEqualTo(new AdminReply.Done());
      }
      cut(node, drained ? "c1" : "c1 l1 l2 l3 l4 l5 store");
      world.runFor(Duration.ofSeconds(30));
      assertThat(replicasOfTopic0()).doesNotContain(node);
    }
    assertThat(call(AdminRequest.Configure.of(SIZE, 7L))).isEqualTo(new AdminReply.Done());
    assertThat(gateway("g2").controlLink().settings().get(SIZE)).isEqualTo(7);
    assertThat(gateway("g2").ready()).isTrue();
  }

  @Test
  void norDoThoseThatWereReplacedWhileTheyWerePaused() {
    create(new Shape(5, 1, 2, 1, 1, 1, 0, 1 << 20, 0));
    startAll();
    cut("g2", "c1 l3 l4 l5 store");
    for (String node : List.of("l1", "l2")) {
      world.host(node).pause();
      cut(node, "c1 l1 l2 l3 l4 l5 store");
      world.runFor(Duration.ofSeconds(30));
      assertThat(replicasOfTopic0()).doesNotContain(node);
    }
    assertThat(call(AdminRequest.Configure.of(SIZE, 7L))).isEqualTo(new AdminReply.Done());

    world.host("l1").resume();
    world.host("l2").resume();
    assertThat(world.runUntil(Duration.ofSeconds(10), gateway("g2").controlLink().lease()::held))
        .isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"leader", "leader c1", "c1 l1 l2 l3 store"})
  void aFollowerThatLacksAFinishedDeleteServesNoRead(String from) {
    start(2, 1, 1);
    write(Duration.ZERO);
    world.runFor(Duration.ofSeconds(3));
    var regions = (AdminReply.Regions) call(new AdminRequest.ListRegions());
    var topics = (AdminReply.Topics) call(new AdminRequest.ListTopics());
    String follower = regions.regions().getFirst().followers().getFirst();
    assertThat(servesAsFollower(follower)).isTrue();

    cut(follower, from.replace("leader", topics.topics().getFirst().leader()));
    deleteAll();
    assertThat(servesAsFollower(follower)).isFalse();

    world.network().heal();
    world.store().cutOff(follower, false);
    world.runFor(Duration.ofSeconds(20));
    assertThat(servesAsFollower(follower)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void norDoesOneThatAnEarlierControllerPlaced(boolean optionIsZero) {
    start(2, 1, 1);
    write(Duration.ZERO);
    call(new AdminRequest.FlushAll());
    var regions = (AdminReply.Regions) call(new AdminRequest.ListRegions());
    String follower = regions.regions().getFirst().followers().getFirst();
    assertThat(servesAsFollower(follower)).isTrue();

    cluster.setFollowersOption(Optional.of(0).filter(_ -> optionIsZero));
    world.host("c1").kill();
    cut(follower, "c1 l1 l2 l3 store");
    cluster.start(world.host("c1"));
    deleteAll();
    assertThat(servesAsFollower(follower)).isFalse();

    world.network().heal();
    world.store().cutOff(follower, false);
    world.runFor(Duration.ofSeconds(20));
    assertThat(servesAsFollower(follower)).isEqualTo(!optionIsZero);
  }

  @Test
  void withoutFollowersADeleteOutwaitsNoLease() {
    start(2, 1, 0);
    call(new AdminRequest.Drain("s2"));
    world.host("s2").kill();
    world.host("c1").kill();
    cluster.start(world.host("c1"));
    call(new AdminRequest.FlushAll());
    long beganNanos = world.nowNanos();
    deleteAll();
    assertThat(Duration.ofNanos(world.nowNanos() - beganNanos)).isLessThan(Duration.ofSeconds(2));
  }

  @Test
  void aFollowerThatLoadsAManifestFromBeforeADeleteDoesNotServeIt() {
    start(2, 1, 1);
    write(Duration.ZERO);
    call(new AdminRequest.FlushAll());
    var regions = (AdminReply.Regions) call(new AdminRequest.ListRegions());
    String follower = regions.regions().getFirst().followers().getFirst();
    world.host(follower).kill();
    world.runFor(Duration.ofSeconds(2));
    List<String> loaded = new ArrayList<>();
    world
        .store()
        .delayGets(key -> key.endsWith(".manifest") && loaded.add(key), Duration.ofSeconds(2));
    cluster.start(world.host(follower));
    world.await("a load of the manifest", PATIENCE, () -> !loaded.isEmpty());

    deleteAll();
    world.await("a load of the next", PATIENCE, () -> loaded.stream().distinct().count() > 1);
    assertThat(servesAsFollower(follower)).isFalse();
    world.runFor(Duration.ofSeconds(5));
    assertThat(servesAsFollower(follower)).isTrue();
  }

  private void assertServesThroughOutage() {
    world.host("c1").kill();
    world.hosts().forEach(host -> world.store().cutOff(host.id(), true));
    world.host("l1").kill();
    world.runFor(Duration.ofSeconds(30));
    assertThat(gateway("g1").ready()).isTrue();
    write(Duration.ZERO);
    assertThat(read()).isEqualTo(1);
  }

  private List<String> replicasOfTopic0() {
    return ((AdminReply.Topics) call(new AdminRequest.ListTopics())).topics().getFirst().replicas();
  }

  private void deleteAll() {
    Selector all = Selector.of(List.of(Matcher.metric("kw")));
    Deletion deletion = new Deletion(List.of(all), Long.MIN_VALUE, Long.MAX_VALUE);
    assertThat(call(new AdminRequest.Delete(deletion, Deletes.Reach.EVERYWHERE)))
        .isEqualTo(new AdminReply.Done());
  }

  private void start(int storage, int gateways, int followers) {
    create(new Shape(3, storage, gateways, 1, 1, 1, followers, 1 << 20, 0));
    startAll();
  }

  private void create(Shape shape) {
    cluster = new SimCluster(1, shape, LogSettings.defaults());
    world = cluster.world();
    cluster.setFlushAge(Duration.ofSeconds(5));
  }

  private void startAll() {
    world.hosts().forEach(cluster::start);
    cluster.awaitReady(PATIENCE);
    world.runFor(Duration.ofSeconds(3));
  }

  private void cut(String node, String from) {
    Stream.of(from.split(" ", -1))
        .forEach(
            other -> {
              if (other.equals(STORE)) {
                world.store().cutOff(node, true);
              } else {
                world.network().cut(node, other);
                world.network().cut(other, node);
              }
            });
  }

  private GatewayNode gateway(String id) {
    return (GatewayNode) cluster.node(world.host(id));
  }

  private void retain(Duration period) {
    assertThat(call(retention(period))).isInstanceOf(AdminReply.RetentionState.class);
  }

  private static AdminRequest retention(Duration period) {
    RetentionChange change =
        new RetentionChange(
            Optional.empty(), Optional.of(period.toMillis()), false, Optional.of(1_000L), false);
    return new AdminRequest.ChangeRetention(change, true, false);
  }

  private void write(Duration age) {
    BatchBuilder points = new BatchBuilder();
    points.point("kw", Map.of("d", "0"), Writers.NOW_NANOS - age.toNanos(), 1);
    Slice batch = points.build();
    List<WriteResult> results = new ArrayList<>();
    world.host("g1").post(() -> gateway("g1").write(batch, results::add));
    world.await("a write", PATIENCE, () -> results.contains(new WriteResult.Stored()));
  }

  /** How many points the leader shows. */
  private int read() {
    History history = new History(1);
    new Readers(cluster, new Fleet(cluster), "kw", history).read(new int[] {0}, true, _ -> {});
    world.await("a read", PATIENCE, () -> !history.reads().isEmpty());
    return history.reads().getFirst().points().size();
  }

  private boolean servesAsFollower(String id) {
    RegionSource source = ((StorageNode) cluster.node(world.host(id))).regionSource();
    List<RegionSource.Answer> answers = new ArrayList<>();
    world.host(id).post(() -> source.pin(new int[] {0}, true, answers::addAll));
    world.await("an answer", PATIENCE, () -> !answers.isEmpty());
    return answers.getFirst() instanceof RegionSource.Pinned;
  }

  private List<AdminReply> send(AdminRequest request) {
    List<AdminReply> replies = new ArrayList<>();
    world.host("g1").post(() -> gateway("g1").controlLink().call(request, replies::add));
    return replies;
  }

  private AdminReply call(AdminRequest request) {
    List<AdminReply> replies = send(request);
    world.await("an answer", PATIENCE, () -> !replies.isEmpty());
    return replies.getFirst();
  }
}
