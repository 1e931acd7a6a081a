package io.skerry.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.cluster.Role;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminReply.RegionView;
import io.skerry.control.admin.AdminRequest;
import io.skerry.controller.process.ControllerSettings;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class QuarantineTest {
  private static ModelCluster poisoned(int nodes, int followers) {
    var settings = ControllerSettings.defaults().withFollowers(followers);
    var cluster = ModelCluster.running(nodes, 8 * nodes, nodes, settings);
    cluster.poisoned.add(0);
    cluster.crash(cluster.leader(0));
    return cluster;
  }

  /** Runs with a supervisor that starts dead nodes again. */
  private static void supervise(ModelCluster cluster, int seconds) {
    for (int second = 0; second < seconds; second += 2) {
      cluster.run(2_000);
      cluster.world.hosts(Role.STORAGE).stream()
          .filter(host -> !host.running())
          .forEach(cluster::start);
    }
  }

  private static List<RegionView> held(ModelCluster cluster) {
    return cluster.listRegions().stream().filter(view -> view.state().equals("held")).toList();
  }

  @ParameterizedTest
  @CsvSource({"3, 0", "4, 0", "4, 1", "30, 0", "30, 1"})
  void withNoRestartsAtMostThreeNodesDieAndNeverTheLast(int nodes, int followers) {
    var cluster = poisoned(nodes, followers);
    cluster.run(600_000);
    assertThat(cluster.crashed).hasSizeLessThanOrEqualTo(Math.min(3, nodes - 1));
    assertThat(held(cluster)).extracting(RegionView::id).contains(0);
    cluster.awaitServed(0);
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "2, 0", "3, 0", "3, 1", "30, 0"})
  void theCulpritIsNamedAloneAndRetriedEverMoreSeldom(int nodes, int followers) {
    var cluster = poisoned(nodes, followers);
    supervise(cluster, 240);
    assertThat(held(cluster)).extracting(RegionView::id).containsExactly(0);
    assertThat(held(cluster).getFirst().reason()).contains("leaders died", "s1");
    int deaths = cluster.crashed.size();
    assertThat(deaths).isLessThanOrEqualTo(8);
    supervise(cluster, 1_800);
    assertThat(cluster.crashed).hasSize(deaths + 1);
    cluster.awaitServed(0);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 30})
  void aRegionThatOnlyStallsItsLeadersIsHeldToo(int nodes) {
    var cluster = ModelCluster.running(nodes, 8 * nodes, nodes, ControllerSettings.defaults());
    cluster.stalling.add(0);
    cluster.stall(cluster.leader(0));
    cluster.run(300_000);

    assertThat(held(cluster)).extracting(RegionView::id).containsExactly(0);
    assertThat(cluster.stalled).hasSizeLessThanOrEqualTo(12);
    cluster.awaitServed(0);

    cluster.stalling.clear();
    cluster.run(900_000);
    assertThat(held(cluster)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void oneMachineThatStallsOverAndOverHasNothingHeld(int nodes) {
    var cluster = ModelCluster.running(1, 8, nodes, ControllerSettings.defaults());
    for (int stalls = 0; stalls < 20; stalls++) {
      cluster.stall("s1");
      cluster.run(4_000);
      assertThat(held(cluster)).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({"2, 0, 20", "2, 1, 20", "3, 0, 20", "4, 1, 15", "30, 0, 8"})
  void aRegionThatKillsLongAfterItsReplayIsHeldTooUntilItStops(
      int nodes, int followers, int deathsMax) {
    holdsLateKiller(nodes, nodes, followers, deathsMax);
  }

  /** Failovers keep some regions together, above all those that have the same follower. */
  @ParameterizedTest
  @ValueSource(longs = {5, 6, 7, 8, 9, 10, 11, 12})
  void aLateKillerCannotHideBehindARegionThatFailsOverWithIt(long seed) {
    holdsLateKiller(seed, 4, 1, 15);
  }

  private static void holdsLateKiller(long seed, int nodes, int followers, int deathsMax) {
    var settings = ControllerSettings.defaults().withFollowers(followers);
    var cluster = ModelCluster.running(seed, 8 * nodes, nodes, settings);
    cluster.killingLate.add(0);
    cluster.crash(cluster.leader(0));
    supervise(cluster, 900);
    assertThat(held(cluster)).extracting(RegionView::id).containsExactly(0);
    assertThat(cluster.crashed).hasSizeLessThanOrEqualTo(deathsMax);
    cluster.killingLate.clear();
    supervise(cluster, 1_200);
    assertThat(held(cluster)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"3, 3", "1, 8", "2, 8", "3, 24"})
  void oneMachineThatDiesOverAndOverHasNothingHeld(int nodes, int regions) {
    var cluster = ModelCluster.running(1, regions, nodes, ControllerSettings.defaults());
    for (int kills = 0; kills < 20; kills++) {
      cluster.crash("s1");
      for (int second = 0; second < 60; second += 2) {
        supervise(cluster, 2);
        assertThat(held(cluster)).isEmpty();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4, 16})
  void twoMachinesThatDieInTurnHaveNothingHeld(int regions) {
    var cluster = ModelCluster.running(1, regions, 2, ControllerSettings.defaults());
    for (int kills = 0; kills < 30; kills++) {
      cluster.crash(kills % 2 == 0 ? "s1" : "s2");
      for (int second = 0; second < 20; second += 2) {
        supervise(cluster, 2);
        assertThat(held(cluster)).isEmpty();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 50, 200, 600})
  void aLeaderAndItsFollowerThatDieTogetherHaveNothingHeld(int apartMillis) {
    var cluster = ModelCluster.running(1, 24, 3, ControllerSettings.defaults().withFollowers(1));
    cluster.run(10_000);
    cluster.world.host("s2").pause();
    cluster.crash("s1");
    cluster.run(apartMillis);
    cluster.crash("s2");
    cluster.run(5_000);
    assertThat(held(cluster)).isEmpty();
    assertThat(cluster.listRegions()).extracting(RegionView::state).containsOnly("active");
  }

  @Test
  void sixKillsThatEachHitOneRegionOfASmallClusterHoldNothing() {
    var cluster = ModelCluster.running(1, 8, 3, ControllerSettings.defaults());
    for (int kills = 0; kills < 6; kills++) {
      cluster.crash(cluster.leader(0));
      for (int second = 0; second < 12; second += 2) {
        supervise(cluster, 2);
        assertThat(held(cluster)).isEmpty();
      }
    }
  }

  @Test
  void aHoldOutlivesItsControllerAndAnOperatorCanLiftIt() {
    var cluster = poisoned(3, 0);
    cluster.run(10_000);
    cluster.activeController().kill();
    cluster.run(60_000);
    assertThat(cluster.crashed).hasSize(2);
    assertThat(held(cluster)).extracting(RegionView::id).contains(0);
    cluster.poisoned.clear();
    cluster.call(new AdminRequest.Move(0, cluster.leader(0)));
    assertThat(held(cluster)).extracting(RegionView::id).doesNotContain(0);
  }

  @Test
  void theOnlyNodeTriesTheHoldsOfAnEarlierController() {
    var cluster = ModelCluster.running(1, 8, 1, ControllerSettings.defaults());
    for (int kills = 0; kills < 3; kills++) {
      cluster.world.host("s1").kill();
      cluster.start(cluster.world.host("s1"));
      cluster.awaitServed(5_000);
      cluster.run(100);
    }
    assertThat(held(cluster)).isNotEmpty();
    cluster.restartControllers();
    cluster.run(60_000);
    assertThat(held(cluster)).isEmpty();
  }

  @Test
  void aCulpritIsTriedAgainOnceItsVictimsHaveBeenReplaced() {
    var cluster = poisoned(2, 0);
    supervise(cluster, 240);
    cluster.poisoned.clear();
    cluster.addStorage(2);
    for (String old : List.of("s1", "s2")) {
      assertThat(cluster.call(new AdminRequest.Drain(old))).isEqualTo(new AdminReply.Done());
      cluster.world.host(old).kill();
      cluster.run(2_000);
      assertThat(cluster.call(new AdminRequest.Forget(old))).isEqualTo(new AdminReply.Done());
    }
    assertThat(held(cluster)).isNotEmpty();
    cluster.run(900_000);
    assertThat(held(cluster)).isEmpty();
  }

  @Test
  void nodesThatAreKilledOneAfterAnotherLeaveNothingHeld() {
    var cluster = ModelCluster.running(2, 48, 6, ControllerSettings.defaults());
    for (int kills = 1; kills <= 4; kills++) {
      cluster.world.host(cluster.leader(0)).kill();
      cluster.awaitServed(1_000);
      cluster.run(100);
      if (kills <= 2) {
        assertThat(held(cluster)).isEmpty();
      }
    }
    supervise(cluster, 40);
    assertThat(held(cluster)).isEmpty();
  }
}
