package io.skerry.cli.admin;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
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
    JsonNode regions = status.path("regions");
    String text =
        table("node", status.path("nodes"), "role state zone leads follows buffer_bytes")
            + table(
                "topic",
                status.path("topics"),
                "leader replicas in_sync retained_bytes pinned_by waiting")
            + (allRegions
                ? table("region", regions, "leader followers epoch topic state buffer_bytes")
                : "")
            + regions.size()
            + " regions: "
            + countsByState(regions)
            + status.path("problems").valueStream().map(StatusCommand::describe).collect(joining());
    return new Result(status, text);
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
        .collect(groupingBy(region -> cell("state", region), TreeMap::new, counting()))
        .entrySet()
        .stream()
        .map(count -> count.getValue() + " " + count.getKey())
        .collect(joining(", "));
  }

  private static String table(String subject, JsonNode items, String fieldNames) {
    List<String> fields = List.of(("id " + fieldNames).split(" "));
    List<List<String>> rows = new ArrayList<>();
    rows.add(
        fields.stream()
            .map(field -> field.equals("id") ? subject : field.replace("_bytes", ""))
            .map(title -> title.toUpperCase(Locale.ROOT))
            .toList());
    items.forEach(item -> rows.add(fields.stream().map(field -> cell(field, item)).toList()));
    int[] widths = new int[fields.size()];
    for (List<String> row : rows) {
      for (int column = 0; column < widths.length; column++) {
        widths[column] = Math.max(widths[column], row.get(column).length());
      }
    }
    StringBuilder text = new StringBuilder();
    for (List<String> row : rows) {
      StringBuilder line = new StringBuilder();
      for (int column = 0; column < widths.length; column++) {
        line.append(row.get(column)).repeat(' ', widths[column] - row.get(column).length() + 2);
      }
      text.append(line.toString().stripTrailing()).append('\n');
    }
    return text.append('\n').toString();
  }

  private static String cell(String field, JsonNode item) {
    JsonNode value = item.path(field);
    if (field.endsWith("_bytes")) {
      return value.asLong(0) == 0 ? "-" : "%.1f MiB".formatted(value.asLong(0) / 1048576.0);
    }
    String text =
        value.isArray()
            ? value.valueStream().map(each -> each.asString("")).collect(joining(","))
            : value.isNull() ? "" : value.asString("");
    return text.isEmpty() ? "-" : text;
  }
}
