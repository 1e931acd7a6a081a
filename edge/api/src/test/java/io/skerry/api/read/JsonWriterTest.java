package io.skerry.api.read;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.promql.model.Numbers;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

class JsonWriterTest {
  @Test
  void numbersAreWrittenInTheirShortestExactForm() {
    var random = new Random(1);
    for (int round = 0; round < 200_000; round++) {
      double value =
          round % 4 == 0
              ? Double.longBitsToDouble(random.nextLong())
              : (double) (random.nextLong() >> random.nextInt(64))
                  / Math.pow(10, random.nextInt(9));
      String text = text(new JsonWriter().number(value));
      assertThat(text).isEqualTo(Numbers.format(value));
      assertThat(Numbers.parse(text)).isEqualByComparingTo(value);
    }
    assertThat(text(new JsonWriter().number(-0.0))).isEqualTo("-0");
    assertThat(text(new JsonWriter().seconds(-50))).isEqualTo("-0.05");
  }

  @Test
  void integersKeepAllTheirBits() {
    new Random(2)
        .longs(100_000)
        .map(bits -> bits >> (bits & 63))
        .forEach(
            value ->
                assertThat(text(new JsonWriter().integer(value))).isEqualTo(Long.toString(value)));
    for (long value :
        new long[] {
          0, -1, 10, 999_999_999_999_999_999L, Long.MAX_VALUE, Long.MIN_VALUE, Long.MIN_VALUE + 1
        }) {
      assertThat(text(new JsonWriter().integer(value))).isEqualTo(Long.toString(value));
    }
  }

  @Test
  void aRunOfIntegersReadsLikeEachAlone() {
    var random = new Random(3);
    for (int round = 0; round < 2000; round++) {
      long[] values = new long[50];
      values[0] = round == 0 ? Long.MAX_VALUE - 9 : random.nextLong() >> random.nextInt(64);
      for (int i = 1; i < values.length; i++) {
        values[i] = values[i - 1] + random.nextLong(-2, 1L << (round % 24));
      }
      byte[] text = new byte[values.length * Digits.ROOM];
      assertThat(new String(text, 0, Digits.putIntegers(text, 0, values, values.length), UTF_8))
          .isEqualTo(Arrays.stream(values).mapToObj(value -> value + ",").collect(joining()));
    }
  }

  @Test
  void textStaysText() {
    String awkward = "\"\\\n\0\t</script>é😀";
    assertThat(JsonMapper.shared().readValue(text(new JsonWriter().string(awkward)), String.class))
        .isEqualTo(awkward);
  }

  private static String text(JsonWriter json) {
    return new String(json.bytes().toArray(), UTF_8);
  }
}
