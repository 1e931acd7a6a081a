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
 * <p>A calendar's steps differ in length, so there a whole multiple of {@code step()} in a range or
 * an offset counts steps. From 1 March, {@code [step()] offset step()} is January's 31 days, and
 * not the 28 days that end on 1 February.
 */
final class TimeParser {
  /** Two lengths of a step by which a multiple is known. Products with them are exact. */
  private static final double SHORT_SECONDS = 0x1p-10;

  private static final double LONG_SECONDS = 0x1p30;

  private static final double ROUNDING_SECONDS = 1e-4;

  /** A range as it was written, whose length may depend on the offset that follows it. */
  record Range(Lexer.Mark mark, long millis, boolean followsCalendar) {}

  /** A duration that is so many times {@code step()}, and a fixed rest. */
  private record Multiple(int steps, long restMillis) {
    static final Multiple NONE = new Multiple(0, 0);
  }

  /** An offset, and how many of a calendar's steps that is, or else 0. */
  record Offset(long millis, int steps) {
    static final Offset NONE = new Offset(0, 0);
  }

  private final Lexer lexer;
  private final QueryTimes times;
  private final CalendarStep.@Nullable Place place;
  private int timesRead;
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
    return timesRead > 0;
  }

  /** Where a part of the query begins. */
  record Start(Lexer.Mark mark, int timesRead, int stepsRead) {}

  Start start() {
    return new Start(lexer.mark(), timesRead, stepsRead);
  }

  /** Refuses {@code step()} in a part of the query where it would not follow the calendar. */
  void refuseCalendarSteps(Start from, Start to, String where) {
    if (place != null && to.stepsRead > from.stepsRead) {
      throw lexer.error(
          "calendar steps differ in length, so step() cannot stand %s: write a fixed duration"
              .formatted(where));
    }
  }

  /** The text of the duration since the start, if that depends on the query's times. Else empty. */
  String textIfOfTimes(Start since) {
    if (timesRead == since.timesRead) {
      return "";
    }
    Lexer.Mark end = lexer.mark();
    var text = new StringBuilder();
    boolean afterOperand = false;
    for (lexer.reset(since.mark); lexer.peek().start() < end.current().start(); ) {
      Lexer.Token token = lexer.next();
      boolean isSymbol = token.kind() == Lexer.Kind.SYMBOL;
      boolean isBinary = afterOperand && isSymbol && Operator.withSymbol(token.text()) != null;
      text.append(isBinary ? " " : "").append(token.text());
      text.append(isBinary || token.text().equals(",") ? " " : "");
      afterOperand = !isSymbol || token.text().equals(")");
    }
    lexer.reset(end);
    return text.toString();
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
    Multiple multiple = multipleIn(range.mark, written);
    int steps = multiple.steps;
    long millis =
        place.millisBack(offset.steps + Math.max(1, steps)) - place.millisBack(offset.steps);
    return positive(
        steps > 0
            ? millis + multiple.restMillis
            : toMillis(again(range.mark, written, millis / 1e3)));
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
    Multiple multiple = multipleIn(mark, written);
    int steps = multiple.steps;
    return new Offset(steps == 0 ? millis : place.millisBack(steps) + multiple.restMillis, steps);
  }

  private Multiple multipleIn(Lexer.Mark mark, DoubleSupplier written) {
    double ofShort = again(mark, written, SHORT_SECONDS);
    double ofLong = again(mark, written, LONG_SECONDS);
    int steps = (int) Math.rint((ofLong - ofShort) / LONG_SECONDS);
    double rest = ofShort - steps * SHORT_SECONDS;
    return steps != 0 && Math.abs(ofLong - steps * LONG_SECONDS - rest) < ROUNDING_SECONDS
        ? new Multiple(steps, toMillis(rest))
        : Multiple.NONE;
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
      timesRead++;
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
