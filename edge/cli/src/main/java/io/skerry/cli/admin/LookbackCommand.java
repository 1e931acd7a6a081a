package io.skerry.cli.admin;

import io.skerry.cli.options.TimeSpan;
import io.skerry.promql.plan.Result;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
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

  @Override
  Result run(ClusterClient client, String admin) throws IOException {
    String url = admin + "/lookback";
    if (period != null) {
      client.post(url + "?period=" + period.duration().toMillis() + "ms");
    }
    JsonNode setting = client.get(url);
    return new Result(
        setting,
        "the lookback is " + new TimeSpan(Duration.ofMillis(setting.path("lookback_ms").asLong())));
  }
}
