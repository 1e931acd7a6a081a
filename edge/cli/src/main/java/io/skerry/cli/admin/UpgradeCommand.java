package io.skerry.cli.admin;

import static java.util.stream.Collectors.joining;

import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.LevelStore;
import io.skerry.base.env.ObjectStore;
import io.skerry.base.format.Reviews;
import io.skerry.cli.options.S3Options;
import io.skerry.runtime.StartupException;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** {@code skerry upgrade}. */
@Command(name = "upgrade", description = "Show how far a rolling upgrade has come, or finalize it.")
public final class UpgradeCommand extends AdminCommand {
  @Option(
      names = "--finalize",
      description = "Let nodes write the new release's formats. After this there is no rollback.")
  boolean finish;

  @Option(
      names = "--stopped",
      description =
          "Make the cluster in --store, all of whose nodes are stopped, fit for this release."
              + " Only one that has not finalized 0.9.0 needs it. There is no rollback.")
  boolean stopped;

  @Option(names = "--store", paramLabel = "STORE", description = "Its store, for --stopped.")
  @Nullable String store;

  @Mixin S3Options s3 = new S3Options();

  @Override
  Result run(ClusterClient client, String admin) throws IOException {
    if (stopped) {
      return raiseStopped();
    }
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
    List<String> review = progress.path("review").valueStream().map(JsonNode::asString).toList();
    return new Result(
        progress,
        "The cluster is at format level " + level + ". " + next + Reviews.describe(review));
  }

  private Result raiseStopped() throws IOException {
    if (store == null || finish) {
      throw new StartupException("--stopped needs --store, and cannot go with --finalize");
    }
    ObjectStore objects = s3.open(store);
    if (ClusterSpec.load(objects).isEmpty()) {
      throw new StartupException(store + " holds no cluster");
    }
    String text = StoppedUpgrade.run(objects).orElse("This release opens the cluster as it is.");
    LevelStore levels = new LevelStore(objects);
    return new Result(
        JsonMapper.shared()
            .createObjectNode()
            .put("format_level", levels.readableLevel())
            .putPOJO("review", Reviews.since(levels.firstLevel())),
        text);
  }

  private static String nodesAt(int level, JsonNode nodes) {
    return nodes
        .propertyStream()
        .filter(node -> node.getValue().asInt(0) == level)
        .map(Map.Entry::getKey)
        .collect(joining(", "));
  }
}
