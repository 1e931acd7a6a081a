package io.skerry.base;

import java.util.HexFormat;
import java.util.regex.Pattern;

/**
 * The metric name of a series' second spelling, such as {@code grid_power_max::grid}. A line's
 * <em>spelling</em> is its measurement, and OTLP's is a hash, as in {@code otlp_9a3c01f7}.
 */
public final class NameKeptApart {
  public static final String SEPARATOR = "::";

  private static final String OTLP = "otlp_";
  private static final Pattern OF_OTLP = Pattern.compile(OTLP + "[0-9a-f]{8}");

  private NameKeptApart() {}

  public static String of(String name, String spelling) {
    return name + SEPARATOR + spelling;
  }

  public static String otlpSpelling(int hash) {
    return OTLP + HexFormat.of().toHexDigits(hash);
  }

  /** The reverse of {@link #otlpSpelling}. */
  public static int otlpHash(String spelling) {
    return HexFormat.fromHexDigits(spelling, OTLP.length(), spelling.length());
  }

  public static boolean isSpellingOf(String name, String spelling) {
    return isSeparator(of(name, spelling), name.length());
  }

  /** Whether a line with this measurement can give the name. */
  public static boolean isMeasurementOf(String name, String spelling) {
    return isBeforeMeasurement(of(name, spelling), name.length());
  }

  /** The name that the sender gave. Any other name is returned as it is. */
  public static String asSent(String stored) {
    for (int at = stored.indexOf(SEPARATOR); at >= 0; at = stored.indexOf(SEPARATOR, at + 1)) {
      if (isSeparator(stored, at)) {
        return stored.substring(0, at);
      }
    }
    return stored;
  }

  /** What follows the name {@link #asSent}, or an empty text. */
  public static String spellingOf(String stored) {
    int sent = asSent(stored).length();
    return sent == stored.length() ? "" : stored.substring(sent + SEPARATOR.length());
  }

  private static boolean isSeparator(String stored, int at) {
    int from = at + SEPARATOR.length();
    return isBeforeMeasurement(stored, at)
        || (at > 0
            && stored.startsWith(OTLP, from)
            && OF_OTLP.matcher(stored).region(from, stored.length()).matches());
  }

  private static boolean isBeforeMeasurement(String stored, int at) {
    int from = at + SEPARATOR.length();
    int length = stored.length() - from;
    return length + 1 < at
        && stored.charAt(length) == '_'
        && stored.regionMatches(0, stored, from, length);
  }
}
