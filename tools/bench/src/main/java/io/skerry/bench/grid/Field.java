package io.skerry.bench.grid;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * One quantity that devices measure. A reading is a short decimal, held as a scaled integer: a
 * level of the device's own, plus a slow swing and noise, or plus steady growth for a counter.
 *
 * @param decimals digits after the point; with none, the field is an integer
 * @param spread how far the levels of two devices can differ
 * @param swing the height of the slow wave
 * @param noise the range of the random part; for a counter, of its growth in one reading
 * @param finerDigits random digits that follow those, as a calculation leaves them
 */
public record Field(
    String name,
    int decimals,
    int level,
    int spread,
    int swing,
    int noise,
    boolean counter,
    int finerDigits) {

  /** What a double's text needs at most. */
  private static final int FULL_DIGITS = 17;

  private static final Set<String> COMPUTED =
      Set.of("current", "power", "power_factor", "reactive_power");
  private static final long[] POWERS_OF_TEN =
      LongStream.iterate(1, power -> 10 * power).limit(FULL_DIGITS + 1).toArray();
  private static final int HALF_WAVE = 256;

  private static final List<Field> QUANTITIES =
      List.of(
          new Field("voltage", 1, 2270, 50, 30, 12, false),
          new Field("current", 2, 200, 4000, 900, 120, false),
          new Field("power", 1, 500, 90_000, 6000, 400, false),
          new Field("energy", 0, 100_000, 90_000_000, 0, 60, true),
          new Field("frequency", 2, 4996, 1, 4, 5, false),
          new Field("power_factor", 2, 88, 6, 4, 3, false),
          new Field("reactive_power", 1, -2000, 4000, 500, 60, false),
          new Field("temperature", 1, 120, 250, 80, 2, false),
          new Field("energy_exported", 3, 0, 5_000_000, 0, 25, true),
          new Field("status", 0, 0, 3, 1, 1, false));

  private Field(
      String name, int decimals, int level, int spread, int swing, int noise, boolean counter) {
    this(name, decimals, level, spread, swing, noise, counter, 0);
  }

  /** A quantity that devices work out from others fills a double, as in 0.91387460211956742. */
  Field inFullIfComputed() {
    int finer = FULL_DIGITS - Integer.toString(level + spread + swing + noise).length();
    return COMPUTED.contains(name)
        ? new Field(name, decimals + finer, level, spread, swing, noise, counter, finer)
        : this;
  }

  /** Returns {@code count} fields. Past ten, the quantities repeat with a number in their names. */
  static List<Field> first(int count) {
    return IntStream.range(0, count).mapToObj(Field::numbered).toList();
  }

  private static Field numbered(int index) {
    Field like = QUANTITIES.get(index % QUANTITIES.size());
    int repeat = index / QUANTITIES.size();
    String name = repeat == 0 ? like.name : like.name + "_" + repeat;
    return new Field(
        name, like.decimals, like.level, like.spread, like.swing, like.noise, like.counter);
  }

  /** Returns a reading times ten to the {@link #decimals}. A correction always differs. */
  public long scaled(long seriesKey, long pass, boolean corrected) {
    long random = Mix.of(seriesKey, pass);
    long value = (long) level + Mix.below(seriesKey, spread) + (corrected ? 1 : 0);
    if (counter) {
      int growth = 1 + Mix.below(seriesKey >>> 16, noise);
      return value + pass * growth + Mix.below(random, growth);
    }
    long wave = Math.abs(((pass + (seriesKey >>> 40)) & (2 * HALF_WAVE - 1)) - HALF_WAVE);
    value += wave * swing / HALF_WAVE + Mix.below(random, noise);
    if (finerDigits == 0) {
      return value;
    }
    long unit = POWERS_OF_TEN[finerDigits];
    return value * unit + Math.multiplyHigh(Mix.of(random, 0), 2 * unit);
  }

  /** Returns the double nearest to a scaled reading, which is also what parsing its text gives. */
  public double toDouble(long scaled) {
    double power = (double) POWERS_OF_TEN[decimals];
    double rounded = (double) scaled;
    double quotient = rounded / power;
    if (finerDigits == 0) {
      return quotient;
    }
    // A double cannot hold 17 digits, so what both roundings lost is divided too.
    double lost = Math.fma(-quotient, power, rounded) + (double) (scaled - (long) rounded);
    return quotient + lost / power;
  }
}
