package io.skerry.promql.syntax;

import io.skerry.promql.model.Aggregator;
import io.skerry.promql.model.Grouping;
import io.skerry.promql.model.Matching;
import io.skerry.promql.model.Operator;
import io.skerry.promql.model.QueryException;
import io.skerry.promql.syntax.Lexer.Kind;
import io.skerry.series.Matcher;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A precedence-climbing parser. It checks the grammar; the planner checks the types. */
public final class Parser {
  /** Room for a dashboard's variable that lists 40,000 sites, twice. */
  public static final int LENGTH_MAX = 1 << 20;

  /** The part of that outside of quotes, which is what a plan grows with. */
  public static final int UNQUOTED_MAX = 64 * 1024;

  public static final String LENGTH_LIMITS =
      LENGTH_MAX + " characters, or " + UNQUOTED_MAX + " outside of quotes";

  /** Bounds the recursion of whatever walks the tree. A chain of operators is a tall tree. */
  private static final int HEIGHT_MAX = 256;

  /** Each regular expression is bounded on its own; this bounds their sum. */
  private static final int REGEX_COUNT_MAX = 256;

  /** What Prometheus has behind feature flags, and Skerry lacks. */
  private static final Set<String> EXPERIMENTAL =
      Set.of(
          "fill",
          "fill_left",
          "fill_right",
          "limit_ratio",
          "histogram_quantiles",
          "sort_by_label",
          "sort_by_label_desc",
          "start_timestamp");

  private final Lexer lexer;
  private final TimeParser timeParser;
  private int regexCount;
  private boolean keepsParentheses;
  private boolean takesAnySize;

  /** The height of the tallest tree finished within the expression being parsed. */
  private int tallest;

  private Parser(String text, QueryTimes times) {
    this(text, times, null);
  }

  private Parser(String text, QueryTimes times, CalendarStep.@Nullable Place place) {
    checkLength(text);
    lexer = new Lexer(text);
    timeParser = new TimeParser(lexer, times, place);
  }

  public static void checkLength(String query) {
    if (isTooLong(List.of(query))) {
      throw QueryException.badRequest("the query is longer than " + LENGTH_LIMITS);
    }
  }

  /** Whether some texts are together past the limits of one query. */
  public static boolean isTooLong(List<String> texts) {
    long length = texts.stream().mapToLong(String::length).sum();
    return length > LENGTH_MAX
        || (length > UNQUOTED_MAX
            && length - texts.stream().mapToLong(Parser::quotedLength).sum() > UNQUOTED_MAX);
  }

  private static int quotedLength(String text) {
    int length = 0;
    for (var tokens = new Lexer(text); tokens.peek().kind() != Kind.END; tokens.next()) {
      if (tokens.peek().kind() == Kind.STRING) {
        length += tokens.mark().position() - tokens.peek().start() - 2;
      }
    }
    return length;
  }

  /**
   * Parses a query.
   *
   * @throws QueryException if the text is not PromQL
   */
  public static Expr parse(String text, QueryTimes times) {
    return parse(text, times, null);
  }

  /** The same, at a place in a calendar whose step is as long as that of the times. */
  public static Expr parse(String text, QueryTimes times, CalendarStep.@Nullable Place place) {
    var parser = new Parser(text, times, place);
    Expr expr = parser.expression(0);
    parser.expectEnd("an operator");
    return expr;
  }

  /** Parses a query to be shown rather than run, so its parentheses stay in the tree. */
  public static Expr parseAsWritten(String text) {
    return new Parser(text, QueryTimes.STAND_IN).asWritten();
  }

  /** The same, for a reader who can be shown durations only as numbers. */
  public static Expr parseWithFixedDurations(String text) {
    var parser = new Parser(text, QueryTimes.STAND_IN);
    Expr expr = parser.asWritten();
    if (parser.timeParser.durationUsesTimes()) {
      throw QueryException.badRequest("a duration with step() or range() cannot be shown");
    }
    return expr;
  }

  private Expr asWritten() {
    keepsParentheses = true;
    Expr expr = expression(0);
    expectEnd("an operator");
    return expr;
  }

  /**
   * Parses a bare series selector, as in a {@code match[]} parameter.
   *
   * @throws QueryException if the text is anything else
   */
  public static List<Matcher> parseSelector(String text) {
    return new Parser(text, QueryTimes.instant(0)).bare(false);
  }

  /** Parses a selector that names a stored one, whose regular expressions may be of any size. */
  public static List<Matcher> parseStoredSelector(String text) {
    var parser = new Parser(text, QueryTimes.instant(0));
    parser.takesAnySize = true;
    return parser.bare(false);
  }

