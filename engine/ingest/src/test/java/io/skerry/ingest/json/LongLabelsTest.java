package io.skerry.ingest.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.ingest.Point;
import io.skerry.ingest.WriteParser;
import io.skerry.ingest.output.Output;
import io.skerry.ingest.request.Parsed;
import io.skerry.ingest.request.Precision;
import io.skerry.ingest.request.RequestLabels;
import io.skerry.rows.Rows;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A label whose length would take three bytes is never written into a key. */
@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LongLabelsTest {
  private static final String LINE =
      "{\"metric\":{\"__name__\":\"m\",%s},\"replica_label\":\"%s\",\"values\":[1],\"timestamps\":[1]}\n";
  private static final RequestLabels CONFINED = RequestLabels.of(Map.of("db", "a"));

  private final WriteParser parser = new WriteParser(Point.PARTITIONER);

  @ParameterizedTest
  @ValueSource(ints = {16_384, 16_442, 32_761, 49_000})
  void itsLineIsLeftOutAndTheNextIsStored(int bytes) {
    for (String text : new String[] {"x".repeat(bytes), "é".repeat(bytes / 2)}) {
      for (String replica : new String[] {"", "note"}) {
        assertRefused(LINE.formatted("\"note\":\"" + text + "\"", replica));
        assertRefused(LINE.formatted("\"" + text + "\":\"v\"", replica));
      }
    }
  }

  @Test
  void theLongestThatFitsIsStored() {
    String value = "x".repeat(Rows.MAX_KEY_BYTES - "_db_a_n__".length());

    assertThat(Point.all(parse(LINE.formatted("\"n\":\"" + value + "\"", ""))))
        .singleElement()
        .extracting(Point::labels)
        .isEqualTo(Map.of("db", "a", "n", value));
  }

  private void assertRefused(String line) {
    Parsed parsed = parse(line + LINE.formatted("\"k\":\"v\"", ""));

    assertThat(parsed.causes()).containsExactly("line 1: " + Output.KEY_TOO_LARGE);
    assertThat(Point.all(parsed)).map(Point::labels).containsExactly(Map.of("db", "a", "k", "v"));
  }

  private Parsed parse(String lines) {
    return parser.jsonLines(
        Slice.of(lines.getBytes(UTF_8)), false, Precision.MILLISECONDS, CONFINED);
  }
}
