package io.skerry.api.read;

import io.skerry.promql.model.Notes;
import io.skerry.runtime.http.HttpExchange;
import io.skerry.runtime.http.ResponseStream;
import io.skerry.series.ScanGuard;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A successful answer. It is held back while it is small, so that an early failure can still have
 * its own status. Once sending has begun, closing it unfinished breaks the connection.
 */
public final class JsonResponse extends JsonWriter implements AutoCloseable {
  /**
   * As {@link ReadApi#BREAK_MARK_HEADER}, for a warning that arose after the headers had gone. All
   * before its text is the complete export.
   */
  public static final String WARNING_MARK_HEADER = "skerry-warning-mark";

  private static final int BUFFERED_BYTES_MAX = 128 << 10;

  private final HttpExchange exchange;
  private String contentType;
  private final ScanGuard guard;
  private final Runnable beforeAnswer;
  private @Nullable ResponseStream stream;

  public JsonResponse(HttpExchange exchange, String contentType, ScanGuard guard) {
    this(exchange, contentType, guard, () -> {});
  }

  /** Runs {@code beforeAnswer} before it sends anything. That may wait, or throw. */
  JsonResponse(HttpExchange exchange, String contentType, ScanGuard guard, Runnable beforeAnswer) {
    this.beforeAnswer = beforeAnswer;
    this.guard = guard;
    this.exchange = exchange;
    this.contentType = contentType;
  }

  /** For an answer that is not JSON after all. Call it before writing. */
  void setContentType(String contentType) {
    this.contentType = contentType;
  }

  /** Whether the headers have gone. */
  boolean hasBegun() {
    return stream != null;
  }

  /** Ends what has been written, if the client has {@linkplain #WARNING_MARK_HEADER asked}. */
  boolean warnAtEnd(String warning) {
    String mark = exchange.header(WARNING_MARK_HEADER);
    if (mark == null || mark.isEmpty()) {
      return false;
    }
    byte[] end = (mark + warning).getBytes(StandardCharsets.UTF_8);
    bytes().write(end, 0, end.length);
    return true;
  }

  static void warnInHeader(HttpExchange exchange, List<String> warnings) {
    if (!warnings.isEmpty()) {
      exchange.setHeader(
          ReadApi.WARNINGS_HEADER,
          URLEncoder.encode(String.join("\n", warnings), StandardCharsets.UTF_8));
    }
  }

  /** Sends what has been written if it is enough. Blocks while the client lags. */
  void sendIfFull() throws IOException {
    if (bytes().size() >= BUFFERED_BYTES_MAX) {
      guard.check();
      if (stream == null) {
        beforeAnswer.run();
        stream = exchange.stream(200, contentType);
      }
      stream.write(bytes().array(), 0, bytes().size());
      bytes().reset();
    }
  }

  /** Adds text that is JSON already. Blocks while the client lags. */
  public void append(String json) throws IOException {
    byte[] encoded = json.getBytes(StandardCharsets.UTF_8);
    bytes().write(encoded, 0, encoded.length);
    sendIfFull();
  }

  /** Opens Prometheus' envelope. */
  JsonResponse beginData() {
    raw("{\"status\":\"success\",\"data\":");
    return this;
  }

  void endData(Notes notes, boolean truncated) {
    List<String> warnings = new ArrayList<>(notes.warnings());
    if (truncated) {
      warnings.add("results truncated due to limit");
    }
    if (!warnings.isEmpty()) {
      raw(",\"warnings\":").strings(warnings);
    }
    if (!notes.infos().isEmpty()) {
      raw(",\"infos\":").strings(notes.infos());
    }
    raw("}\n");
  }

  public void finish() throws IOException {
    if (stream == null) {
      beforeAnswer.run();
      exchange.respond(200, contentType, bytes().toArray());
    } else {
      stream.write(bytes().array(), 0, bytes().size());
      stream.finish();
    }
  }

  /** Tells a client that has {@linkplain ReadApi#BREAK_MARK_HEADER asked} why no more comes. */
  void breakOff(String reason) {
    String mark = exchange.header(ReadApi.BREAK_MARK_HEADER);
    if (stream == null || mark == null || mark.isEmpty() || exchange.clientLeft()) {
      return;
    }
    byte[] end = (mark + reason).getBytes(StandardCharsets.UTF_8);
    try {
      stream.write(end, 0, Math.min(end.length, ReadApi.REASON_BYTES_MAX));
      stream.finish();
    } catch (IOException clientLeft) {
      close();
    }
  }

  @Override
  public void close() {
    if (stream != null) {
      stream.close();
    }
  }
}
