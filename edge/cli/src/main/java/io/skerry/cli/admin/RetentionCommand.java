package io.skerry.cli.admin;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code skerry retention}. */
@Command(name = "retention", description = "Show or change how long the cluster keeps points.")
public final class RetentionCommand extends AdminCommand {
  @Parameters(
      paramLabel = "PERIOD",
      arity = "0..1",
      description = "A time such as 90d or 7y (m is minutes), or forever.")
  @Nullable String period;

  @Option(
      names = "--match",
      paramLabel = "SELECTOR",
      description = "Set a rule for these series. Of the rules that match, the longest counts.")
  @Nullable String match;

  @Option(
      names = "--rollup",
      paramLabel = "LIST",
      description =
          "After PERIOD, keep these resolutions for so long, such as 15m:2y,1h:7y; or none.")
  @Nullable String rollup;

  @Option(names = "--remove", description = "Remove the rule of --match.")
  boolean remove;

  @Option(
      names = "--grace",
      paramLabel = "TIME",
      description = "How long a longer period can still bring expired points back (at first 1d).")
  @Nullable String grace;

  @Option(
      names = "--accept-clock",
      description = "Count from the nodes' clocks again, as after a long stop.")
  boolean acceptClock;

  @Mixin Confirmation confirmation = new Confirmation();

  @Override
  Result run(ClusterClient client, String admin) throws IOException {
    StringJoiner query = new StringJoiner("&");
    ClusterClient.addParameter(query, "period", period);
    ClusterClient.addParameter(query, "match", match);
    ClusterClient.addParameter(query, "rollup", rollup);

    ClusterClient.addParameter(query, "grace", grace);
    ClusterClient.addParameter(query, "remove", remove ? "true" : null);
    ClusterClient.addParameter(query, "accept_clock", acceptClock ? "true" : null);
    String url = admin + "/retention";
    if (query.length() == 0) {
      JsonNode view = client.get(url);
      return new Result(view, describe(view));
    }
    JsonNode preview = client.post(url + "?" + query + "&dry_run=true");
    boolean removes = preview.path("needs_confirming").asBoolean();
    if (removes) {
      confirmation.ask(effect(preview));
    }
    JsonNode view = client.post(url + "?" + query + "&confirm=" + removes);
    return new Result(view, describe(view));
  }

  private static String effect(JsonNode preview) {
    List<String> lines = new ArrayList<>();
    for (JsonNode drop : preview.path("drops")) {
      JsonNode count = drop.path("count");
      String text = "This drops " + drop.path("text").asString() + ".";
      if (!count.isObject()) {
        lines.add(text);
      } else if (count.path("points").asLong() > 0) {
        lines.add(text + " That is " + count.path("text").asString() + ".");
      }
    }
    if (preview.hasNonNull("count_error")) {
      lines.add("Warning: " + preview.path("count_error").asString() + ".");
    } else if (lines.isEmpty()) {
      lines.add("This drops no point that reads show now, but points will go sooner.");
    }
    lines.add(
        "Expired points can be brought back for %s%s."
            .formatted(
                preview.path("grace").asString(),
                preview.hasNonNull("recoverable_from")
                    ? "; those before %s may go for good at once"
                        .formatted(preview.path("recoverable_from").asString())
                    : ""));
    return String.join("\n", lines);
  }

  private static String describe(JsonNode view) {
    List<String> lines = new ArrayList<>();
    view.path("rules").forEach(rule -> lines.add(line(rule.path("match").asString(), rule)));
    lines.add(line(lines.isEmpty() ? "all series" : "all other series", view));
    if (view.hasNonNull("clock")) {
      lines.add(
          "for %s after points expire, a longer period brings them back: now %s"
              .formatted(
                  view.path("grace").asString(),
                  view.hasNonNull("recoverable_from")
                      ? "all from " + view.path("recoverable_from").asString()
                      : "all that are still stored"));
    }
    if (view.hasNonNull("closed_before")) {
      lines.add(
          "what former rules rolled up, all before %s, takes no writes until it expires"
              .formatted(view.path("closed_before").asString()));
    }
    if (view.hasNonNull("held_back")) {
      lines.add(
          "retention counts from %s, %s behind the nodes' clocks; if they are right, --accept-clock"
              .formatted(view.path("clock").asString(), view.path("held_back").asString()));
    }
    return String.join("\n", lines);
  }

  private static String line(String series, JsonNode kept) {
    StringBuilder line = new StringBuilder(series + ": " + periodOf(kept));
    for (JsonNode rollup : kept.path("rollups")) {
      line.append("; rollups of ")
          .append(rollup.path("resolution").asString())
          .append(": ")
          .append(periodOf(rollup));
    }
    return line.toString();
  }

  private static String periodOf(JsonNode kept) {
    return kept.path("period").asString()
        + (kept.hasNonNull("cutoff") ? ", from " + kept.path("cutoff").asString() : "");
  }
}
