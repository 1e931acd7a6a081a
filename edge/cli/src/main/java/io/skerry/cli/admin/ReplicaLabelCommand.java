package io.skerry.cli.admin;

import io.skerry.cli.options.TimeSpan;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code skerry replica-label}. */
@Command(
    name = "replica-label",
    description = "Show or change the label in which the senders of an HA pair differ.")
public final class ReplicaLabelCommand extends AdminCommand {
  @Parameters(paramLabel = "LABEL", arity = "0..1", description = "As in replica, or none.")
  @Nullable String name;

  @Option(
      names = "--interval",
      paramLabel = "TIME",
      description =
          "The longest time between a pair's scrapes or polls, as in 1m or 1d. The first label"
              + " needs it.")
  @Nullable TimeSpan interval;

  @Override
  Result run(ClusterClient client, String admin) throws IOException {
    String url = admin + "/replica-label";
    String period = interval == null ? "" : interval.duration().toMillis() + "ms";
    if (name != null) {
      client.post(
          url
              + "?name="
              + ClusterClient.escape(name)
              + (interval == null ? "" : "&interval=" + period));
    }
    // Also after a label, since a gateway of 0.8.0 would have passed over that parameter.
    if (interval != null) {
      client.post(admin + "/replica-interval?period=" + period);
    }
    JsonNode setting = client.get(url);
    String label = setting.path("replica_label").asString("");
    var longest = new TimeSpan(Duration.ofMillis(setting.path("interval_ms").asLong()));
    return new Result(
        setting,
        label.isEmpty()
            ? "there is no replica label"
            : "of senders that differ only in "
                + label
                + ", reads show one at a time; they may poll as seldom as every "
                + longest);
  }
}
