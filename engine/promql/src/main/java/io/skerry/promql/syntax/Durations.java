package io.skerry.promql.syntax;

import io.skerry.promql.model.Grid;
import java.util.List;

/** Reads durations such as {@code 1h30m}. */
public final class Durations {
  private static final List<String> UNITS = List.of("y", "w", "d", "h", "m", "s", "ms");
  private static final long[] UNIT_MILLIS = {
    365 * 86_400_000L, 7 * 86_400_000L, 86_400_000L, 3_600_000, 60_000, 1000, 1
  };

  private Durations() {}

  /** The milliseconds, or -1 unless the text is whole numbers with units in descending order. */
  public static long parseMillis(String text) {
    long total = 0;
    int previousUnit = -1;
    int position = 0;
    while (position < text.length()) {
      int digitsEnd = skip(text, position, true);
      int unitEnd = skip(text, digitsEnd, false);
      int unit = UNITS.indexOf(text.substring(digitsEnd, unitEnd));
      if (digitsEnd == position || digitsEnd - position > 15 || unit <= previousUnit) {
        return -1;
      }
      long count = Long.parseLong(text, position, digitsEnd, 10);
      if (count > (Grid.STORABLE_MILLIS_MAX - total) / UNIT_MILLIS[unit]) {
        return -1;
      }
      total += count * UNIT_MILLIS[unit];
      previousUnit = unit;
      position = unitEnd;
    }
    return text.isEmpty() ? -1 : total;
  }

  /** Writes a positive duration as {@link #parseMillis} reads it, with days in place of weeks. */
  public static String format(long millis) {
    StringBuilder text = new StringBuilder();
    long rest = millis;
    for (int unit = 0; unit < UNITS.size(); unit++) {
      if (rest >= UNIT_MILLIS[unit] && !UNITS.get(unit).equals("w")) {
        text.append(rest / UNIT_MILLIS[unit]).append(UNITS.get(unit));
        rest %= UNIT_MILLIS[unit];
      }
    }
    return text.toString();
  }

  private static int skip(String text, int from, boolean digits) {
    int position = from;
    while (position < text.length() && Lexer.isDigit(text.charAt(position)) == digits) {
      position++;
    }
    return position;
  }
}
