package io.skerry.api.admin;

import io.skerry.api.read.ReadApi;
import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Loop;
import io.skerry.control.GatewayLink;
import io.skerry.control.Requester;
import io.skerry.control.SettingsLease;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import io.skerry.gateway.limits.Limiter;
import io.skerry.gateway.replicas.Replicas;
import io.skerry.promql.syntax.Durations;
import io.skerry.rows.ReplicaMarks;
import io.skerry.runtime.http.HttpException;
import io.skerry.runtime.http.HttpExchange;
import io.skerry.runtime.http.Route;
import io.skerry.runtime.security.Access;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** Serves {@code /admin}. A change that has begun goes on when its caller leaves. */
public final class AdminApi {
  private static final String TSDB = "/api/v1/admin/tsdb/";

  private final NodeContext context;
  private final GatewayLink link;
  private final ReadApi reads;
  private final Limiter limiter;
  private final DeleteApi deletes;

  /** Its readers need not wait for a slow client of the audit's listing. */
  private final AuditApi auditForDbs;

  /** Built on first use, since that takes longer than the rest of a gateway's start. */
  private static final class Json {
    static final JsonMapper MAPPER =
        JsonMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();
  }

  record ReplicaSettings(String replicaLabel, long intervalMs) {}

  record MoveResult(long epoch, double pauseMs, String leader) {}

  public AdminApi(NodeContext context, GatewayLink link, ReadApi reads, Limiter limiter) {
    this.limiter = limiter;
    this.context = context;
    this.link = link;
    this.reads = reads;
    auditForDbs = new AuditApi(context);
    deletes = new DeleteApi(context, this::vouchedSettings, reads, this::call);
  }

  public List<Route> routes() {
    return List.of(
        listing("/admin/regions", new AdminRequest.ListRegions()),
        listing("/admin/nodes", new AdminRequest.ListNodes()),
        listing("/admin/topics", new AdminRequest.ListTopics()),
        listing("/admin/problems", new AdminRequest.ListProblems()),
        listing("/admin/moves", new AdminRequest.ListMoves()),
        Route.get(
            "/admin/partition-labels",
            Access.ADMIN,
            http -> respond(http, context.cluster().partitionBy())),
        action("/admin/regions/{id}/move", AdminApi::move),
        action("/admin/regions/{id}/split", http -> new AdminRequest.Split(regionOf(http))),
        action("/admin/nodes/{id}/drain", http -> new AdminRequest.Drain(http.pathVariable("id"))),
        action(
            "/admin/nodes/{id}/undrain", http -> new AdminRequest.Undrain(http.pathVariable("id"))),
        Route.postForm("/admin/nodes/{id}/forget", Access.ADMIN, this::forget),
        Route.postForm(
            "/admin/nodes/{id}/lost-disk", Access.ADMIN, new LostDiskApi(context)::declare),
        listing(RetentionApi.PATH, RetentionApi.SHOW),
        Route.postOrPutForm(RetentionApi.PATH, Access.ADMIN, this::changeRetention),
        action("/admin/rollup-hold", RetentionApi::hold),
        Route.get(
            LookbackApi.PATH,
            Access.ADMIN,
            http -> respond(http, LookbackApi.state(vouchedSettings()))),
        Route.postForm(
            LookbackApi.PATH,
            Access.ADMIN,
            http -> callInTurn(LookbackApi.changes(http, this::vouchedSettings), http)),
        Route.get("/admin/replica-label", Access.ADMIN, this::showReplicaLabel),
        Route.postForm(
            "/admin/replica-label", Access.ADMIN, http -> callInTurn(setReplicaLabel(http), http)),
        action("/admin/replica-interval", AdminApi::setReplicaInterval),
        Route.get(
            "/admin/deletes", Access.DELETE, http -> call(new AdminRequest.ListDeletes(), http)),
        Route.postOrPutForm("/admin/deletes/dry-run", Access.DELETE, deletes::dryRun),
        Route.postOrPutForm(TSDB + "delete_series", Access.DELETE, deletes::prometheus),
        Route.postOrPutForm(TSDB + "clean_tombstones", Access.ADMIN, this::purge),
        Route.post("/api/v2/delete", Access.DELETE, deletes::influx),
        Route.get("/admin/deletes/audit", Access.ADMIN, new AuditApi(context)::list),
        Route.postForm("/admin/flush", Access.BACKUP, this::flush));
  }

