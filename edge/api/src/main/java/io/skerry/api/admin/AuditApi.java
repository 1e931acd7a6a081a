package io.skerry.api.admin;

import io.skerry.api.read.JsonResponse;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.ObjectStore;
import io.skerry.promql.syntax.Durations;
import io.skerry.runtime.http.HttpException;
import io.skerry.runtime.http.HttpExchange;
import io.skerry.series.ScanGuard;
import io.skerry.series.retention.AuditLine;
import io.skerry.series.retention.AuditLog;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lists who asked for each delete and purge. */
final class AuditApi {
  private static final Logger LOG = LoggerFactory.getLogger(AuditApi.class);
  private static final Duration DEFAULT_PERIOD = Duration.ofDays(30);

  private final NodeContext context;

  /** A page can have megabytes, and is charged to no budget. */
  private final AuditTurns turns = new AuditTurns();

  AuditApi(NodeContext context) {
    this.context = context;
  }

  /** Reads the audit, and answers a request. */
  interface Reader {
    void run(ObjectStore store) throws IOException;
  }

  /**
   * One request.
   *
   * @param id of the delete, or of the latest delete before the purge
   * @param action {@code delete} or {@code purge}
   * @param doubtful what an InfluxDB delete may have meant besides
   */
  record View(
      long id,
      String action,
      String askedBy,
      String requestedAt,
      List<String> match,
      List<String> doubtful,
      @Nullable String salt,
      @Nullable String start,
      @Nullable String end) {}

  /** Newest first. */
  void list(HttpExchange exchange) {
    String last = exchange.parameter("last");
    long millis = last == null ? DEFAULT_PERIOD.toMillis() : Durations.parseMillis(last);
    if (millis < 0) {
      throw new HttpException(400, "last must be a time such as 90d");
    }
    long fromMillis = Math.max(0, context.loop().wallMillis() - millis);
    read(exchange, store -> send(store, fromMillis, exchange));
  }

  /** Runs one reader at a time, on a thread that may block. */
  void read(HttpExchange exchange, Reader reader) {
    Thread.ofVirtual().name("audit-read").start(() -> readInTurn(exchange, reader));
  }

  private void readInTurn(HttpExchange exchange, Reader reader) {
    try {
      AuditTurns.Read read =
          () -> {
            if (!exchange.clientLeft()) {
              reader.run(context.store());
            }
          };
      if (!turns.run(Objects.requireNonNullElse(exchange.caller().db(), ""), read)) {
        exchange.fail(503, "other requests are reading the audit; try again later");
      }
    } catch (IOException | InterruptedException | RuntimeException failure) {
      // An answer that has begun can only break off.
      LOG.warn("cannot list the audit: {}", failure.toString());
      exchange.fail(503, "the object store failed: " + failure.getMessage());
    }
  }

  private static void send(ObjectStore store, long fromMillis, HttpExchange exchange)
      throws IOException {
    try (var answer = new JsonResponse(exchange, HttpExchange.JSON, ScanGuard.NONE)) {
      var first = new AtomicBoolean(true);
      answer.append("[");
      AuditLog.readSince(
          store,
          fromMillis,
          line -> {
            answer.append((first.getAndSet(false) ? "" : ",") + AdminApi.json(view(line)));
          });
      answer.append("]\n");
      answer.finish();
    }
  }

  private static View view(AuditLine line) {
    String at = Instant.ofEpochMilli(line.askedAtMillis()).toString();
    return line.deleted()
        .map(
            deleted ->
                new View(
                    line.id(),
                    "delete",
                    line.asker(),
                    at,
                    deleted.selectors().stream().map(String::valueOf).toList(),
                    deleted.doubtful().stream().map(String::valueOf).toList(),
                    deleted.salt(),
                    DeleteApi.time(deleted.minNanos()),
                    DeleteApi.time(deleted.maxNanos())))
        .orElse(
            new View(line.id(), "purge", line.asker(), at, List.of(), List.of(), null, null, null));
  }
}
