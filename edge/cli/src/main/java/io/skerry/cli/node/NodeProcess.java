package io.skerry.cli.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.skerry.base.cluster.Node;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.cluster.Role;
import io.skerry.gateway.GatewayNode;
import io.skerry.runtime.NettyLoop;
import io.skerry.runtime.PrometheusMetrics;
import io.skerry.runtime.Sockets;
import io.skerry.runtime.StartupException;
import io.skerry.runtime.http.HttpExchange;
import io.skerry.runtime.http.HttpServer;
import io.skerry.runtime.http.Route;
import io.skerry.runtime.security.Access;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The life of a node's process: its endpoints, its orderly stop and its crash. */
public final class NodeProcess {
  /**
   * Set in the environment of a node that {@code up} started. Such a node stops at once when its
   * standard input ends: the whole cluster is going, so there is no one to hand work to.
   */
  public static final String TIED_TO_PARENT = "SKERRY_TIED_TO_PARENT";

  static final String STOP_THREAD = "stop";

  private static final Logger LOG = LoggerFactory.getLogger(NodeProcess.class);
  private static final int CRASH_EXIT_CODE = 70;
  private static final Duration STOP_PATIENCE = Duration.ofSeconds(30);

  /** A gateway that is not ready after this long listens anyway, so that it can be asked why. */
  private static final Duration LISTEN_PATIENCE = Duration.ofSeconds(10);

  private static final Duration POLL = Duration.ofMillis(20);

  /** Lets the last messages of a handover leave before their sockets close. */
  private static final Duration LINGER = Duration.ofMillis(100);

  private final NettyLoop loop;
  private final PrometheusMetrics metrics;
  private final HttpServer.Options serving;
  private final RoleOptions role;
  private final Socket reservedPort;
  private final CompletableFuture<Boolean> mayExit = new CompletableFuture<>();
  private volatile boolean stopping;

  NodeProcess(
      NettyLoop loop, PrometheusMetrics metrics, HttpServer.Options serving, RoleOptions role)
      throws IOException {
    this.loop = loop;
    this.metrics = metrics;
    this.serving = serving;
    this.role = role;
    reservedPort = Sockets.reserve(serving.address());
  }

  /** Ends the process with no clean-up: its state is in doubt, and every role survives a kill. */
  static void crash(Throwable failure) {
    try {
      LOG.error("stopping on a fault", failure);
    } finally {
      Runtime.getRuntime().halt(CRASH_EXIT_CODE);
    }
  }

  /** Builds the node on its loop and starts to serve. */
  void start(NodeContext context, CredentialFiles credentials)
      throws IOException, InterruptedException {
    RoleOptions.Built built;
    try {
      built =
          CompletableFuture.supplyAsync(() -> role.build(context, serving::tokens), loop::post)
              .join();
    } catch (CompletionException failure) {
      throw failure.getCause() instanceof StartupException mistake ? mistake : failure;
    }
    Node node = built.node();
    List<Route> routes = new ArrayList<>(built.routes());
    routes.add(credentials.route());
    credentials.watch(() -> loop.post(built.afterReload()));
    for (String path : List.of("/ready", "/-/ready")) {
      routes.add(Route.get(path, Access.OPEN, call -> loop.post(() -> answerReady(node, call))));
    }
    routes.add(
        Route.get(
            "/-/healthy",
            Access.OPEN,
            call -> loop.post(() -> call.respond(200, "text/plain", "healthy\n"))));
    routes.add(
        Route.get(
            "/metrics",
            Access.MONITOR,
            call -> call.respond(200, PrometheusMetrics.CONTENT_TYPE, metrics.scrape())));
    if (node instanceof GatewayNode gateway) {
      GatewayWarmUp warmUp = new GatewayWarmUp(context, gateway);
      // A client that is refused a connection tries another gateway. One that is let in must wait.
      await(node::ready, LISTEN_PATIENCE);
      warmUp.await();
    }
    reservedPort.close();
    HttpServer http = new HttpServer(serving, routes);
    metrics.sample("skerry_http_connections", "Open client connections", http::openConnections);
    metrics.sample(
        "skerry_http_body_bytes",
        "Memory held by arriving bodies",
        () -> (double) http.bodyBytes());
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(node, http), STOP_THREAD));
    LOG.info(
        "{} node {} of cluster {} serves HTTP on port {} and nodes at {}",
        role.role().label(),
        context.self().id(),
        context.cluster().id(),
        http.port(),
        context.self().address());
  }

  /** Returns once the condition holds on the loop, or the time is up. */
  private void await(BooleanSupplier condition, Duration patience) {
    CompletableFuture<Boolean> over = new CompletableFuture<>();
    long endNanos = System.nanoTime() + patience.toNanos();
    loop.post(() -> poll(() -> condition.getAsBoolean() || loop.nowNanos() - endNanos >= 0, over));
    over.join();
  }

  private void poll(BooleanSupplier condition, CompletableFuture<Boolean> over) {
    if (condition.getAsBoolean()) {
      over.complete(true);
    } else {
      loop.after(POLL, () -> poll(condition, over));
    }
  }

  void runUntilStopped() throws IOException, InterruptedException {
    if (System.getenv(TIED_TO_PARENT) != null) {
      System.in.transferTo(OutputStream.nullOutputStream());
      mayExit.complete(true);
      // Exiting here keeps the directory locked for as long as the loop runs.
      System.exit(0);
    }
    Thread.currentThread().join();
  }

  private void answerReady(Node node, HttpExchange call) {
    if (node.ready() && !stopping) {
      call.respond(200, "text/plain", "ready\n");
    } else {
      call.respond(503, "text/plain", stopping ? "stopping\n" : "catching up\n");
    }
  }

  private void stop(Node node, HttpServer http) {
    stopping = true;
    if (!mayExit.isDone()) {
      LOG.info("handing over work before stopping");
      Thread.ofPlatform().daemon().name("handover").start(() -> handOver(node, http));
    }
    Duration patience = role.stopDelay().plus(STOP_PATIENCE);
    if (mayExit.completeOnTimeout(false, patience.toMillis(), MILLISECONDS).join()) {
      LOG.info("stopped");
    } else {
      LOG.warn("stopped with the handover unfinished after {} s", patience.toSeconds());
    }
  }

  private void handOver(Node node, HttpServer http) {
    if (role.role() == Role.GATEWAY) {
      LOG.info(
          "serving for another {} ms with /ready at 503 (--stop-delay)",
          role.stopDelay().toMillis());
      await(() -> false, role.stopDelay());
      http.drain(STOP_PATIENCE);
    }
    loop.post(() -> node.prepareToStop(() -> loop.after(LINGER, () -> mayExit.complete(true))));
  }
}
