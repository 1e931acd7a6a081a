package io.skerry.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.cluster.Role;
import io.skerry.base.env.Loop;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import io.skerry.control.wire.ControlMessage;
import io.skerry.gateway.GatewayNode;
import io.skerry.gateway.GatewaySettings;
import io.skerry.gateway.WriteResult;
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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A gateway of 0.5.0 acknowledges a standby's sample before a delete, and writes it at a takeover.
 */
final class FillOrderTest {
  /** What happens while the sample is on its way. */
  enum Meanwhile {
    NOTHING,
    ITS_GATEWAY_DIES,
    ITS_GATEWAY_FALLS_SILENT,
    THE_CONTROLLER_DIES
  }

  private static final Duration PATIENCE = Duration.ofSeconds(45);
  private static final Duration PROMPTLY = Duration.ofSeconds(3);
  private static final Duration LATE = Duration.ofSeconds(6);
  private static final Duration PERMIT_AGE_MAX = Duration.ofSeconds(2);
  private static final String CUSTOMER = "the-customer-who-left";

  private final SimCluster cluster =
      new SimCluster(1, new Shape(3, 1, 1, 2, 1, 1, 0, 1 << 20, 0), LogSettings.defaults());
  private final SimWorld world = cluster.world();
  private final SimHost controller;
  private final SimHost host;
  private final GatewayNode gateway;
  private Runnable beforeFill = () -> {};
  private Loop loop;
  private int permits;
  private int fills;

  FillOrderTest() {
    world.hosts().forEach(cluster::start);
    cluster.awaitReady(PATIENCE);
    controller = new Operator(cluster).posts().controller();
    host = world.addHost(Role.GATEWAY, "pairs");
    gateway =
        host.start(
            context -> {
              loop = context.loop();
              return new GatewayNode(context, GatewaySettings.defaults());
            });
    world.await("the gateway", PATIENCE, gateway::ready);
    List<WriteResult> results = new ArrayList<>();
    host.post(() -> gateway.write(rowOf("another"), results::add));
    world.await("a write", PATIENCE, () -> results.contains(new WriteResult.Stored()));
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
    host.post(this::fill);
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
    host.post(this::fill);
    world.runFor(LATE);
    world.store().setErrorChance(0);
    world.await("the fill", LATE, () -> !cluster.placesThatHold(CUSTOMER).isEmpty());
  }

  private void takeOver() {
    host.post(this::fill);
    world.await("the fill", PROMPTLY, () -> fills > 0);
  }

  private void assertErased() {
    world.runFor(PATIENCE);
    call(new AdminRequest.Purge());
    assertThat(cluster.placesThatHold(CUSTOMER)).isEmpty();
  }

  /** Asks for a permit until it gets one, as a gateway does that knows of no delete. */
  private void fill() {
    long id = ++permits;
    long askedNanos = loop.nowNanos();
    gateway
        .controlLink()
        .call(
            new AdminRequest.BeginFill(id, 0),
            reply -> {
              Runnable end =
                  () -> gateway.controlLink().call(new AdminRequest.EndFill(id), _ -> {});
              boolean permitted = reply instanceof AdminReply.Done;
              if (permitted && loop.nowNanos() - askedNanos < PERMIT_AGE_MAX.toNanos()) {
                beforeFill.run();
                fills++;
                gateway.write(rowOf(CUSTOMER), askedNanos, _ -> end.run());
                return;
              } else if (permitted) {
                end.run();
              }
              loop.after(Duration.ofMillis(500), this::fill);
            });
  }

  private RoutedRows rowOf(String customer) {
    BatchBuilder points = new BatchBuilder().point("kw", Map.of("a", customer), 0, 1.5);
    return RoutedRows.of(points.build(), gateway.partitioner());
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
    GatewayNode node = (GatewayNode) cluster.node(other);
    List<AdminReply> replies = new ArrayList<>();
    other.post(() -> node.controlLink().call(request, replies::add));
    world.await("an answer", PATIENCE, () -> !replies.isEmpty());
    assertThat(replies).containsExactly(new AdminReply.Done());
  }
}