  private void flush(HttpExchange exchange) {
    call(new AdminRequest.FlushAll("true".equals(exchange.parameter("manifests"))), exchange);
  }

  private Route listing(String path, AdminRequest request) {
    return Route.get(path, Access.ADMIN, exchange -> call(request, exchange));
  }

  private Route action(String path, Function<HttpExchange, AdminRequest> request) {
    return Route.postForm(path, Access.ADMIN, exchange -> call(request.apply(exchange), exchange));
  }

  private static AdminRequest move(HttpExchange exchange) {
    // A misspelt or empty target must not send the region to a node of the controller's choice.
    if (exchange.parameterNames().isEmpty()) {
      return new AdminRequest.Move(regionOf(exchange), "");
    }
    String to = required(exchange, "to", "the storage node to move the region to");
    return new AdminRequest.Move(regionOf(exchange), to);
  }

  private void forget(HttpExchange exchange) {
    RemovalParameters.takeOnly(exchange);
    var request = new AdminRequest.Forget(exchange.pathVariable("id"));
    new ForgetApi(context, link)
        .forget(request, exchange, reply -> answerOffLoop(request, exchange, reply));
  }

  private void purge(HttpExchange exchange) {
    RemovalParameters.takeOnly(exchange);
    call(new AdminRequest.Purge(), exchange);
  }

  private static int regionOf(HttpExchange exchange) {
    String region = exchange.pathVariable("id");
    try {
      return Integer.parseInt(region);
    } catch (NumberFormatException _) {
      throw new HttpException(404, "there is no region " + region + "; a region's id is a number");
    }
  }

  private ClusterSettings vouchedSettings() {
    if (!link.lease().held()) {
      throw new HttpException(503, link.explain(SettingsLease.NOT_HELD));
    }
    return link.settings();
  }

  private void showReplicaLabel(HttpExchange exchange) {
    ClusterSettings settings = vouchedSettings();
    respond(
        exchange,
        new ReplicaSettings(settings.get(Replicas.LABEL), settings.get(ReplicaMarks.INTERVAL)));
  }

  private static AdminRequest setReplicaInterval(HttpExchange exchange) {
    return intervalRequest(required(exchange, "period", "a time such as 1d"));
  }

  private static AdminRequest intervalRequest(String period) {
    try {
      return AdminRequest.Configure.of(
          ReplicaMarks.INTERVAL,
          Replicas.intervalOf(Duration.ofMillis(Durations.parseMillis(period))));
    } catch (IllegalArgumentException _) {
      throw new HttpException(
          400, "a pair's interval must be a time such as 15s or 1d, of up to a year");
    }
  }

  private List<AdminRequest> setReplicaLabel(HttpExchange exchange) {
    String name = required(exchange, "name", "a label's name, or none");
    try {
      String label = Replicas.labelOf(name, context.cluster().partitionBy());
      ClusterSettings settings = link.settings();
      ReplicaLabelRules.objectionToLabel(label, settings).ifPresent(AdminApi::conflict);
      List<AdminRequest> changes = new ArrayList<>(ReplicaLabelRules.changeTo(label, settings));
      String interval = exchange.parameter("interval");
      if (interval != null) {
        changes.addFirst(intervalRequest(interval));
      } else {
        ReplicaLabelRules.objectionWithoutInterval(
                label, settings, "it as in interval=1m, or to the command as --interval 1m")
            .ifPresent(
                cause -> {
                  throw new HttpException(400, cause);
                });
      }
      return changes;
    } catch (IllegalArgumentException bad) {
      throw new HttpException(400, String.valueOf(bad.getMessage()));
    }
  }

  private void changeRetention(HttpExchange exchange) {
    AdminRequest.ChangeRetention request = RetentionApi.change(exchange);
    request
        .change()
        .selector()
        .filter(_ -> !request.change().removeRule())
        .flatMap(rule -> ReplicaLabelRules.objectionToRule(rule, link.settings()))
        .ifPresent(AdminApi::conflict);
    call(request, exchange);
  }

