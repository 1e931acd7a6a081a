package io.skerry.api.params;

import io.skerry.runtime.http.HttpExchange;
import io.skerry.runtime.http.Route;
import io.skerry.runtime.security.Access;
import java.util.List;

/** What InfluxDB's agents ask before they write. */
public final class InfluxHandshake {
  /** The InfluxDB release whose write API this matches. Some clients parse it. */
  private static final String VERSION = "1.8.10";

  private InfluxHandshake() {}

  public static List<Route> routes() {
    return List.of(
        Route.get("/ping", Access.OPEN, exchange -> announce(exchange).respond(204)),
        Route.get("/health", Access.OPEN, InfluxHandshake::health));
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

  /** Adds the headers by which clients know an InfluxDB. */
  public static HttpExchange announce(HttpExchange exchange) {
    return exchange
        .setHeader("X-Influxdb-Build", "Skerry")
        .setHeader("X-Influxdb-Version", VERSION);
  }
}
