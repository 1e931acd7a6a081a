package io.skerry.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import io.skerry.gateway.WriteResult;
import io.skerry.log.store.LogSettings;
import io.skerry.rows.BatchBuilder;
import io.skerry.series.Matcher;
import io.skerry.series.retention.Deletes;
import io.skerry.series.retention.Deletion;
import io.skerry.series.retention.Selector;
import io.skerry.storage.services.StorageSettings;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Nobody asks for the purge, so it takes the time that docs/removing.md states. */
final class PurgeTimeTest {
  private static final Duration STATED = Duration.ofMinutes(100);
  private static final Duration PATIENCE = Duration.ofSeconds(40);
  private static final String CUSTOMER = "the-customer-who-left";

  private final SimCluster cluster =
      new SimCluster(1, new Shape(3, 2, 1, 1, 2, 1, 1, 1 << 20, 0), LogSettings.defaults());
  private final SimWorld world = cluster.world();
  private final Operator operator = new Operator(cluster);

  @Test
  void noObjectAndNoDiskHasTheLabelWithinTheStatedTime() {
    // No region flushes by itself, so the log's disks take their longest.
    cluster.setFlushAge(Duration.ofDays(1));
    cluster.setDeletionDelay(StorageSettings.defaults().deletionDelay());
    world.hosts().forEach(cluster::start);
    cluster.awaitReady(PATIENCE);
    write(CUSTOMER);
    Selector customer = Selector.of(List.of(Matcher.equal("a", CUSTOMER)));
    Deletion all = new Deletion(List.of(customer), Long.MIN_VALUE, Long.MAX_VALUE);
    long startNanos = world.nowNanos();
    call(new AdminRequest.Delete(all, Deletes.Reach.EVERYWHERE));
    write("another");
    assertThat(cluster.placesThatHold(CUSTOMER))
        .anyMatch(place -> place.startsWith("l1/"))
        .anyMatch(place -> place.matches("s[12]/.*"))
        .anyMatch(place -> place.startsWith("regions/"))
        .anyMatch(place -> place.startsWith("cluster/settings"));

    while (((AdminReply.DeleteList) call(new AdminRequest.ListDeletes())).lingeringAfter() == 0) {
      assertThat(Duration.ofNanos(world.nowNanos() - startNanos)).isLessThan(STATED);
      world.runFor(Duration.ofSeconds(30));
    }
    assertThat(cluster.placesThatHold(CUSTOMER)).isEmpty();
  }

  private void write(String customer) {
    BatchBuilder points = new BatchBuilder();
    for (int device = 0; device < 8; device++) {
      points.point("kw", Map.of("a", customer, "d", "" + device), Writers.NOW_NANOS, 1.5);
    }
    Slice batch = points.build();
    List<WriteResult> results = new ArrayList<>();
    SimCluster.Gateway gateway = cluster.anyGateway().orElseThrow();
    gateway.host().post(() -> gateway.node().write(batch, results::add));
    world.await("a write", PATIENCE, () -> results.contains(new WriteResult.Stored()));
  }

  private AdminReply call(AdminRequest request) {
    List<AdminReply> replies = new ArrayList<>();
    operator.call(request, replies::add);
    world.await("an answer", PATIENCE, () -> !replies.isEmpty());
    return replies.getFirst();
  }
}
