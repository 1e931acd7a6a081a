package io.skerry.cli.admin;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** {@code skerry upgrade}. */
@Command(name = "upgrade", description = "Show how far a rolling upgrade has come, or finalize it.")
public final class UpgradeCommand extends AdminCommand {
  @Option(
      names = "--finalize",
      description = "Let nodes write the new release's formats. After this there is no rollback.")
  boolean finish;

  @Override
  Result run(ClusterClient client, String admin) throws IOException {
    JsonNode progress =
        finish ? client.post(admin + "/upgrade/finalize") : client.get(admin + "/upgrade");
    int level = progress.path("format_level").asInt(0);
    String next =
        switch (progress.path("state").asString("")) {
          case "ready" ->
              "Every node runs the new release. Once you will not roll back, run: skerry upgrade"
                  + " --finalize";
          case "mixed" -> "Still on the old release: " + nodesAt(level, progress.path("nodes"));
          default -> "No upgrade waits to be finalized.";
        };
    return new Result(progress, "The cluster is at format level " + level + ". " + next);
  }

  private static String nodesAt(int level, JsonNode nodes) {
    return nodes
        .propertyStream()
        .filter(node -> node.getValue().asInt(0) == level)
        .map(Map.Entry::getKey)
        .collect(joining(", "));
  }
}
