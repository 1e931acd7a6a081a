package io.skerry.api.admin;

import io.skerry.base.cluster.FormatLevel;
import io.skerry.base.cluster.LevelStore;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Loop;
import io.skerry.base.format.LevelException;
import io.skerry.base.format.Levels;
import io.skerry.base.format.Reviews;
import io.skerry.control.GatewayLink;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import io.skerry.runtime.http.HttpExchange;
import io.skerry.runtime.http.Route;
import io.skerry.runtime.security.Access;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Consumer;

/** Serves {@code /admin/upgrade}: how far a rolling upgrade has come, and making it final. */
public final class UpgradeApi {
  /**
   * Where an upgrade stands.
   *
   * @param state {@code finalized}, {@code mixed}, or {@code ready} to be finalized
   * @param nodes the newest format level that each node reads
   * @param review what the operator should check, until and at the finalize
   */
  record Progress(String state, int formatLevel, Map<String, Integer> nodes, List<String> review) {}

  private final Loop loop;
  private final LevelStore levels;
  private final GatewayLink link;

  public UpgradeApi(NodeContext context, GatewayLink link) {
    this.link = link;
    loop = context.loop();
    levels = new LevelStore(context.store());
  }

  public List<Route> routes() {
    return List.of(
        Route.get(
            "/admin/upgrade",
            Access.ADMIN,
            exchange ->
                withStore(
                    loop, exchange, this::progress, found -> AdminApi.respond(exchange, found))),
        Route.postForm(
            "/admin/upgrade/finalize",
            Access.ADMIN,
            exchange ->
                withStore(loop, exchange, this::finish, raised -> spread(raised, exchange))));
  }

  private Progress progress() throws IOException {
    int level = levels.level();
    return progress(level, level < Levels.OF_THIS_RELEASE.newest());
  }

  private Progress progress(int level, boolean upgrading) throws IOException {
    Map<String, Integer> nodes = levels.nodes();
    int newest = newest(nodes);
    boolean mixed = nodes.values().stream().anyMatch(reads -> reads < newest);
    return new Progress(
        newest <= level ? "finalized" : mixed ? "mixed" : "ready",
        level,
        nodes,
        upgrading ? Reviews.since(levels.firstLevel()) : List.of());
  }

  private Progress finish() throws IOException, LevelException {
    int before = levels.level();
    levels.raise(newest(levels.nodes()));
    int level = levels.level();
    return progress(level, level > before);
  }

  /** Clients may count on the new meanings from the answer on, whichever gateway they ask. */
  private void spread(Progress raised, HttpExchange exchange) {
    link.call(
        AdminRequest.Configure.of(FormatLevel.SETTING, raised.formatLevel),
        AdminApi.requesterOf(exchange),
        reply -> {
          if (reply instanceof AdminReply.Failed failed) {
            exchange.fail(
                503,
                "the level is raised, but some nodes may not know it yet. Finalize again: "
                    + failed.cause());
          } else {
            AdminApi.respond(exchange, raised);
          }
        });
  }

  private static int newest(Map<String, Integer> nodes) {
    return nodes.values().stream().reduce(1, Math::max);
  }

  /** Runs a job that blocks on the store, and answers the request if it fails. */
  static <T> void withStore(Loop loop, HttpExchange exchange, Callable<T> job, Consumer<T> onDone) {
    loop.post(
        () ->
            loop.offload(
                Loop.Pool.IO,
                job,
                onDone,
                failure -> {
                  if (failure instanceof LevelException) {
                    exchange.fail(409, String.valueOf(failure.getMessage()));
                  } else {
                    exchange.fail(503, "the object store failed: " + failure.getMessage());
                  }
                }));
  }
}
