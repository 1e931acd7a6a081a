package io.skerry.cli.admin;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code skerry move}. */
@Command(name = "move", description = "Move a region to another storage node.")
public final class MoveCommand extends AdminCommand {

  @Parameters(index = "0", paramLabel = "REGION", description = "The region's number.")
  int region;

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "NODE",
      description = "The new leader (default: a lightly loaded node).")
  @Nullable String node;

  @Option(names = "--to", paramLabel = "NODE", description = "The same, as an option.")
  @Nullable String to;

  @Override
  Result run(ClusterClient client, String admin) throws IOException {
    String target = node != null ? node : to;
    String query = target == null ? "" : "?to=" + ClusterClient.escape(target);
    JsonNode moved =
        postWithProgress(
            client,
            admin + "/regions/" + region + "/move" + query,
            () -> "moving region " + region + (target == null ? "" : " to " + target));
    return new Result(
        moved,
        "%s leads region %d at epoch %d; writes paused for %.1f ms"
            .formatted(
                target != null ? target : moved.path("leader").asString(""),
                region,
                moved.path("epoch").asLong(0),
                moved.path("pause_ms").asDouble(0)));
  }
}
