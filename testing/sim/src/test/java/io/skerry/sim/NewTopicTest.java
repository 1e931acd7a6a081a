package io.skerry.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.cluster.Role;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import io.skerry.control.admin.Problem;
import io.skerry.log.raft.PeerMessage;
import io.skerry.logclient.LogMessage;
import io.skerry.sim.cluster.Clients;
import io.skerry.sim.cluster.Operator;
import io.skerry.sim.cluster.Shape;
import io.skerry.sim.cluster.SimCluster;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimNetwork;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A split founds a topic. */
class NewTopicTest {
  private static final Duration PATIENCE = Duration.ofSeconds(20);

  /** One founder dies while another has yet to recover. */
  @ParameterizedTest
  @ValueSource(strings = {"l1", "l3"})
  void theParentGoesOnTakingWrites(String victim) {
    SimCluster cluster = new SimCluster(1, new Shape(3, 3, 1, 2, 1, 1, 0, 1 << 20, 1));
    SimWorld world = cluster.world();
    Clients clients = new Clients(cluster);
    world.hosts().forEach(cluster::start);
    cluster.awaitReady(PATIENCE);
    clients.writeEveryRegion(PATIENCE);

    SimNetwork.Filter holdBack =
        (_, to, message) ->
            !(to.equals("l2")
                && message instanceof PeerMessage.Envelope envelope
                && envelope.body() instanceof PeerMessage.RecoveryResponse);
    world.network().addFilter(holdBack);
    Operator operator = new Operator(cluster);
    operator.splitAnyRegion();
    world.runFor(Duration.ofMillis(1500));
    world.host(victim).kill();
    world.network().removeFilter(holdBack);
    clients.writeEveryRegion(Duration.ofSeconds(3));

    cluster.start(world.host(victim));
    assertThat(world.runUntil(PATIENCE, () -> operator.finishedSplits() == 1)).isTrue();
    clients.writeEveryRegion(PATIENCE);
    clients.readEveryRegion(PATIENCE);
  }

  @Test
  void twoDeadFoundersAreNamedAndHoldUpNoFlush() {
    SimCluster cluster = new SimCluster(1, new Shape(5, 3, 1, 1, 1, 1, 0, 1 << 20, 1));
    SimWorld world = cluster.world();
    Clients clients = new Clients(cluster);
    world.hosts().forEach(cluster::start);
    cluster.awaitReady(PATIENCE);
    clients.writeEveryRegion(PATIENCE);
    world.runFor(Duration.ofSeconds(2));

    // The two spares are chosen as founders, and never hear of it.
    List<String> spares = List.of("l4", "l5");
    SimNetwork.Filter deaf = (_, to, _) -> !spares.contains(to);
    world.network().addFilter(deaf);
    Operator operator = new Operator(cluster);
    operator.splitAnyRegion();
    world.runFor(Duration.ofMillis(300));
    spares.forEach(id -> world.host(id).kill());

    List<AdminReply> replies = new ArrayList<>();
    operator.call(new AdminRequest.FlushAll(true), replies::add);
    world.await("the flush", PATIENCE, () -> replies.size() == 1);
    assertThat(((AdminReply.Flushed) replies.getFirst()).manifests()).hasSize(1);
    // The flush does not even wait until the founders count as down.
    world.runFor(Duration.ofSeconds(3));
    operator.call(new AdminRequest.ListProblems(), replies::add);
    world.await("the problems", PATIENCE, () -> replies.size() == 2);
    assertThat(((AdminReply.Problems) replies.getLast()).problems())
        .singleElement()
        .matches(problem -> !problem.blocking())
        .extracting(Problem::text)
        .asString()
        .contains("log topic 1", "Start l4, l5");

    world.network().removeFilter(deaf);
    spares.forEach(id -> cluster.start(world.host(id)));
    assertThat(world.runUntil(PATIENCE, () -> operator.finishedSplits() == 1)).isTrue();
    clients.readEveryRegion(PATIENCE);
  }

