package io.skerry.promql.syntax;

import io.skerry.promql.model.Aggregator;
import io.skerry.promql.model.Grid;
import io.skerry.promql.model.Grouping;
import io.skerry.promql.model.Matching;
import io.skerry.promql.model.Operator;
import io.skerry.series.Matcher;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A parsed expression. Durations and {@code @} times are already resolved to milliseconds. */
public sealed interface Expr {
  record NumberLiteral(double value) implements Expr {}

  record StringLiteral(String value) implements Expr {}

  record Selector(List<Matcher> matchers, Shift shift) implements Expr {
    /** The metric name if it can stand before the braces, or else the empty string. */
    public String plainMetric() {
      List<Matcher> named = matchers.stream().filter(Matcher::onMetricName).toList();
      boolean plain =
          named.size() == 1
              && named.getFirst().type() == Matcher.Type.EQUAL
              && named
                  .getFirst()
                  .value()
                  .matches(
                      "(?i)(?!(inf|nan|bool|on|ignoring|group_left|group_right)$)[a-z_:][a-z0-9_:]*");
      return plain ? named.getFirst().value() : "";
    }
  }

  /** A selector's value on the line between the points around its time. */
  record Smoothed(Selector selector) implements Expr {}

  record RangeSelector(Selector selector, long rangeMillis, Edges edges) implements Expr {}

  /** What a range takes for a series' values at its start and end. */
  enum Edges {
    /** Nothing: it has only the points inside. */
    PLAIN,
    /** The last point by each. */
    ANCHORED,
    /** The value on the line between the points around each. */
    SMOOTHED;

    public String keyword() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** A step of zero asks for the default. */
  record Subquery(Expr inner, long rangeMillis, long stepMillis, Shift shift) implements Expr {}

  record Call(String function, List<Expr> arguments) implements Expr {}

  record Aggregate(Aggregator aggregator, Grouping grouping, @Nullable Expr parameter, Expr operand)
      implements Expr {}

  /** Only {@link Parser#parseAsWritten} keeps these. */
  record Parentheses(Expr inner) implements Expr {}

  record Negation(Expr operand) implements Expr {}

  /** It changes no value, but a function no longer sees a selector through it. */
  record Plus(Expr operand) implements Expr {}

  record Binary(Operator operator, boolean returnBool, Matching matching, Expr left, Expr right)
      implements Expr {}

  /**
   * The durations of a selector or subquery that have {@code step()} or {@code range()}, as they
   * were written. The others are empty.
   */
  record Texts(String range, String step, String offset) {
    static final Texts NONE = new Texts("", "", "");
  }

  /**
   * The {@code offset} and {@code @} modifiers.
   *
   * @param atFunction {@code start} or {@code end}, if the time was written as one of those
   */
  record Shift(
      long offsetMillis, @Nullable Long atMillis, @Nullable String atFunction, Texts texts) {
    public static final Shift NONE = new Shift(0, null, null);

    public Shift(long offsetMillis, @Nullable Long atMillis, @Nullable String atFunction) {
      this(offsetMillis, atMillis, atFunction, Texts.NONE);
    }

    /** The times at which data is read when evaluating at the given ones. */
    public Grid apply(Grid times) {
      return atMillis == null
          ? new Grid(times.startMillis() - offsetMillis, times.stepMillis(), times.count())
          : new Grid(atMillis - offsetMillis, 0, times.count());
    }
  }
}
