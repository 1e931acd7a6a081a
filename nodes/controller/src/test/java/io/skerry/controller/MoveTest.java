package io.skerry.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.cluster.Role;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminReply.Failed;
import io.skerry.control.admin.AdminRequest;
import io.skerry.control.admin.AdminRequest.Move;
import io.skerry.controller.process.ControllerSettings;
import io.skerry.testkit.SimHost;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class MoveTest {
  private final ModelCluster cluster =
      ModelCluster.running(11, 12, 3, ControllerSettings.defaults().withBalance(false));

  @Test
  void movesThereAndBack() {
    for (int epoch = 2; epoch < 30; epoch++) {
      String to = epoch % 2 == 0 ? "s2" : "s1";
      assertThat(cluster.call(new Move(0, to))).isEqualTo(new AdminReply.Moved(epoch, 1500, to));
      assertThat(cluster.leader(0)).isEqualTo(to);
    }
    assertThat(cluster.call(new Move(0, "s1"))).isEqualTo(new AdminReply.Moved(29, 0, "s1"));
  }

  @Test
  void withoutATargetChoosesTheLightestOtherNodeOrSaysThatThereIsNone() {
    cluster.ledBy("s2").forEach(region -> cluster.setRate(region, 100_000));
    cluster.run(5_000);
    assertThat(cluster.call(new Move(0, ""))).isEqualTo(new AdminReply.Moved(2, 1500, "s3"));
    cluster.world.host("s1").kill();
    cluster.world.host("s2").kill();
    cluster.awaitServed(2_000);
    cluster.run(500);
    assertFails(cluster.call(new Move(0, "")), Failed.Kind.CONFLICT, "no other storage node");
  }

  @Test
  void refusesWithTheCause() {
    cluster.world.host("s3").kill();
    cluster.awaitServed(1_000);
    assertFails(cluster.call(new Move(12, "s2")), Failed.Kind.UNKNOWN, "no region 12");
    assertFails(cluster.call(new Move(0, "g1")), Failed.Kind.CONFLICT, "no storage node g1");
    assertFails(cluster.call(new Move(0, "s3")), Failed.Kind.CONFLICT, "s3 is not up");
    cluster.send(new Move(0, "s2"));
    assertFails(cluster.call(new Move(0, "s2")), Failed.Kind.CONFLICT, "already moving");
    assertFails(cluster.call(new AdminRequest.Drain("x")), Failed.Kind.UNKNOWN, "no node x");
    cluster.controllers.keySet().forEach(id -> cluster.world.host(id).kill());
    assertFails(cluster.call(new Move(1, "s2")), Failed.Kind.UNAVAILABLE, "no active controller");
  }

  @Test
  void aNewControllerFinishesAndAnswers() {
    cluster.catchUp = Duration.ofSeconds(2);
    var move = cluster.send(new Move(0, "s2"));
    cluster.run(100);
    cluster.activeController().losePower();
    assertThat(cluster.finish(move)).isEqualTo(new AdminReply.Moved(2, 1500, "s2"));
  }

  @Test
  void abortsWhenTheTargetDiesOrDeclines() {
    cluster.storage.get("s3").declining = true;
    assertFails(cluster.call(new Move(0, "s3")), Failed.Kind.CONFLICT, "declined: no room");
    var move = cluster.send(new Move(0, "s2"));
    cluster.run(20);
    cluster.world.host("s2").kill();
    assertFails(cluster.finish(move), Failed.Kind.CONFLICT, "s2 went down");
    assertThat(cluster.log.state(0).epoch()).isEqualTo(1);
    assertThat(cluster.served(0)).isTrue();
  }

  @Test
  void theTargetTakesOverAtOnceWhenTheSourceDies() {
    cluster.catchUp = Duration.ofSeconds(30);
    var move = cluster.send(new Move(0, "s2"));
    cluster.run(100);
    cluster.world.host("s1").kill();
    cluster.awaitServed(200);
    assertThat(cluster.finish(move)).isInstanceOf(AdminReply.Moved.class);
  }

  @Test
  void nobodyIsToldToStartANodeThatWasDrainedAndStopped() {
    cluster.call(new AdminRequest.Drain("s1"));
    cluster.world.host("s1").kill();
    cluster.await("it is down", 46_000, () -> cluster.stateOf("s1").equals("down"));

    assertThat(cluster.call(new AdminRequest.ListProblems()).toString())
        .contains("was drained", "/admin/nodes/s1/forget")
        .doesNotContain("Start s1 again");
  }

  @Test
  void aDrainLastsAcrossRestarts() {
    assertThat(cluster.call(new AdminRequest.Drain("s1"))).isEqualTo(new AdminReply.Done());
    assertThat(cluster.counts()).containsExactly(0, 6, 6);
    for (SimHost host : List.of(cluster.world.host("s1"), cluster.activeController())) {
      host.kill();
      cluster.start(host);
      cluster.run(2_000);
    }
    assertThat(cluster.stateOf("s1")).isEqualTo("drained");
    assertFails(cluster.call(new Move(0, "s1")), Failed.Kind.CONFLICT, "drained");
    cluster.call(new AdminRequest.Drain("s2"));
    assertFails(cluster.call(new AdminRequest.Drain("s3")), Failed.Kind.CONFLICT, "needs 1 other");
    cluster.call(new AdminRequest.Undrain("s1"));
    assertThat(cluster.call(new Move(0, "s1"))).isInstanceOf(AdminReply.Moved.class);
  }

  @Test
  void aForgottenNodeIsUnlistedUntilItReturns() {
    assertFails(cluster.call(new AdminRequest.Forget("s3")), Failed.Kind.CONFLICT, "not down");
    cluster.world.host("s3").kill();
    cluster.awaitServed(1_000);
    assertThat(cluster.call(new AdminRequest.Forget("s3"))).isEqualTo(new AdminReply.Done());
    cluster.activeController().kill();
    assertThat(((AdminReply.Nodes) cluster.call(new AdminRequest.ListNodes())).nodes())
        .extracting(AdminReply.NodeView::id)
        .contains("s2")
        .doesNotContain("s3");
    cluster.start(cluster.world.host("s3"));
    cluster.run(2_000);
    assertThat(cluster.stateOf("s3")).isEqualTo("up");
  }

  @Test
  void aRollingRestartBringsEveryRegionHome() {
    List<Integer> first = cluster.ledBy("s1");
    for (SimHost host : cluster.world.hosts(Role.STORAGE)) {
      boolean[] released = {false};
      host.post(() -> cluster.storage.get(host.id()).link.leave(() -> released[0] = true));
      cluster.await("the release", 1_000, () -> released[0]);
      assertThat(cluster.ledBy(host.id())).isEmpty();
      host.kill();
      cluster.start(host);
      cluster.run(30);
    }
    cluster.run(2_000);
    assertThat(cluster.counts()).containsOnly(4);
    assertThat(cluster.ledBy("s1")).isEqualTo(first);
  }

  @Test
  void aFlushWaitsForEveryCheckpointThroughAFailover() {
    cluster.storage.forEach((id, node) -> cluster.world.host(id).post(node::write));
    cluster.run(100);
    cluster.world.host("s1").pause();
    assertThat(cluster.call(new AdminRequest.FlushAll())).isEqualTo(new AdminReply.Done());
    for (int region = 0; region < cluster.regions(); region++) {
      assertThat(cluster.log.state(region).checkpoint().sequence()).isEqualTo(1);
    }
  }

  private static void assertFails(AdminReply reply, Failed.Kind kind, String cause) {
    assertThat(reply)
        .isInstanceOfSatisfying(
            Failed.class,
            failed -> {
              assertThat(failed.cause()).contains(cause);
              assertThat(failed.kind()).isEqualTo(kind);
            });
  }
}
