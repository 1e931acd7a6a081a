package io.skerry.sim.cluster;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.RegionLayout;
import io.skerry.base.cluster.Role;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import io.skerry.gateway.GatewayNode;
import io.skerry.gateway.WriteResult;
import io.skerry.log.store.LogSettings;
import io.skerry.rows.BatchBuilder;
import io.skerry.rows.RoutedRows;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimWorld;
import io.skerry.write.WriteMessage;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A write whose keys are defined in many entries before its rows, with a fault at any moment. */
final class PackedWriteTest {
  enum Fault {
    NONE,
    MOVE,
    SPLIT,
    POWER_LOSS,
    CUT_OFF,
    FLUSH
  }

  private static final Duration PATIENCE = ofSeconds(60);
  private static final String PADDING = "x".repeat(1000);
  private static final int ROUNDS = 6;
  private static final int ROWS = 3000;

  /** The last rows correct the first, so their order shows. */
  private static final int SERIES = ROWS - 50;

  private final List<WriteResult> results = new ArrayList<>();
  private SimCluster cluster;
  private SimWorld world;

  @ParameterizedTest
  @EnumSource
  void itShowsWholeOrNotAtAll(Fault fault) throws IOException {
    var spec = new ClusterSpec("test", 1, List.of("site"), SimWorld.spec(1, 1, 3).founders());
    var shape = new Shape(3, 2, 1, 1, 1, 1, 0, 16 << 20, 0);
    cluster = new SimCluster(fault.ordinal() + 1, shape, LogSettings.defaults(), spec);
    world = cluster.world();
    world.hosts().forEach(cluster::start);
    cluster.awaitReady(PATIENCE);
    var operator = new Operator(cluster);
    operator.await(new AdminRequest.Move(0, "s1"), PATIENCE, _ -> true);

    Map<Integer, Double> expected = new TreeMap<>();
    for (int row = 0; row < ROWS; row++) {
      expected.put(row % SERIES, (double) row);
    }
    int[] largestFrame = {0};
    boolean[] cutOff = {false};
    world
        .network()
        .addFilter(
            (_, _, sent) -> {
              if (sent instanceof WriteMessage.Numbered(var frame)) {
                largestFrame[0] = Math.max(largestFrame[0], frame.parts().length());
                return !cutOff[0];
              }
              return true;
            });
    var random = new Random(fault.ordinal());
    for (int round = 0; round < ROUNDS; round++) {
      cutOff[0] = fault == Fault.CUT_OFF;
      write(round);
      world.runFor(ofMillis(random.nextInt(12)));
      switch (fault) {
        case NONE -> {
          for (; results.isEmpty(); world.runFor(ofMillis(1))) {
            assertThat(stored(round).size()).isIn(0, SERIES);
          }
        }
        case MOVE ->
            operator.await(
                new AdminRequest.Move(0, "s" + (2 - round % 2)), PATIENCE, this::succeeded);
        case SPLIT -> {
          int region =
              RegionLayout.load(world.cluster(), world.store()).leaves().min().orElseThrow();
          operator.await(new AdminRequest.Split(region), PATIENCE, this::succeeded);
        }
        case CUT_OFF -> {
          assertThat(awaitResult()).isInstanceOf(WriteResult.InDoubt.class);
          assertThat(stored(round)).isEmpty();
          cutOff[0] = false;
          write(round);
        }
        case FLUSH -> operator.await(new AdminRequest.FlushAll(false), PATIENCE, this::succeeded);
        case POWER_LOSS -> {
          for (SimHost host : world.hosts(Role.STORAGE)) {
            host.losePower();
            cluster.start(host);
          }
        }
      }
      while (!(awaitResult() instanceof WriteResult.Stored)) {
        assertThat(stored(round).size()).isIn(0, SERIES);
        write(round);
      }
    }
    for (int round = 0; round < ROUNDS; round++) {
      assertThat(stored(round)).isEqualTo(expected);
    }
    assertThat(largestFrame[0]).isLessThan(ROWS * PADDING.length() / 5);
  }

  private boolean succeeded(AdminReply reply) {
    return !(reply instanceof AdminReply.Failed);
  }

  private WriteResult awaitResult() {
    world.await("an answer", PATIENCE, () -> !results.isEmpty());
    return results.removeFirst();
  }

  private void write(int round) {
    BatchBuilder batch = new BatchBuilder();
    for (int row = 0; row < ROWS; row++) {
      int id = row % SERIES;
      batch.point(
          "m",
          Map.of("id", "" + id, "pad", PADDING, "round", "" + round, "site", "s" + id),
          1,
          (double) row);
    }
    SimHost host = world.hosts(Role.GATEWAY).getFirst();
    GatewayNode gateway = (GatewayNode) cluster.node(host);
    RoutedRows rows = RoutedRows.of(batch.build(), gateway.partitioner()).withPackedKeys(true);
    host.post(() -> gateway.write(rows, results::add));
  }

  /** Each series' one value, by its id. */
  private Map<Integer, Double> stored(int round) throws IOException {
    Map<Integer, Double> values = new TreeMap<>();
    int[] leaves = RegionLayout.load(world.cluster(), world.store()).leaves().toArray();
    int[] unread = {leaves.length};
    Leaders.forEachRegion(
        cluster,
        leaves,
        (_, snapshot) -> {
          unread[0]--;
          try (SeriesCursor cursor = snapshot.open(Selection.of(), ScanGuard.NONE)) {
            while (cursor.next()) {
              if (!cursor.key().toLabels().get("round").equals("" + round)) {
                continue;
              }
              assertThat(cursor.points().size()).isEqualTo(1);
              int id = Integer.parseInt(cursor.key().toLabels().get("id"));
              assertThat(values.put(id, cursor.points().number(0))).isNull();
            }
          }
        });
    if (unread[0] > 0) {
      // A region has no leader yet.
      world.runFor(ofMillis(500));
      return stored(round);
    }
    return values;
  }
}
