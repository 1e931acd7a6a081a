package io.skerry.promql.vector;

import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.model.QueryException;
import io.skerry.promql.model.Row;
import io.skerry.series.Labels;
import io.skerry.series.regex.Capturer;
import io.skerry.series.regex.Regex;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** {@code label_replace} and {@code label_join}. */
public final class Relabeling {
  private static final String NAME = "([\\p{L}\\p{Nd}_]+)";
  private static final Pattern REFERENCE =
      Pattern.compile("\\$(?:(\\$)|" + NAME + "|\\{" + NAME + "\\})");

  /** The target's value for a series, or null to leave the series as it is. */
  private interface NewValue {
    @Nullable String of(Labels labels);
  }

  private final String target;
  private final Function<QueryBudget, NewValue> start;

  private Relabeling(String target, Function<QueryBudget, NewValue> start) {
    if (target.isEmpty()) {
      throw QueryException.badRequest("invalid destination label name \"\"");
    }
    this.target = target;
    this.start = start;
  }

  public static Relabeling replace(String target, String template, String source, String regex) {
    Regex pattern;
    try {
      pattern = Regex.compile(regex);
    } catch (IllegalArgumentException e) {
      throw QueryException.badRequest(
          "invalid regular expression in label_replace(): " + e.getMessage());
    }
    List<Piece> pieces = parseTemplate(template, pattern);
    return new Relabeling(
        target,
        budget -> {
          Capturer capturer = pattern.capturer();
          budget.reserve(capturer.heapBytes());
          return labels -> {
            IntFunction<@Nullable String> match = capturer.match(labels.get(source), budget::check);
            return match == null
                ? null
                : concatenate("", pieces.stream().map(piece -> piece.expand(match)), budget);
          };
        });
  }

  public static Relabeling join(String target, String separator, List<String> sources) {
    return new Relabeling(
        target,
        budget -> labels -> concatenate(separator, sources.stream().map(labels::get), budget));
  }

  public List<Row> apply(List<Row> rows, QueryBudget budget) {
    NewValue newValue = start.apply(budget);
    return RowSet.relabel(
        rows,
        row -> {
          String value = newValue.of(row.labels());
          boolean dropName = row.dropName() && !target.equals(Labels.METRIC_NAME);
          return value == null ? row : row.withLabels(row.labels().with(target, value), dropName);
        },
        budget);
  }

  /** Nested calls can double a value again and again, so each part is paid for as it is added. */
  private static String concatenate(String separator, Stream<String> parts, QueryBudget budget) {
    var joined = new StringJoiner(separator);
    parts.forEachOrdered(
        part -> {
          budget.reserve(32 + 2L * (part.length() + separator.length()));
          joined.add(part);
        });
    return joined.toString();
  }

  /** Literal text followed by the first of the groups that took part in the match, if any. */
  private record Piece(String text, List<Integer> groups) {
    String expand(IntFunction<@Nullable String> match) {
      return text
          + groups.stream().map(match::apply).filter(Objects::nonNull).findFirst().orElse("");
    }
  }

  /** Go's rules: {@code $1}, {@code ${name}} and {@code $$}; an unknown group is empty. */
  private static List<Piece> parseTemplate(String template, Regex pattern) {
    List<Piece> pieces = new ArrayList<>();
    var reference = REFERENCE.matcher(template);
    int position = 0;
    while (reference.find()) {
      String text = template.substring(position, reference.start());
      position = reference.end();
      if (reference.group(1) != null) {
        pieces.add(new Piece(text + "$", List.of()));
        continue;
      }
      String name = reference.group(reference.group(2) != null ? 2 : 3);
      List<Integer> groups =
          name.matches("0|[1-9]\\d{0,8}")
              ? List.of(Integer.parseInt(name))
              : pattern.groupsNamed(name);
      pieces.add(new Piece(text, groups));
    }
    pieces.add(new Piece(template.substring(position), List.of()));
    return pieces;
  }
}
