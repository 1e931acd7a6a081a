package io.skerry.cli.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.skerry.base.cluster.Node;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.cluster.Role;
import io.skerry.runtime.NettyLoop;
import io.skerry.runtime.PrometheusMetrics;
import io.skerry.runtime.StartupException;
import io.skerry.runtime.http.HttpExchange;
import io.skerry.runtime.http.HttpServer;
import io.skerry.runtime.http.Route;
import io.skerry.runtime.security.Access;
import io.skerry.runtime.security.Tokens;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The life of a node's process: its endpoints, its orderly stop and its crash. */
public final class NodeProcess {
  /**
   * Set in the environment of a node that {@code up} started. Such a node stops at once when its
   * standard input ends: the whole cluster is going, so there is no one to hand work to.
   */
  public static final String TIED_TO_PARENT = "SKERRY_TIED_TO_PARENT";

  private static final Logger LOG = LoggerFactory.getLogger(NodeProcess.class);
  private static final int CRASH_EXIT_CODE = 70;
  private static final Duration STOP_PATIENCE = Duration.ofSeconds(30);

  /** Lets the last messages of a handover leave before their sockets close. */
  private static final Duration LINGER = Duration.ofMillis(100);

  private final NettyLoop loop;
  private final PrometheusMetrics metrics;
  private final HttpServer http;
  private final Tokens tokens;
  private final CompletableFuture<Boolean> mayExit = new CompletableFuture<>();
  private volatile boolean stopping;

  NodeProcess(NettyLoop loop, PrometheusMetrics metrics, HttpServer.Options serving) {
    this.loop = loop;
    this.metrics = metrics;
    this.http = new HttpServer(serving);
    tokens = serving.tokens();
    metrics.sample("skerry_http_connections", "Open client connections", http::openConnections);
    metrics.sample(
        "skerry_http_body_bytes",
        "Memory held by arriving bodies",
        () -> (double) http.bodyBytes());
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
  void start(RoleOptions role, NodeContext context) {
    RoleOptions.Built built;
    try {
      built = CompletableFuture.supplyAsync(() -> role.build(context, tokens), loop::post).join();
    } catch (CompletionException failure) {
      throw failure.getCause() instanceof StartupException mistake ? mistake : failure;
    }
    Node node = built.node();
    List<Route> routes = new ArrayList<>(built.routes());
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
    http.serve(routes);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(node, role.role()), "stop"));
    LOG.info(
        "{} node {} of cluster {} serves HTTP on port {} and nodes at {}",
        role.role().label(),
        context.self().id(),
        context.cluster().id(),
        http.port(),
        context.self().address());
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
    if (node.ready() && http.pastStart() && !stopping) {
      call.respond(200, "text/plain", "ready\n");
    } else {
      call.respond(503, "text/plain", stopping ? "stopping\n" : "catching up\n");
    }
  }

  private void stop(Node node, Role role) {
    stopping = true;
    if (!mayExit.isDone()) {
      LOG.info("handing over work before stopping");
      Thread.ofPlatform().daemon().name("handover").start(() -> handOver(node, role));
    }
    if (mayExit.completeOnTimeout(false, STOP_PATIENCE.toMillis(), MILLISECONDS).join()) {
      LOG.info("stopped");
    } else {
      LOG.warn("stopped with the handover unfinished after {} s", STOP_PATIENCE.toSeconds());
    }
  }

  private void handOver(Node node, Role role) {
    if (role == Role.GATEWAY) {
      http.drain(STOP_PATIENCE);
    }
    loop.post(() -> node.prepareToStop(() -> loop.after(LINGER, () -> mayExit.complete(true))));
  }
}
