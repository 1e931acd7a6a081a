package io.skerry.cli.admin;

import io.skerry.control.admin.AdminRequest;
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
  private static final int SELECTORS_SHOWN = 10;

  /** Another run of the same delete may come between a refusal and the next attempt. */
  private static final int ATTEMPTS = 4;

  /** How long a prompt waits for its count. */
  private static final String COUNT_TIME = "30s";

  @Option(names = "--match", paramLabel = "SELECTOR", description = "The series. May be repeated.")
  List<String> selectors = new ArrayList<>();

  @Option(names = "--start", paramLabel = "TIME", description = "RFC 3339, or Unix seconds.")
  @Nullable String start;

  @Option(names = "--end", paramLabel = "TIME", description = "The last instant to delete.")
  @Nullable String end;

  @Option(
      names = "--purge",
      description = "Purge all deleted points from the store now, and wait for that.")
  boolean purge;

  @Option(names = "--dry-run", description = "Only count the series and points that would go.")
  boolean dryRun;

  @Option(
      names = "--request-id",
      paramLabel = "ID",
      description = "Make the delete only once, however often it is sent with this id.")
  @Nullable String requestId;

  @Mixin Confirmation confirmation = new Confirmation();

  @Override
  Result run(ClusterClient client, String admin) throws IOException {
    String tsdb = gateway() + "/api/v1/admin/tsdb";
    String listing = admin + "/deletes";
    if (selectors.isEmpty() && (start != null || end != null || dryRun || requestId != null)) {
      throw new StartupException("--start, --end, --request-id and --dry-run need --match");
    } else if (dryRun && purge) {
      throw new StartupException("--dry-run cannot go with --purge");
    } else if (dryRun) {
      JsonNode count = withProgress(() -> count(client, admin, form()), () -> "counting");
      return new Result(
          count,
          "This would delete %s. That is %s.".formatted(scope(), count.path("text").asString()));
    } else if (!selectors.isEmpty()) {
      String unless = requestId == null ? "" : ", unless it has already run with this id";
      confirmation.ask(
          "This deletes for good %s%s. %s."
              .formatted(scope(), unless, preview("That is", client, admin)));
      withProgress(
          () -> delete(client, tsdb + "/delete_series"), () -> newest(client.get(listing)));
    }
    if (purge) {
      postWithProgress(client, tsdb + "/clean_tombstones", () -> newest(client.get(listing)));
    }
    JsonNode deletes = client.get(listing);
    if (requestId != null) {
      return new Result(deletes, afterNamedDelete(client, admin));
    }
    return new Result(
        deletes,
        purge || !selectors.isEmpty() || deletes.isEmpty()
            ? newest(deletes)
            : deletes.valueStream().map(DeleteCommand::describe).collect(Collectors.joining("\n")));
  }

  /**
   * A delete that has run before is sent again with the id that its refusal offers. That names the
   * run which it follows, so a copy that a proxy still holds takes nothing once the command has
   * been repeated.
   */
  private JsonNode delete(ClusterClient client, String url) throws IOException {
    String following = "";
    for (int attempt = 1; ; attempt++) {
      try {
        return client.post(url, form() + following);
      } catch (ClusterClient.Refused refusal) {
        var offered = AdminRequest.Delete.FOLLOWS.matcher(String.valueOf(refusal.getMessage()));
        if (refusal.status != 409 || requestId != null || attempt == ATTEMPTS || !offered.find()) {
          throw refusal;
        }
        System.err.println(
            "This delete has run before. It runs again with --request-id " + offered.group());
        following = "&request_id=" + ClusterClient.escape(offered.group());
      }
    }
  }

  /** It may have been a repeat, which takes nothing and is not the newest in the list. */
  private String afterNamedDelete(ClusterClient client, String admin) throws IOException {
    return "the delete with the id %s is done. It leaves what was written after it first ran, which needs a new id. %s."
        .formatted(requestId, preview("What is left is", client, admin));
  }

  private String scope() {
    int hidden = Math.max(0, selectors.size() - SELECTORS_SHOWN);
    return "the points of %s%s from %s to %s"
        .formatted(
            String.join(" and ", selectors.subList(0, selectors.size() - hidden)),
            hidden > 0 ? " and " + hidden + " more selectors" : "",
            Objects.requireNonNullElse(start, "the beginning"),
            Objects.requireNonNullElse(end, "the end"));
  }

  /** A count that fails does not bar a delete, which may be what the cluster needs to recover. */
  private String preview(String opening, ClusterClient client, String admin) throws IOException {
    try {
      JsonNode count = count(client, admin, form() + "&timeout=" + COUNT_TIME);
      return opening + " " + count.path("text").asString();
    } catch (ClusterClient.Refused refusal) {
      if (refusal.status == 400 || refusal.status == 401 || refusal.status == 403) {
        throw refusal;
      }
      return "Warning: " + refusal.getMessage();
    }
  }

  private static JsonNode count(ClusterClient client, String admin, String form)
      throws IOException {
    return client.post(admin + "/deletes/dry-run", form);
  }

  private String form() {
    // An unset shell variable must not mean that there is no bound.
    if ((start != null && start.isBlank()) || (end != null && end.isBlank())) {
      throw new StartupException("--start and --end cannot be empty");
    }
    StringJoiner form = new StringJoiner("&");
    selectors.forEach(selector -> ClusterClient.addParameter(form, "match[]", selector));
    ClusterClient.addParameter(form, "start", start);
    ClusterClient.addParameter(form, "end", end);
    ClusterClient.addParameter(form, "request_id", requestId);
    ClusterClient.addParameter(form, "precision", "ns");
    return form.toString();
  }

  private static String newest(JsonNode deletes) {
    return deletes.isEmpty() ? "there are no recent deletes" : describe(deletes.get(0));
  }

  private static String describe(JsonNode delete) {
    String left =
        delete.hasNonNull("waiting_for")
            ? ", and waiting for " + delete.path("waiting_for").asString()
            : ", with " + delete.path("regions_left").asInt() + " regions left";
    String state = delete.path("state").asString();
    return "delete %s of %s%s: %s"
        .formatted(
            delete.path("id").asString(),
            delete.path("requested_at").asString(),
            delete.path("expired").asBoolean(false) ? ", of expired points" : "",
            switch (state) {
              case "hidden" ->
                  "no read shows its points; their purge starts by "
                      + delete.path("purge_by").asString();
              case "purged" -> "purged from the store";
              default -> state + left;
            });
  }
}
