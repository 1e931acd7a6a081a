package io.skerry.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.base.bytes.ByteReader;
import io.skerry.runtime.store.DirectoryStore;
import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.NodeProcess;
import io.skerry.systemtests.harness.Programs;
import io.skerry.systemtests.harness.Scale;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the fault suite's upgrade scenarios, from this build to one with {@code next-release.patch}:
 * half way, back, all the way, and final. No write of the bulk load may fail until the full stop.
 */
class RollingUpgradeTest {
  private static final int NEXT_MANIFEST_VERSION = 100;

  @Test
  void upgradesAndRollsBackUnderLoad(@TempDir Path dir) throws Exception {
    Programs.run("./build-next-release", dir.resolve("next").toString());
    String next = dir.resolve("next/bin/skerry").toString();
    String shape = Scale.pick("--small --storage 2 --regions 8", "--storage 6 --regions 600");
    String load =
        Scale.pick(
            "--series 10k --rate 10k --batch 100 --connections 16", "--series 1M --rate 500k");
    try (LocalCluster cluster =
        LocalCluster.start(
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
      Duration mixed = Duration.ofSeconds(Scale.pick(1, 10));
      for (Scenario step :
          new UpgradeScenarios(cluster, audit.recorder(), Programs.skerry(), next, mixed).all()) {
        assertThat(PromiseCheck.run(step, cluster, audit.recorder())).as(step.name()).isTrue();
        switch (step.name()) {
          case "upgrade-mixed-flush" -> checkMixed(cluster);
          case "upgrade-gateway" -> checkUpgradedButNotFinal(cluster);
          case "upgrade-finalize" -> {
            awaitNewFormat(cluster);
            System.out.println("answers before the full stop: " + audit.loadStatuses());
            assertThat(audit.loadStatuses()).containsOnlyKeys("204");
          }
          default -> {}
        }
      }
      assertThat(audit.finish(dir.resolve("history.jsonl"))).isTrue();
      checkOldReleaseRefuses(cluster.nodes("storage").getFirst());
    }
  }

  private static void checkMixed(LocalCluster cluster) throws Exception {
    assertThat(cluster.node("l1").output()).contains("a peer of the previous release");
    assertThat(upgrade(cluster))
        .contains("level 3", "Still on the old release: c2, g2, l2, l3, s2");
    assertThatThrownBy(() -> upgrade(cluster, "--finalize"))
        .hasMessageContaining("needs the new release on c2, g2, l2, l3, s2");
    assertThat(manifestVersions(cluster)).isNotEmpty().doesNotContain(NEXT_MANIFEST_VERSION);
  }

  private static void checkUpgradedButNotFinal(LocalCluster cluster) throws Exception {
    assertThat(cluster.node("l1").output()).contains("a peer of release next");
    assertThat(upgrade(cluster)).contains("level 3", "Every node runs the new release");
    cluster.client().post("/admin/flush");
    assertThat(manifestVersions(cluster)).isNotEmpty().doesNotContain(NEXT_MANIFEST_VERSION);
  }

  private static void awaitNewFormat(LocalCluster cluster) throws Exception {
    assertThat(upgrade(cluster)).contains("level 4");
    for (NodeProcess node : cluster.nodes("storage")) {
      Await.until(node + " knows the level", () -> node.output().contains("format level is now 4"));
    }
    cluster.client().post("/admin/flush");
    assertThat(manifestVersions(cluster)).contains(NEXT_MANIFEST_VERSION);
  }

  private static void checkOldReleaseRefuses(NodeProcess node) throws Exception {
    node.kill();
    node.useRelease(Programs.skerry());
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

  private static Set<Integer> manifestVersions(LocalCluster cluster) throws IOException {
    Set<Integer> versions = new TreeSet<>();
    var store = new DirectoryStore(cluster.dataDir().resolve("store"));
    for (String key : store.list("manifests/")) {
      if (key.endsWith(".manifest")) {
        store
            .get(key)
            .map(ByteReader::new)
            .ifPresent(
                in -> {
                  in.readString();
                  versions.add(in.readVarInt());
                });
      }
    }
    return versions;
  }
}
