package io.skerry.promql.function;

import io.skerry.promql.model.Numbers;
import io.skerry.promql.model.Row;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The functions from one value, and up to two scalars, to another. */
public enum ValueFunction {
  /** Unary minus. */
  NEGATE,
  /** Replaces the value by the scalar, which for {@code timestamp} is the evaluation time. */
  TIMESTAMP,
  ABS,
  CEIL,
  FLOOR,
  ROUND,
  SGN,
  SQRT,
  EXP,
  LN,
  LOG2,
  LOG10,
  CLAMP,
  CLAMP_MIN,
  CLAMP_MAX,
  SIN,
  COS,
  TAN,
  ASIN,
  ACOS,
  ATAN,
  SINH,
  COSH,
  TANH,
  ASINH,
  ACOSH,
  ATANH,
  DEG,
  RAD,
  MINUTE,
  HOUR,
  DAY_OF_WEEK,
  DAY_OF_MONTH,
  DAY_OF_YEAR,
  DAYS_IN_MONTH,
  MONTH,
  YEAR;

  private static final double LN_2 = Math.log(2);
  private static final double CALENDAR_SECONDS_MAX = 3e16;
  private static final Map<String, ValueFunction> BY_NAME =
      Stream.of(values())
          .filter(function -> function != NEGATE && function != TIMESTAMP)
          .collect(Collectors.toMap(f -> f.name().toLowerCase(Locale.ROOT), f -> f));

  public static @Nullable ValueFunction named(String name) {
    return BY_NAME.get(name);
  }

  /** Whether it reads its value as a time, which defaults to the evaluation time. */
  public boolean isCalendar() {
    return compareTo(MINUTE) >= 0;
  }

  public int scalarArguments() {
    return switch (this) {
      case CLAMP -> 2;
      case CLAMP_MIN, CLAMP_MAX, ROUND -> 1;
      default -> 0;
    };
  }

  public double apply(double value, double first, double second) {
    return switch (this) {
      case NEGATE -> -value;
      case TIMESTAMP -> first;
      case ABS -> Math.abs(value);
      case CEIL -> Math.ceil(value);
      case FLOOR -> Math.floor(value);
      case ROUND -> Math.floor(value * (1 / first) + 0.5) / (1 / first);
      case SGN -> Math.signum(value);
      case SQRT -> Math.sqrt(value);
      case EXP -> Math.exp(value);
      case LN -> Math.log(value);
      case LOG2 -> log2(value);
      case LOG10 -> Math.log10(value);
      case CLAMP -> second < first ? Row.ABSENT : Numbers.max(first, Numbers.min(second, value));
      case CLAMP_MIN -> Numbers.max(first, value);
      case CLAMP_MAX -> Numbers.min(first, value);
      case SIN -> Math.sin(value);
      case COS -> Math.cos(value);
      case TAN -> Math.tan(value);
      case ASIN -> Math.asin(value);
      case ACOS -> Math.acos(value);
      case ATAN -> Math.atan(value);
      case SINH -> Math.sinh(value);
      case COSH -> Math.cosh(value);
      case TANH -> Math.tanh(value);
      case ASINH -> Math.copySign(asinh(Math.abs(value)), value);
      case ACOSH -> value < 1 ? Double.NaN : asinh(Math.sqrt(value - 1) * Math.sqrt(value + 1));
      case ATANH -> (Math.log1p(value) - Math.log1p(-value)) / 2;
      case DEG -> Math.toDegrees(value);
      case RAD -> Math.toRadians(value);
      case MINUTE -> calendar(value, LocalDateTime::getMinute);
      case HOUR -> calendar(value, LocalDateTime::getHour);
      case DAY_OF_WEEK -> calendar(value, time -> time.getDayOfWeek().getValue() % 7);
      case DAY_OF_MONTH -> calendar(value, LocalDateTime::getDayOfMonth);
      case DAY_OF_YEAR -> calendar(value, LocalDateTime::getDayOfYear);
      case DAYS_IN_MONTH -> calendar(value, time -> time.toLocalDate().lengthOfMonth());
      case MONTH -> calendar(value, LocalDateTime::getMonthValue);
      case YEAR -> calendar(value, LocalDateTime::getYear);
    };
  }

  /** Exact for powers of two. */
  private static double log2(double value) {
    int exponent = Math.getExponent(value);
    return value == Math.scalb(1.0, exponent) && Double.isFinite(value)
        ? exponent
        : Math.log(value) / LN_2;
  }

  private static double asinh(double magnitude) {
    if (magnitude > 0x1p28) {
      return Math.log(magnitude) + LN_2;
    }
    return Math.log1p(magnitude + magnitude * magnitude / (1 + Math.hypot(1, magnitude)));
  }

  private static double calendar(double seconds, ToIntFunction<LocalDateTime> field) {
    return Math.abs(seconds) < CALENDAR_SECONDS_MAX
        ? field.applyAsInt(
            LocalDateTime.ofEpochSecond((long) Math.floor(seconds), 0, ZoneOffset.UTC))
        : Double.NaN;
  }
}
