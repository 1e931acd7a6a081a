package io.skerry.cli.admin;

import io.skerry.runtime.StartupException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** {@code skerry delete}. With no options it lists the recent deletes. */
@Command(name = "delete", description = "Delete points by selector and time, or list deletes.")
public final class DeleteCommand extends AdminCommand {
  @Option(names = "--match", paramLabel = "SELECTOR", description = "The series. May be repeated.")
  List<String> selectors = new ArrayList<>();

  @Option(names = "--start", paramLabel = "TIME", description = "RFC 3339, or Unix seconds.")
  @Nullable String start;

  @Option(names = "--end", paramLabel = "TIME", description = "The last time to delete.")
  @Nullable String end;

  @Option(
      names = "--purge",
      description = "Purge all deleted points from the store now, and wait for that.")
  boolean purge;

  @Mixin Confirmation confirmation = new Confirmation();

  @Override
  Result run(ClusterClient client, String admin) throws IOException {
    String tsdb = gateway() + "/api/v1/admin/tsdb";
    String listing = admin + "/deletes";
    if (!selectors.isEmpty()) {
      String query = query();
      confirmation.ask(
          "This deletes for good the points of %s from %s to %s; %s."
              .formatted(
                  String.join(" and ", selectors),
                  Objects.requireNonNullElse(start, "the beginning"),
                  Objects.requireNonNullElse(end, "the end"),
                  Confirmation.metrics(client, gateway(), query)));
      postWithProgress(client, tsdb + "/delete_series?" + query, () -> newest(client.get(listing)));
    } else if (start != null || end != null) {
      throw new StartupException("--start and --end need --match");
    }
    if (purge) {
      postWithProgress(client, tsdb + "/clean_tombstones", () -> newest(client.get(listing)));
    }
    JsonNode deletes = client.get(listing);
    return new Result(
        deletes,
        purge || !selectors.isEmpty() || deletes.isEmpty()
            ? newest(deletes)
            : deletes.valueStream().map(DeleteCommand::describe).collect(Collectors.joining("\n")));
  }

  private String query() {
    // The endpoint takes an empty bound for none, which an unset shell variable must not mean.
    if ((start != null && start.isBlank()) || (end != null && end.isBlank())) {
      throw new StartupException("--start and --end cannot be empty");
    }
    StringJoiner query = new StringJoiner("&");
    selectors.forEach(selector -> ClusterClient.addParameter(query, "match[]", selector));
    ClusterClient.addParameter(query, "start", start);
    ClusterClient.addParameter(query, "end", end);
    return query.toString();
  }

  private static String newest(JsonNode deletes) {
    return deletes.isEmpty() ? "there are no recent deletes" : describe(deletes.get(0));
  }

  private static String describe(JsonNode delete) {
    String left = ", with " + delete.path("regions_left").asInt() + " regions left";
    String state = delete.path("state").asString();
    return "delete %s of %s: %s"
        .formatted(
            delete.path("id").asString(),
            delete.path("requested_at").asString(),
            switch (state) {
              case "hidden" ->
                  "no read shows its points; their purge starts by "
                      + delete.path("purge_by").asString();
              case "purged" -> "purged from the store";
              default -> state + left;
            });
  }
}
