package io.skerry.api.write;

import io.skerry.runtime.http.HttpExchange;
import io.skerry.runtime.http.Route;
import io.skerry.runtime.security.Access;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** What InfluxDB's agents ask before they write. */
final class InfluxHandshake {
  /** The InfluxDB release whose write API this matches. Some clients parse it. */
  private static final String VERSION = "1.8.10";

  private InfluxHandshake() {}

  static List<Route> routes() {
    return List.of(
        Route.get("/ping", Access.OPEN, exchange -> announce(exchange).respond(204)),
        Route.get("/health", Access.OPEN, InfluxHandshake::health),
        Route.getOrForm("/query", Access.WRITE, InfluxHandshake::query));
  }

  private static void health(HttpExchange exchange) {
    announce(exchange)
        .respond(
            200,
            HttpExchange.JSON,
            """
            {"name":"skerry","message":"serving","status":"pass","checks":[],"version":"%s"}
            """
                .formatted(VERSION));
  }

  /** A database is only a label, so there is nothing to create. */
  private static void query(HttpExchange exchange) {
    announce(exchange);
    int statements =
        InfluxStatements.parse(Objects.requireNonNullElse(exchange.parameter("q"), "")).size();
    exchange.respond(
        200,
        HttpExchange.JSON,
        IntStream.range(0, statements)
            .mapToObj("{\"statement_id\":%d}"::formatted)
            .collect(Collectors.joining(",", "{\"results\":[", "]}")));
  }

  static HttpExchange announce(HttpExchange exchange) {
    return exchange
        .setHeader("X-Influxdb-Build", "Skerry")
        .setHeader("X-Influxdb-Version", VERSION);
  }
}
