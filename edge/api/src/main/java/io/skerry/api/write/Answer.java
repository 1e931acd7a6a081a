package io.skerry.api.write;

import io.skerry.gateway.WriteListener;
import io.skerry.gateway.WriteResult;
import io.skerry.ingest.Parsed;
import io.skerry.runtime.http.HttpExchange;
import java.util.List;
import tools.jackson.databind.json.JsonMapper;

/**
 * Turns a write's result into its status. A refusal or doubt outranks bad lines, since the sender
 * must try the good ones again.
 */
record Answer(HttpExchange exchange, int points, int rejected, List<String> causes, Style style)
    implements WriteListener {

  /** What a protocol wants in an answer besides the status. */
  enum Style {
    PLAIN,
    /** Headers count what was written, in every answer whose outcome is known. */
    REMOTE_WRITE_2
  }

  /** InfluxDB's clients read {@code error} (version 1), or {@code code} and {@code message}. */
  private record Problem(String error, int stored, String code, String message) {}

  Answer(HttpExchange exchange, Parsed parsed, Style style) {
    this(exchange, parsed.rows().points(), parsed.rejected(), parsed.causes(), style);
  }

  /** Answers for a request of which nothing was stored. */
  static void fail(HttpExchange exchange, Style style, int status, String cause) {
    countWritten(exchange, style, 0);
    fail(exchange, status, cause, 0);
  }

  /** Answers that the request may be sent again. */
  static void refuse(HttpExchange exchange, Style style, String cause) {
    fail(exchange, style, 503, "nothing was stored, try again: " + cause);
  }

  @Override
  public int sender() {
    return exchange.sender();
  }

  @Override
  public void onResult(WriteResult result) {
    switch (result) {
      case WriteResult.Stored _ -> stored();
      case WriteResult.Refused refused -> refuse(exchange, style, refused.cause());
      case WriteResult.InDoubt doubt ->
          exchange.fail(504, "the outcome is unknown, and it is safe to resend: " + doubt.cause());
    }
  }

  @Override
  public boolean hasLeft() {
    return exchange.clientLeft();
  }

  private void stored() {
    countWritten(exchange, style, points);
    if (rejected == 0) {
      exchange.respond(204);
      return;
    }
    // These opening words tell Telegraf that sending the batch again is pointless.
    fail(exchange, 400, "partial write: " + listCauses(), points);
  }

  String listCauses() {
    String more = rejected > causes.size() ? "; and " + (rejected - causes.size()) + " more" : "";
    return String.join("; ", causes) + more;
  }

  private static void countWritten(HttpExchange exchange, Style style, int samples) {
    if (style == Style.REMOTE_WRITE_2) {
      exchange
          .setHeader("X-Prometheus-Remote-Write-Samples-Written", Integer.toString(samples))
          .setHeader("X-Prometheus-Remote-Write-Histograms-Written", "0")
          .setHeader("X-Prometheus-Remote-Write-Exemplars-Written", "0");
    }
  }

  private static void fail(HttpExchange exchange, int status, String cause, int stored) {
    String code =
        switch (status) {
          case 413 -> "request too large";
          case 415 -> "unsupported media type";
          case 503 -> "unavailable";
          default -> "invalid";
        };
    byte[] body = JsonMapper.shared().writeValueAsBytes(new Problem(cause, stored, code, cause));
    exchange.respond(status, HttpExchange.JSON, body);
  }
}
