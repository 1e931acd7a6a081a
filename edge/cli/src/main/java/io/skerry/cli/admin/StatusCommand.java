package io.skerry.cli.admin;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.util.List;
import java.util.TreeMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** {@code skerry status}. */
@Command(name = "status", description = "Show the nodes, topics and regions.")
public final class StatusCommand extends AdminCommand {
  @Option(names = "--all-regions", description = "List each region, not just their counts.")
  boolean allRegions;

  @Override
  Result run(ClusterClient client, String admin) throws IOException {
    ObjectNode status = JsonNodeFactory.instance.objectNode();
    for (String part : List.of("nodes", "topics", "regions", "problems")) {
      status.set(part, client.get(admin + "/" + part));
    }
    JsonNode labels = partitionLabels(client, admin);
    status.set("partition_labels", labels);
    JsonNode regions = status.path("regions");
    String text =
        Table.of(
                "node",
                status.path("nodes"),
                "id role state zone leads follows buffer_bytes wait_micros")
            + Table.of(
                "topic",
                status.path("topics"),
                "id leader replicas in_sync retained_bytes pinned_by waiting")
            + (allRegions
                ? Table.of("region", regions, "id leader followers epoch topic state buffer_bytes")
                : "")
            + describeLabels(labels)
            + regions.size()
            + " regions: "
            + countsByState(regions)
            + status.path("problems").valueStream().map(StatusCommand::describe).collect(joining());
    return new Result(status, text);
  }

  /** Null from a gateway of 0.8.0, which does not tell them. */
  private static JsonNode partitionLabels(ClusterClient client, String admin) throws IOException {
    try {
      return client.get(admin + "/partition-labels");
    } catch (ClusterClient.Refused refused) {
      if (refused.status != 404) {
        throw refused;
      }
      return JsonNodeFactory.instance.nullNode();
    }
  }

  private static String describeLabels(JsonNode labels) {
    String names = labels.valueStream().map(JsonNode::asString).collect(joining(", "));
    return labels.isNull()
        ? ""
        : "Partitioned by " + (names.isEmpty() ? "all labels" : names) + "\n";
  }

  /** Problems come last, where a long listing cannot scroll them away. */
  private static String describe(JsonNode problem) {
    return "\n\n%s  %s\n  Why:  %s\n  Do:   %s"
        .formatted(
            problem.path("blocking").asBoolean(false) ? "BLOCKED" : "WARNING",
            problem.path("what").asString(""),
            problem.path("why").asString(""),
            problem.path("remedy").asString(""));
  }

  private static String countsByState(JsonNode regions) {
    return regions
        .valueStream()
        .collect(groupingBy(region -> Table.cell("state", region), TreeMap::new, counting()))
        .entrySet()
        .stream()
        .map(count -> count.getValue() + " " + count.getKey())
        .collect(joining(", "));
  }
}
