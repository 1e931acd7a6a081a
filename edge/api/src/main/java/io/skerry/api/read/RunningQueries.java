package io.skerry.api.read;

import static io.skerry.api.read.Subject.shortened;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Metrics;
import io.skerry.promql.model.QueryException;
import io.skerry.runtime.http.HttpException;
import io.skerry.runtime.http.HttpExchange;
import io.skerry.runtime.http.Route;
import io.skerry.runtime.security.Access;
import io.skerry.runtime.security.Caller;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A gateway's reads in progress, which operators can list and stop, and what each has cost. */
final class RunningQueries {
  private static final Logger LOG = LoggerFactory.getLogger(RunningQueries.class);
  private static final Duration SLOW = Duration.ofSeconds(5);
  private static final int TOP_DEFAULT = 20;
  private static final Duration TOP_LIFETIME_DEFAULT = Duration.ofMinutes(10);

  /** One read, until it is closed. */
  final class Entry implements AutoCloseable {
    private final long number = lastNumber.incrementAndGet();
    private final HttpExchange exchange;
    private final Request request;
    private final boolean export;
    private final long startNanos = context.loop().nowNanos();

    private Entry(HttpExchange exchange, Request request, boolean export) {
      this.exchange = exchange;
      this.request = request;
      this.export = export;
    }

    private String id() {
      return idPrefix + number;
    }

    private long elapsedNanos() {
      return context.loop().nowNanos() - startNanos;
    }

    private void write(JsonWriter out) {
      QueryProgress progress = request.progress();
      out.raw("{\"id\":").string(id()).raw(",\"path\":").string(exchange.path());
      out.raw(",\"query\":").string(request.subject().shortText());
      for (String name : List.of("time", "start", "end", "step")) {
        request
            .parameters()
            .text(name)
            .ifPresent(value -> out.raw(',').string(name).raw(':').string(shortened(value)));
      }
      out.raw(",\"token\":").string(exchange.caller().name());
      out.raw(",\"sender\":").string(exchange.remoteHost());
      out.raw(",\"user_agent\":")
          .string(shortened(Objects.requireNonNullElse(exchange.header("user-agent"), "")));
      out.raw(",\"state\":")
          .string(progress.isQueued(context.loop().nowNanos()) ? "queued" : "running");
      out.raw(",\"seconds\":").seconds(elapsedNanos() / 1_000_000);
      out.raw(",\"queued_seconds\":").seconds(progress.queuedNanos() / 1_000_000);
      out.raw(",\"scan_seconds\":").seconds(progress.scanNanos() / 1_000_000);
      out.raw(",\"memory_bytes\":").integer(request.budget().reservedBytes()).raw('}');
    }

    @Override
    public void close() {
      running.remove(number);
      // With its time in queues, a victim of overload would look like its cause.
      long ownNanos = Math.max(0, elapsedNanos() - request.progress().queuedNanos());
      top.add(
          exchange.caller(),
          exchange.path(),
          request.subject(),
          ownNanos,
          request.budget().peakBytes(),
          context.loop().nowNanos());
      context
          .metrics()
          .durations(
              "skerry_gateway_token_read_seconds",
              "Time of a token's reads, without their long waits in queues",
              "token",
              exchange.caller().name())
          .recordNanos(ownNanos);
      if (!export && elapsedNanos() >= SLOW.toNanos()) {
        slow.increment();
        var json = new JsonWriter();
        write(json);
        LOG.info("Slow query: {}", new String(json.bytes().toArray(), UTF_8));
      }
    }
  }

  private final NodeContext context;

  /** Differs between gateways and their restarts, so that no id can stop the wrong query. */
  private final String idPrefix;

  private final Metrics.Counter slow;
  private final TopQueries top = new TopQueries();
  private final AtomicLong lastNumber = new AtomicLong();
  private final Map<Long, Entry> running = new ConcurrentSkipListMap<>();

  /** Call it on the loop. */
  RunningQueries(NodeContext context) {
    this.context = context;
    idPrefix = "%s-%06x-".formatted(context.self().id(), context.loop().random().nextInt(1 << 24));
    slow =
        context
            .metrics()
            .counter("skerry_gateway_slow_queries_total", "Queries that took 5 s or more");
  }

  Entry add(HttpExchange exchange, Request request, boolean export) {
    var entry = new Entry(exchange, request, export);
    running.put(entry.number, entry);
    return entry;
  }

  List<Route> routes() {
    return List.of(
        Route.get("/admin/queries", Access.ADMIN, this::list),
        Route.getOrForm(
            "/admin/queries/top", Access.ADMIN, exchange -> listTop(exchange, _ -> true)),
        Route.getOrForm(
            "/api/v1/status/top_queries",
            Access.READ,
            exchange -> listTop(exchange, exchange.caller()::includes)),
        Route.delete("/admin/queries/{id}", Access.ADMIN, this::stop));
  }

  private void list(HttpExchange exchange) {
    var out = new JsonWriter().raw('[');
    int index = 0;
    for (Entry entry : running.values()) {
      entry.write(out.comma(index++));
    }
    exchange.respond(200, HttpExchange.JSON, out.raw("]\n").bytes().toArray());
  }

  private void listTop(HttpExchange exchange, Predicate<Caller> visible) {
    var parameters = new Parameters(exchange);
    String count = parameters.text("topN").orElse(Integer.toString(TOP_DEFAULT));
    if (!count.matches("\\d{1,3}|1000")) {
      throw new HttpException(400, "topN must be a whole number up to 1000");
    }
    long lifetimeMillis;
    try {
      lifetimeMillis =
          parameters.durationMillis("maxLifetime").orElse(TOP_LIFETIME_DEFAULT.toMillis());
    } catch (QueryException unreadable) {
      throw new HttpException(400, String.valueOf(unreadable.getMessage()));
    }
    long nowNanos = context.loop().nowNanos();
    // Ranking takes milliseconds, and the caller's thread also reads writes.
    Thread.startVirtualThread(
        () ->
            exchange.respond(
                200,
                HttpExchange.JSON,
                top.toJson(visible, Integer.parseInt(count), lifetimeMillis, nowNanos)));
  }

  private void stop(HttpExchange exchange) {
    String id = exchange.pathVariable("id");
    Entry entry =
        running.values().stream()
            .filter(one -> one.id().equals(id))
            .findAny()
            .orElseThrow(
                () ->
                    new HttpException(
                        404, "gateway " + context.self().id() + " is not running a query " + id));
    entry.request.stop(QueryException.Kind.CANCELLED, "an operator stopped the query");
    exchange.respond(200, HttpExchange.JSON, "{\"status\":\"done\"}\n");
  }
}
