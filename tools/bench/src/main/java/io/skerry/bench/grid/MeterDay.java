package io.skerry.bench.grid;

import java.util.Locale;
import java.util.stream.IntStream;

/**
 * One meter's readings of one day of a {@link History}, reused from day to day.
 *
 * <p>A meter reads at the end of each quarter of an hour. One meter in ten is up to 3 s early each
 * time, and one reading in 500 is lost. Power follows the hour and the season, with a third of
 * noise and a kettle now and then.
 */
public final class MeterDay {
  public static final int MAX_READINGS = 96;

  private static final long INTERVAL_SECONDS = History.DAY_SECONDS / MAX_READINGS;
  private static final int YEAR_DAYS = 365;
  private static final double[] HOUR_WAVE = wave(MAX_READINGS);
  private static final double[] SEASON_WAVE = wave(YEAR_DAYS);

  private final History history;
  private final long[] seconds = new long[MAX_READINGS];
  private final long[] wattHours = new long[MAX_READINGS];
  private final long[] watts = new long[MAX_READINGS];
  private final long[] decivolts = new long[MAX_READINGS];
  private int count;

  /** What a meter measures. {@code KWH} is its register, which only grows. */
  public enum Quantity {
    KWH(3),
    KW(3),
    VOLTS(1);

    public final int decimals;

    Quantity(int decimals) {
      this.decimals = decimals;
    }

    public String field() {
      return name().toLowerCase(Locale.ROOT);
    }

    public String metric() {
      return "meter_" + field();
    }
  }

  public MeterDay(History history) {
    this.history = history;
  }

  private static double[] wave(int period) {
    return IntStream.range(0, period)
        .mapToDouble(at -> StrictMath.sin(2 * Math.PI * at / period))
        .toArray();
  }

  /** Takes a day's readings after some corrections, each of which raises its power by 0.1 kW. */
  public void fill(int meter, int day, int corrections) {
    long key = history.key(meter);
    long size = 10L + Mix.below(key, 40);
    long meanWatts = size * size;
    long register = register(key, meanWatts, day);
    long used = register(key, meanWatts, day + 1) - register;
    boolean early = (key >>> 32) % 10 == 0;
    long sum = 0;
    count = 0;
    for (int slot = 0; slot < MAX_READINGS; slot++) {
      long number = (long) day * MAX_READINGS + slot + 1;
      long bits = Mix.of(key, number);
      double noise = 0.6 + (bits & 0xFFFF) * (0.6 / 0xFFFF) + ((bits >>> 16 & 31) == 0 ? 3 : 0);
      watts[count] = (long) (used / 24.0 * (1 - 0.5 * HOUR_WAVE[slot]) * noise);
      sum += watts[count];
      wattHours[count] = sum;
      decivolts[count] = 2270 + (key >>> 40 & 31) + (bits >>> 21 & 15) + (bits >>> 25 & 15);
      seconds[count] = number * INTERVAL_SECONDS - (early ? bits >>> 29 & 3 : 0);
      count += Mix.below(bits >>> 31, 500) == 0 ? 0 : 1;
    }
    double share = (double) used / sum;
    for (int index = 0; index < count; index++) {
      wattHours[index] = register + (long) (wattHours[index] * share);
      watts[index] += 100L * corrections;
    }
  }

  /** The register at the start of a day. A winter's day takes about twice a summer's. */
  private static long register(long key, long meanWatts, int day) {
    double weather = Mix.below(Mix.of(~key, day), 300) / 1000.0;
    return (long) (24 * meanWatts * (day + 18 * SEASON_WAVE[day % YEAR_DAYS] + weather));
  }

  public int count() {
    return count;
  }

  public long seconds(int reading) {
    return seconds[reading];
  }

  /** Returns a reading times ten to the quantity's decimals. */
  public long scaled(Quantity quantity, int reading) {
    return switch (quantity) {
      case KWH -> wattHours[reading];
      case KW -> watts[reading];
      case VOLTS -> decivolts[reading];
    };
  }
}
