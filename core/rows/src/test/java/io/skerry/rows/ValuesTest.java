package io.skerry.rows;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Bytes;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;

class ValuesTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void aFloatIsWrittenWithAsFewPlacesAsGiveItsBits() {
    DoubleStream.of(0, 1e6, 1e-9, 0x1p53 / 1e4, 0x1p53, 1e8, 1e300, Double.NaN, 1 / 0.0)
        .flatMap(
            edge -> DoubleStream.of(edge, Math.nextUp(edge), Math.nextDown(edge), Math.floor(edge)))
        .forEach(ValuesTest::check);
    for (int draw = 0; draw < 100_000; draw++) {
      long digits = random.nextLong() >>> random.nextInt(8, 64);
      check(Double.parseDouble(digits + "e" + random.nextInt(-12, 6)));
    }
  }

  @Test
  void varintsOfEverySizeAreTheUsualOnes() {
    byte[] quick = new byte[Long.BYTES];
    byte[] plain = new byte[Long.BYTES];
    for (int bit = 0; bit < Integer.SIZE; bit++) {
      for (int value : new int[] {(1 << bit) - 1, 1 << bit, random.nextInt() >>> bit}) {
        assertThat(Arrays.copyOf(quick, NumberedRows.putVarInt(quick, 0, value)))
            .isEqualTo(
                Arrays.copyOf(plain, Bytes.putVarLong(plain, 0, Integer.toUnsignedLong(value))));
      }
    }
  }

  private static void check(double size) {
    for (double value : new double[] {size, -size}) {
      byte[] out = new byte[Values.MAX_NUMBER_BYTES];
      assertThat(Arrays.copyOf(out, Values.putDouble(out, 0, value)))
          .as("%s", value)
          .isEqualTo(plainly(value));
    }
  }

  private static byte[] plainly(double value) {
    byte[] out = new byte[Values.MAX_NUMBER_BYTES];
    long bits = Double.doubleToRawLongBits(value);
    for (int scale : new int[] {4, Math.abs(value) < 1e6 ? 9 : 0}) {
      long mantissa = (long) Math.rint(value * Math.pow(10, scale));
      if (Math.abs((double) mantissa) < Values.MANTISSA_LIMIT
          && Double.doubleToRawLongBits(Values.toDouble(mantissa, scale)) == bits) {
        int places = scale;
        for (; places > 0 && mantissa % 10 == 0; places--) {
          mantissa /= 10;
        }
        return Arrays.copyOf(out, Values.putDecimal(out, 0, mantissa, places));
      }
    }
    return Arrays.copyOf(out, Values.putNumber(out, 0, Values.DOUBLE, bits));
  }
}