  @Test
  void norDoTheyIfTheyDieOnceTheChildrenArePlaced() {
    SimCluster cluster = withTwoSpares();
    SimWorld world = cluster.world();
    List<Object> claims = new ArrayList<>();
    world
        .network()
        .addFilter(
            (_, _, message) ->
                !(message instanceof LogMessage.Claim claim
                    && claim.topic() == 1
                    && claims.add(claim)));
    Operator operator = new Operator(cluster);
    operator.splitAnyRegion();
    world.await("a child's claim", PATIENCE, () -> !claims.isEmpty());
    List.of("l4", "l5").forEach(id -> world.host(id).kill());
    world.runFor(PATIENCE);

    List<AdminReply> replies = new ArrayList<>();
    operator.call(new AdminRequest.FlushAll(true), replies::add);
    world.await("the flush", PATIENCE, () -> replies.size() == 1);
    assertThat(((AdminReply.Flushed) replies.getFirst()).manifests()).hasSize(1);
    operator.call(new AdminRequest.ListProblems(), replies::add);
    world.await("the problems", PATIENCE, () -> replies.size() == 2);
    assertThat(((AdminReply.Problems) replies.getLast()).problems())
        .isNotEmpty()
        .noneMatch(Problem::blocking);
  }

  @Test
  void aDrainWaitsForASplitWhosePutHasFailedAndMayHaveLanded() {
    SimCluster cluster = withTwoSpares();
    SimWorld world = cluster.world();
    world.store().failPuts(key -> key.startsWith("cluster/settings/"));
    Operator operator = new Operator(cluster);
    operator.splitAnyRegion();
    world.runFor(Duration.ofMillis(500));
    world.store().cutOff("c1", true);

    List<AdminReply> drained = new ArrayList<>();
    operator.call(new AdminRequest.Drain("l4"), drained::add);
    world.runFor(Duration.ofSeconds(5));
    assertThat(drained).isEmpty();

    world.store().failPuts(_ -> false);
    world.store().cutOff("c1", false);
    world.await("the drain", PATIENCE, () -> drained.contains(new AdminReply.Done()));
  }

  private static SimCluster withTwoSpares() {
    SimCluster cluster = new SimCluster(1, new Shape(5, 1, 1, 1, 1, 1, 0, 1 << 20, 1));
    cluster.world().hosts().forEach(cluster::start);
    cluster.awaitReady(PATIENCE);
    new Clients(cluster).writeEveryRegion(PATIENCE);
    cluster.world().runFor(Duration.ofSeconds(2));
    return cluster;
  }

  @Test
  void aTopicThatHasTakenWritesIsNeverCalledNew() {
    SimCluster cluster = new SimCluster(1, new Shape(5, 1, 1, 1, 1, 1, 0, 1 << 20, 1));
    SimWorld world = cluster.world();
    Clients clients = new Clients(cluster);
    world.hosts().forEach(cluster::start);
    cluster.awaitReady(PATIENCE);
    clients.writeEveryRegion(PATIENCE);
    world.runFor(Duration.ofSeconds(2));

    // The controller dies before it can retire the parent.
    Operator operator = new Operator(cluster);
    operator.splitAnyRegion();
    world.await(
        "the seal",
        PATIENCE,
        () -> world.store().list("").stream().anyMatch(key -> key.endsWith(".sealed")));
    world.hosts(Role.CONTROLLER).forEach(SimHost::kill);
    world.runFor(Duration.ofSeconds(2));
    clients.writeEveryRegion(PATIENCE);

    world.hosts().forEach(SimHost::losePower);
    world.hosts().stream()
        .filter(host -> host != world.host("l4") && host != world.host("l5"))
        .forEach(cluster::start);
    world.runFor(PATIENCE);
    List<AdminReply> replies = new ArrayList<>();
    operator.call(new AdminRequest.ListProblems(), replies::add);
    world.await("the problems", PATIENCE, () -> replies.size() == 1);
    assertThat(((AdminReply.Problems) replies.getFirst()).problems())
        .noneMatch(problem -> problem.text().contains("empty directory"))
        .anyMatch(problem -> problem.blocking() && problem.text().contains("log topic 1"));
  }

