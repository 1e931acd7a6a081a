package io.skerry.cli.admin;

import io.skerry.cli.options.TimeSpan;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.StringJoiner;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;

/** {@code skerry limits}. */
@Command(
    name = "limits",
    description = "Show what each token writes and what grows; limit its writes and reads.")
public final class LimitsCommand extends AdminCommand {
  @Parameters(paramLabel = "NAME", arity = "0..1", description = "The name of the token to limit.")
  @Nullable String name;

  @Option(names = "--points-per-second", paramLabel = "N", description = "As in 50k, or none.")
  @Nullable String points;

  @Option(names = "--new-series-per-hour", paramLabel = "N", description = "As in 10k, or none.")
  @Nullable String newSeries;

  @Option(
      names = "--max-age",
      paramLabel = "TIME",
      description = "How old a point that it writes may be, as in 35d, or none.")
  @Nullable String maxAge;

  @Option(
      names = "--closed-through",
      paramLabel = "TIME",
      description = "Refuse its points up to this time, as in 2027-01-01T00:00:00+01:00, or none.")
  @Nullable String closedThrough;

  @Option(
      names = "--priority",
      paramLabel = "high|normal|low",
      description = "Whose reads go first. At normal, rules go before dashboards.")
  @Nullable String priority;

  @Option(
      names = "--concurrent-queries",
      paramLabel = "N",
      description = "How many of its reads each gateway runs at once, or none. The rest wait.")
  @Nullable String concurrentQueries;

  @Option(
      names = "--max-future",
      paramLabel = "TIME",
      description = "For all tokens: how far ahead a timestamp may be, as in 1h, or none.")
  @Nullable String maxFuture;

  @Override
  Result run(ClusterClient client, String admin) throws IOException {
    StringJoiner query = new StringJoiner("&");
    ClusterClient.addParameter(query, "name", name);
    ClusterClient.addParameter(query, "points_per_second", points);
    ClusterClient.addParameter(query, "new_series_per_hour", newSeries);
    ClusterClient.addParameter(query, "max_age", maxAge);
    ClusterClient.addParameter(query, "closed_through", closedThrough);
    ClusterClient.addParameter(query, "priority", priority);
    ClusterClient.addParameter(query, "concurrent_queries", concurrentQueries);
    ClusterClient.addParameter(query, "max_future", maxFuture);
    String url = admin + "/limits";
    JsonNode limits = query.length() == 0 ? client.get(url) : client.post(url + "?" + query);
    if (closedThrough != null && limits.findValue("closed_through_ms") == null) {
      throw new IOException(
          "the gateway is too old, and ignored --closed-through. Upgrade every node, and run"
              + " 'skerry upgrade --finalize'");
    }
    return new Result(
        limits,
        "Writes by token. POINTS_PER_SECOND and NEW_SERIES_PER_HOUR are limits, and - means none.\n"
            + Table.of(
                "token",
                limits.path("tokens"),
                "name db points_last_minute points_per_second new_series_last_hour"
                    + " new_series_per_hour refused_writes_last_hour")
            + describe(
                limits.path("tokens"), "max_age", millis -> new TimeSpan(Duration.ofMillis(millis)))
            + describe(limits.path("tokens"), "closed_through", Instant::ofEpochMilli)
            + growth(limits.path("tokens"))
            + "Reads by token. CONCURRENT_QUERIES is the limit on each gateway.\n"
            + Table.of("reader", limits.path("readers"), "name priority concurrent_queries")
            + describeMaxFuture(limits.path("max_future_ms")));
  }

  private static String describe(JsonNode tokens, String limit, LongFunction<Object> ofMillis) {
    ArrayNode rows = JsonNodeFactory.instance.arrayNode();
    for (JsonNode token : tokens) {
      JsonNode millis = token.path(limit + "_ms");
      if (millis.isNumber()) {
        rows.addObject()
            .put("name", token.path("name").asString(""))
            .put(limit, ofMillis.apply(millis.asLong()).toString());
      }
    }
    return rows.isEmpty() ? "" : Table.of("token", rows, "name " + limit);
  }

  private static String describeMaxFuture(JsonNode millis) {
    return millis.isNumber()
        ? "Points more than %s in the future are refused (--max-future)."
            .formatted(new TimeSpan(Duration.ofMillis(millis.asLong())))
        : "Points are accepted however far in the future they lie. Set a limit with --max-future.";
  }

  private static String growth(JsonNode tokens) {
    ArrayNode rows = JsonNodeFactory.instance.arrayNode();
    for (JsonNode token : tokens) {
      for (JsonNode metric : token.path("growing")) {
        // Labels are a sender's text, and must not steer the terminal.
        rows.addObject()
            .put("name", token.path("name").asString(""))
            .put("new_series", metric.path("new_series").asLong())
            .put("host", metric.path("host").asString(""))
            .put("example", metric.path("example").asString("").replaceAll("\\p{Cc}", "?"));
      }
    }
    return rows.isEmpty() ? "" : Table.of("growing", rows, "name new_series host example");
  }
}
