package io.skerry.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.cluster.NodeInfo;
import io.skerry.base.cluster.Role;
import io.skerry.base.cluster.SettingsStore;
import io.skerry.base.cluster.Splits;
import io.skerry.control.GatewayLink;
import io.skerry.control.LogLink;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import io.skerry.control.admin.Problem;
import io.skerry.control.wire.TopicStatus;
import io.skerry.controller.process.ControllerSettings;
import io.skerry.testkit.SimWorld;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The controller's choice of log nodes, against topics that take one step for each wish. */
class TopicKeeperTest {
  private static final int TOPICS = 6;

  private static final class Topic {
    final List<String> voters = new ArrayList<>();
    final List<String> learners = new ArrayList<>();
    final List<String> leaving = new ArrayList<>();
    String leader = "";
  }

  private final List<Topic> topics = new ArrayList<>();
  private final ModelCluster cluster;
  private final Set<String> full = new HashSet<>();
  private Predicate<String> storeless = _ -> false;
  private int steps;
  private String lagging = "";
  private boolean handsOver = true;
  private boolean storesRemovals = true;
  private IntPredicate stalled = _ -> false;
  private long bytesPerSecond;
  private boolean saturated;
  private int loopMillisPerSecond;

  TopicKeeperTest() {
    // The model log, which holds the controller's own state, is on l1 and outside these topics.
    cluster =
        new ModelCluster(1, SimWorld.spec(TOPICS, TOPICS, 3), ControllerSettings.defaults(), 2);
    for (int i = 0; i < TOPICS; i++) {
      Topic topic = new Topic();
      topic.voters.addAll(List.of("a1", "b1", "c0"));
      topic.leader = "a1";
      topics.add(topic);
    }
    List.of("a1", "b1", "c0").forEach(this::addLogNode);
    cluster.run(3_000);
  }

  @Test
  void gatewaysKnowOfALostQuorumForAsLongAsItLasts() {
    GatewayLink gateway = cluster.gateways.values().iterator().next();
    assertThat(gateway.explain("no room")).isEqualTo("no room");
    topics.forEach(topic -> topic.leader = "");
    cluster.world.host("a1").kill();
    cluster.world.host("b1").kill();
    cluster.await(
        "the gateway knows",
        4_000,
        () -> gateway.explain("no room").contains("log nodes a1, b1 are down"));
    assertThat(gateway.explain("no room")).startsWith("All writes").doesNotContain("no room");
    topics.getFirst().leader = "c0";
    cluster.run(3_000);
    assertThat(gateway.explain("no room")).contains("log topics 1, 2, 3, 4, 5").endsWith("no room");
    topics.forEach(topic -> topic.leader = "c0");
    cluster.await("the gateway forgets", 4_000, () -> gateway.explain("no room").equals("no room"));
  }

  @Test
  void aChangeOfControllerIsNoOutage() {
    GatewayLink gateway = cluster.gateways.values().iterator().next();
    cluster.activeController().kill();
    for (int i = 0; i < 50; i++) {
      cluster.run(100);
      assertThat(gateway.explain("no room")).isEqualTo("no room");
    }
  }

  @Test
  void aHandOverIsNoOutageUnlessItLasts() {
    topics.getLast().leader = "";
    cluster.run(1_500);
    assertThat(cluster.call(new AdminRequest.ListProblems()).toString()).doesNotContain("blocked");

    cluster.run(3_000);
    assertThat(cluster.call(new AdminRequest.ListProblems()).toString())
        .contains("log topic 5 are blocked");
  }

  @Test
  void withNoControllerTheGatewaySaysSo() {
    GatewayLink gateway = cluster.gateways.values().iterator().next();
    cluster.controllers.keySet().forEach(id -> cluster.world.host(id).kill());
    cluster.run(10_000);
    assertThat(gateway.explain("no room")).startsWith("No controller").endsWith("no room");
    assertThat(cluster.call(new AdminRequest.ListProblems()))
        .isEqualTo(new AdminReply.Problems(List.of(Problem.NO_CONTROLLER)));
  }

  @Test
  void gathersLeadersOnFewNodesAndThenRests() {
    for (int topic = 0; topic < TOPICS; topic++) {
      topics.get(topic).leader = topics.get(topic).voters.get(topic % 3);
    }
    cluster.run(30_000);
    assertThat(topicsByLeader()).containsExactly(6L);
    int settled = steps;
    cluster.run(60_000);
    assertThat(steps).isEqualTo(settled);
  }

