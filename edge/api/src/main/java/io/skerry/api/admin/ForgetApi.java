package io.skerry.api.admin;

import io.skerry.base.cluster.LevelStore;
import io.skerry.base.cluster.NodeContext;
import io.skerry.control.GatewayLink;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import io.skerry.runtime.http.HttpExchange;
import java.util.List;
import java.util.function.Consumer;

/** Takes a node that is down off the controller's list, and out of the count of releases. */
record ForgetApi(NodeContext context, GatewayLink link) {
  /** The records are read first, so that a start after the controller's answer keeps its own. */
  void forget(AdminRequest.Forget request, HttpExchange exchange, Consumer<AdminReply> answer) {
    LevelStore levels = new LevelStore(context.store());
    UpgradeApi.withStore(
        context.loop(),
        exchange,
        () -> levels.recordsOf(request.node()),
        records ->
            link.call(
                request,
                AdminApi.requesterOf(exchange),
                reply ->
                    UpgradeApi.withStore(
                        context.loop(),
                        exchange,
                        () -> {
                          levels.forget(isGone(reply) ? records : List.of());
                          return reply;
                        },
                        answer)));
  }

  /** Unknown counts too: a node may have recorded its format levels and died before it joined. */
  private static boolean isGone(AdminReply reply) {
    return reply instanceof AdminReply.Done
        || (reply instanceof AdminReply.Failed failed
            && failed.kind() == AdminReply.Failed.Kind.UNKNOWN);
  }
}
