package io.skerry.api.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.api.params.InfluxHandshake;
import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Metrics;
import io.skerry.control.GatewayLink;
import io.skerry.logclient.Log;
import io.skerry.promql.model.QueryException;
import io.skerry.promql.model.QueryMemory;
import io.skerry.promql.plan.Lookbacks;
import io.skerry.query.ReadSettings;
import io.skerry.query.fanout.ClusterReader;
import io.skerry.query.protocol.ReplicaFilters;
import io.skerry.runtime.LowPriority;
import io.skerry.runtime.http.HttpException;
import io.skerry.runtime.http.HttpExchange;
import io.skerry.runtime.http.HttpHandler;
import io.skerry.runtime.http.Route;
import io.skerry.runtime.security.Access;
import io.skerry.series.retention.RetentionGaps;
import io.skerry.series.retention.RolledUpTimes;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The read endpoints of a gateway. Each request has a thread of its own, which parses, waits for
 * the storage nodes, evaluates and writes. The gateway's loop only moves pages.
 */
public final class ReadApi {
  /** An export's warnings, one to a line, encoded as in a form. */
  public static final String WARNINGS_HEADER = "skerry-warnings";

  /**
   * A client that sends a random text in this header takes it on itself to look for that text in
   * the last {@link #REASON_BYTES_MAX} of the answer. If a streamed answer cannot go on, it then
   * ends with that text and the reason, in place of a broken connection.
   */
  public static final String BREAK_MARK_HEADER = "skerry-break-mark";

  public static final int REASON_BYTES_MAX = 8 << 10;

  private static final int QUERIES_MAX = 2048;

  /** The last places are not for dashboards, or a storm of them would shut rules out. */
  private static final int KEPT_FOR_RULES = 512;

  static final int EXPORTS_MAX = 32;

  private static final Logger LOG = LoggerFactory.getLogger(ReadApi.class);

  /** The work of one endpoint. */
  @FunctionalInterface
  private interface Endpoint {
    void serve(Request request, JsonResponse response) throws IOException;
  }

  /** The part of another API's request that reads. It may block, and sees to the answer itself. */
  @FunctionalInterface
  public interface Inspection {
    void run(StoredPoints points) throws IOException;
  }

  /** What a request's thread does. */
  @FunctionalInterface
  private interface Job {
    void run(Request request, Runnable beforeAnswer) throws IOException;
  }

  /** How a request runs. */
  private enum Kind {
    /**
     * It answers only through its {@link JsonResponse}, so it need not wait for the lease first.
     */
    QUERY,
    EXPORT,
    OTHER
  }

  private final NodeContext context;
  private final GatewayLink link;
  private final ClusterReader reader;
  private final QueryMemory memory;

  /** Apart from the queries' temporary space, since a slow export may hold its share for hours. */
  private final QueryMemory surplusDisk;

  private final UnreadAnswers unread = new UnreadAnswers();
  private final MemoryTurns turns;
  private final QueryEndpoints queryEndpoints;
  private final ExportEndpoint exportEndpoint;
  private final RunningQueries running;
  private final Metrics.Durations inspections;
  private volatile Lookbacks lookbacks;
  private volatile RetentionGaps gaps;
  private volatile RolledUpTimes rolledUp;
  private volatile ReplicaFilters replicas;
  private volatile ClusterSettings clusterSettings;
  private final Semaphore queries = new Semaphore(QUERIES_MAX);
  private final ExportPlaces exports = new ExportPlaces(EXPORTS_MAX, EXPORTS_MAX);
  private final Executor threads =
      new ReadThreads(Thread.ofPlatform().daemon().name("read-", 1).factory());

  /** As a storm of dashboards begins, a rule would wait for a thousand threads to start. */
  private final Executor ruleThreads =
      new ReadThreads(Thread.ofPlatform().daemon().name("read-rule-", 1).factory());

  /** An export keeps a core busy for as long as its client reads, so it gives way to writes. */
  private final Executor exportThreads =
      new ReadThreads(
          task -> Thread.ofPlatform().daemon().name("export").unstarted(LowPriority.of(task)));

  private final ScheduledThreadPoolExecutor deadlines =
      new ScheduledThreadPoolExecutor(
          1, Thread.ofPlatform().daemon().name("read-deadlines").factory());

