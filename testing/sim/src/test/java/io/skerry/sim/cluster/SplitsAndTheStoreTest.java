package io.skerry.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import io.skerry.gateway.WriteResult;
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
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class SplitsAndTheStoreTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final String CUSTOMER = "the-customer-who-left";

  private final SimCluster cluster = new SimCluster(1, new Shape(3, 3, 1, 1, 1, 1, 0, 4 << 20, 0));
  private final SimWorld world = cluster.world();
  private final Operator operator = new Operator(cluster);
  private final List<WriteResult> results = new ArrayList<>();
  private long sent;

  @BeforeEach
  void start() {
    cluster.setDeletionDelay(StorageSettings.defaults().deletionDelay());
    world.hosts().forEach(cluster::start);
    cluster.awaitReady(PATIENCE);
  }

  @Test
  void aPurgeAfterSplitsMakesAFewCallsForEachRegion() {
    for (int regions = 1; regions < 32; regions *= 2) {
      send(CUSTOMER, 4);
      send("another", 200);
      world.await("the writes", PATIENCE, () -> results.size() == sent);
      operator.flush(PATIENCE);
      regions().forEach(region -> insist(new AdminRequest.Split(region)));
    }
    assertThat(regions()).hasSize(32);
    Selector selector = Selector.of(List.of(Matcher.equal("a", CUSTOMER)));
    var deletion = new Deletion(List.of(selector), Long.MIN_VALUE, Long.MAX_VALUE);
    insist(new AdminRequest.Delete(deletion, Deletes.Reach.EVERYWHERE, 1));
    List<String> calls = new ArrayList<>();
    world.store().watch(calls::add);

    insist(new AdminRequest.Purge());

    assertThat(cluster.placesThatHold(CUSTOMER)).isEmpty();
    assertThat(calls.stream().filter(call -> call.startsWith("LIST manifests/")).count())
        .isLessThan(32 * 16);
  }

  @Test
  void aRegionWithSteadyWritesSplitsWhileEveryUploadIsSlow() {
    world.store().delayPuts(key -> key.matches("(regions|manifests)/.*"), Duration.ofMillis(1_500));
    keepSending();
    world.runFor(Duration.ofSeconds(2));

    insist(new AdminRequest.Split(0));

    assertThat(regions()).hasSize(2);
  }

  private void keepSending() {
    send("another", 200);
    world.after(Duration.ofMillis(25), this::keepSending);
  }

  private void send(String customer, int devices) {
    BatchBuilder points = new BatchBuilder();
    for (int device = 0; device < devices; device++) {
      points.point("kw", Map.of("a", customer, "d", "" + device), Writers.NOW_NANOS + sent, 1.5);
    }
    sent++;
    Slice batch = points.build();
    SimCluster.Gateway gateway = cluster.anyGateway().orElseThrow();
    gateway.host().post(() -> gateway.node().write(batch, results::add));
  }

  private List<Integer> regions() {
    List<AdminReply> replies = new ArrayList<>();
    operator.call(new AdminRequest.ListRegions(), replies::add);
    world.await("an answer", PATIENCE, () -> !replies.isEmpty());
    return ((AdminReply.Regions) replies.getFirst()).regions().stream().map(it -> it.id()).toList();
  }

  private void insist(AdminRequest request) {
    operator.await(request, PATIENCE, reply -> !(reply instanceof AdminReply.Failed));
  }
}
