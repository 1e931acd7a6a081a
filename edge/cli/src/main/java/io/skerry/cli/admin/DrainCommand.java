package io.skerry.cli.admin;

import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;

/** {@code skerry drain}. */
@Command(name = "drain", description = "Move every region or log replica off a node, for good.")
public final class DrainCommand extends AdminCommand {
  @Parameters(paramLabel = "NODE", description = "The node's name.")
  String node;

  @Option(names = "--undo", description = "Let a drained node take work again.")
  boolean undo;

  @Override
  Result run(ClusterClient client, String admin) throws IOException {
    postWithProgress(
        client,
        admin + "/nodes/" + ClusterClient.escape(node) + (undo ? "/undrain" : "/drain"),
        () -> holdings(client.get(admin + "/nodes")));
    return new Result(
        JsonNodeFactory.instance.objectNode().put("id", node).put("drained", !undo),
        node + (undo ? " may take work again" : " is drained"));
  }

  private String holdings(JsonNode nodes) {
    for (JsonNode each : nodes) {
      if (each.path("id").asString("").equals(node)) {
        return "%s still leads %d and follows %d"
            .formatted(node, each.path("leads").asInt(0), each.path("follows").asInt(0));
      }
    }
    return "waiting for " + node;
  }
}
