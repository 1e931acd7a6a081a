package io.skerry.cli.admin;

import io.skerry.promql.plan.Result;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code skerry split}. */
@Command(name = "split", description = "Split a region into two new ones.")
public final class SplitCommand extends AdminCommand {
  @Parameters(index = "0", paramLabel = "REGION", description = "The region's number.")
  int region;

  @Override
  Result run(ClusterClient client, String admin) throws IOException {
    JsonNode split =
        postWithProgress(
            client, admin + "/regions/" + region + "/split", () -> "splitting region " + region);
    JsonNode children = split.path("regions");
    return new Result(
        split,
        "region %d is split into %d and %d"
            .formatted(region, children.path(0).asInt(0), children.path(1).asInt(0)));
  }
}
