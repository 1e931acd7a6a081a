package io.skerry.base;

/**
 * The metric name of a series' second spelling, such as {@code grid_power_max::grid}. A line's
 * <em>spelling</em> is its measurement.
 */
public final class NameKeptApart {
  public static final String SEPARATOR = "::";

  private NameKeptApart() {}

  public static String of(String name, String spelling) {
    return name + SEPARATOR + spelling;
  }

  /** Whether a line with this measurement can give the name. */
  public static boolean isMeasurementOf(String name, String spelling) {
    return isBeforeMeasurement(of(name, spelling), name.length());
  }

  /** The name that the sender gave. Any other name is returned as it is. */
  public static String asSent(String stored) {
    for (int at = stored.indexOf(SEPARATOR); at >= 0; at = stored.indexOf(SEPARATOR, at + 1)) {
      if (isBeforeMeasurement(stored, at)) {
        return stored.substring(0, at);
      }
    }
    return stored;
  }

  /** Whether a region can rename a series to this. A name with one underscore has one spelling. */
  public static boolean mayBeMade(String stored) {
    String sent = asSent(stored);
    return sent.length() < stored.length() && Spelling.mayDiffer(sent);
  }

  /** What follows the name {@link #asSent}, or an empty text. */
  public static String spellingOf(String stored) {
    int sent = asSent(stored).length();
    return sent == stored.length() ? "" : stored.substring(sent + SEPARATOR.length());
  }

  private static boolean isBeforeMeasurement(String stored, int at) {
    int from = at + SEPARATOR.length();
    int length = stored.length() - from;
    return length + 1 < at
        && stored.charAt(length) == '_'
        && stored.regionMatches(0, stored, from, length);
  }
}
