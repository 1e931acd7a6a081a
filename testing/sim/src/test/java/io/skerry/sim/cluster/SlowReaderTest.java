package io.skerry.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import io.skerry.gateway.WriteResult;
import io.skerry.log.store.LogSettings;
import io.skerry.query.node.RegionSource;
import io.skerry.rows.BatchBuilder;
import io.skerry.series.SeriesSnapshot;
import io.skerry.storage.StorageNode;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A reader on s1 keeps its files, wherever the node is that would delete them. */
final class SlowReaderTest {
  private static final Duration PATIENCE = Duration.ofSeconds(40);

  private final SimCluster cluster =
      new SimCluster(1, new Shape(3, 3, 1, 1, 1, 1, 0, 1 << 20, 1), LogSettings.defaults());
  private final SimWorld world = cluster.world();
  private final Operator operator = new Operator(cluster);
  private final SimHost home =
      world.hosts().stream().filter(host -> host.id().equals("s1")).findAny().orElseThrow();

  @Test
  void afterASplitWhoseFirstChildMoves() {
    assertFilesOutlast(
        () -> {
          var split =
              (AdminReply.Split)
                  operator.await(
                      new AdminRequest.Split(0), PATIENCE, AdminReply.Split.class::isInstance);
          move(split.regions().getFirst(), "s2");
        });
  }

  @Test
  void afterTwoMoves() {
    assertFilesOutlast(
        () -> {
          move(0, "s2");
          world.runFor(PATIENCE);
          move(0, "s3");
        });
  }

  private void assertFilesOutlast(Runnable change) {
    cluster.setDeletionDelay(Duration.ofSeconds(4));
    cluster.settleNothing();
    world.hosts().forEach(cluster::start);
    cluster.awaitReady(PATIENCE);
    move(0, "s1");
    writeAndFlush();
    List<String> read = files();
    SeriesSnapshot snapshot = pin();

    change.run();
    for (int flush = 0; flush < 20; flush++) {
      writeAndFlush();
    }
    world.runFor(Duration.ofMinutes(2));
    assertThat(files()).containsAll(read);

    home.post(snapshot::close);
    world.await(
        "the files to go", Duration.ofMinutes(5), () -> files().stream().noneMatch(read::contains));
  }

  private List<String> files() {
    return world.store().list("regions/").stream().filter(key -> key.endsWith(".data")).toList();
  }

  private SeriesSnapshot pin() {
    List<RegionSource.Answer> answers = new ArrayList<>();
    RegionSource source = ((StorageNode) cluster.node(home)).regionSource();
    home.post(() -> source.pin(new int[] {0}, false, answers::addAll));
    world.await("a snapshot", PATIENCE, () -> !answers.isEmpty());
    return ((RegionSource.Pinned) answers.getFirst()).snapshot();
  }

  private void move(int region, String to) {
    operator.await(new AdminRequest.Move(region, to), PATIENCE, AdminReply.Moved.class::isInstance);
  }

  private void writeAndFlush() {
    BatchBuilder points = new BatchBuilder();
    for (int device = 0; device < 20; device++) {
      points.point("kw", Map.of("d", "" + device), Writers.NOW_NANOS, 1.5);
    }
    List<WriteResult> results = new ArrayList<>();
    SimCluster.Gateway gateway = cluster.anyGateway().orElseThrow();
    gateway.host().post(() -> gateway.node().write(points.build(), results::add));
    world.await("a write", PATIENCE, () -> results.contains(new WriteResult.Stored()));
    operator.flush(PATIENCE);
  }
}
