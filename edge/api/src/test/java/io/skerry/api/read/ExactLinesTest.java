package io.skerry.api.read;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.series.Points;
import io.skerry.series.SeriesKey;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExactLinesTest {
  @ParameterizedTest
  @CsvSource({"a_b_c, a", "a_b_c::a, ::a"})
  void aStatedSpellingSaysWhetherItsSeriesWasRenamed(String name, String stated) {
    Points points = new Points();
    points.addFloat(1, 1);
    ExactLines lines = new ExactLines(true, "");
    lines.add(new SeriesKey().set(name, new byte[0], 0, 0), "a", points);
    assertThat(new String(lines.take(), UTF_8)).contains("\"spelling\":\"" + stated + "\"");
  }
}