  @Test
  void leadsEachTopicInItsRegionsZone() {
    cluster.addStorageInZones(3);
    cluster.run(30_000);
    List<String> atHome = List.of("a1", "a1", "b1", "b1", "c0", "c0");
    assertThat(topics).extracting(topic -> topic.leader).isEqualTo(atHome);
    int settled = steps;
    cluster.restartControllers();
    bytesPerSecond = 20_000_000;
    loopMillisPerSecond = 600;
    cluster.run(130_000);
    assertThat(steps).isEqualTo(settled);

    bytesPerSecond = 0;
    loopMillisPerSecond = 0;
    swapLeaders(1, 4);
    cluster.run(60_000);
    assertThat(topics)
        .extracting(topic -> topic.leader)
        .containsExactly("a1", "c0", "b1", "b1", "a1", "c0");
    assertThat(steps).isEqualTo(settled + 2);
  }

  private void swapLeaders(int region, int other) {
    var there = cluster.send(new AdminRequest.Move(region, cluster.leader(other)));
    cluster.call(new AdminRequest.Move(other, cluster.leader(region)));
    cluster.finish(there);
  }

  @Test
  void nothingIsRearrangedWhileTheLogIsSaturated() {
    saturated = true;
    topics.getLast().leader = "b1";
    cluster.addStorage(2);
    cluster.awaitServed(5_000);
    long epochs = cluster.epochs();
    int[] rates = {500, 100, 50, 150, 100, 100};
    for (int region = 0; region < TOPICS; region++) {
      cluster.setRate(region, 1000.0 * rates[region]);
    }
    cluster.run(90_000);
    assertThat(steps).isZero();
    assertThat(cluster.epochs()).isEqualTo(epochs);

    saturated = false;
    cluster.run(30_000);
    assertThat(topicsByLeader()).containsExactly(6L);
    assertThat(cluster.imbalance()).isLessThan(1.15);
  }

  @Test
  void leavesLeadersAloneForAWhileAfterALoss() {
    cluster.run(30_000);
    cluster.world.host("a1").kill();
    for (int topic = 0; topic < TOPICS; topic++) {
      topics.get(topic).leader = topic % 2 == 0 ? "b1" : "c0";
    }
    cluster.run(8_000);
    assertThat(topicsByLeader()).containsExactly(3L, 3L);
    cluster.run(10_000);
    assertThat(topicsByLeader()).containsExactly(6L);
  }

  @Test
  void leadersThatCopeStayGatheredHoweverHeavyTheWriting() {
    cluster.run(30_000);
    int before = steps;
    bytesPerSecond = 60_000_000;
    loopMillisPerSecond = 400;
    cluster.run(60_000);
    // As when a backlog is written.
    saturated = true;
    loopMillisPerSecond = 700;
    cluster.run(45_000);
    saturated = false;
    loopMillisPerSecond = 400;
    cluster.run(60_000);
    assertThat(steps).isEqualTo(before);
    assertThat(topicsByLeader()).containsExactly(6L);
  }

