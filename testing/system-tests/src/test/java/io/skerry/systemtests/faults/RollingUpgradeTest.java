package io.skerry.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.base.format.Levels;
import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.NodeProcess;
import io.skerry.systemtests.harness.Programs;
import io.skerry.systemtests.harness.Scale;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the fault suite's upgrade scenarios from the previous release to this build: half way, back,
 * all the way, and final. No write of the bulk load may fail until the full stop. In each mix a
 * client deletes and purges.
 */
class RollingUpgradeTest {

  private static final int BEFORE = Levels.OF_THIS_RELEASE.oldest();
  private static final int AFTER = Levels.OF_THIS_RELEASE.newest();

  @Test
  void upgradesAndRollsBackUnderLoad(@TempDir Path dir) throws Exception {
    String previous = PreviousRelease.launcher();
    String shape =
        Scale.pick("--small --storage 2 --regions 8 --auto-split off", "--storage 6 --regions 600");
    String load =
        Scale.pick(
            "--series 10k --rate 10k --batch 100 --connections 16", "--series 1M --rate 500k");
    try (LocalCluster cluster =
        LocalCluster.startWith(
            previous,
            dir,
            shape
                + " --topics 2 --gateways 2 --controllers 2 --followers 1 --partition-by device")) {
      Audit audit =
          new Audit(
              cluster.client().urls(),
              List.of(load + " --shuffled"),
              1,
              Scale.pick(1, Audit.WRITERS));
      audit.recorder().awaitWrites();
      Deletions deletions = new Deletions(cluster, audit.recorder().history());
      Duration mixed = Duration.ofSeconds(Scale.pick(1, 10));
      for (Scenario step :
          new UpgradeScenarios(cluster, audit.recorder(), previous, Programs.skerry(), mixed)
              .all()) {
        assertThat(PromiseCheck.run(step, cluster, audit.recorder())).as(step.name()).isTrue();
        switch (step.name()) {
          case "upgrade-mixed-flush" -> {
            checkMixed(cluster);
            deletions.purgeOneAndLeaveOne();
          }
          case "upgrade-rollback" -> deletions.purgeOneAndLeaveOne();
          case "upgrade-gateway" -> {
            assertThat(upgrade(cluster))
                .contains("level " + BEFORE, "Every node runs the new release");
            deletions.purgeOneAndLeaveOne();
          }
          case "upgrade-finalize" -> {
            awaitNewLevel(cluster);
            deletions.purgeOneAndLeaveOne();
            System.out.println("answers before the full stop: " + audit.loadStatuses());
            assertThat(audit.loadStatuses()).containsOnlyKeys("204");
          }
          default -> {}
        }
      }
      deletions.checkAll();
      assertThat(audit.finish(dir.resolve("history.jsonl"))).isTrue();
      checkRefuses(cluster.nodes("storage").getFirst(), previous);
    }
  }

  private static void checkMixed(LocalCluster cluster) throws Exception {
    assertThat(upgrade(cluster))
        .contains("level " + BEFORE, "Still on the old release: c2, g2, l2, l3, s2");
    assertThatThrownBy(() -> upgrade(cluster, "--finalize"))
        .hasMessageContaining("needs the new release on c2, g2, l2, l3, s2");
  }

  private static void awaitNewLevel(LocalCluster cluster) throws Exception {
    assertThat(upgrade(cluster)).contains("level " + AFTER);
    for (NodeProcess node : cluster.nodes()) {
      Await.until(
          node + " knows the level", () -> node.output().contains("format level is now " + AFTER));
    }
  }

  private static void checkRefuses(NodeProcess node, String previous) throws Exception {
    node.kill();
    node.useRelease(previous);
    node.start();
    Await.until(node + " has exited", () -> !node.isAlive());
    assertThat(node.output()).contains("this release is too old for the cluster");
  }

  private static String upgrade(LocalCluster cluster, String... options) throws Exception {
    return Programs.run(
        Stream.concat(
                Stream.of(Programs.skerry(), "upgrade", "--url", cluster.url().toString()),
                Stream.of(options))
            .toArray(String[]::new));
  }
}
