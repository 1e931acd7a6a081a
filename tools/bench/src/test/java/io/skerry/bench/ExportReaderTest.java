package io.skerry.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.bench.check.ExportReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ExportReaderTest {
  private static final String LINE =
      "{\"metric\":{\"a\":\"b\"},\"values\":[1.5,\"x\"],\"timestamps\":[1800000000000,7]}";

  @Test
  void readsEveryNumberExactlyHoweverTheInputIsCut() throws IOException {
    var random = new Random(1);
    List<String> values = new ArrayList<>(List.of("0", "-0.5", "1e3", "1.5E-7", " 2"));
    while (values.size() < 50_000) {
      long mantissa = random.nextLong() >> random.nextInt(64);
      values.add(BigDecimal.valueOf(mantissa, random.nextInt(20)).toPlainString());
    }
    List<String> times =
        values.stream().map(_ -> Long.toString(random.nextLong() >> random.nextInt(64))).toList();
    String text =
        "{\"metric\":{\"ø\":\"a\\\"],\\\\\",\"b\":\"\"},\"values\":[%s],\"timestamps\":[%s]}\n"
            .formatted(String.join(",", values), String.join(",", times));
    for (int piece : List.of(1, 37, 1 << 20)) {
      try (ExportReader export = reader(text, piece)) {
        assertThat(export.next()).isTrue();
        assertThat(export.labels()).isEqualTo(Map.of("ø", "a\"],\\", "b", ""));
        assertThat(export.size()).isEqualTo(values.size());
        for (int i = 0; i < values.size(); i++) {
          assertThat(export.value(i)).isEqualTo(Double.parseDouble(values.get(i)));
          assertThat(export.timestamp(i)).isEqualTo(Long.parseLong(times.get(i)));
        }
        assertThat(export.next()).isFalse();
      }
    }
  }

  @Test
  void aLineThatIsCutShortOrNotJsonIsAnError() throws IOException {
    assertThat(reader(LINE, 100).next()).isTrue();
    List<String> broken = new ArrayList<>();
    for (int length = 1; length < LINE.length(); length++) {
      broken.add(LINE.substring(0, length));
    }
    for (String value : List.of("", "01", "1.", ".5", "-", "+1", "1 2", "1x", "NaN", "[1]")) {
      broken.add(LINE.replace("1.5", value));
      broken.add(LINE.replace("7", value));
    }
    for (String text : broken) {
      assertThatThrownBy(() -> reader(text, 100).next()).as(text).isInstanceOf(IOException.class);
    }
  }

  private static ExportReader reader(String text, int pieceBytes) {
    return new ExportReader(
        new ByteArrayInputStream(text.getBytes(UTF_8)) {
          @Override
          public synchronized int read(byte[] into, int offset, int length) {
            return super.read(into, offset, Math.min(length, pieceBytes));
          }
        });
  }
}
