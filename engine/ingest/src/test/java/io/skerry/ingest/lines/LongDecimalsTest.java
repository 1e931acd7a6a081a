package io.skerry.ingest.lines;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.rows.ValueReader;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class LongDecimalsTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final FieldParser parser = new FieldParser();
  private final ValueReader reader = new ValueReader();

  @Test
  void longDecimalsAreRoundedAsTheJdkDoesAlsoNearTies() {
    for (int draw = 0; draw < 60_000; draw++) {
      double value = Math.scalb(draw % 8 == 0 ? 1 : random.nextDouble(), random.nextInt(-40, 30));
      var near =
          new MathContext(
              random.nextInt(15, 23), draw % 3 == 0 ? RoundingMode.UP : RoundingMode.DOWN);
      var tie =
          new BigDecimal(value).add(new BigDecimal(Math.nextDown(value))).divide(BigDecimal.TWO);
      check(tie.round(near).toPlainString());
      check("-" + new BigDecimal(value).round(near).toPlainString());
    }
    check("0.0000000000000000");
    check("-0.0000000000000000");
    check("1.8446744073709551615");
    check("1.8446744073709551616");
  }

  @Test
  void decimalsThatAreFloatsExactlyNeedNoLibrary() {
    for (int draw = 0; draw < 10_000; draw++) {
      double value = random.nextLong(1L << 40, 1L << 42) / 256.0;
      long digits = new BigDecimal(value).movePointRight(8).longValueExact();
      assertThat(LongDecimals.nearest(digits, 8)).isEqualTo(value);
    }
  }

  @Test
  void exactTiesAndTheirNeighboursRoundAsTheJdkDoes() {
    for (int draw = 0; draw < 30_000; draw++) {
      int places = random.nextInt(1, 4);
      long odd = random.nextLong(1L << 53, 1L << 54) | 1;
      long digits = odd * Math.powExact(5, places) + random.nextInt(-1, 2);
      double found = LongDecimals.nearest(digits, places);
      double wanted = Double.parseDouble(digits + "e-" + places);
      assertThat(Double.isNaN(found) ? wanted : found).as("%d", digits).isEqualTo(wanted);
    }
  }

  private void check(String number) {
    byte[] text = (number + "\n".repeat(32)).getBytes(UTF_8);
    byte[] out = new byte[32];
    assertThat(parser.readValue(text, 0, number.length(), out, 0, 32)).isEqualTo(number.length());
    reader.reset(out, 0);
    reader.next();
    assertThat(Double.doubleToRawLongBits(reader.floatValue()))
        .as(number)
        .isEqualTo(Double.doubleToRawLongBits(Double.parseDouble(number)));
  }
}