  /** Call it on the gateway's loop. */
  public ReadApi(NodeContext context, GatewayLink link, Log.Confirmer log, ReadSettings settings) {
    this.context = context;
    this.link = link;
    reader =
        new ClusterReader(
            context,
            link.routes(),
            log,
            settings,
            () -> link.settings().version(),
            link::complainOfSilence);
    running = new RunningQueries(context);
    inspections = durations(context, "removal");
    lookbacks = Lookback.of(link.settings());
    link.watchSettings(changed -> lookbacks = Lookback.of(changed));
    gaps = RetentionGaps.of(link.settings());
    link.watchSettings(changed -> gaps = RetentionGaps.of(changed));
    rolledUp = new RolledUpTimes(link.settings());
    link.watchSettings(changed -> rolledUp = new RolledUpTimes(changed));
    replicas = ReplicaFilters.of(link.settings());
    link.watchSettings(changed -> replicas = ReplicaFilters.of(changed));
    clusterSettings = link.settings();
    // Last, so that a read which sees a version has all that follows from it.
    link.watchSettings(changed -> clusterSettings = changed);
    memory = new QueryMemory(settings.memoryBytes());
    surplusDisk = new QueryMemory(QueryEndpoints.DISK_FACTOR * settings.memoryBytes());
    turns = new MemoryTurns(memory, unread);
    queryEndpoints = new QueryEndpoints(turns, settings.memoryBytes());
    exportEndpoint = new ExportEndpoint(queryEndpoints, settings.memoryBytes());
    deadlines.setRemoveOnCancelPolicy(true);
    Stream.of(QueryException.Kind.values()).map(Outcome::of).forEach(this::failures);
  }

  /** How long a read with this {@code timeout} may take. Empty if it is missing or is refused. */
  public static Optional<Duration> timeLimit(String timeout) {
    long millis = Parameters.millisOf(timeout);
    return millis > 0 ? Optional.of(Duration.ofMillis(millis)) : Optional.empty();
  }

  /** Has these tokens' failures show 0 until they have one, so that a monitor sees the first. */
  public void expect(List<String> tokens) {
    tokens.forEach(this::failuresOf);
  }

  /** See {@link ClusterReader#giveWayTo}. */
  public void giveWayTo(BooleanSupplier refusesLiveWrites) {
    reader.giveWayTo(refusesLiveWrites);
  }

  /** What its reads hold of the query memory. For any thread. */
  public long usedBytes() {
    return memory.usedBytes();
  }

  public List<Route> routes() {
    return Stream.concat(readRoutes().stream(), running.routes().stream()).toList();
  }

  private List<Route> readRoutes() {

    return List.of(
        route("export", exportEndpoint::serve),
        route("query", queryEndpoints::instant),
        route("query_range", queryEndpoints::range),
        Route.post("/api/v1/read", Access.READ, this::remoteRead)
            .withMaxBodyBytes(RemoteReadRequest.BYTES_MAX),
        route("series", LabelEndpoints::series),
        route("status/tsdb", CardinalityEndpoint::serve),
        route("labels", LabelEndpoints::names),
        route("label/{name}/values", LabelEndpoints::values),
        Route.get(
            "/admin/locate",
            Access.ADMIN,
            handler("locate", new LocateEndpoint(context.cluster(), link::settings)::serve)),
        route("format_query", SyntaxEndpoints::format),
        route("parse_query", SyntaxEndpoints::tree),
        // Agents ask these with the token that they write with.
        Route.getOrForm(
            "/query",
            Access.ANY,
            exchange ->
                handler(
                        "influxql",
                        (request, out) -> InfluxQueryEndpoint.serve(request, out, exchange))
                    .handle(InfluxHandshake.announce(exchange))),
        // Grafana reads the version to learn which parameters it may use.
        fixed("status/buildinfo", "{\"application\":\"Skerry\",\"version\":\"3.0.0\"}"),
        route("metadata", MetadataEndpoint::serve),
        // Skerry keeps none, so the true answer is empty.
        fixed("query_exemplars", "[]"));
  }

  private void remoteRead(HttpExchange exchange) {
    handler("read", new RemoteReadEndpoint(exchange, turns)::serve).handle(exchange);
  }

  private static Route fixed(String path, String data) {
    String body = "{\"status\":\"success\",\"data\":" + data + "}\n";
    return Route.getOrForm(
        "/api/v1/" + path, Access.READ, exchange -> exchange.respond(200, HttpExchange.JSON, body));
  }

  private Route route(String path, Endpoint endpoint) {
    return Route.getOrForm("/api/v1/" + path, Access.READ, handler(path, endpoint));
  }

  /**
   * Runs an inspection on a read's thread, and answers only if it throws.
   *
   * @param export whether it has an export's limits, and so no deadline of its own, or a query's
   */
  public void inspect(HttpExchange exchange, boolean export, Inspection inspection) {
    Kind kind = export ? Kind.EXPORT : Kind.OTHER;
    start(exchange, kind, inspections, (request, _) -> inspection.run(new StoredPoints(request)));
  }

  private HttpHandler handler(String path, Endpoint endpoint) {
    Kind kind =
        switch (path) {
          case "query", "query_range" -> Kind.QUERY;
          case "export" -> Kind.EXPORT;
          default -> Kind.OTHER;
        };
    String type = kind == Kind.EXPORT ? "application/stream+json" : HttpExchange.JSON;
    Metrics.Durations durations = durations(context, path);
    return exchange ->
        start(
            exchange,
            kind,
            durations,
            (request, beforeAnswer) -> {
              try (var response =
                  new JsonResponse(exchange, type, request.budget(), beforeAnswer)) {
                answer(endpoint, request, response);
              }
            });
  }

