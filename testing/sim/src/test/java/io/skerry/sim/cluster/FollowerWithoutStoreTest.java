package io.skerry.sim.cluster;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.Role;
import io.skerry.control.admin.AdminRequest;
import io.skerry.log.store.LogSettings;
import io.skerry.promql.model.QueryException;
import io.skerry.promql.model.QueryMemory;
import io.skerry.query.fanout.ReadListener;
import io.skerry.query.fanout.ReadRequest;
import io.skerry.query.protocol.ReadTask;
import io.skerry.rows.BatchBuilder;
import io.skerry.rows.RoutedRows;
import io.skerry.series.Selection;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A read from followers, of a file that they have not cached. */
final class FollowerWithoutStoreTest implements ReadListener {
  private static final Duration PATIENCE = ofSeconds(20);

  private final SimCluster cluster =
      new SimCluster(1, new Shape(3, 2, 1, 1, 1, 1, 1, 4 << 20, 0), LogSettings.defaults());
  private final SimWorld world = cluster.world();
  private long bytes;
  private boolean complete;

  @Test
  void theLeaderAnswersWhileTheFollowersLinkToTheStoreHangs() {
    world.hosts().forEach(cluster::start);
    cluster.awaitReady(PATIENCE);
    var gateway = cluster.anyGateway().orElseThrow();
    BatchBuilder batch = new BatchBuilder();
    batch.point("kwh", Map.of("d", "m"), 1, 1);
    RoutedRows rows = RoutedRows.of(batch.build(), gateway.node().partitioner());
    List<Object> answers = new ArrayList<>();
    gateway.host().post(() -> gateway.node().write(rows, answers::add));
    world.await("the write", PATIENCE, () -> answers.size() == 1);
    new Operator(cluster).call(new AdminRequest.FlushAll(), answers::add);
    world.await("the flush", PATIENCE, () -> answers.size() == 2);
    world.runFor(PATIENCE);
    // The leader has cached the file that it wrote.
    world.hosts(Role.STORAGE).forEach(host -> world.store().silence(host.id(), true));

    var request = ReadRequest.of(ReadTask.StreamPoints.of(Selection.of()), world.cluster(), true);
    gateway
        .host()
        .post(() -> gateway.reader().start(request, new QueryMemory(64 << 20).newBudget(), this));

    world.await("the read", ofSeconds(5), () -> complete);
    assertThat(bytes).isPositive();
  }

  @Override
  public boolean onChunk(Slice chunk) {
    bytes += chunk.length();
    return true;
  }

  @Override
  public void onComplete() {
    complete = true;
  }

  @Override
  public void onFailure(QueryException failure) {
    throw new AssertionError(failure);
  }
}
