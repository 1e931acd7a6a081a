package io.skerry.api.admin;

import io.skerry.base.cluster.FormatLevel;
import io.skerry.base.cluster.LevelStore;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Loop;
import io.skerry.base.env.ObjectStore;
import io.skerry.base.format.Feature;
import io.skerry.base.format.LevelException;
import io.skerry.base.format.Levels;
import io.skerry.base.format.Reviews;
import io.skerry.control.GatewayLink;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import io.skerry.runtime.http.HttpExchange;
import io.skerry.runtime.http.Route;
import io.skerry.runtime.security.Access;
import io.skerry.series.retention.AuditChain;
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
  private final ObjectStore store;
  private final LevelStore levels;
  private final GatewayLink link;

  public UpgradeApi(NodeContext context, GatewayLink link) {
    this.link = link;
    loop = context.loop();
    store = context.store();
    levels = new LevelStore(store);
  }

  public List<Route> routes() {
    return List.of(
        Route.get(
            "/admin/upgrade",
            Access.ADMIN,
            exchange ->
                withStore(
                    loop, exchange, this::progress, found -> AdminApi.respond(exchange, found))),
        Route.postForm("/admin/upgrade/finalize", Access.ADMIN, this::finalizeUpgrade));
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

  private void finalizeUpgrade(HttpExchange exchange) {
    Runnable raise =
        () -> withStore(loop, exchange, this::raise, raised -> spread(raised, exchange));
    withStore(
        loop,
        exchange,
        this::linkOldAudit,
        isOld -> {
          if (isOld) {
            call(
                new AdminRequest.FlushAll(),
                exchange,
                "nothing is finalized, since this cluster must first flush what releases before"
                    + " 0.8.0 logged",
                raise);
          } else {
            raise.run();
          }
        });
  }

  /**
   * A cluster that began before 0.8.0 may have pages of the audit outside its chain, and log
   * entries with no checksum of their own. Both go before the level rises, so that no finalized
   * cluster has any. Returns whether this is such a cluster.
   */
  private boolean linkOldAudit() throws IOException, LevelException {
    int target = newest(levels.nodes());
    if (levels.level() >= target || Feature.LOSSES_CONTAINED.isInDataOf(levels.firstLevel())) {
      return false;
    }
    levels.refuseNodesBelow(target);
    AuditChain.linkOldPages(store);
    return true;
  }

  private Progress raise() throws IOException, LevelException {
    int before = levels.level();
    levels.raise(newest(levels.nodes()));
    int level = levels.level();
    return progress(level, level > before);
  }

  /** Clients may count on the new meanings from the answer on, whichever gateway they ask. */
  private void spread(Progress raised, HttpExchange exchange) {
    call(
        AdminRequest.Configure.of(FormatLevel.SETTING, raised.formatLevel),
        exchange,
        "the level is raised, but some nodes may not know it yet",
        () -> AdminApi.respond(exchange, raised));
  }

  private void call(AdminRequest request, HttpExchange exchange, String ifFailed, Runnable next) {
    link.call(
        request,
        AdminApi.requesterOf(exchange),
        reply -> {
          if (reply instanceof AdminReply.Failed failed) {
            exchange.fail(503, ifFailed + ". Finalize again: " + failed.cause());
          } else {
            next.run();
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
