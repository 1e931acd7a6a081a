package io.skerry.promql.syntax;

import io.skerry.promql.model.Grid;
import io.skerry.promql.model.Operator;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Parses and evaluates what stands in brackets and after {@code offset} and {@code @}.
 *
 * <p>A calendar's steps differ in length, so there a range or an offset that is a whole multiple of
 * {@code step()} counts steps. From 1 March, {@code [step()] offset step()} is January's 31 days,
 * and not the 28 days that end on 1 February.
 */
final class TimeParser {
  /** Two lengths of a step by which a multiple is known. Products with them are exact. */
  private static final double SHORT_SECONDS = 0x1p-10;

  private static final double LONG_SECONDS = 0x1p30;

  /** A range as it was written, whose length may depend on the offset that follows it. */
  record Range(Lexer.Mark mark, long millis, boolean followsCalendar) {}

  /** An offset, and how many of a calendar's steps that is, or else 0. */
  record Offset(long millis, int steps) {
    static final Offset NONE = new Offset(0, 0);
  }

  private final Lexer lexer;
  private final QueryTimes times;
  private final CalendarStep.@Nullable Place place;
  private boolean durationUsesTimes;
  private double stepSeconds;
  private int stepsRead;

  TimeParser(Lexer lexer, QueryTimes times, CalendarStep.@Nullable Place place) {
    this.lexer = lexer;
    this.times = times;
    this.place = place;
    stepSeconds = times.stepMillis() / 1e3;
  }

  /** Whether a duration so far had {@code step()} or {@code range()} in it. */
  boolean durationUsesTimes() {
    return durationUsesTimes;
  }

  /** A subquery's step. */
  long positiveMillis() {
    return positive(toMillis(expression(0)));
  }

  private long positive(long millis) {
    if (millis <= 0) {
      throw lexer.error("duration must be greater than 0");
    }
    return millis;
  }

  Range range() {
    Lexer.Mark mark = lexer.mark();
    int stepsBefore = stepsRead;
    long millis = positiveMillis();
    return new Range(mark, millis, place != null && stepsRead > stepsBefore);
  }

  /** The length of a range that ends at an offset. */
  long rangeMillis(Range range, Offset offset) {
    if (place == null || !range.followsCalendar) {
      return range.millis;
    }
    DoubleSupplier written = () -> expression(0);
    int steps = stepsIn(range.mark, written);
    long millis =
        place.millisBack(offset.steps + Math.max(1, steps)) - place.millisBack(offset.steps);
    return positive(steps > 0 ? millis : toMillis(again(range.mark, written, millis / 1e3)));
  }

  /** Arithmetic needs parentheses here: {@code offset 1 + 2} adds 2 to the series. */
  Offset offset() {
    Lexer.Mark mark = lexer.mark();
    int stepsBefore = stepsRead;
    DoubleSupplier written = () -> sign() * primary();
    long millis = toMillis(written.getAsDouble());
    if (place == null || stepsRead == stepsBefore) {
      return new Offset(millis, 0);
    }
    int steps = stepsIn(mark, written);
    return new Offset(steps == 0 ? millis : place.millisBack(steps), steps);
  }

  /** How many times {@code step()} a duration is, if that is a whole number. Else 0. */
  private int stepsIn(Lexer.Mark mark, DoubleSupplier written) {
    double factor = again(mark, written, SHORT_SECONDS) / SHORT_SECONDS;
    return factor == (int) factor && again(mark, written, LONG_SECONDS) == factor * LONG_SECONDS
        ? (int) factor
        : 0;
  }

  /** Evaluates a duration that has been passed once more, for a step of another length. */
  private double again(Lexer.Mark mark, DoubleSupplier written, double otherStepSeconds) {
    Lexer.Mark now = lexer.mark();
    lexer.reset(mark);
    stepSeconds = otherStepSeconds;
    double seconds = written.getAsDouble();
    stepSeconds = times.stepMillis() / 1e3;
    lexer.reset(now);
    return seconds;
  }

  long atMillis() {
    if (lexer.at("start") || lexer.at("end")) {
      boolean start = lexer.at("start");
      callWithoutArguments();
      return start ? times.startMillis() : times.endMillis();
    }
    double sign = sign();
    if (lexer.peek().kind() != Lexer.Kind.NUMBER) {
      throw lexer.unexpected("a timestamp, start() or end()");
    }
    double millis = sign * lexer.next().number() * 1e3;
    if (Math.abs(millis) > (double) QueryTimes.MILLIS_MAX) {
      throw lexer.error("timestamp out of bounds for @ modifier");
    }
    return Math.round(millis);
  }

  private long toMillis(double seconds) {
    if (Double.isNaN(seconds) || Math.abs(seconds * 1e3) > (double) Grid.STORABLE_MILLIS_MAX) {
      throw lexer.error("duration is out of range");
    }
    return BigDecimal.valueOf(seconds)
        .movePointRight(3)
        .setScale(0, RoundingMode.HALF_UP)
        .longValue();
  }

  private double sign() {
    if (lexer.accept("-")) {
      return -1;
    }
    lexer.accept("+");
    return 1;
  }

  private double expression(int precedenceMin) {
    lexer.descend();
    double value;
    if (lexer.at("-") || lexer.at("+")) {
      value = sign() * expression(Operator.POWER.precedence());
    } else {
      value = primary();
    }
    while (lexer.peek().kind() == Lexer.Kind.SYMBOL) {
      Operator operator = Operator.withSymbol(lexer.peek().text());
      if (operator == null || operator.isComparison() || operator.precedence() < precedenceMin) {
        break;
      }
      lexer.next();
      double right = expression(operator.precedence() + (operator == Operator.POWER ? 0 : 1));
      if (right == 0 && (operator == Operator.DIVIDE || operator == Operator.MODULO)) {
        throw lexer.error("division by zero");
      }
      value = operator.apply(value, right);
    }
    lexer.ascend();
    return value;
  }

  private double primary() {
    if (lexer.peek().kind() == Lexer.Kind.NUMBER) {
      return lexer.next().number();
    }
    if (lexer.accept("(")) {
      double value = expression(0);
      lexer.expect(")");
      return value;
    }
    if (lexer.at("step") || lexer.at("range")) {
      boolean isStep = lexer.at("step");
      callWithoutArguments();
      durationUsesTimes = true;
      stepsRead += isStep ? 1 : 0;
      return isStep ? stepSeconds : (times.endMillis() - times.startMillis()) / 1e3;
    }
    boolean smaller = lexer.at("min_of");
    if (!smaller && !lexer.at("max_of")) {
      throw lexer.unexpected("a duration");
    }
    lexer.next();
    lexer.expect("(");
    double first = expression(0);
    lexer.expect(",");
    double second = expression(0);
    lexer.expect(")");
    return smaller ? Math.min(first, second) : Math.max(first, second);
  }

  private void callWithoutArguments() {
    lexer.next();
    lexer.expect("(");
    lexer.expect(")");
  }
}
