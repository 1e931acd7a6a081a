package io.skerry.bench.grid;

/**
 * Years of meters' readings, as a function of a seed. Days are counted from 1970, in UTC.
 *
 * @param endDay the day after the last
 */
public record History(int meters, int firstDay, int endDay, long seed) {
  public static final long DAY_SECONDS = 86_400;

  /** How long a day's readings are held up, if they are late. */
  public static final int LATE_DAYS = 3;

  private static final int MEAN_SITE_METERS = 50;
  private static final int ZONES = 10;
  private static final double SITE_SKEW = 1.6;
  private static final int ONE_LATE_IN = 100;
  private static final int ONE_CORRECTED_IN = 1000;

  public History {
    if (meters < 1 || firstDay < 0 || endDay <= firstDay) {
      throw new IllegalArgumentException("a history needs a meter, and a month after 1970");
    }
  }

  /** A few sites have hundreds of meters, and most have a few dozen. */
  public int site(int meter) {
    int sites = Math.ceilDiv(meters, MEAN_SITE_METERS);
    return (int) (sites * StrictMath.pow((double) meter / meters, SITE_SKEW));
  }

  public static int zoneOfSite(int site) {
    return site % ZONES;
  }

  /** Returns the day at whose end a day's readings are first sent. */
  public int sentOn(int meter, int day) {
    return Mix.of(key(meter) + 1, day) % ONE_LATE_IN == 0 ? day + LATE_DAYS : day;
  }

  public boolean isCorrected(int meter, int day) {
    return Mix.of(key(meter) + 2, day) % ONE_CORRECTED_IN == 0;
  }

  /** Returns when a corrected day is sent again: any time up to the history's end. */
  public int correctedOn(int meter, int day) {
    return day + LATE_DAYS + 1 + Mix.below(Mix.of(key(meter) + 3, day), endDay - day);
  }

  long key(int meter) {
    return Mix.of(seed, meter);
  }
}