  @Test
  void leadersStayGatheredWhileAllLackCpu() {
    cluster.run(30_000);
    bytesPerSecond = 60_000_000;
    saturated = true;
    for (int millis = 0; millis < 90_000; millis += 50) {
      cluster.world.hosts(Role.LOG).forEach(host -> host.starve(Duration.ofMillis(20)));
      cluster.run(50);
    }
    assertThat(topicsByLeader()).containsExactly(6L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void spreadsLeadersOnceHeavyWritingKeepsALinkOrLoopShort(boolean link) {
    cluster.run(30_000);
    bytesPerSecond = 20_000_000;
    saturated = link;
    loopMillisPerSecond = link ? 0 : 600;
    cluster.run(70_000);
    assertThat(topicsByLeader()).containsExactly(2L, 2L, 2L);
    saturated = false;
    loopMillisPerSecond = 0;
    bytesPerSecond = 12_000_000;
    cluster.run(60_000);
    assertThat(topicsByLeader()).hasSize(3);
    bytesPerSecond = 5_000_000;
    cluster.run(60_000);
    assertThat(topicsByLeader()).containsExactly(6L);
  }

  @Test
  void aLeaderLosesItsTopicsIfAllOfThemLagForSeconds() {
    cluster.addStorage(1);
    handsOver = false;
    for (int topic = 0; topic < TOPICS; topic++) {
      topics.get(topic).leader = topic < 3 ? "a1" : "b1";
    }
    writeWithDelay(10, topic -> topic == 0);
    writeWithDelay(10, _ -> true);
    writeWithDelay(2, topic -> topic < 3);
    writeWithDelay(10, _ -> false);
    assertThat(cluster.stateOf("a1")).isEqualTo("up");

    lagging = "a1";
    writeWithDelay(7, topic -> topic < 3);
    assertThat(cluster.stateOf("a1")).isEqualTo("slow");
    assertThat(topics).noneMatch(topic -> topic.leader.equals(lagging));
  }

  private void writeWithDelay(int seconds, IntPredicate delayed) {
    var node = cluster.world.host("s1").info().address();
    for (int tenth = 0; tenth < 10 * seconds; tenth++) {
      for (int topic = 0; topic < TOPICS; topic++) {
        cluster.gateway.waits().record(node, topic, delayed.test(topic) ? 900_000_000 : 50_000_000);
      }
      cluster.run(100);
    }
  }

  private Collection<Long> topicsByLeader() {
    return topics.stream()
        .collect(Collectors.groupingBy(t -> t.leader, Collectors.counting()))
        .values();
  }

  @Test
  void sharesReplicasWithANewNodeWithinItsZoneAndThenRests() {
    addLogNode("b2");
    cluster.run(60_000);
    assertThat(List.of(held("a1"), held("b1"), held("b2"), held("c0"))).containsExactly(6, 3, 3, 6);
    int settled = steps;
    cluster.run(60_000);
    assertThat(steps).isEqualTo(settled);
  }

  @Test
  void drainsOnlyWithASpareAndThroughAChangeOfController() {
    assertThat(cluster.call(new AdminRequest.Drain("a1"))).isInstanceOf(AdminReply.Failed.class);
    addLogNode("a2");
    addLogNode("b2");
    cluster.run(1_000);
    var drain = cluster.send(new AdminRequest.Drain("a1"));
    cluster.run(1_500);
    cluster.activeController().kill();
    assertThat(cluster.finish(drain)).isEqualTo(new AdminReply.Done());
    assertThat(List.of(held("a1"), held("a2"))).containsExactly(0, 6);
    assertThat(cluster.stateOf("a1")).isEqualTo("drained");
  }

  @Test
  void aDrainIsRefusedIfTheOnlySpareIsFull() {
    full.add("a2");
    addLogNode("a2");
    cluster.run(2_000);
    var refused = cluster.send(new AdminRequest.Drain("a1"));
    cluster.run(2_000);
    assertThat(String.valueOf(refused.reply)).contains("CONFLICT", "the disk of a2");
    assertThat(cluster.stateOf("a1")).isEqualTo("up");

    addLogNode("b2");
    cluster.run(2_000);
    assertThat(cluster.call(new AdminRequest.Drain("a1"))).isEqualTo(new AdminReply.Done());
  }

  @Test
  void aDrainSaysWhyItStopsIfTheOnlySpareFillsUp() {
    addLogNode("a2");
    cluster.run(1_000);
    stalled = _ -> true;
    var drain = cluster.send(new AdminRequest.Drain("a1"));
    cluster.run(2_000);
    full.add("a2");
    stalled = _ -> false;
    cluster.run(35_000);
    assertThat(String.valueOf(drain.reply)).contains("CONFLICT", "goes on", "the disk of a2");

    full.clear();
    cluster.await("the drain", 60_000, () -> held("a1") == 0);
  }

  @Test
  void aDrainWaitsUntilEachRemovalIsStored() {
    addLogNode("a2");
    cluster.run(1_000);
    storesRemovals = false;
    var drain = cluster.send(new AdminRequest.Drain("a1"));
    cluster.await("the removals", 60_000, () -> held("a1") == 0);
    cluster.run(5_000);
    assertThat(drain.reply).isNull();
    assertThat(cluster.stateOf("a1")).isEqualTo("draining");
    topics.forEach(topic -> topic.leaving.clear());
    assertThat(cluster.finish(drain)).isEqualTo(new AdminReply.Done());
  }

  @Test
  void topicsThatAreDroppedAsTheyMoveHoldUpNoOthers() throws IOException {
    addLogNode("a2");
    cluster.run(1_000);
    stalled = topic -> topic >= 1 && topic <= 4;
    var drain = cluster.send(new AdminRequest.Drain("a1"));
    cluster.run(15_000);
    assertThat(topics.get(5).voters).contains("a1");
    recordSplits(List.of(1, 2, 3, 4), List.of("a2", "b1", "c0"));
    assertThat(cluster.finish(drain)).isEqualTo(new AdminReply.Done());
    assertThat(topics.get(5).voters).doesNotContain("a1");
  }

  @Test
  void aNewControllerCallsNoLogNodeEmptyBeforeItKnowsEveryTopic() throws IOException {
    addLogNode("a2");
    addLogNode("b2");
    cluster.run(1_000);
    stalled = _ -> true;
    recordSplits(List.of(0), List.of("a2", "b2", "c0"));
    cluster.world.host("b2").kill();
    cluster.world.store().failGets(key -> key.startsWith(SettingsStore.PREFIX));
    cluster.restartControllers();
    var drain = cluster.send(new AdminRequest.Drain("a2"));
    cluster.run(5_000);
    var forget = cluster.send(new AdminRequest.Forget("b2"));
    cluster.run(2_000);
    assertThat(cluster.stateOf("a2")).isEqualTo("draining");
    assertThat(drain.reply).isNull();
    assertThat(forget.reply).isNull();

    cluster.world.store().failGets(_ -> false);
    assertThat(cluster.finish(forget).toString()).contains("b2 still has");
    stalled = _ -> false;
    assertThat(cluster.finish(drain)).isEqualTo(new AdminReply.Done());
    assertThat(held("a2")).isZero();
  }

  /** Stores finished splits, whose children are in one new topic. */
  private void recordSplits(List<Integer> parents, List<String> founders) throws IOException {
    Topic added = new Topic();
    added.voters.addAll(founders);
    added.leader = founders.getLast();
    topics.add(added);
    Splits splits = Splits.NONE.beginning(parents, List.of(founders)).finishing(parents);
    SettingsStore.update(cluster.world.store(), stored -> stored.with(Splits.SETTING, splits));
  }

  @Test
  void replacesADeadNodeAfterAWaitAndMendsTheZonesLater() {
    cluster.world.host("c0").kill();
    addLogNode("a2");
    cluster.run(25_000);
    assertThat(held("c0")).isEqualTo(6);
    cluster.run(20_000);
    assertThat(List.of(held("c0"), held("a2"))).containsExactly(0, 6);
    addLogNode("c9");
    cluster.run(60_000);
    assertThat(List.of(held("b1"), held("c9"))).containsExactly(6, 6);
  }

  @Test
  void aStoreThatFailsWhicheverNodeLeadsDoesNotSendTheLeadToAndFro() {
    cluster.run(30_000);
    storeless = id -> topics.getFirst().leader.equals(id);
    int before = steps;
    cluster.world.host("c0").kill();
    cluster.run(14_000);
    assertThat(steps).isEqualTo(before);
    cluster.run(50_000);
    assertThat(steps).isEqualTo(before + TOPICS);
  }

  @Test
  void replicasAreEvenedOutOnlyOnceRepairsAreOver() {
    stalled = topic -> topic == 0;
    cluster.world.host("c0").kill();
    addLogNode("c9");
    cluster.await("most repairs", 60_000, () -> held("c9") == TOPICS - 1);
    addLogNode("b2");
    cluster.run(60_000);
    assertThat(held("b2")).isZero();
    stalled = _ -> false;
    cluster.await("the evening out", 60_000, () -> held("b2") == 3);
  }

  @Test
  void withTwoZonesEveryTopicHasItsSecondReplicaInTheSameOne() {
    cluster.world.host("c0").kill();
    List.of("a2", "b2").forEach(this::addLogNode);
    cluster.run(120_000);
    assertThat(held("c0")).isZero();
    assertThat(held("a1") + held("a2")).isIn(TOPICS, 2 * TOPICS);
    int settled = steps;
    cluster.run(60_000);
    assertThat(steps).isEqualTo(settled);
  }

  @Test
  void aFullSpareIsPassedOverEvenForAWorseZone() {
    full.add("c7");
    addLogNode("c7");
    addLogNode("a2");
    cluster.run(30_000);
    assertThat(topics).allMatch(topic -> topic.learners.isEmpty());
    cluster.world.host("c0").kill();
    cluster.await("the repair", 50_000, () -> held("c0") == 0);
    assertThat(held("c7")).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLearnerWithNoRoomGivesWayToASpareThatComesLater(boolean deadVoterIsDemoted) {
    full.add("c7");
    addLogNode("c7");
    cluster.world.host("c0").kill();
    cluster.await("a learner", 40_000, () -> topics.getFirst().learners.contains("c7"));
    if (deadVoterIsDemoted) {
      topics.getFirst().voters.remove("c0");
    }
    cluster.run(5_000);
    addLogNode("c8");
    cluster.await("the repair", 30_000, () -> held("c8") == TOPICS && held("c0") == 0);
  }

  @Test
  void picksAnotherNewcomerWhenTheFirstDies() {
    addLogNode("a2");
    addLogNode("a3");
    cluster.run(1_000);
    var drain = cluster.send(new AdminRequest.Drain("a1"));
    cluster.await(
        "a learner", 5_000, () -> topics.stream().anyMatch(t -> t.learners.contains("a2")));
    cluster.world.host("a2").kill();
    assertThat(cluster.finish(drain)).isEqualTo(new AdminReply.Done());
    assertThat(held("a3")).isEqualTo(6);
  }

  @Test
  void aStorageNodeIsBlamedForASilentLogOnlyWhileTheTopicsHaveLeaders() {
    cluster.addStorage(2);
    cluster.awaitServed(5_000);
    topics.getLast().leader = "";
    cluster.storage.get("s1").logSilent = true;
    cluster.run(20_000);
    assertThat(cluster.counts()).containsExactly(3, 3);
    topics.getLast().leader = "a1";
    cluster.await("the failover", 10_000, () -> cluster.ledBy("s2").size() == 6);
    cluster.storage.get("s1").logSilent = false;
    cluster.run(3_000);
    assertThat(cluster.stateOf("s1")).isEqualTo("up");
  }

  private int held(String node) {
    return (int) topics.stream().filter(topic -> topic.voters.contains(node)).count();
  }

  /** A node's zone is the first letter of its id. */
  private void addLogNode(String id) {
    cluster
        .world
        .addHost(Role.LOG, id, id.substring(0, 1))
        .start(context -> new ModelLogNode(context));
  }

  private final class ModelLogNode implements LogLink.Listener {
    private final String id;
    private final LogLink link;
    private long journalledBytes;

    ModelLogNode(NodeContext context) {
      id = context.self().id();
      link = new LogLink(context, this);
      link.setReady(true);
      context.loop().every(Duration.ofSeconds(1), () -> journalledBytes += bytesPerSecond);
      context.loop().every(Duration.ofMillis(100), this::work);
    }

    private void work() {
      if (loopMillisPerSecond > 0) {
        cluster.world.host(id).work(Duration.ofMillis(loopMillisPerSecond / 10));
      }
    }

    @Override
    public boolean votesIn(int topic) {
      return topics.get(topic).voters.contains(id);
    }

    @Override
    public long diskNanos() {
      return 0;
    }

    @Override
    public boolean lowOnDisk() {
      return full.contains(id);
    }

    @Override
    public boolean storeless() {
      return storeless.test(id);
    }

    @Override
    public boolean saturated() {
      return saturated;
    }

    @Override
    public void onTakeLead(int topic, long term) {
      assertThat(lagging).as("the slow node").isNotEmpty();
      topics.get(topic).leader = id;
      steps++;
      link.statusChanged();
    }

    @Override
    public long journalledBytes() {
      return journalledBytes;
    }

    @Override
    public List<TopicStatus> topics() {
      List<TopicStatus> replicas = new ArrayList<>();
      for (int i = 0; i < topics.size(); i++) {
        Topic topic = topics.get(i);
        List<String> alive =
            topic.voters.stream().filter(node -> cluster.world.host(node).running()).toList();
        if (topic.voters.contains(id)) {
          boolean leader = topic.leader.equals(id);
          replicas.add(
              new TopicStatus(
                  i,
                  steps,
                  leader,
                  topic.voters,
                  topic.learners,
                  alive,
                  0,
                  List.of(),
                  "",
                  leader,
                  topic.leaving,
                  List.of()));
        }
      }
      return replicas;
    }

    @Override
    public void onReconfigure(int number, List<NodeInfo> voters) {
      Topic topic = topics.get(number);
      List<String> wanted = voters.stream().map(NodeInfo::id).toList();
      assertThat(wanted).hasSize(3).doesNotHaveDuplicates();
      String missing =
          wanted.stream().filter(node -> !topic.voters.contains(node)).findFirst().orElse("");
      if (stalled.test(number) || !topic.leader.equals(id) || topic.learners.retainAll(wanted)) {
        return;
      } else if (topic.learners.contains(missing) && full.contains(missing)) {
        return;
      } else if (topic.learners.remove(missing)) {
        topic.voters.add(missing);
      } else if (!missing.isEmpty()) {
        topic.learners.add(missing);
      } else if (!wanted.contains(id)) {
        topic.leader = wanted.getFirst();
      } else {
        topic.voters.stream()
            .filter(voter -> !storesRemovals && !wanted.contains(voter))
            .forEach(topic.leaving::add);
        topic.voters.retainAll(wanted);
      }
      steps++;
      link.statusChanged();
    }

    @Override
    public void onTransferLeader(int number, String to) {
      if (handsOver && topics.get(number).leader.equals(id)) {
        topics.get(number).leader = to;
        steps++;
        link.statusChanged();
      }
    }
  }
}
