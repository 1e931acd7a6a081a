package io.skerry.api.admin;

import io.skerry.base.cluster.Incarnation;
import io.skerry.base.cluster.LostDisks;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.cluster.NodeDirectory;
import io.skerry.base.cluster.Role;
import io.skerry.runtime.http.HttpException;
import io.skerry.runtime.http.HttpExchange;
import io.skerry.runtime.net.Greeting;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Takes an operator's word that a log node's disk is gone. It needs only the store, since the
 * controller's own topic may be one that waits for that node.
 */
record LostDiskApi(NodeContext context) {
  void declare(HttpExchange exchange) {
    RemovalParameters.takeOnly(exchange);
    String id = exchange.pathVariable("id");
    UpgradeApi.withStore(
        context.loop(),
        exchange,
        () -> declareOrRefuse(id),
        refusal ->
            refusal.ifPresentOrElse(
                it -> exchange.fail(it.status(), String.valueOf(it.getMessage())),
                () -> AdminApi.respond(exchange, Map.of("status", "done"))));
  }

  private Optional<HttpException> declareOrRefuse(String id) throws IOException {
    // The name comes from a request, so it is only compared, and never made into a key.
    Incarnation last =
        NodeDirectory.newest(context.store(), Role.LOG, List.of()).stream()
            .filter(start -> start.node().id().equals(id))
            .findFirst()
            .orElse(null);
    if (last == null) {
      return refusal(404, "no log node " + id + " has ever started");
    } else if (Greeting.answers(last)) {
      return refusal(
          409,
          "%s is running at %s. Drain it, or stop it first".formatted(id, last.node().address()));
    }
    return LostDisks.declare(context.store(), last)
        ? Optional.empty()
        : refusal(409, id + " has just started again");
  }

  private static Optional<HttpException> refusal(int status, String cause) {
    return Optional.of(new HttpException(status, cause));
  }
}
