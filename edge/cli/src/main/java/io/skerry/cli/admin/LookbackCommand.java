package io.skerry.cli.admin;

import io.skerry.cli.options.TimeSpan;
import io.skerry.promql.plan.Result;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code skerry lookback}. */
@Command(
    name = "lookback",
    description = "Show or change how old a series' latest point may be to count in queries.")
public final class LookbackCommand extends AdminCommand {
  @Parameters(
      paramLabel = "TIME",
      arity = "0..1",
      description = "A little over the longest gap between a series' points, as in 20m.")
  @Nullable TimeSpan period;

  @Option(
      names = "--match",
      paramLabel = "SELECTOR",
      description = "Set it for these series alone. Of those that match, the longest counts.")
  List<String> matches = List.of();

  @Option(names = "--remove", description = "Remove the lookback of --match.")
  boolean remove;

  @Override
  Result run(ClusterClient client, String admin) throws IOException {
    String url = admin + "/lookback";
    var query = new StringJoiner("&");
    ClusterClient.addParameter(
        query, "period", period == null ? null : period.duration().toMillis() + "ms");
    matches.forEach(match -> ClusterClient.addParameter(query, "match[]", match));
    ClusterClient.addParameter(query, "remove", remove ? "true" : null);
    if (query.length() > 0) {
      client.post(url + "?" + query);
    }
    JsonNode setting = client.get(url);
    var text = new StringBuilder("the lookback is " + periodOf(setting));
    for (JsonNode rule : setting.path("rules")) {
      text.append("\n")
          .append(periodOf(rule))
          .append(" for ")
          .append(rule.path("match").asString());
    }
    return new Result(setting, text.toString());
  }

  private static TimeSpan periodOf(JsonNode node) {
    return new TimeSpan(Duration.ofMillis(node.path("lookback_ms").asLong()));
  }
}