  /** A failure is explained before the response closes, which looks as if the client had left. */
  private static void answer(Endpoint endpoint, Request request, JsonResponse response)
      throws IOException {
    try {
      endpoint.serve(request, response);
      response.finish();
    } catch (QueryException failure) {
      QueryException cause = request.explain(failure);
      response.breakOff(String.valueOf(cause.getMessage()));
      throw cause;
    }
  }

  private static Metrics.Durations durations(NodeContext context, String endpoint) {
    return context
        .metrics()
        .durations("skerry_gateway_read_seconds", "Time to answer a read", "endpoint", endpoint);
  }

  private void start(HttpExchange exchange, Kind kind, Metrics.Durations durations, Job job) {
    boolean export = kind == Kind.EXPORT;
    var limits = ReadLimits.of(exchange, clusterSettings);
    boolean urgent = limits.client().rank().isUrgent();
    int kept = urgent ? 0 : KEPT_FOR_RULES;
    if (!(export
        ? exports.tryTake(limits)
        : queries.availablePermits() > kept && queries.tryAcquire())) {
      String running = export ? EXPORTS_MAX + " exports" : (QUERIES_MAX - kept) + " queries";
      fail(
          exchange,
          new QueryException(
              QueryException.Kind.UNAVAILABLE,
              "the gateway is overloaded: it is already running " + running));
      return;
    }
    long startNanos = context.loop().nowNanos();
    Executor pool = export ? exportThreads : urgent ? ruleThreads : threads;
    pool.execute(
        () -> {
          try {
            serve(exchange, limits, job, kind);
          } finally {
            if (export) {
              exports.release(limits);
            } else {
              queries.release();
            }
            durations.recordNanos(context.loop().nowNanos() - startNanos);
          }
        });
  }

  private void serve(HttpExchange exchange, ReadLimits limits, Job job, Kind kind) {
    LeaseRenewal.Attempt attempt =
        beforeAnswer -> attempt(exchange, limits, job, kind == Kind.EXPORT, beforeAnswer);
    try {
      LeaseRenewal renewal = LeaseRenewal.ask(link.lease(), () -> clusterSettings.version());
      if (kind == Kind.QUERY) {
        renewal.runBeside(attempt);
      } else {
        renewal.runAfter(attempt);
      }
    } catch (QueryException e) {
      fail(exchange, e);
    } catch (HttpException e) {
      fail(exchange, QueryException.badRequest(String.valueOf(e.getMessage())));
    } catch (IOException e) {
      LOG.debug("A client left before its answer was complete", e);
    } catch (RuntimeException | Error e) {
      LOG.error("A read of {} failed", exchange.path(), e);
      exchange.fail(500, "internal error: " + e);
    }
  }

  private void attempt(
      HttpExchange exchange, ReadLimits limits, Job job, boolean export, Runnable beforeAnswer)
      throws IOException {
    var request =
        new Request(
            exchange,
            context,
            reader,
            limits,
            memory.newBudget(),
            new Surplus(surplusDisk),
            lookbacks,
            gaps,
            rolledUp,
            replicas);
    unread.add(request.budget(), exchange, limits.client().rank(), export);
    try (request;
        var _ = running.add(exchange, request, export)) {
      request.parameters().refuseUnsupported();
      request.budget().reserve(request.parameters().selectorBytes());
      request.startDeadline(deadlines, export);
      job.run(request, beforeAnswer);
    } finally {
      unread.remove(request.budget());
    }
  }

  private record Outcome(int status, String type) {
    static Outcome of(QueryException.Kind kind) {
      return switch (kind) {
        case BAD_REQUEST -> new Outcome(400, "bad_data");
        case EXECUTION -> new Outcome(422, "execution");
        case CANCELLED -> new Outcome(499, "canceled");
        case TIMEOUT -> new Outcome(503, "timeout");
        case UNAVAILABLE -> new Outcome(503, "unavailable");
      };
    }
  }

  private Metrics.Counter failures(Outcome outcome) {
    return context
        .metrics()
        .counter("skerry_gateway_read_failures_total", "Reads that failed", "type", outcome.type);
  }

  private Metrics.Counter failuresOf(String token) {
    return context
        .metrics()
        .counter(
            "skerry_gateway_token_read_failures_total",
            "A token's reads that failed",
            "token",
            token);
  }

  private void fail(HttpExchange exchange, QueryException failure) {
    Outcome outcome = Outcome.of(failure.kind());
    failures(outcome).increment();
    failuresOf(exchange.caller().name()).increment();
    if (exchange.answered()) {
      LOG.warn("Broke off the answer to {}: {}", exchange.path(), failure.getMessage());
      return;
    }
    String message = String.valueOf(failure.getMessage());
    String cause = outcome.status == 503 ? link.explain(message) : message;
    if (exchange.isOfInflux2()) {
      exchange.fail(outcome.status, cause);
      return;
    }
    var json = new JsonWriter();
    json.raw("{\"status\":\"error\",\"errorType\":").string(outcome.type);
    json.raw(",\"error\":").string(cause).raw("}\n");
    exchange.fail(outcome.status, cause, new String(json.bytes().toArray(), UTF_8));
  }
}
