package io.skerry.base;

/** The metric name of a line's second spelling, such as {@code grid_power_max::grid}. */
public final class NameKeptApart {
  public static final String SEPARATOR = "::";

  private NameKeptApart() {}

  public static String of(String name, String measurement) {
    return name + SEPARATOR + measurement;
  }

  /** The name that the line gave. Any other name is returned as it is. */
  public static String asSent(String stored) {
    for (int at = stored.indexOf(SEPARATOR); at >= 0; at = stored.indexOf(SEPARATOR, at + 1)) {
      String prefix = stored.substring(at + SEPARATOR.length()) + "_";
      if (prefix.length() < at && stored.startsWith(prefix)) {
        return stored.substring(0, at);
      }
    }
    return stored;
  }
}
