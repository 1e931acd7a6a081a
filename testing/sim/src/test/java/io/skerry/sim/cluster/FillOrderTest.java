package io.skerry.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.cluster.Role;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import io.skerry.control.wire.ControlMessage;
import io.skerry.gateway.GatewayNode;
import io.skerry.gateway.GatewaySettings;
import io.skerry.gateway.WriteResult;
import io.skerry.gateway.limits.Sender;
import io.skerry.gateway.replicas.Replicas;
import io.skerry.log.LogSettings;
import io.skerry.rows.BatchBuilder;
import io.skerry.rows.RoutedRows;
import io.skerry.series.Matcher;
import io.skerry.series.retention.Deletes;
import io.skerry.series.retention.Deletion;
import io.skerry.series.retention.Selector;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimWorld;
import io.skerry.write.WriteMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A standby's sample is acknowledged before a delete, and is written only at a takeover. */
final class FillOrderTest {
  /** What happens while the sample is on its way. */
  enum Meanwhile {
    NOTHING,
    ITS_GATEWAY_DIES,
    ITS_GATEWAY_FALLS_SILENT,
    THE_CONTROLLER_DIES
  }

  private record Pairs(GatewayNode node, Replicas replicas) {}

  private record Waiting(List<WriteResult> results, String token, String host) implements Sender {
    @Override
    public void onResult(WriteResult result) {
      results.add(result);
    }

    @Override
    public void onOverLimit(String cause, Duration wait) {
      throw new AssertionError(cause);
    }

    @Override
    public Sender withoutPoints(int points, String cause) {
      throw new AssertionError(cause);
    }
  }

  private static final Duration PATIENCE = Duration.ofSeconds(45);
  private static final Duration PROMPTLY = Duration.ofSeconds(3);
  private static final Duration LATE = Duration.ofSeconds(6);
  private static final String CUSTOMER = "the-customer-who-left";

  private final SimCluster cluster =
      new SimCluster(1, new Shape(3, 1, 1, 2, 1, 1, 0, 1 << 20, 0), LogSettings.defaults());
  private final SimWorld world = cluster.world();
  private final SimHost controller;
  private final SimHost host;
  private final Pairs pairs;
  private Runnable beforeFill = () -> {};
  private int fills;

  FillOrderTest() {
    world.hosts().forEach(cluster::start);
    cluster.awaitReady(PATIENCE);
    call(AdminRequest.Configure.of(Replicas.LABEL, "replica"));
    controller = new Operator(cluster).posts().controller();
    host = world.addHost(Role.GATEWAY, "pairs");
    pairs = host.start(this::gateway);
    world.await("the gateway", PATIENCE, pairs.node::ready);
    write("a", "another", 0);
    write("b", CUSTOMER, 1);
  }

  @ParameterizedTest
  @EnumSource
  void oneThatIsOnItsWayDoesNotOutliveTheDelete(Meanwhile meanwhile) {
    beforeFill = () -> world.network().delay("pairs", WriteMessage.class, LATE);
    takeOver();
    world.runFor(Duration.ofMillis(100));
    switch (meanwhile) {
      case NOTHING -> {}
      case ITS_GATEWAY_DIES -> host.kill();
      case ITS_GATEWAY_FALLS_SILENT ->
          List.of("c1", "c2").forEach(id -> world.network().cut("pairs", id));
      case THE_CONTROLLER_DIES -> controller.kill();
    }
    assertThat(delete())
        .isLessThan(meanwhile == Meanwhile.NOTHING ? LATE.multipliedBy(3) : PATIENCE);
    assertErased();
  }

  @Test
  void aGatewayThatHasNotHeardOfTheDeleteWritesNone() {
    world
        .network()
        .addFilter(
            (_, to, message) ->
                !(to.equals("pairs") && message instanceof ControlMessage.Settings));
    assertThat(delete()).isLessThan(PROMPTLY);
    write("b", "another", 16);
    assertErased();
  }

  @Test
  void aDeleteWaitsForNoGatewayThatIsNotFilling() {
    takeOver();
    world.runFor(Duration.ofSeconds(1));
    host.kill();
    assertThat(cluster.placesThatHold(CUSTOMER)).isNotEmpty();
    assertThat(delete()).isLessThan(PROMPTLY);

    world.runFor(PATIENCE);
    controller.kill();
    assertThat(delete()).isLessThan(LATE);
  }

  @Test
  void aFillWaitsOutAnOutageOfTheStore() {
    world.store().setErrorChance(1);
    write("b", "another", 16);
    world.runFor(LATE);
    world.store().setErrorChance(0);
    world.await("the fill", LATE, () -> !cluster.placesThatHold(CUSTOMER).isEmpty());
  }

  private void takeOver() {
    write("b", "another", 16);
    world.await("the fill", PROMPTLY, () -> fills > 0);
  }

  private void assertErased() {
    world.runFor(PATIENCE);
    call(new AdminRequest.Purge());
    assertThat(cluster.placesThatHold(CUSTOMER)).isEmpty();
  }

  private Pairs gateway(NodeContext context) {
    GatewayNode node = new GatewayNode(context, GatewaySettings.defaults());
    Replicas.Writer writer =
        (rows, arrivedNanos, sender) -> {
          beforeFill.run();
          fills++;
          node.write(rows, arrivedNanos, sender);
        };
    Replicas replicas = new Replicas(context, node, () -> Optional.of(List.of()), writer);
    node.controlLink()
        .watchSettings(settings -> replicas.onLastDelete(settings.get(Deletes.SETTING).lastId()));
    return new Pairs(node, replicas);
  }

  private void write(String replica, String customer, int seconds) {
    BatchBuilder points = new BatchBuilder();
    for (String each : List.of(customer, "a-third")) {
      points.point("kw", Map.of("a", each, "replica", replica), seconds * 1_000_000_000L, 1.5);
    }
    RoutedRows rows = RoutedRows.of(points.build(), pairs.node.partitioner());
    List<WriteResult> results = new ArrayList<>();
    host.post(
        () -> {
          Replicas.Elected elected = pairs.replicas.elect(rows, new Waiting(results, "", ""));
          pairs.node.write(elected.rows(), elected.sender());
        });
    world.await("a write", PATIENCE, () -> results.contains(new WriteResult.Stored()));
  }

  private Duration delete() {
    Selector customer = Selector.of(List.of(Matcher.equal("a", CUSTOMER)));
    Deletion all = new Deletion(List.of(customer), Long.MIN_VALUE, Long.MAX_VALUE);
    long startNanos = world.nowNanos();
    call(new AdminRequest.Delete(all, Deletes.Reach.EVERYWHERE));
    return Duration.ofNanos(world.nowNanos() - startNanos);
  }

  private void call(AdminRequest request) {
    SimHost other = world.host("g1");
    GatewayNode gateway = (GatewayNode) cluster.node(other);
    List<AdminReply> replies = new ArrayList<>();
    other.post(() -> gateway.controlLink().call(request, replies::add));
    world.await("an answer", PATIENCE, () -> !replies.isEmpty());
    assertThat(replies).containsExactly(new AdminReply.Done());
  }
}
