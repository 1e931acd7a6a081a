package io.skerry.cli.admin;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import tools.jackson.databind.JsonNode;

/** Lays out a JSON listing in columns. */
final class Table {
  private Table() {}

  /** The first field is titled {@code subject}. */
  static String of(String subject, JsonNode items, String fieldNames) {
    List<String> fields = List.of(fieldNames.split(" "));
    List<List<String>> rows = new ArrayList<>();
    rows.add(
        fields.stream()
            .map(
                field ->
                    field.equals(fields.getFirst())
                        ? subject
                        : field.replaceAll("_(bytes|micros)", ""))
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

  static String cell(String field, JsonNode item) {
    JsonNode value = item.path(field);
    if (field.endsWith("_bytes")) {
      return value.asLong(0) == 0 ? "-" : "%.1f MiB".formatted(value.asLong(0) / 1048576.0);
    }
    if (field.endsWith("_micros")) {
      return value.asLong(0) == 0 ? "-" : Math.ceilDiv(value.asLong(0), 1000) + " ms";
    }
    String text =
        value.isArray()
            ? value.valueStream().map(each -> each.asString("")).collect(joining(","))
            : value.isNull() ? "" : value.asString("");
    return text.isEmpty() ? "-" : text;
  }
}
