package io.skerry.promql.syntax;

import io.skerry.promql.model.Grouping;
import io.skerry.promql.model.Matching;
import io.skerry.promql.model.Numbers;
import io.skerry.series.Labels;
import io.skerry.series.Matcher;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/**
 * Lays out a query as Prometheus does: on one line where that fits, and else with each operand or
 * argument on lines of its own. The tree must come from {@link Parser#parseAsWritten}.
 */
public final class Printer {
  private static final int LINE_LENGTH = 100;
  private static final String INDENT = "  ";
  private static final String[] UNITS = {"y", "w", "d", "h", "m", "s", "ms"};

  private Printer() {}

  public static String format(Expr expr) {
    return format(expr, "");
  }

  private static String format(Expr expr, String indent) {
    String line = line(expr);
    if (line.length() <= LINE_LENGTH) {
      return indent + line;
    }
    String deeper = indent + INDENT;
    return switch (expr) {
      case Expr.Binary binary ->
          String.join(
              "\n",
              format(binary.left(), deeper),
              indent + operator(binary),
              format(binary.right(), deeper));
      case Expr.Call call when isInfoWithMatchers(call) ->
          "%1$sinfo(\n%2$s,\n%3$s%4$s\n%1$s)"
              .formatted(
                  indent, format(call.arguments().getFirst(), deeper), deeper, infoMatchers(call));
      case Expr.Call call -> block(call.function(), call.arguments(), indent);
      case Expr.Aggregate aggregate -> block(head(aggregate), arguments(aggregate), indent);
      case Expr.Parentheses(Expr inner) -> block("", List.of(inner), indent);
      case Expr.Subquery subquery -> format(subquery.inner(), indent) + window(subquery);
      case Expr.Negation(Expr operand) -> indent + "-" + format(operand, indent).strip();
      case Expr.Plus(Expr operand) -> indent + "+" + format(operand, indent).strip();
      default -> indent + line;
    };
  }

  private static String block(String head, List<Expr> arguments, String indent) {
    return arguments.stream()
        .map(argument -> format(argument, indent + INDENT))
        .collect(Collectors.joining(",\n", indent + head + "(\n", "\n" + indent + ")"));
  }

  private static String line(Expr expr) {
    return switch (expr) {
      case Expr.NumberLiteral(double value) -> Numbers.format(value);
      case Expr.StringLiteral(String value) -> Labels.quote(value);
      case Expr.Selector selector -> selector(selector) + shift(selector.shift());
      case Expr.Smoothed(Expr.Selector selector) ->
          selector(selector) + " smoothed" + shift(selector.shift());
      case Expr.RangeSelector(Expr.Selector selector, long range, Expr.Edges edges) ->
          selector(selector)
              + "["
              + orDuration(selector.shift().texts().range(), range)
              + (edges == Expr.Edges.PLAIN ? "]" : "] " + edges.keyword())
              + shift(selector.shift());
      case Expr.Subquery subquery -> line(subquery.inner()) + window(subquery);
      case Expr.Call call when isInfoWithMatchers(call) ->
          "info(" + line(call.arguments().getFirst()) + ", " + infoMatchers(call) + ")";
      case Expr.Call call -> call.function() + inParentheses(call.arguments());
      case Expr.Aggregate aggregate -> head(aggregate) + inParentheses(arguments(aggregate));
      case Expr.Parentheses(Expr inner) -> inParentheses(List.of(inner));
      case Expr.Negation(Expr operand) -> "-" + line(operand);
      case Expr.Plus(Expr operand) -> "+" + line(operand);
      case Expr.Binary binary ->
          line(binary.left()) + " " + operator(binary) + " " + line(binary.right());
    };
  }

  private static String inParentheses(List<Expr> arguments) {
    return arguments.stream().map(Printer::line).collect(Collectors.joining(", ", "(", ")"));
  }

