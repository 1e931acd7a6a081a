package io.skerry.api.admin;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Loop;
import io.skerry.control.admin.AdminRequest;
import io.skerry.runtime.http.HttpExchange;
import io.skerry.series.regex.EarlierRegexes;
import io.skerry.series.retention.Selector;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** Until an upgrade is finalized, refuses the deletes and rules that would stop an older node. */
record RollbackCheck(NodeContext context) {
  /** Runs {@code send} or answers the request. For the loop. */
  void pass(AdminRequest request, HttpExchange exchange, Runnable send) {
    List<Selector> selectors = storedBy(request);
    if (selectors.isEmpty() || context.formats().level() >= EarlierRegexes.GONE_AT_LEVEL) {
      send.run();
      return;
    }
    context
        .loop()
        .offload(
            Loop.Pool.IO,
            () -> refusalOf(selectors),
            refusal -> refusal.ifPresentOrElse(why -> exchange.fail(409, why), send),
            failure -> exchange.fail(503, "the object store failed: " + failure.getMessage()));
  }

  private static List<Selector> storedBy(AdminRequest request) {
    return switch (request) {
      case AdminRequest.Delete delete -> delete.deletion().selectors();
      case AdminRequest.ChangeRetention retention when !retention.change().removeRule() ->
          retention.change().selector().stream().toList();
      default -> List.of();
    };
  }

  private Optional<String> refusalOf(List<Selector> selectors) throws IOException {
    Optional<String> objection =
        selectors.stream()
            .flatMap(selector -> selector.conditions().stream())
            .distinct()
            .flatMap(condition -> condition.compile().objectionOfEarlierReleases().stream())
            .findFirst();
    if (objection.isEmpty()
        || context.formats().refresh(context.store()) >= EarlierRegexes.GONE_AT_LEVEL) {
      return Optional.empty();
    }
    return Optional.of(
        "the previous release could not read this regular expression (%s). Reword it, or first run skerry upgrade --finalize"
            .formatted(objection.get()));
  }
}
