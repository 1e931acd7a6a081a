package io.skerry.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.NodeProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Random;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Trouble with the object store must not stop a region that some node could serve. */
class SickNodeTest {
  private static final int REGIONS = 6;

  @Test
  void regionsStayThroughAnOutageAndLeaveASlowLink(@TempDir Path dir) throws Exception {
    String shape = "--small --balance off --partition-by shard --regions " + REGIONS;
    try (var cluster = LocalCluster.start(dir, shape)) {
      var writer = new RegionWriter(cluster, REGIONS);
      writer.write(writer.next(0, REGIONS, 10));
      cluster.client().post("/admin/flush");
      pauseALeaderDuringAnOutage(cluster, writer);
      slowOneLink(cluster, writer);
      writer.checkAll();
    }
  }

  private static void pauseALeaderDuringAnOutage(LocalCluster cluster, RegionWriter writer)
      throws Exception {
    Path store = cluster.dataDir().resolve("store");
    Path away = store.resolveSibling("away");
    // Its regions may fail over for good once the store is back, so the slow node is another.
    NodeProcess leader = cluster.node("s2");
    assertThat(cluster.regionsLedBy(leader)).isNotEmpty();
    Files.move(store, away);
    leader.freeze();
    Await.until("it is down", () -> anyNode(cluster, node -> is(node, leader, "down")));
    Thread.sleep(1_000);
    leader.thaw();
    writer.write(writer.next(0, REGIONS, 10));
    Files.move(away, store);
    cluster.awaitHealthy();
  }

  /** The flush would take the slow node a quarter of an hour. */
  private static void slowOneLink(LocalCluster cluster, RegionWriter writer) throws Exception {
    NodeProcess slow = cluster.node("s1");
    slow.terminate();
    slow.start("--store-upload-limit=1KiB");
    slow.awaitReady();
    cluster.awaitHealthy();
    byte[] noise = new byte[500];
    StringBuilder lines = new StringBuilder();
    for (int line = 0; line < 10_000; line++) {
      new Random(line).nextBytes(noise);
      lines.append("noise,shard=n%d s=\"%s\"\n".formatted(line, HexFormat.of().formatHex(noise)));
    }
    Await.until("it leads regions again", () -> !cluster.regionsLedBy(slow).isEmpty());
    writer.write(lines + writer.next(0, REGIONS, 10));
    cluster.client().post("/admin/flush");
    assertThat(cluster.regionsLedBy(slow)).isEmpty();
    assertThat(
            anyNode(
                cluster,
                node -> is(node, slow, "sick") && node.path("reason").asString().contains("slow")))
        .isTrue();
    writer.write(writer.next(0, REGIONS, 10));
  }

  private static boolean is(JsonNode view, NodeProcess node, String state) {
    return view.path("id").asString().equals(node.id())
        && view.path("state").asString().equals(state);
  }

  private static boolean anyNode(LocalCluster cluster, Predicate<JsonNode> test)
      throws IOException {
    return cluster.client().get("/admin/nodes").valueStream().anyMatch(test);
  }
}