  /**
   * Parses a selector that narrows others, so it may match everything, as {@code {a!="b"}} does.
   */
  public static List<Matcher> parseFilter(String text) {
    return new Parser(text, QueryTimes.instant(0)).bare(true);
  }

  private List<Matcher> bare(boolean mayMatchAll) {
    if (lexer.peek().kind() != Kind.WORD && !lexer.at("{")) {
      throw lexer.unexpected("a series selector");
    }
    String metric = lexer.at("{") ? "" : lexer.next().text();
    List<Matcher> matchers = mayMatchAll ? matchers(metric) : selector(metric).matchers();
    expectEnd("the end of the series selector");
    return matchers;
  }

  private void expectEnd(String expected) {
    if (lexer.peek().kind() != Kind.END) {
      throw lexer.unexpected(expected);
    }
  }

  private Expr expression(int precedenceMin) {
    lexer.descend();
    int tallestSibling = tallest;
    tallest = 0;
    Expr left = unary();
    if (lexer.at("anchored") || lexer.at("smoothed")) {
      throw misplaced(lexer.peek().text());
    }
    addLevel();
    while (lexer.peek().kind() != Kind.STRING) {
      Operator operator = Operator.withSymbol(lexer.peek().text());
      if (operator == null || operator.precedence() < precedenceMin) {
        break;
      }
      lexer.next();
      if (operator.isComparison() && lexer.at("/")) {
        throw lexer.error("native histogram operator " + operator.symbol() + "/ is not supported");
      }

      boolean returnBool = lexer.accept("bool");
      if (returnBool && !operator.isComparison()) {
        throw lexer.error("bool modifier can only be used on comparison operators");
      }
      Matching matching = matching(operator);
      Expr right = expression(operator.precedence() + (operator == Operator.POWER ? 0 : 1));
      left = new Expr.Binary(operator, returnBool, matching, left, right);
      addLevel();
    }
    tallest = Math.max(tallest, tallestSibling);
    lexer.ascend();
    return left;
  }

  private void addLevel() {
    if (++tallest > HEIGHT_MAX) {
      throw lexer.error(
          "expression is nested more than "
              + HEIGHT_MAX
              + " deep, counting each operator of a chain");
    }
  }

  private Matching matching(Operator operator) {
    Matching matching = Matching.DEFAULT;
    if (lexer.at("on") || lexer.at("ignoring")) {
      var grouping = new Grouping(lexer.next().text().equalsIgnoreCase("ignoring"), labelList());
      var cardinality =
          lexer.accept("group_left")
              ? Matching.Cardinality.MANY_TO_ONE
              : lexer.accept("group_right")
                  ? Matching.Cardinality.ONE_TO_MANY
                  : Matching.Cardinality.ONE_TO_ONE;
      boolean grouped = cardinality != Matching.Cardinality.ONE_TO_ONE;
      if (grouped && operator.isSetOperator()) {
        throw lexer.error("no grouping allowed for \"" + operator.symbol() + "\" operation");
      }
      List<String> included = grouped && lexer.at("(") ? labelList() : List.of();
      if (!grouping.without() && included.stream().anyMatch(grouping::keeps)) {
        throw lexer.error("a label must not occur in ON and GROUP clause at once");
      }
      matching = new Matching(grouping, cardinality, included);
    }
    return matching;
  }

  private Expr unary() {
    if (lexer.accept("-")) {
      return new Expr.Negation(expression(Operator.POWER.precedence()));
    }
    if (lexer.accept("+")) {
      Expr operand = expression(Operator.POWER.precedence());
      return operand instanceof Expr.NumberLiteral ? operand : new Expr.Plus(operand);
    }
    boolean parenthesized = lexer.at("(");
    TimeParser.Start start = timeParser.start();
    Expr expr = primary();
    if (!parenthesized && expr instanceof Expr.Selector selector) {
      Modifiers before = modifiers(start, "", "");
      if (before.edges == Expr.Edges.ANCHORED) {
        throw misplaced(before.edges.keyword());
      }
      var shifted = new Expr.Selector(selector.matchers(), before.shift);
      expr = before.edges == Expr.Edges.SMOOTHED ? new Expr.Smoothed(shifted) : shifted;
      if (lexer.accept("[")) {
        TimeParser.Start rangeStart = timeParser.start();
        TimeParser.Range range = timeParser.range();
        if (lexer.at(":")) {
          lexer.reset(rangeStart.mark());
          return subquery(expr, start, rangeStart);
        }
        String rangeText = timeParser.textIfOfTimes(rangeStart);
        if (!before.shift.equals(Expr.Shift.NONE)) {
          throw lexer.error("no offset or @ modifiers allowed before range");
        }
        if (before.edges != Expr.Edges.PLAIN) {
          throw misplaced(before.edges.keyword());
        }
        lexer.expect("]");
        Modifiers after = modifiers(start, rangeText, "");
        return new Expr.RangeSelector(
            new Expr.Selector(selector.matchers(), after.shift),
            timeParser.rangeMillis(range, after.offset),
            after.edges);
      }
    } else if (lexer.accept("[")) {
      return subquery(expr, start, timeParser.start());
    } else if (lexer.at("offset") || lexer.at("@")) {
      throw lexer.error("offset and @ modifiers must follow a selector or a subquery");
    }
    return expr;
  }

