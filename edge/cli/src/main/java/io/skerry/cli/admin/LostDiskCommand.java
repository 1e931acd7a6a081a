package io.skerry.cli.admin;

import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.JsonNodeFactory;

/** {@code skerry lost-disk}. */
@Command(
    name = "lost-disk",
    description = "State that a dead log node's disk is gone, so that its topics go on without it.")
public final class LostDiskCommand extends AdminCommand {
  @Parameters(paramLabel = "NODE", description = "The log node's name.")
  String node;

  @Override
  Result run(ClusterClient client, String admin) throws IOException {
    var _ = client.post(admin + "/nodes/" + ClusterClient.escape(node) + "/lost-disk");
    return new Result(
        JsonNodeFactory.instance.objectNode().put("id", node).put("lost_disk", true),
        ("the disk of %s now counts as empty, so each topic with two other sound disks goes on."
                + " It can start again only on an empty directory")
            .formatted(node));
  }
}
