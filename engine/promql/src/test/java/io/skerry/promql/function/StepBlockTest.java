package io.skerry.promql.function;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.promql.model.Grid;
import io.skerry.promql.model.Row;
import io.skerry.promql.model.Scalars;
import io.skerry.series.ScanGuard;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class StepBlockTest {
  private static final double[] ODD_VALUES = {
    0.0,
    -0.0,
    Double.NaN,
    Double.longBitsToDouble(-1),
    Double.POSITIVE_INFINITY,
    Double.NEGATIVE_INFINITY,
    Double.MAX_VALUE,
    -Double.MIN_VALUE
  };

  private final Random random = new Random(1);

  @Test
  void stepsInBlocksGiveTheBitsThatEachWindowGivesAlone() {
    Scalars half = Scalars.of(0.5);
    for (int round = 0; round < 2000; round++) {
      boolean regular = random.nextBoolean();
      long[] nanos =
          regular
              ? regularTimes()
              : random
                  .longs(random.nextInt(300), -1000, 2000)
                  .map(t -> t * 500_000)
                  .sorted()
                  .distinct()
                  .toArray();
      Samples samples = new Samples().wrap(nanos, values(nanos.length));
      Grid ends = new Grid(random.nextInt(-700, 300), random.nextInt(12), 1 + random.nextInt(200));
      long range =
          random.nextBoolean() ? ends.stepMillis() : random.nextInt(1 << random.nextInt(12));
      RangeFunction function = RangeFunction.values()[round % RangeFunction.values().length];
      var call = new RangeCall(function, ends, ends, Math.max(1, range), half, half);
      assertEachStepIsAsAlone(call, samples, new Window());
    }
  }

  /** These skip the blocks. One window serves them all, as it does in a scan. */
  @Test
  void shortSeriesGiveTheSameBits() {
    Scalars half = Scalars.of(0.5);
    var window = new Window();
    long[] nanos = {};
    for (int round = 0; round < 6000; round++) {
      if (random.nextBoolean()) {
        nanos =
            random
                .longs(random.nextInt(12), -20, 20)
                .map(millis -> millis * 1_000_000 + random.nextInt(-1, 2))
                .sorted()
                .distinct()
                .toArray();
      }
      int steps = random.nextBoolean() ? 1 : 1 + random.nextInt(8);
      Grid ends = new Grid(random.nextInt(-20, 20), random.nextInt(4), steps);
      RangeFunction function =
          round % 4 == 0
              ? RangeFunction.LATEST
              : RangeFunction.values()[random.nextInt(RangeFunction.values().length)];
      var call = new RangeCall(function, ends, ends, random.nextInt(1, 30), half, half);
      assertEachStepIsAsAlone(call, new Samples().wrap(nanos, values(nanos.length)), window);
    }
  }

  private static void assertEachStepIsAsAlone(RangeCall call, Samples samples, Window window) {
    double[] out = new double[call.ends().count()];

    call.evaluate(samples, window, out, ScanGuard.NONE);

    assertThat(Arrays.stream(out).mapToLong(StepBlockTest::bits).toArray())
        .as("%s", call)
        .isEqualTo(
            IntStream.range(0, out.length)
                .mapToLong(step -> bits(alone(call, samples, step)))
                .toArray());
  }

  @Test
  void anExtremeIsTheValueAtItsIndex() {
    for (int round = 0; round < 20_000; round++) {
      double[] values = values(1 + random.nextInt(6));
      int sign = random.nextBoolean() ? 1 : -1;
      assertThat(bits(Statistics.extreme(values, 0, values.length, sign)))
          .isEqualTo(bits(values[Statistics.indexOfExtreme(values, 0, values.length, sign)]));
    }
  }

  private static double alone(RangeCall call, Samples samples, int step) {
    Window window = new Window();
    call.describe(step, window);
    window.nanos = samples.nanos;
    window.values = samples.values;
    window.rangeMillis = call.rangeMillis();
    for (long nanos : samples.nanos) {
      window.from += Grid.toMillis(nanos) <= window.endMillis - window.rangeMillis ? 1 : 0;
      window.to += Grid.toMillis(nanos) <= window.endMillis ? 1 : 0;
    }
    return window.count() == 0 ? Row.ABSENT : call.function().apply(window);
  }

  private static long bits(double value) {
    return Row.present(value) ? Double.doubleToLongBits(value) : Double.doubleToRawLongBits(value);
  }

  /** With a few lost, and a few a little late. */
  private long[] regularTimes() {
    return IntStream.range(-200, 200)
        .filter(_ -> random.nextInt(20) > 0)
        .mapToLong(millis -> millis * 1_000_000L + (random.nextInt(20) == 0 ? 7 : 0))
        .toArray();
  }

  private double[] values(int count) {
    int rarity = 1 << random.nextInt(10);
    return random
        .doubles(count, -5, 5)
        .map(
            value ->
                random.nextInt(rarity) > 0 ? value : ODD_VALUES[random.nextInt(ODD_VALUES.length)])
        .toArray();
  }
}
