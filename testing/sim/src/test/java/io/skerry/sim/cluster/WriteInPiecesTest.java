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
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A write that one region stores in pieces, with a fault between two of them. */
final class WriteInPiecesTest {
  enum Fault {
    MOVE,
    SPLIT,
    POWER_LOSS,
    CUT_OFF
  }

  private static final Duration PATIENCE = ofSeconds(60);
  private static final int BATCH_BYTES = 300_000;
  private static final String PADDING = "x".repeat(1000);
  private static final int ROWS = BATCH_BYTES / PADDING.length() + 100;

  /** The last rows correct the first, so the pieces' order shows. */
  private static final int SERIES = ROWS - 50;

  private final List<WriteResult> results = new ArrayList<>();
  private SimCluster cluster;
  private SimWorld world;

  @ParameterizedTest
  @EnumSource
  void itIsAcknowledgedOnlyWhenWholeAndAResendCompletesIt(Fault fault) throws IOException {
    var spec = new ClusterSpec("test", 1, List.of("site"), SimWorld.spec(1, 1, 3).founders());
    var shape = new Shape(3, 2, 1, 1, 1, 1, 0, 16 << 20, 0);
    cluster = new SimCluster(fault.ordinal() + 1, shape, LogSettings.defaults(), spec);
    world = cluster.world();
    world.hosts().forEach(cluster::start);
    cluster.awaitReady(PATIENCE);
    var operator = new Operator(cluster);
    operator.await(new AdminRequest.Move(0, "s1"), PATIENCE, _ -> true);

    // The last pieces are lost until the fault has happened.
    int[] framesLeft = {3};
    world
        .network()
        .addFilter((_, _, sent) -> !(sent instanceof WriteMessage.Numbered) || framesLeft[0]-- > 0);
    write();
    world.runFor(ofMillis(1500));
    assertThat(stored()).hasSizeBetween(1, SERIES - 1);
    assertThat(results).isEmpty();
    switch (fault) {
      case MOVE -> operator.await(new AdminRequest.Move(0, "s2"), PATIENCE, this::succeeded);
      case SPLIT -> operator.await(new AdminRequest.Split(0), PATIENCE, this::succeeded);
      case POWER_LOSS -> {
        world.host("s1").losePower();
        cluster.start(world.host("s1"));
      }
      case CUT_OFF -> {
        assertThat(awaitResult()).isInstanceOf(WriteResult.InDoubt.class);
        framesLeft[0] = Integer.MAX_VALUE;
        write();
      }
    }
    framesLeft[0] = Integer.MAX_VALUE;

    assertThat(awaitResult()).isInstanceOf(WriteResult.Stored.class);
    Map<Integer, Double> expected = new TreeMap<>();
    for (int row = 0; row < ROWS; row++) {
      expected.put(row % SERIES, (double) row);
    }
    assertThat(stored()).isEqualTo(expected);
  }

  private boolean succeeded(AdminReply reply) {
    return !(reply instanceof AdminReply.Failed);
  }

  private WriteResult awaitResult() {
    world.await("an answer", PATIENCE, () -> !results.isEmpty());
    return results.removeFirst();
  }

  private void write() {
    BatchBuilder batch = new BatchBuilder();
    for (int row = 0; row < ROWS; row++) {
      int id = row % SERIES;
      batch.point("m", Map.of("id", "" + id, "pad", PADDING, "site", "s" + id), 1, (double) row);
    }
    SimHost host = world.hosts(Role.GATEWAY).getFirst();
    GatewayNode gateway = (GatewayNode) cluster.node(host);
    RoutedRows rows =
        RoutedRows.of(batch.build(), gateway.partitioner()).divisiblePast(BATCH_BYTES);
    host.post(() -> gateway.write(rows, results::add));
  }

  /** Each series' one value, by its id. */
  private Map<Integer, Double> stored() throws IOException {
    Map<Integer, Double> values = new TreeMap<>();
    Leaders.forEachRegion(
        cluster,
        RegionLayout.load(world.cluster(), world.store()).leaves().toArray(),
        (_, snapshot) -> {
          try (SeriesCursor cursor = snapshot.open(Selection.of(), ScanGuard.NONE)) {
            while (cursor.next()) {
              assertThat(cursor.points().size()).isEqualTo(1);
              int id = Integer.parseInt(cursor.key().toLabels().get("id"));
              assertThat(values.put(id, cursor.points().number(0))).isNull();
            }
          }
        });
    return values;
  }
}
