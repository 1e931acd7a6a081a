package io.skerry.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.bench.check.ExportReader;
import io.skerry.systemtests.harness.Background;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.NodeProcess;
import io.skerry.systemtests.harness.Scale;
import io.skerry.systemtests.queries.SeriesSet;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Exports of series that are many times longer than any node's memory for reads. */
class LongExportTest {
  private static final String CLUSTER =
      "--storage 2 --regions 8 --write-buffer 64MiB --scan-memory 32MiB --query-memory 32MiB"
          + " --query-parallelism 3 --balance off";

  private final SeriesSet one = new SeriesSet("one", 1, Scale.pick(1_500_000, 25_000_000), 1);
  private final SeriesSet many =
      new SeriesSet("many", Scale.pick(12, 40), Scale.pick(80_000, 2_000_000), 2);

  @Test
  void longSeriesComeWholeFromOneSnapshotOrBreakTheConnection(@TempDir Path dir) throws Exception {
    try (LocalCluster cluster = LocalCluster.start(dir, CLUSTER)) {
      List<SeriesSet> sets = List.of(one, many);
      // Corrections lie over the whole length of each series, in files and in buffers.
      for (SeriesSet set : sets) {
        set.write(cluster.url(), _ -> true, 0);
        set.write(cluster.url(), index -> index % 97 == 0, 1);
      }
      cluster.client().post("/admin/flush");
      List<Future<Integer>> exports = new ArrayList<>();
      for (SeriesSet set : sets) {
        set.write(cluster.url(), index -> index % 89 == 0, 1);
        exports.add(Background.call(() -> check(set, open(cluster, set))));
      }
      for (Future<Integer> export : exports) {
        export.get();
      }
      showsOneSnapshotThroughWritesAndMoves(cluster);
      outlastsItsNodesOrderlyStop(cluster);
      breaksWhenItsNodeDies(cluster);
    }
  }

  /** The values are under way when new points arrive, and the timestamps follow after. */
  private void showsOneSnapshotThroughWritesAndMoves(LocalCluster cluster) throws Exception {
    InputStream begun = open(cluster, one);
    new SeriesSet("one", 1, one.points(), 3).write(cluster.url(), index -> index % 1000 == 0, 2);
    cluster.client().post("/admin/flush");
    List<NodeProcess> nodes = cluster.nodes("storage");
    List<Integer> ofSecond = cluster.regionsLedBy(nodes.getLast());
    for (int region : cluster.regionsLedBy(nodes.getFirst())) {
      cluster.move(region, nodes.getLast());
    }
    for (int region : ofSecond) {
      cluster.move(region, nodes.getFirst());
    }
    check(one, begun);
    try (ExportReader later = new ExportReader(open(cluster, one))) {
      assertThat(later.next()).isTrue();
      assertThat(later.size()).isGreaterThan(one.points());
    }
  }

  /** The client reads nothing until the node has gone. */
  private void outlastsItsNodesOrderlyStop(LocalCluster cluster) throws Exception {
    var set = new SeriesSet("stopped", 1, 1_500_000, 4);
    set.write(cluster.url(), _ -> true, 0);

    NodeProcess leader =
        cluster.regionLeader(
            cluster.client().get("/admin/locate?series=stopped_v").path("region").asInt());
    try (ExportReader begun = new ExportReader(open(cluster, set))) {
      leader.terminate();
      set.check(begun, _ -> false);
    }
  }

  private void breaksWhenItsNodeDies(LocalCluster cluster) throws Exception {
    try (InputStream begun = open(cluster, one)) {
      for (NodeProcess node : cluster.nodes("storage")) {
        node.kill();
      }
      assertThatThrownBy(() -> begun.transferTo(OutputStream.nullOutputStream()))
          .isInstanceOf(IOException.class);
    }
  }

  private static InputStream open(LocalCluster cluster, SeriesSet set) throws IOException {
    return cluster.client().open("GET", set.exportPath());
  }

  private static int check(SeriesSet set, InputStream body) throws IOException {
    try (ExportReader export = new ExportReader(body)) {
      set.check(export, index -> index % 97 == 0 || index % 89 == 0);
    }
    return 0;
  }
}
