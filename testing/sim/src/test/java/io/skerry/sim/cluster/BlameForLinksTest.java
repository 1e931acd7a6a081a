package io.skerry.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.cluster.Role;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminReply.NodeView;
import io.skerry.control.admin.AdminRequest;
import io.skerry.control.admin.Problem;
import io.skerry.control.wire.RollCallMessage;
import io.skerry.gateway.GatewayNode;
import io.skerry.log.store.LogSettings;
import io.skerry.sim.promises.WritesPauseBriefly;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimNetwork.Drag;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Of a bad link's two ends, the one at fault loses its work, until the link is mended. */
final class BlameForLinksTest {
  private static final Duration PATIENCE = Duration.ofSeconds(40);
  private static final Duration REACTION = Duration.ofSeconds(10);

  private SimCluster cluster;
  private SimWorld world;
  private Clients clients;

  @Test
  void aStorageNodeThatIsCutFromTheLogLeaderIsAsideUntilThatIsMended() {
    startWriting(2);
    String leader = logLeader();
    cut("s1", leader);
    assertOnlyAside("s1");
    assertThat(problems()).contains("s1 is slow: its link to log node " + leader + " is cut");
    assertAllReturn();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 6})
  void aLogLeaderThatNoStorageNodeReachesLosesItsLeadAndNoRegionMoves(int storage) {
    startWriting(storage);
    long epochs = epochs();
    String leader = logLeader();
    world.hosts(Role.STORAGE).forEach(node -> cut(node.id(), leader));
    assertOnlyAside(leader);
    assertThat(epochs()).isEqualTo(epochs);
    assertAllReturn();
  }

  @ParameterizedTest
  @CsvSource({"0, 0.1, 0", "50, 0, 0.1", "300, 0, 0"})
  void aStorageNodeThatLimpsOnlyTowardsTheLogIsSetAside(int millis, double lostOut, double lostIn) {
    startWriting(4);
    for (SimHost log : world.hosts(Role.LOG)) {
      world.network().slowLink("s1", log.id(), new Drag(Duration.ofMillis(millis), lostOut, false));
      world.network().slowLink(log.id(), "s1", new Drag(Duration.ZERO, lostIn, false));
    }
    assertOnlyAside("s1");
    assertAllReturn();
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.02, 0.05, 0.2})
  void lossOnEveryLinkToTheLogSetsNobodyAside(double loss) {
    startWriting(4);
    for (SimHost node : world.hosts(Role.STORAGE)) {
      for (SimHost log : world.hosts(Role.LOG)) {
        world.network().slowLink(node.id(), log.id(), new Drag(Duration.ZERO, loss, false));
      }
    }
    assertUnwellThroughout(List.of());
  }

  @Test
  void aLogNodeOfAnEarlierReleaseIsNotTakenToBeCutOff() {
    startWriting(2);
    String leader = logLeader();
    List<Object> dropped = new ArrayList<>();
    world
        .network()
        .addFilter(
            (from, _, message) ->
                !(from.equals(leader)
                    && message instanceof RollCallMessage.Counted
                    && dropped.add(message)));
    // Too short to count, but it makes the node a suspect.
    world.network().slowLink("s1", leader, Duration.ofMillis(50));
    assertUnwellThroughout(List.of());
    assertThat(dropped).isNotEmpty();
  }

  @Test
  void aStorageNodeThatOneGatewayMissesIsAsideUntilThatIsMended() {
    startWriting(2);
    cut("s1", "g2");
    assertOnlyAside("s1");
    assertThat(problems()).contains("s1 is slow: gateway g2 cannot reach it");
    assertThat(cluster.ready(world.host("g2"))).isTrue();
    assertAllReturn();
  }

  @Test
  void readsAloneExposeACutLink() {
    start(2);
    cut("s1", "g2");
    for (int second = 0; second < REACTION.toSeconds(); second++) {
      clients.readEachRegion();
      world.runFor(Duration.ofSeconds(1));
    }
    assertThat(unwell()).containsExactly("s1");
    assertThat(node("s1").leads()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "4, 3", "6, 3", "6, 6"})
  void aGatewayThatMissesTooManyIsNotReadyAndNoRegionMoves(int storage, int missed) {
    startWriting(storage);
    long epochs = epochs();
    world.hosts(Role.STORAGE).subList(0, missed).forEach(node -> cut(node.id(), "g2"));
    world.await("g2 to be unready", REACTION, () -> !cluster.ready(world.host("g2")));
    clients.stop();
    assertUnwellThroughout(List.of("g2"));
    assertThat(cluster.ready(world.host("g2"))).isFalse();
    assertThat(cluster.ready(world.host("g1"))).isTrue();
    assertThat(problems()).contains("g2 is sick: it cannot reach s1");
    assertAllReturn();
    cluster.awaitReady(REACTION);
    assertThat(epochs()).isEqualTo(epochs);
  }

  @Test
  void theLastGatewaysStayReady() {
    startWriting(3);
    List.of("s1", "s2").forEach(node -> cut(node, "g1"));
    List.of("s2", "s3").forEach(node -> cut(node, "g2"));
    world.runFor(REACTION);
    assertThat(unwell()).containsExactly("g1", "g2");
    assertThat(world.hosts(Role.GATEWAY)).allMatch(cluster::ready);
  }

  private void assertOnlyAside(String id) {
    world.runFor(REACTION);
    long resumedNanos = world.nowNanos();
    assertThat(node(id).leads()).isZero();
    assertUnwellThroughout(List.of(id));
    clients.stop();
    clients.awaitAnswers(PATIENCE);
    new WritesPauseBriefly(Duration.ofMillis(100), resumedNanos).check(cluster.history());
  }

  /** For longer than a node rests. */
  private void assertUnwellThroughout(List<String> ids) {
    for (int second = 0; second < 25; second++) {
      assertThat(unwell()).isEqualTo(ids);
      world.runFor(Duration.ofSeconds(1));
    }
  }

  private void assertAllReturn() {
    world.network().heal();
    world.runFor(Duration.ofSeconds(20));
    assertThat(unwell()).isEmpty();
  }

  private void startWriting(int storage) {
    start(storage);
    clients.keepWritingEveryRegion(Duration.ofMillis(50));
    world.runFor(Duration.ofSeconds(1));
  }

  private void start(int storage) {
    cluster =
        new SimCluster(
            1, new Shape(3, storage, 2, 1, 12, 1, 0, 1 << 20, 0), LogSettings.defaults());
    world = cluster.world();
    clients = new Clients(cluster);
    world.hosts().forEach(cluster::start);
    cluster.awaitReady(PATIENCE);
    world.runFor(Duration.ofSeconds(3));
  }

  private void cut(String one, String other) {
    world.network().cut(one, other);
    world.network().cut(other, one);
  }

  private String logLeader() {
    return ((AdminReply.Topics) call(new AdminRequest.ListTopics())).topics().getFirst().leader();
  }

  private long epochs() {
    return ((AdminReply.Regions) call(new AdminRequest.ListRegions()))
        .regions().stream().mapToLong(AdminReply.RegionView::epoch).sum();
  }

  private String problems() {
    return ((AdminReply.Problems) call(new AdminRequest.ListProblems()))
        .problems().stream().map(Problem::text).toList().toString();
  }

  private List<String> unwell() {
    return nodes().stream().filter(node -> !node.state().equals("up")).map(NodeView::id).toList();
  }

  private NodeView node(String id) {
    return nodes().stream().filter(node -> node.id().equals(id)).findFirst().orElseThrow();
  }

  private List<NodeView> nodes() {
    return ((AdminReply.Nodes) call(new AdminRequest.ListNodes())).nodes();
  }

  private AdminReply call(AdminRequest request) {
    SimHost host = world.host("g1");
    List<AdminReply> replies = new ArrayList<>();
    host.post(() -> ((GatewayNode) cluster.node(host)).controlLink().call(request, replies::add));
    world.await("an answer", PATIENCE, () -> !replies.isEmpty());
    return replies.getFirst();
  }
}