  @Test
  void aDrainWaitsForASplitThatMayBeNamingItsNode() {
    SimCluster cluster = new SimCluster(1, new Shape(5, 1, 1, 1, 1, 1, 0, 1 << 20, 1));
    SimWorld world = cluster.world();
    world.hosts().forEach(cluster::start);
    cluster.awaitReady(PATIENCE);
    world.runFor(Duration.ofSeconds(2));

    world.store().setLatency(Duration.ofSeconds(1));
    Operator operator = new Operator(cluster);
    operator.splitAnyRegion();
    world.runFor(Duration.ofMillis(100));
    List<AdminReply> drained = new ArrayList<>();
    for (String spare : List.of("l4", "l5")) {
      operator.call(
          new AdminRequest.Drain(spare),
          reply -> {
            drained.add(reply);
            if (reply instanceof AdminReply.Done) {
              world.host(spare).kill();
            }
          });
    }
    world.runFor(Duration.ofMillis(500));
    world.store().setLatency(Duration.ofMillis(5));
    world.await("the drains", PATIENCE, () -> drained.size() == 2);
    assertThat(drained).containsOnly(new AdminReply.Done());
    world.await("the split", PATIENCE, () -> operator.finishedSplits() == 1);
  }

  @Test
  void aDrainDoesNotWaitForASplitWhoseEndCannotBeStored() {
    SimCluster cluster = new SimCluster(1, new Shape(7, 1, 1, 1, 1, 1, 0, 1 << 20, 1));
    SimWorld world = cluster.world();
    world.hosts().forEach(cluster::start);
    cluster.awaitReady(PATIENCE);
    world.runFor(Duration.ofSeconds(2));

    Operator operator = new Operator(cluster);
    operator.splitAnyRegion();
    world.await(
        "the seal",
        PATIENCE,
        () -> world.store().list("").stream().anyMatch(key -> key.endsWith(".sealed")));
    world.hosts(Role.CONTROLLER).forEach(host -> world.store().cutOff(host.id(), true));
    world.runFor(Duration.ofSeconds(2));

    List<AdminReply> drained = new ArrayList<>();
    operator.call(new AdminRequest.Drain("l7"), drained::add);
    world.await("the drain", PATIENCE, () -> drained.size() == 1);
    assertThat(drained).containsOnly(new AdminReply.Done());
    assertThat(operator.finishedSplits()).isZero();
  }

  @Test
  void itsFirstElectionIsNoOutage() {
    for (long seed = 0; seed < 40; seed++) {
      SimCluster cluster = new SimCluster(seed, new Shape(3, 3, 1, 1, 1, 1, 0, 1 << 20, 1));
      SimWorld world = cluster.world();
      world.hosts().forEach(cluster::start);
      cluster.awaitReady(PATIENCE);
      new Clients(cluster).writeEveryRegion(PATIENCE);
      world.runFor(Duration.ofMillis(world.random().nextInt(1000, 2000)));

      // Slow disks let the controller hear of the leader before it serves.
      Map<String, Integer> costs = new HashMap<>();
      for (SimHost host : world.hosts(Role.LOG)) {
        costs.put(host.id(), world.random().nextInt(60));
        host.disk().setWriteCost(Duration.ofMillis(costs.get(host.id())));
      }
      Operator operator = new Operator(cluster);
      List<Problem> problems = new ArrayList<>();
      operator.splitAnyRegion();
      for (int look = 0; look < 300; look++) {
        operator.call(
            new AdminRequest.ListProblems(),
            reply -> problems.addAll(((AdminReply.Problems) reply).problems()));
        world.runFor(Duration.ofMillis(10));
      }
      assertThat(operator.finishedSplits()).isOne();
      // A slow node then loses its topics, whose followers have to answer their new leader.
      int beforeSlow = (int) problems.stream().takeWhile(it -> !namesASlowDisk(it, costs)).count();
      problems
          .subList(beforeSlow, problems.size())
          .removeIf(it -> namesASlowDisk(it, costs) || lacksASlowNode(it, costs));
      assertThat(problems).as("seed %d", seed).isEmpty();
    }
  }

  private static boolean namesASlowDisk(Problem problem, Map<String, Integer> costs) {
    return slowNodes(costs)
        .anyMatch(node -> problem.why().startsWith(node + " is slow: a write to its disk"));
  }

  private static boolean lacksASlowNode(Problem problem, Map<String, Integer> costs) {
    return problem.what().startsWith("One more failure")
        && slowNodes(costs).anyMatch(problem.why()::contains);
  }

  /** One disk may have drawn four times the cost of the others, and is then rightly set aside. */
  private static Stream<String> slowNodes(Map<String, Integer> costs) {
    int usual = costs.values().stream().sorted().toList().get(1);
    return costs.keySet().stream().filter(node -> costs.get(node) >= 4 * usual);
  }
}
