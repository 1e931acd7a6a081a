package io.skerry.api.read;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.Setting;
import io.skerry.gateway.limits.Limit;
import io.skerry.query.fanout.ReadRequest;
import io.skerry.query.protocol.ReadClient;
import io.skerry.query.protocol.ReadClient.Rank;
import io.skerry.runtime.http.HttpExchange;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How an HTTP request's reads are ranked and bounded.
 *
 * @param concurrentMax for its token on this gateway; 0 for any number
 */
public record ReadLimits(ReadClient client, int concurrentMax) {
  /** What an operator may give a token. The names are stored. */
  public enum Priority {
    HIGH,
    NORMAL,
    LOW
  }

  public static Setting<Priority> priorityOf(String token) {
    return Setting.of("limit/priority/" + token, Priority.class, Priority.NORMAL);
  }

  public static Setting<Long> concurrentQueriesOf(String token) {
    return Setting.of("limit/concurrent_queries/" + token, Long.class, Limit.NONE);
  }

  static ReadLimits of(HttpExchange exchange, ClusterSettings settings) {
    String token = exchange.caller().name();
    boolean rule =
        isRule(exchange.path(), exchange.header("user-agent"), exchange.header("fromalert"));
    Rank rank =
        switch (settings.get(priorityOf(token))) {
          case HIGH -> Rank.HIGH;
          case NORMAL -> rule ? Rank.RULE : Rank.DASHBOARD;
          case LOW -> Rank.LOW;
        };
    // One program's rules take turns with its dashboards, even where both have one rank.
    var client = new ReadClient(rank, token, Objects.hash(exchange.sender(), rule));
    return new ReadLimits(
        client, Math.clamp(settings.get(concurrentQueriesOf(token)), 0, Integer.MAX_VALUE));
  }

  /**
   * Evaluators send instant queries, or remote reads if they are Prometheus. Grafana sends both
   * kinds for both uses, but marks its rules'.
   */
  static boolean isRule(String path, @Nullable String userAgent, @Nullable String fromAlert) {
    boolean grafana = userAgent != null && userAgent.startsWith("Grafana");
    boolean prometheus = userAgent != null && userAgent.startsWith("Prometheus/");
    return "true".equals(fromAlert)
        || (prometheus && path.endsWith("/api/v1/read"))
        || (!grafana && path.endsWith("/api/v1/query"));
  }

  ReadRequest applyTo(ReadRequest request) {
    return request.by(client, concurrentMax);
  }
}
