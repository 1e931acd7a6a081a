package io.skerry.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import io.skerry.control.admin.Problem;
import io.skerry.sim.cluster.Clients;
import io.skerry.sim.cluster.Operator;
import io.skerry.sim.cluster.Shape;
import io.skerry.sim.cluster.SimCluster;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A log node hears its peers, but not the object store or the controller. */
class CutLogNodeTest {
  private static final Duration PATIENCE = Duration.ofSeconds(20);

  private SimWorld world;
  private Clients clients;
  private Operator operator;

  private void start(int logNodes, int topics) {
    var cluster = new SimCluster(1, new Shape(logNodes, 1, 1, 1, topics, topics, 0, 1 << 20, 1));
    world = cluster.world();
    clients = new Clients(cluster);
    operator = new Operator(cluster);
    world.hosts().forEach(cluster::start);
    cluster.awaitReady(PATIENCE);
    clients.writeEveryRegion(PATIENCE);
    world.runFor(PATIENCE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"the leader", "l4", "l5"})
  void aDeadFollowerIsReplacedThoughOneNodeLacksTheStore(String node) {
    start(5, 1);
    String leader = topics().getFirst().leader();
    String storeless = node.equals("the leader") ? leader : node;
    String dead = leader.equals("l1") ? "l2" : "l1";
    world.store().cutOff(storeless, true);

    world.host(dead).kill();
    world.runFor(Duration.ofSeconds(70));

    assertThat(topics().getFirst().inSync()).hasSize(3).doesNotContain(dead);
    assertThat(problems()).anyMatch(it -> it.text().contains("failing for log node " + storeless));
    clients.writeEveryRegion(PATIENCE);
    world.store().cutOff(storeless, false);
    world.runFor(Duration.ofSeconds(3));
    assertThat(problems()).noneMatch(it -> it.text().contains("failing for log node"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"l4", "l5"})
  void soItIsThoughOneSpareIsCutOffFromTheLeader(String spare) {
    start(5, 1);
    String leader = topics().getFirst().leader();
    String dead = leader.equals("l1") ? "l2" : "l1";
    world.network().cut(leader, spare);
    world.network().cut(spare, leader);

    world.host(dead).kill();
    world.runFor(Duration.ofSeconds(80));

    assertThat(topics().getFirst().inSync()).hasSize(3).doesNotContain(dead);
  }

  @Test
  void aSpareThatWasCutOffIsTriedAgainOnceTheTopicIsWhole() {
    start(6, 1);
    String leader = topics().getFirst().leader();
    List<String> followers = new ArrayList<>(topics().getFirst().inSync());
    followers.remove(leader);
    world.network().cut(leader, "l4");
    world.network().cut("l4", leader);
    world.host(followers.getFirst()).kill();
    world.runFor(Duration.ofSeconds(80));
    world.network().heal();

    assertThat(call(new AdminRequest.Drain(followers.getLast()))).isEqualTo(new AdminReply.Done());

    assertThat(topics().getFirst().replicas()).contains("l4");
  }

  @Test
  void aLeaderWhoseStoreHangsCanBeDrained() {
    start(4, 1);
    String leader = topics().getFirst().leader();
    world.store().silence(leader, true);

    assertThat(call(new AdminRequest.Drain(leader))).isEqualTo(new AdminReply.Done());
  }

  @Test
  void theLeadComesToRestIfTheStoreFailsForAll() {
    start(4, 1);
    List.of("l1", "l2", "l3", "l4").forEach(id -> world.store().cutOff(id, true));
    world.host(topics().getFirst().leader().equals("l1") ? "l2" : "l1").kill();
    double before = elections();

    world.runFor(Duration.ofSeconds(90));

    assertThat(elections()).isBetween(before, before + 1);
    clients.writeEveryRegion(PATIENCE);
  }

  @Test
  void aLeaderThatTheControllerCannotReachIsReplacedAndIsNoOutage() {
    start(6, 6);
    String first = topics().getFirst().leader();
    String cut =
        topics().stream()
            .map(AdminReply.TopicView::leader)
            .filter(leader -> !leader.equals(first))
            .findFirst()
            .orElseThrow();
    world.network().cut("c1", cut);
    world.network().cut(cut, "c1");

    for (int look = 0; look < 60; look++) {
      world.runFor(Duration.ofMillis(100));
      assertThat(problems()).noneMatch(Problem::blocking);
    }

    assertThat(topics()).noneMatch(topic -> topic.leader().isEmpty());
    assertThat(call(new AdminRequest.FlushAll(true))).isInstanceOf(AdminReply.Flushed.class);
  }

  private double elections() {
    return world.hosts().stream()
        .mapToDouble(host -> host.metrics().sum("skerry_log_elections_total"))
        .sum();
  }

  private List<AdminReply.TopicView> topics() {
    return ((AdminReply.Topics) call(new AdminRequest.ListTopics())).topics();
  }

  private List<Problem> problems() {
    return ((AdminReply.Problems) call(new AdminRequest.ListProblems())).problems();
  }

  private AdminReply call(AdminRequest request) {
    List<AdminReply> replies = new ArrayList<>();
    operator.call(request, replies::add);
    world.await("an answer", PATIENCE, () -> !replies.isEmpty());
    return replies.getFirst();
  }
}
