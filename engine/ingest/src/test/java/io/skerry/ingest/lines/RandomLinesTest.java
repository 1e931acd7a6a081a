package io.skerry.ingest.lines;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.ingest.Point;
import io.skerry.ingest.WriteParser;
import io.skerry.ingest.request.Parsed;
import io.skerry.ingest.request.Precision;
import io.skerry.ingest.request.RequestLabels;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import org.junit.jupiter.api.Test;

/** Lines of ever-changing shapes through one parser, so that its caches hit, miss and refill. */
class RandomLinesTest {
  private static final List<String> PIECES =
      List.of(
          "a",
          "b",
          "ab",
          "voltage_",
          "0123456789abcdef",
          " ",
          ",",
          "=",
          "\\n",
          "\\\\a",
          "\"",
          "é",
          "😀");

  private final SplittableRandom random = new SplittableRandom(7);

  @Test
  void readsBackWhatWasWritten() {
    WriteParser parser = new WriteParser(Point.PARTITIONER);
    for (int request = 0; request < 600; request++) {
      StringBuilder body = new StringBuilder();
      List<Point> expected = new ArrayList<>();
      for (int line = 0; line < 50; line++) {
        appendLine(body, expected, request % 2 == 0 ? 3 : PIECES.size());
      }
      Slice bytes = Slice.of(body.toString().getBytes(UTF_8));
      Parsed parsed =
          parser.lineProtocol(bytes, false, Precision.NANOSECONDS, RequestLabels.NONE, 0);
      assertThat(parsed.causes()).isEmpty();
      assertThat(Point.all(parsed)).isEqualTo(expected);
    }
  }

  private void appendLine(StringBuilder body, List<Point> expected, int variety) {
    String measurement = text(variety);
    Map<String, String> tags = new LinkedHashMap<>();
    for (int count = random.nextInt(4); count > 0; count--) {
      tags.put(text(variety), text(PIECES.size()));
    }
    Map<String, Object> values = new LinkedHashMap<>();
    StringJoiner fields = new StringJoiner(",");
    for (int count = random.nextInt(1, 5); count > 0; count--) {
      String name = text(variety);
      values.remove(name);
      fields.add(escape(name) + "=" + value(name, values));
    }
    long nanos = anyLong();
    body.append(measurement.replaceAll("[, ]", "\\\\$0"));
    tags.forEach((name, value) -> body.append("," + escape(name) + "=" + escape(value)));
    body.append(" " + fields + " " + nanos + "\n");
    values.forEach(
        (name, value) -> expected.add(new Point(measurement + "_" + name, tags, nanos, value)));
  }

  private String value(String name, Map<String, Object> values) {
    return switch (random.nextInt(5)) {
      case 0 -> {
        values.put(name, anyLong());
        yield values.get(name) + "i";
      }
      case 1 -> {
        String text = text(PIECES.size()) + (random.nextBoolean() ? "\n" : "");
        values.put(name, text);
        yield '"' + text.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
      }
      case 2 -> {
        values.put(name, random.nextGaussian() * Math.pow(10, random.nextInt(-30, 30)));
        yield values.get(name).toString();
      }
      default -> {
        String text = BigDecimal.valueOf(anyLong(), random.nextInt(12)).toPlainString();
        values.put(name, Double.valueOf(text));
        yield text;
      }
    };
  }

  private long anyLong() {
    return random.nextLong() >> random.nextInt(64);
  }

  private String text(int variety) {
    StringBuilder text = new StringBuilder();
    for (int count = random.nextInt(1, 3); count > 0; count--) {
      text.append(PIECES.get(random.nextInt(variety)));
    }
    return text.toString();
  }

  private static String escape(String name) {
    return name.replaceAll("[, =]", "\\\\$0");
  }
}
