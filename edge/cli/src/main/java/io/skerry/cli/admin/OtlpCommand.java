package io.skerry.cli.admin;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** {@code skerry otlp}. */
@Command(name = "otlp", description = "Show or switch how OpenTelemetry's names are stored.")
public final class OtlpCommand extends AdminCommand {
  @Option(
      names = "--names",
      paramLabel = "exact|prometheus",
      description = "As they are sent, or translated as in Prometheus. Stored series keep theirs.")
  @Nullable String names;

  @Override
  Result run(ClusterClient client, String admin) throws IOException {
    String url = admin + "/otlp";
    JsonNode state =
        names == null
            ? client.get(url)
            : client.post(url + "?names=" + ClusterClient.escape(names));
    var text = new StringBuilder("OTLP's names are stored ");
    boolean exact = state.path("names").asString("").equals("exact");
    text.append(exact ? "as they are sent (exact)" : "as Prometheus translates them (prometheus)");
    if (!state.path("bears_on").isEmpty()) {
      text.append(
          names == null
              ? "\nAfter a switch these may not fit OTLP's new series:"
              : "\nCheck that these fit OTLP's new series:");
      state.path("bears_on").forEach(each -> text.append("\n  ").append(each.asString()));
    }
    return new Result(state, text.toString());
  }
}