  private static void conflict(String cause) {
    throw new HttpException(409, cause);
  }

  static String required(HttpExchange exchange, String name, String meaning) {
    String value = exchange.parameter(name);
    if (value == null || value.isEmpty()) {
      throw new HttpException(400, "the parameter " + name + " is missing: " + meaning);
    }
    return value;
  }

  private void call(AdminRequest request, HttpExchange exchange) {
    callInTurn(List.of(request), exchange);
  }

  /** Answers with the last one's reply, or with the first failure. */
  private void callInTurn(List<AdminRequest> requests, HttpExchange exchange) {
    AdminRequest request = requests.getFirst();
    Consumer<AdminReply> next =
        reply -> {
          if (requests.size() > 1 && reply instanceof AdminReply.Done) {
            callInTurn(requests.subList(1, requests.size()), exchange);
          } else {
            answerOffLoop(request, exchange, withSendersProblems(reply));
          }
        };
    context.loop().post(() -> link.call(request, requesterOf(exchange), next));
  }

  /** Only gateways know of those. */
  private AdminReply withSendersProblems(AdminReply reply) {
    return reply instanceof AdminReply.Problems(var problems)
        ? new AdminReply.Problems(
            Stream.concat(problems.stream(), limiter.problems().stream()).toList())
        : reply;
  }

  static Requester requesterOf(HttpExchange exchange) {
    return new Requester(
        exchange.caller().name() + " at " + exchange.remoteHost(),
        exchange.held(),
        Duration.ofNanos(System.nanoTime() - exchange.unreadSinceNanos()),
        exchange.greatestAge(),
        exchange::checkClientWaits);
  }

  /** A listing can be megabytes of JSON, and writes must not wait for it. */
  private void answerOffLoop(AdminRequest request, HttpExchange exchange, AdminReply reply) {
    context
        .loop()
        .offload(
            Loop.Pool.IO,
            () -> {
              answer(request, exchange, reply);
              return reply;
            },
            _ -> {},
            failure -> exchange.fail(500, failure.toString()));
  }

  private void answer(AdminRequest request, HttpExchange exchange, AdminReply reply) {
    switch (reply) {
      case AdminReply.Done()
          when request instanceof AdminRequest.Delete
              || request instanceof AdminRequest.AuditDelete
              || request instanceof AdminRequest.Purge ->
          exchange.respond(204);
      case AdminReply.Failed(var kind, String cause)
          when kind == AdminReply.Failed.Kind.CONFLICT
              && request instanceof AdminRequest.Delete repeat ->
          deletes.answerRepeat(repeat, cause, exchange);
      case AdminReply.DeleteList listing -> DeleteApi.list(listing, auditForDbs, exchange);
      case AdminReply.Done() -> respond(exchange, Map.of("status", "done"));
      case AdminReply.Flushed(var manifests) ->
          respond(exchange, Map.of("status", "done", "manifests", manifests));
      case AdminReply.Moved(long epoch, long pauseMicros, String leader) ->
          respond(exchange, new MoveResult(epoch, (double) pauseMicros / 1000, leader));
      case AdminReply.Split split -> respond(exchange, split);
      case AdminReply.Regions(var regions) -> respond(exchange, regions);
      case AdminReply.Nodes(var nodes) -> respond(exchange, nodes);
      case AdminReply.Topics(var topics) -> respond(exchange, topics);
      case AdminReply.Problems(var problems) -> respond(exchange, problems);
      case AdminReply.Moves(var moves) -> respond(exchange, moves);
      case AdminReply.RetentionState state ->
          RetentionApi.answer((AdminRequest.ChangeRetention) request, state, reads, exchange);
      case AdminReply.Failed(var kind, String cause) -> exchange.fail(status(kind), cause);
    }
  }

  private static int status(AdminReply.Failed.Kind kind) {
    return switch (kind) {
      case UNKNOWN -> 404;
      case CONFLICT -> 409;
      case UNAVAILABLE -> 503;
      case TIMED_OUT -> 504;
    };
  }

  static void respond(HttpExchange exchange, Object body) {
    exchange.respond(200, HttpExchange.JSON, json(body) + "\n");
  }

  static String json(Object value) {
    return Json.MAPPER.writeValueAsString(value);
  }
}
