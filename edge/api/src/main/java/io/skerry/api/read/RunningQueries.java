package io.skerry.api.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Metrics;
import io.skerry.promql.model.QueryException;
import io.skerry.runtime.http.HttpException;
import io.skerry.runtime.http.HttpExchange;
import io.skerry.runtime.http.Route;
import io.skerry.runtime.security.Access;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A gateway's reads in progress, which operators can list and stop. Slow ones are logged. */
final class RunningQueries {
  private static final Logger LOG = LoggerFactory.getLogger(RunningQueries.class);
  private static final Duration SLOW = Duration.ofSeconds(5);
  private static final int TEXT_CHARS_MAX = 2000;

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
      out.raw(",\"query\":").string(text());
      for (String name : List.of("time", "start", "end", "step")) {
        request
            .parameters()
            .text(name)
            .ifPresent(value -> out.raw(',').string(name).raw(':').string(shortened(value)));
      }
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

    private String text() {
      return shortened(
          request
              .parameters()
              .text("query")
              .orElseGet(() -> String.join(" ", exchange.parameters("match[]"))));
    }

    @Override
    public void close() {
      running.remove(number);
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

  private static String shortened(String text) {
    return text.length() <= TEXT_CHARS_MAX ? text : text.substring(0, TEXT_CHARS_MAX) + "...";
  }
}