  private Expr subquery(Expr inner, TimeParser.Start innerStart, TimeParser.Start rangeStart) {
    timeParser.refuseCalendarSteps(innerStart, rangeStart, "in a duration inside a subquery");
    TimeParser.Range range = timeParser.range();
    String rangeText = timeParser.textIfOfTimes(rangeStart);
    if (!lexer.accept(":")) {
      throw lexer.error("ranges only allowed for vector selectors; a subquery is [range:step]");
    }
    TimeParser.Start stepStart = timeParser.start();
    long step = lexer.at("]") ? 0 : timeParser.positiveMillis();
    timeParser.refuseCalendarSteps(stepStart, timeParser.start(), "in a subquery's step");
    String stepText = timeParser.textIfOfTimes(stepStart);
    lexer.expect("]");
    Modifiers modifiers = modifiers(rangeStart, rangeText, stepText);
    if (modifiers.edges != Expr.Edges.PLAIN) {
      throw misplaced(modifiers.edges.keyword());
    }
    return new Expr.Subquery(
        inner, timeParser.rangeMillis(range, modifiers.offset), step, modifiers.shift);
  }

  private record Modifiers(Expr.Shift shift, TimeParser.Offset offset, Expr.Edges edges) {}

  private QueryException misplaced(String keyword) {
    return lexer.error(keyword + " must follow a selector's range, once");
  }

  /** The start is that of the selector, or of the subquery's brackets. */
  private Modifiers modifiers(TimeParser.Start start, String rangeText, String stepText) {
    String offsetText = "";
    TimeParser.Offset offset = null;
    Expr.Edges edges = Expr.Edges.PLAIN;
    Long at = null;
    String atFunction = null;
    while (true) {
      if (offset == null && lexer.accept("offset")) {
        TimeParser.Start offsetStart = timeParser.start();
        offset = timeParser.offset();
        offsetText = timeParser.textIfOfTimes(offsetStart);
      } else if (at == null && lexer.accept("@")) {
        atFunction = lexer.at("start") ? "start" : lexer.at("end") ? "end" : null;
        at = timeParser.atMillis();
      } else if (edges == Expr.Edges.PLAIN && lexer.accept("anchored")) {
        edges = Expr.Edges.ANCHORED;
      } else if (edges == Expr.Edges.PLAIN && lexer.accept("smoothed")) {
        edges = Expr.Edges.SMOOTHED;
      } else {
        TimeParser.Offset given = offset == null ? TimeParser.Offset.NONE : offset;
        if (at != null) {
          timeParser.refuseCalendarSteps(start, timeParser.start(), "beside @");
        }
        var texts = new Expr.Texts(rangeText, stepText, offsetText);
        return new Modifiers(new Expr.Shift(given.millis(), at, atFunction, texts), given, edges);
      }
    }
  }

  private Expr primary() {
    Lexer.Token token = lexer.peek();
    if (token.kind() == Kind.NUMBER) {
      return new Expr.NumberLiteral(lexer.next().number());
    } else if (token.kind() == Kind.STRING) {
      return new Expr.StringLiteral(lexer.next().text());
    } else if (lexer.accept("inf")) {
      return new Expr.NumberLiteral(Double.POSITIVE_INFINITY);
    } else if (lexer.accept("nan")) {
      return new Expr.NumberLiteral(Double.NaN);
    } else if (token.kind() == Kind.WORD) {
      return named(lexer.next());
    } else if (lexer.at("{")) {
      return selector("");
    } else if (!lexer.accept("(")) {
      throw lexer.unexpected("an expression");
    }
    Expr inner = expression(0);
    lexer.expect(")");
    return keepsParentheses ? new Expr.Parentheses(inner) : inner;
  }

