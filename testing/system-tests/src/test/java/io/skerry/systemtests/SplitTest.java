package io.skerry.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.systemtests.harness.Load;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.Programs;
import io.skerry.systemtests.harness.Scale;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Regions split by command and unasked, under a shuffled load that must not notice. */
class SplitTest {
  private static final Pattern PAUSE = Pattern.compile("with a pause of (\\d+) us");

  @TempDir private Path dir;

  /** At full size, from 24 regions on 3 nodes to 1,008 on 24. */
  @Test
  void theClusterGrowsByAddingNodesAlone() throws Exception {
    int firstNodes = Scale.pick(1, 3);
    int lastNodes = Scale.pick(4, 24);
    int lastRegions = Scale.pick(8, 1008);
    String options =
        "--small --controllers 1 --deletion-delay 1s --storage "
            + firstNodes
            + Scale.pick(" --regions 2 --auto-split on", "");
    List<Programs.Running> added = new ArrayList<>();
    try (LocalCluster cluster = LocalCluster.start(dir, options)) {
      Load load =
          Load.steady(
              cluster,
              Scale.pick(
                  "--series 5k --rate 10k --batch 100", "--series 300k --rate 200k --batch 1000"));
      if (!Scale.full()) {
        splitByCommand(cluster);
      }
      for (int nodes = firstNodes; nodes < lastNodes; ) {
        for (int target = Math.min(lastNodes, Math.max(4, 2 * nodes)); nodes < target; ) {
          added.add(AddedNode.start(cluster, "storage", "added" + ++nodes));
        }
        Thread.sleep(Scale.pick(0, 30_000));
      }
      load.time("growth", () -> awaitGrowth(cluster, lastNodes, lastRegions));
      load.finishWithoutErrors();
      assertThat(cluster.client().get("/admin/topics").size()).isGreaterThan(1);
      reportPauses(cluster, lastRegions - Scale.pick(2, 24));
    } finally {
      added.forEach(Programs.Running::close);
    }
  }

  private static void splitByCommand(LocalCluster cluster) throws Exception {
    cluster.client().post("/admin/flush");
    assertThat(Programs.run(Programs.skerry(), "split", "0", "--url", cluster.url().toString()))
        .contains("region 0 is split into 3 and 4");
    assertThat(cluster.client().post("/admin/regions/4/split").toString())
        .isEqualTo("{\"regions\":[5,6]}");
    assertThat(cluster.client().get("/admin/regions").findValuesAsString("id"))
        .containsExactly("1", "3", "5", "6");
    assertThatThrownBy(() -> cluster.client().post("/admin/regions/0/split"))
        .hasMessageContainingAll("409", "already split into 3 and 4");
    assertThatThrownBy(() -> cluster.client().post("/admin/regions/2/split"))
        .hasMessageContainingAll("404", "there is no region 2");
  }

  private static int awaitGrowth(LocalCluster cluster, int nodes, int count) throws Exception {
    for (int second = 0; second < 300; second++) {
      JsonNode regions = cluster.client().get("/admin/regions");
      if (regions.size() == count
          && !regions.findValuesAsString("state").contains("splitting")
          && Set.copyOf(regions.findValuesAsString("leader")).size() == nodes) {
        return second;
      }
      Thread.sleep(1_000);
    }
    throw new AssertionError("the cluster did not grow: " + cluster.client().get("/admin/nodes"));
  }

  private static void reportPauses(LocalCluster cluster, int splits) throws IOException {
    List<Long> micros = new ArrayList<>();
    try (Stream<Path> files =
        Files.find(cluster.dataDir(), 2, (file, _) -> file.toString().endsWith(".log"))) {
      for (Path log : files.toList()) {
        PAUSE
            .matcher(Files.readString(log))
            .results()
            .forEach(pause -> micros.add(Long.valueOf(pause.group(1))));
      }
    }
    Collections.sort(micros);
    // A leader that is fenced as it seals reports no pause.
    assertThat(micros).hasSizeBetween(splits / 2, splits);
    long p99 = micros.get((micros.size() - 1) * 99 / 100);
    System.out.printf(
        "%d splits paused writes for %.1f ms at the median, %.1f at p99 and %.1f at most%n",
        micros.size(), micros.get(micros.size() / 2) / 1e3, p99 / 1e3, micros.getLast() / 1e3);
    if (Scale.full()) {
      assertThat(p99).isLessThanOrEqualTo(100_000);
    }
  }
}
