package io.skerry.cli.node;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.cluster.Role;
import io.skerry.base.env.Loop;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminReply.NodeView;
import io.skerry.control.admin.AdminRequest;
import io.skerry.gateway.GatewayNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a starting gateway closed until its {@link WarmUp} is over, if others carry the cluster's
 * writes meanwhile. With cold code it would hold its share of them for seconds.
 *
 * <p>A cluster's only gateway must open at once, and is then quicker if it compiles only what its
 * clients need. That is chosen before the JVM starts, so such a gateway leaves a note in its
 * directory. The figures are in journal/gateway-warm-up.md.
 */
final class GatewayWarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(GatewayWarmUp.class);
  private static final String ONLY_GATEWAY = "only-gateway";
  private static final int WAIT_SECONDS_MAX = 20;
  private static final Duration ROUND = Duration.ofSeconds(30);

  /** Cold code keeps up with less. */
  private static final long BUSY_BYTES_PER_SECOND = 64 << 10;

  private final NodeContext context;
  private final GatewayNode gateway;
  private boolean announced;

  /** Call it as soon as the gateway is made. */
  GatewayWarmUp(NodeContext context, GatewayNode gateway) {
    this.context = context;
    this.gateway = gateway;
    context.loop().post(() -> gateway.setWarmingUp(WarmUp.compiles()));
  }

  /** Whether a gateway with this directory should start with the JVM's options for it. */
  static boolean suits(Path directory) {
    return !Files.exists(directory.resolve("data").resolve(ONLY_GATEWAY));
  }

  /** Blocks until the gateway should open. */
  void await() throws InterruptedException {
    WarmUp.awaitCompilers(WAIT_SECONDS_MAX, this::mayWait);
    context
        .loop()
        .post(
            () -> {
              gateway.setWarmingUp(false);
              keepNote();
            });
  }

  private boolean mayWait() {
    var answer = new CompletableFuture<Boolean>();
    context
        .loop()
        .post(() -> listNodes(nodes -> answer.complete(othersCarryWrites(nodes, ownId()))));
    boolean may = answer.completeOnTimeout(false, 1, SECONDS).join();
    if (may && !announced) {
      announced = true;
      LOG.info("compiling before opening the port, since other gateways take the writes");
    }
    return may;
  }

  /** One that warms up is not {@code up}, so two never wait for each other. */
  static boolean othersCarryWrites(List<NodeView> nodes, String ownId) {
    return otherGateways(nodes, ownId).anyMatch(node -> node.state().equals("up"))
        && nodes.stream().mapToLong(NodeView::bytesPerSecond).sum() >= BUSY_BYTES_PER_SECOND;
  }

  private static Stream<NodeView> otherGateways(List<NodeView> nodes, String ownId) {
    return nodes.stream()
        .filter(node -> node.role().equals(Role.GATEWAY.label()) && !node.id().equals(ownId));
  }

  private void keepNote() {
    listNodes(
        nodes -> {
          context.loop().after(ROUND, this::keepNote);
          if (!nodes.isEmpty()) {
            boolean only = otherGateways(nodes, ownId()).findAny().isEmpty();
            context
                .loop()
                .offload(
                    Loop.Pool.IO,
                    () -> note(only),
                    _ -> {},
                    failure -> LOG.debug("cannot keep {}", ONLY_GATEWAY, failure));
          }
        });
  }

  private boolean note(boolean only) throws IOException {
    if (only) {
      context.disk().open(ONLY_GATEWAY).close();
    } else {
      context.disk().delete(ONLY_GATEWAY);
    }
    return only;
  }

  /** Gives none if no controller answers. */
  private void listNodes(Consumer<List<NodeView>> onNodes) {
    gateway
        .controlLink()
        .call(
            new AdminRequest.ListNodes(),
            reply ->
                onNodes.accept(reply instanceof AdminReply.Nodes all ? all.nodes() : List.of()));
  }

  private String ownId() {
    return context.self().id();
  }
}