  private Expr named(Lexer.Token word) {
    Aggregator aggregator = Aggregator.named(word.text());
    if (aggregator != null && (lexer.at("(") || atGrouping())) {
      return aggregate(aggregator);
    }
    if (!lexer.at("(") && !atGrouping()) {
      return selector(word.text());
    }
    if (EXPERIMENTAL.contains(word.text())) {
      throw lexer.errorAt(
          word.start(), "experimental function " + word.text() + " is not supported");
    }
    if (word.text().equals("info")) {
      return info();
    }
    return new Expr.Call(word.text(), list("(", ")", () -> expression(0)));
  }

  /** Its second argument is matchers alone, which may all accept an empty value. */
  private Expr info() {
    lexer.expect("(");
    List<Expr> arguments = new ArrayList<>(List.of(expression(0)));
    if (lexer.accept(",") && !lexer.at(")")) {
      if (!lexer.at("{")) {
        throw lexer.unexpected("label selectors, such as {__name__=\"build_info\"}");
      }
      arguments.add(new Expr.Selector(matchers(""), Expr.Shift.NONE));
    }
    lexer.expect(")");
    return new Expr.Call("info", arguments);
  }

  private boolean atGrouping() {
    return lexer.at("by") || lexer.at("without");
  }

  private Grouping grouping() {
    return new Grouping(lexer.next().text().equalsIgnoreCase("without"), labelList());
  }

  private Expr aggregate(Aggregator aggregator) {
    Grouping grouping = atGrouping() ? grouping() : null;
    List<Expr> arguments = list("(", ")", () -> expression(0));
    if (grouping == null) {
      grouping = atGrouping() ? grouping() : Grouping.ALL_IN_ONE;
    }
    int expected = aggregator.hasParameter() ? 2 : 1;
    if (arguments.size() != expected) {
      throw lexer.error(
          "wrong number of arguments for aggregate expression provided, expected %d, got %d"
              .formatted(expected, arguments.size()));
    }
    Expr parameter = aggregator.hasParameter() ? arguments.getFirst() : null;
    return new Expr.Aggregate(aggregator, grouping, parameter, arguments.getLast());
  }

  private Expr.Selector selector(String metric) {
    List<Matcher> matchers = matchers(metric);
    if (matchers.stream().allMatch(Matcher::matchesEmpty)) {
      throw lexer.error("vector selector must contain at least one non-empty matcher");
    }
    return new Expr.Selector(matchers, Expr.Shift.NONE);
  }

  private List<Matcher> matchers(String metric) {
    List<Matcher> matchers = new ArrayList<>();
    if (lexer.at("{")) {
      matchers.addAll(list("{", "}", this::matcher));
    }
    if (!metric.isEmpty()) {
      if (matchers.stream().anyMatch(Matcher::onMetricName)) {
        throw lexer.error("metric name must not be set twice");
      }
      matchers.addFirst(Matcher.metric(metric));
    }
    return matchers;
  }

  private Matcher matcher() {
    boolean quoted = lexer.peek().kind() == Kind.STRING;
    String name = labelName();
    if (quoted && (lexer.at(",") || lexer.at("}"))) {
      return Matcher.metric(name);
    }
    for (Matcher.Type type : Matcher.Type.values()) {
      if (lexer.accept(type.symbol())) {
        if (lexer.peek().kind() != Kind.STRING) {
          throw lexer.unexpected("a quoted label value");
        }
        if (type.symbol().endsWith("~") && ++regexCount > REGEX_COUNT_MAX) {
          throw lexer.error("more than " + REGEX_COUNT_MAX + " regular expressions");
        }
        Lexer.Token value = lexer.next();
        try {
          return takesAnySize
              ? Matcher.accepted(type, name, value.text())
              : new Matcher(type, name, value.text());
        } catch (IllegalArgumentException e) {
          throw lexer.errorAt(value.start(), String.valueOf(e.getMessage()));
        }
      }
    }
    throw lexer.unexpected("a label matching operator");
  }

  private List<String> labelList() {
    return list("(", ")", this::labelName);
  }

  private String labelName() {
    Lexer.Token token = lexer.peek();
    boolean plain = token.kind() == Kind.WORD && !token.text().contains(":");
    if (!plain && (token.kind() != Kind.STRING || token.text().isEmpty())) {
      throw lexer.unexpected("a label name");
    }
    return lexer.next().text();
  }

  private <T> List<T> list(String open, String close, Supplier<T> element) {
    lexer.expect(open);
    List<T> elements = new ArrayList<>();
    while (!lexer.accept(close)) {
      elements.add(element.get());
      if (!lexer.accept(",") && !lexer.at(close)) {
        throw lexer.unexpected("\",\" or \"" + close + '"');
      }
    }
    return elements;
  }
}
