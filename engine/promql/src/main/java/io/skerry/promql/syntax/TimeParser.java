package io.skerry.promql.syntax;

import io.skerry.promql.model.Grid;
import io.skerry.promql.model.Operator;
import java.math.BigDecimal;
import java.math.RoundingMode;

/** Parses and evaluates what stands in brackets and after {@code offset} and {@code @}. */
final class TimeParser {
  private final Lexer lexer;
  private final QueryTimes times;
  private boolean durationUsesTimes;

  TimeParser(Lexer lexer, QueryTimes times) {
    this.lexer = lexer;
    this.times = times;
  }

  /** Whether a duration so far had {@code step()} or {@code range()} in it. */
  boolean durationUsesTimes() {
    return durationUsesTimes;
  }

  /** A range or a step. */
  long positiveMillis() {
    long millis = toMillis(expression(0));
    if (millis <= 0) {
      throw lexer.error("duration must be greater than 0");
    }
    return millis;
  }

  /** Arithmetic needs parentheses here: {@code offset 1 + 2} adds 2 to the series. */
  long offsetMillis() {
    double sign = sign();
    return toMillis(sign * primary());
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
    // As in Prometheus, a duration is rounded to nanoseconds, and then cut to milliseconds.
    return BigDecimal.valueOf(seconds)
        .setScale(9, RoundingMode.HALF_UP)
        .movePointRight(3)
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
      long millis = lexer.at("step") ? times.stepMillis() : times.endMillis() - times.startMillis();
      callWithoutArguments();
      durationUsesTimes = true;
      return millis / 1e3;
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
