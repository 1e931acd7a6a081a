package io.skerry.api.admin;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Loop;
import io.skerry.base.format.LevelException;
import io.skerry.base.format.LevelStore;
import io.skerry.base.format.Levels;
import io.skerry.base.format.Reviews;
import io.skerry.runtime.http.HttpExchange;
import io.skerry.runtime.http.Route;
import io.skerry.runtime.security.Access;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;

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

  public UpgradeApi(NodeContext context) {
    loop = context.loop();
    levels = new LevelStore(context.store());
  }

  public List<Route> routes() {
    return List.of(
        Route.get("/admin/upgrade", Access.ADMIN, exchange -> answer(exchange, this::progress)),
        Route.postForm(
            "/admin/upgrade/finalize", Access.ADMIN, exchange -> answer(exchange, this::finish)));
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

  private static int newest(Map<String, Integer> nodes) {
    return nodes.values().stream().reduce(1, Math::max);
  }

  private void answer(HttpExchange exchange, Callable<Progress> job) {
    loop.post(
        () ->
            loop.offload(
                Loop.Pool.IO,
                () -> {
                  AdminApi.respond(exchange, job.call());
                  return true;
                },
                _ -> {},
                failure -> {
                  if (failure instanceof LevelException) {
                    exchange.fail(409, String.valueOf(failure.getMessage()));
                  } else {
                    exchange.fail(503, "the object store failed: " + failure.getMessage());
                  }
                }));
  }
}