  private static boolean isInfoWithMatchers(Expr.Call call) {
    return call.function().equals("info") && call.arguments().size() == 2;
  }

  /** They parse only in braces, with no name in front. */
  private static String infoMatchers(Expr.Call info) {
    return inBraces(((Expr.Selector) info.arguments().getLast()).matchers());
  }

  private static String selector(Expr.Selector selector) {
    String metric = selector.plainMetric();
    List<Matcher> others =
        selector.matchers().stream()
            .filter(matcher -> metric.isEmpty() || !matcher.onMetricName())
            .toList();
    return others.isEmpty() ? metric : metric + inBraces(others);
  }

  private static String inBraces(List<Matcher> matchers) {
    return matchers.stream()
        .map(Printer::matcher)
        .sorted()
        .collect(Collectors.joining(",", "{", "}"));
  }

  private static String matcher(Matcher matcher) {
    return Labels.quoteName(matcher.name())
        + matcher.type().symbol()
        + Labels.quote(matcher.value());
  }

  private static String window(Expr.Subquery subquery) {
    Expr.Texts texts = subquery.shift().texts();
    return "[%s:%s]%s"
        .formatted(
            orDuration(texts.range(), subquery.rangeMillis()),
            orDuration(texts.step(), subquery.stepMillis()),
            shift(subquery.shift()));
  }

  private static String shift(Expr.Shift shift) {
    String at = "";
    if (shift.atFunction() != null) {
      at = " @ " + shift.atFunction() + "()";
    } else if (shift.atMillis() != null) {
      at = " @ " + BigDecimal.valueOf(shift.atMillis(), 3).toPlainString();
    }
    String offset = orDuration(shift.texts().offset(), shift.offsetMillis());
    return offset.isEmpty() ? at : at + " offset " + offset;
  }

  /** Zero gives an empty text. */
  private static String orDuration(String written, long millis) {
    return written.isEmpty() ? (millis < 0 ? "-" : "") + duration(Math.abs(millis)) : written;
  }

  /** Years and weeks appear only where they are exact, since 90d is clearer than 12w6d. */
  private static String duration(long millis) {
    StringBuilder text = new StringBuilder();
    for (String unit : UNITS) {
      long length = Durations.parseMillis("1" + unit);
      if (millis >= length && (millis % length == 0 || !(unit.equals("y") || unit.equals("w")))) {
        text.append(millis / length).append(unit);
        millis %= length;
      }
    }
    return text.toString();
  }

  private static String head(Expr.Aggregate aggregate) {
    String name = aggregate.aggregator().name().toLowerCase(Locale.ROOT);
    Grouping grouping = aggregate.grouping();
    if (!grouping.without() && grouping.names().isEmpty()) {
      return name;
    }
    return name + (grouping.without() ? " without " : " by ") + names(grouping.names()) + " ";
  }

  private static List<Expr> arguments(Expr.Aggregate aggregate) {
    return aggregate.parameter() == null
        ? List.of(aggregate.operand())
        : List.of(aggregate.parameter(), aggregate.operand());
  }

  private static String operator(Expr.Binary binary) {
    List<String> words = new ArrayList<>(List.of(binary.operator().symbol()));
    if (binary.returnBool()) {
      words.add("bool");
    }
    Matching matching = binary.matching();
    if (!matching.equals(Matching.DEFAULT)) {
      words.add(matching.grouping().without() ? "ignoring" : "on");
      words.add(names(matching.grouping().names()));
    }
    if (matching.cardinality() != Matching.Cardinality.ONE_TO_ONE) {
      words.add(
          matching.cardinality() == Matching.Cardinality.MANY_TO_ONE
              ? "group_left"
              : "group_right");
      words.add(names(matching.included()));
    }
    return String.join(" ", words);
  }

  private static String names(List<String> labels) {
    return labels.stream().map(Labels::quoteName).collect(Collectors.joining(", ", "(", ")"));
  }
}
