package io.skerry.promql.model;

import java.math.BigDecimal;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Numbers as text, the way Prometheus writes and reads them. */
public final class Numbers {
  private static final Pattern DECIMAL =
      Pattern.compile("[+-]?+(\\d++\\.?+\\d*+|\\.\\d++)([eE][+-]?+\\d++)?+");

  private Numbers() {}

  /** The shortest text that reads back as the same value, never with an exponent. */
  public static String format(double value) {
    if (!Double.isFinite(value)) {
      return Double.isNaN(value) ? "NaN" : value > 0 ? "+Inf" : "-Inf";
    }
    if (value == 0) {
      return 1 / value < 0 ? "-0" : "0";
    }
    if (Math.abs(value) < 1e15 && value == Math.rint(value)) {
      return Long.toString((long) value);
    }
    String text = Double.toString(value);
    return text.indexOf('E') < 0 ? text : new BigDecimal(text).stripTrailingZeros().toPlainString();
  }

  /** A decimal number, an infinity or NaN; null for anything else. */
  public static @Nullable Double parse(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "inf", "+inf", "infinity", "+infinity" -> Double.POSITIVE_INFINITY;
      case "-inf", "-infinity" -> Double.NEGATIVE_INFINITY;
      case "nan" -> Double.NaN;
      default -> DECIMAL.matcher(text).matches() ? Double.valueOf(text) : null;
    };
  }

  /** As in Go, where negative infinity wins over NaN. */
  public static double min(double a, double b) {
    return a == Double.NEGATIVE_INFINITY ? a : b == Double.NEGATIVE_INFINITY ? b : Math.min(a, b);
  }

  /** As in Go, where infinity wins over NaN. */
  public static double max(double a, double b) {
    return a == Double.POSITIVE_INFINITY ? a : b == Double.POSITIVE_INFINITY ? b : Math.max(a, b);
  }
}
