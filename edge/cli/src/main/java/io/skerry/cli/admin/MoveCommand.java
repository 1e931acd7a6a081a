package io.skerry.cli.admin;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;

/** {@code skerry move}. */
@Command(name = "move", description = "Move a region to another storage node.")
public final class MoveCommand extends AdminCommand {
  @Spec CommandSpec command;

  @Parameters(index = "0", paramLabel = "REGION", description = "The region's number.")
  int region;

  @Parameters(index = "1", arity = "0..1", paramLabel = "NODE", description = "The new leader.")
  @Nullable String node;

  @Option(names = "--to", paramLabel = "NODE", description = "The same, as an option.")
  @Nullable String to;

  @Override
  Result run(ClusterClient client, String admin) throws IOException {
    String target = node != null ? node : to;
    if (target == null) {
      throw new ParameterException(command.commandLine(), "name the node to move to");
    }
    JsonNode moved =
        postWithProgress(
            client,
            admin + "/regions/" + region + "/move?to=" + ClusterClient.escape(target),
            () -> "moving region " + region + " to " + target);
    return new Result(
        moved,
        "%s leads region %d at epoch %d; writes paused for %.1f ms"
            .formatted(
                target, region, moved.path("epoch").asLong(0), moved.path("pause_ms").asDouble(0)));
  }
}
