package io.skerry.api.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.runtime.http.HttpException;
import io.skerry.runtime.http.HttpExchange;
import io.skerry.runtime.http.ResponseStream;
import io.skerry.runtime.http.Route;
import io.skerry.runtime.security.Access;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URLEncoder;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Passes {@code rules} and {@code alerts} on to the program that evaluates the rules. */
public final class RulesApi {
  private static final int CALLS_MAX = 64;
  private static final int SILENCE_MAX_MILLIS = 10_000;

  /** They would narrow a read, but evaluators ignore them. */
  private static final List<String> NARROWING =
      List.of("extra_label", "extra_filters", Scope.PARAMETER);

  /** Clients of InfluxDB 1 may put their token into every URL. */
  private static final List<String> CREDENTIALS = List.of("u", "p");

  private final @Nullable URI evaluator;
  private final Set<HttpExchange> calls = new HashSet<>();

  /** Without an evaluator, both lists are empty. */
  public RulesApi(@Nullable URI evaluator) {
    this.evaluator = evaluator;
  }

  public List<Route> routes() {
    return List.of(route("/api/v1/rules", "groups"), route("/api/v1/alerts", "alerts"));
  }

  private Route route(String path, String list) {
    String empty = "{\"status\":\"success\",\"data\":{\"" + list + "\":[]}}\n";
    return Route.getOrForm(
        path,
        Access.READ,
        exchange -> {
          // An evaluator's alerts tell of every db.
          if (evaluator == null || exchange.caller().db() != null) {
            exchange.respond(200, HttpExchange.JSON, empty);
          } else {
            start(exchange, evaluator.toString().replaceFirst("/+$", "") + path + query(exchange));
          }
        });
  }

  private static String query(HttpExchange exchange) {
    var query = new StringJoiner("&", "?", "").setEmptyValue("");
    for (String name : exchange.parameterNames()) {
      if (NARROWING.contains(name)) {
        throw new HttpException(400, name + " cannot narrow the evaluator's rules and alerts");
      } else if (CREDENTIALS.contains(name)) {
        continue;
      }
      for (String value : exchange.parameters(name)) {
        query.add(URLEncoder.encode(name, UTF_8) + "=" + URLEncoder.encode(value, UTF_8));
      }
    }
    return query.toString();
  }

  /** A call that waits for its client, and not for the evaluator, gives up its place. */
  private synchronized boolean admit(HttpExchange exchange) {
    if (calls.size() == CALLS_MAX) {
      calls.stream()
          .filter(call -> call.waitForClient().compareTo(UnreadAnswers.PATIENCE) >= 0)
          .max(Comparator.comparing(HttpExchange::waitForClient))
          .filter(HttpExchange::stopWaitingForClient)
          .ifPresent(calls::remove);
    }
    return calls.size() < CALLS_MAX && calls.add(exchange);
  }

  private synchronized void leave(HttpExchange exchange) {
    calls.remove(exchange);
  }

  private void start(HttpExchange exchange, String url) {
    if (!admit(exchange)) {
      throw new HttpException(503, CALLS_MAX + " calls already wait for the evaluator of rules");
    }
    Thread.startVirtualThread(
        () -> {
          try {
            pass(exchange, url);
          } catch (IOException | RuntimeException failure) {
            exchange.fail(502, "the evaluator at --rules-url failed: " + failure.getMessage());
          } finally {
            leave(exchange);
          }
        });
  }

  /** No header is passed on, so the evaluator never sees the client's token. */
  private static void pass(HttpExchange exchange, String url) throws IOException {
    var call = (HttpURLConnection) URI.create(url).toURL().openConnection();
    call.setConnectTimeout(SILENCE_MAX_MILLIS);
    call.setReadTimeout(SILENCE_MAX_MILLIS);
    call.setInstanceFollowRedirects(false);
    try {
      int status = call.getResponseCode();
      InputStream answer = status == 200 ? call.getInputStream() : call.getErrorStream();
      String type = String.valueOf(call.getContentType());
      if (answer == null || (status != 200 && status != 400) || !type.contains("json")) {
        throw new IOException("it answered with status " + status + " and type " + type);
      }
      try (ResponseStream out = exchange.stream(status, HttpExchange.JSON)) {
        if (answer.transferTo(out) >= call.getContentLengthLong()) {
          out.finish();
        }
      }
    } finally {
      call.disconnect();
    }
  }
}
