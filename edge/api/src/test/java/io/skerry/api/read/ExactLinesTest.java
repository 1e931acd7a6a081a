package io.skerry.api.read;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.rows.Keys;
import io.skerry.rows.ReplicaMarks;
import io.skerry.series.Points;
import io.skerry.series.SeriesKey;
import java.util.Map;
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

  /** A gateway of 0.7.0 refuses a line that names its replica label. */
  @ParameterizedTest
  @CsvSource({"'', '', false", "r, r, false", "'', other, false", "'', r, true", "r, '', true"})
  void aRestoredLineNamesItsReplicaLabelOnlyIfTheReceiverWouldGuessWrong(
      String storedAsMark, String receivers, boolean names) {
    Slice key =
        ReplicaMarks.replaceLabel(storedAsMark.getBytes(UTF_8), Keys.encode(Map.of("r", "a")));
    Points points = new Points();
    points.addFloat(1, 1);
    ExactLines lines = new ExactLines(true, receivers);
    lines.addressTo(receivers);
    lines.add(new SeriesKey().set("m", key.array(), key.offset(), key.length()), points);
    assertThat(new String(lines.take(), UTF_8).contains("replica_label")).isEqualTo(names);
  }
}
