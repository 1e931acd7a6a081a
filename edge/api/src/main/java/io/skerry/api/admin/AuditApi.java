package io.skerry.api.admin;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Loop;
import io.skerry.promql.syntax.Durations;
import io.skerry.runtime.http.HttpException;
import io.skerry.runtime.http.HttpExchange;
import io.skerry.series.retention.AuditLine;
import io.skerry.series.retention.AuditLog;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Lists who asked for each delete and purge. */
record AuditApi(NodeContext context) {
  private static final Duration DEFAULT_PERIOD = Duration.ofDays(30);

  /**
   * One request.
   *
   * @param id of the delete, or of the latest delete before the purge
   * @param action {@code delete} or {@code purge}
   */
  record View(
      long id,
      String action,
      String askedBy,
      String requestedAt,
      List<String> match,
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
    Loop loop = context.loop();
    long fromMillis = Math.max(0, loop.wallMillis() - millis);
    loop.post(
        () ->
            loop.offload(
                Loop.Pool.IO,
                () -> {
                  List<AuditLine> lines = AuditLog.since(context.store(), fromMillis);
                  AdminApi.respond(
                      exchange, lines.reversed().stream().map(AuditApi::view).toList());
                  return lines;
                },
                _ -> {},
                failure -> exchange.fail(503, "the object store failed: " + failure.getMessage())));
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
                    deleted.salt(),
                    DeleteApi.time(deleted.minNanos()),
                    DeleteApi.time(deleted.maxNanos())))
        .orElse(new View(line.id(), "purge", line.asker(), at, List.of(), null, null, null));
  }
}
