package io.skerry.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.Background;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.NodeProcess;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A process that runs for a moment now and then is never down, and must not keep its work. */
class SlowNodeTest {
  private static final int REGIONS = 6;

  private volatile boolean limping = true;

  @Test
  void aStorageNodeAndALogLeaderThatStutterAreSetAside(@TempDir Path dir) throws Exception {
    // The long timeout keeps a busy test machine from turning the stutter into a failover.
    String shape = "--small --failure-timeout 5s --partition-by shard --regions " + REGIONS;
    try (var cluster = LocalCluster.start(dir, shape)) {
      var writer = new RegionWriter(cluster, REGIONS);
      writer.write(writer.next(0, REGIONS, 1));
      NodeProcess storage = cluster.regionLeader(0);
      NodeProcess log = cluster.topicLeader(0);
      Future<Void> stutter = Background.call(() -> stutter(List.of(storage, log)));
      try {
        Await.until(
            "both are named, and lead nothing",
            () -> {
              writer.write(writer.next(0, REGIONS, 1));
              String problems = cluster.client().get("/admin/problems").toString();
              return problems.contains("slow nodes " + log.id() + ", " + storage.id() + ".");
            });
        assertThat(cluster.topicLeader(0)).isNotEqualTo(log);
        writer.checkAll();
        assertThat(cluster.activeController().metric("skerry_controller_topic_wait_seconds"))
            .isPositive();
      } finally {
        limping = false;
        stutter.get();
      }
    }
  }

  private Void stutter(List<NodeProcess> nodes) throws Exception {
    while (limping) {
      for (NodeProcess node : nodes) {
        node.freeze();
      }
      Thread.sleep(640);
      for (NodeProcess node : nodes) {
        node.thaw();
      }
      Thread.sleep(40);
    }
    return null;
  }
}
