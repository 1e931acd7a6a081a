package io.skerry.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import io.skerry.controller.process.ControllerSettings;
import io.skerry.controller.splits.SplitPolicy;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SplitPolicyTest {
  private static final long MIB = 1 << 20;

  private static ModelCluster loaded(int regions, int nodes, ControllerSettings settings) {
    ModelCluster cluster = ModelCluster.running(1, regions, nodes, settings);
    cluster.addTopicForSplits();
    IntStream.range(0, regions).forEach(region -> cluster.setRate(region, 100_000));
    return cluster;
  }

  private static List<Integer> ids(ModelCluster cluster) {
    return cluster.listRegions().stream().map(AdminReply.RegionView::id).toList();
  }

  @Test
  void theNumberOfRegionsFollowsTheNodes() {
    assertThat(IntStream.of(1, 3, 4, 6, 24, 150, 1_000).map(SplitPolicy::regionsFor))
        .containsExactly(1, 3, 8, 36, 1_008, 12_000, 80_000);
  }

  @Test
  void addedNodesGetNewRegionsAndAnEvenShare() {
    ModelCluster cluster = loaded(24, 3, ControllerSettings.defaults());
    cluster.run(30_000);
    assertThat(ids(cluster)).hasSize(24);

    cluster.addStorage(5);
    cluster.run(120_000);
    assertThat(ids(cluster)).hasSize(80);
    assertThat(cluster.storage.values()).allMatch(node -> node.orders.size() >= 6);
  }

  @Test
  void aNewControllerListsChildrenBeforeItHasReadTheLayout() {
    ModelCluster cluster = loaded(8, 3, ControllerSettings.defaults());
    cluster.call(new AdminRequest.Split(0));
    List<Integer> before = ids(cluster);
    cluster.controllers.keySet().forEach(id -> cluster.world.host(id).kill());
    cluster.controllers.keySet().forEach(id -> cluster.start(cluster.world.host(id)));
    // Calls are waiting when it takes over, and its jobs are slow.
    cluster.world.setSlowJobChance(1);
    for (int call = 0; call < 20; call++) {
      assertThat(ids(cluster)).containsAll(before);
    }
  }

  @Test
  void aNewControllerDeniesNoChildBeforeItHasTakenInTheLayout() {
    ModelCluster cluster = loaded(8, 3, ControllerSettings.defaults());
    assertThat(cluster.call(new AdminRequest.Split(0)))
        .isEqualTo(new AdminReply.Split(List.of(9, 10)));
    cluster.restartControllers();
    List<ModelCluster.Pending> moves = new ArrayList<>();
    for (int call = 0; call < 300; call++) {
      moves.add(cluster.send(new AdminRequest.Move(9, cluster.leader(9))));
      cluster.run(10);
    }
    assertThat(moves).map(cluster::finish).hasOnlyElementsOfType(AdminReply.Moved.class);
  }

  @Test
  void nothingSplitsUnaskedWhenSwitchedOff() {
    for (ControllerSettings settings :
        List.of(
            ControllerSettings.defaults().withAutoSplit(false),
            ControllerSettings.defaults().withBalance(false))) {
      ModelCluster cluster = loaded(8, 6, settings);
      cluster.setRate(0, 8 * MIB);
      cluster.run(40_000);
      assertThat(ids(cluster)).hasSize(8);
      assertThat(cluster.call(new AdminRequest.Split(0)))
          .isEqualTo(new AdminReply.Split(List.of(9, 10)));
    }
  }

  @Test
  void aHotRegionIsSplitUntilItsPiecesAreNot() {
    ModelCluster cluster = loaded(24, 3, ControllerSettings.defaults());
    cluster.setRate(5, 3 * MIB);
    cluster.run(180_000);
    assertThat(ids(cluster)).doesNotContain(5).hasSize(27);
  }

  @Test
  void burstsOfThreeSecondsNeitherSplitNorMoveAnything() {
    ModelCluster cluster = loaded(48, 4, ControllerSettings.defaults());
    // Ordinary traffic comes in small surges of its own.
    for (int second = 0; second < 90; second++) {
      for (int region = 0; region < 48; region++) {
        cluster.setRate(region, second % 3 == 0 ? 300_000 : 0);
      }
      cluster.run(1_000);
    }
    IntStream.range(0, 48).forEach(region -> cluster.setRate(region, 100_000));
    long epochs = cluster.epochs();

    for (int site = 0; site < 30; site++) {
      burst(cluster, site * 7 % 12);
    }
    cluster.run(60_000);

    assertThat(ids(cluster)).hasSize(48);
    assertThat(cluster.epochs()).isEqualTo(epochs);
  }

  @Test
  void burstsThatKeepComingCountAsLoadButSplitNothing() {
    ModelCluster cluster = loaded(48, 4, ControllerSettings.defaults());
    cluster.run(30_000);

    for (int minute = 0; minute < 12; minute++) {
      cluster.run(57_000);
      burst(cluster, 5);
    }
    cluster.run(30_000);

    assertThat(ids(cluster)).hasSize(48);
    assertThat(cluster.ledBy(cluster.leader(5))).hasSizeLessThan(6);
  }

  private static void burst(ModelCluster cluster, int region) {
    cluster.setRate(region, 30 * MIB);
    cluster.run(3_000);
    cluster.setRate(region, 100_000);
  }

  @Test
  void aRegionIsNotSplitForItsHistory() {
    ModelCluster cluster = loaded(24, 3, ControllerSettings.defaults());
    cluster.fileBytes.put(7, 20L << 30);
    cluster.run(30_000);
    assertThat(ids(cluster)).contains(7).hasSize(24);
  }

  @Test
  void aHotKeyIsNamedAndNotSplit() {
    ModelCluster cluster = loaded(24, 3, ControllerSettings.defaults());
    cluster.hotKeys.put(5, "{site=\"a\"}");
    cluster.setRate(5, 3 * MIB);
    cluster.run(90_000);
    assertThat(ids(cluster)).hasSize(24);
    assertThat(cluster.call(new AdminRequest.Split(5)).toString())
        .contains("CONFLICT", "partition key {site=\"a\"}");
    assertThat(cluster.call(new AdminRequest.ListProblems()).toString())
        .contains("Region 5 is too hot", "{site=\"a\"}");
  }

  @Test
  void theNextControllerFinishesASplitAndAnswersItsCaller() {
    for (int millis = 5; millis < 400; millis += 45) {
      ModelCluster cluster = loaded(4, 3, ControllerSettings.defaults());
      ModelCluster.Pending split = cluster.send(new AdminRequest.Split(1));
      cluster.run(millis);
      cluster.activeController().kill();
      assertThat(cluster.finish(split)).isEqualTo(new AdminReply.Split(List.of(5, 6)));
      assertThat(ids(cluster)).containsExactly(0, 2, 3, 5, 6);
    }
  }
}
