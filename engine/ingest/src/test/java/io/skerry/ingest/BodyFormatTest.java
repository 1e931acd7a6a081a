package io.skerry.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.opentelemetry.proto.metrics.v1.MetricsData;
import io.skerry.base.bytes.Slice;
import io.skerry.ingest.body.SnappyStart;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class BodyFormatTest {
  private static final long NOW = 1_800_000_000_000L;
  private static final long OLD = NOW - 6 * 60_000;
  private static final int SERIES = 2_000;

  @ParameterizedTest
  @EnumSource
  void tellsOldPointsFromFreshOnes(BodyFormat format) throws IOException {
    for (boolean gzip : new boolean[] {false, true}) {
      assertThat(format.isBackFill(body(format, OLD, gzip), gzip, NOW)).isTrue();
      assertThat(format.isBackFill(body(format, NOW - 4 * 60_000, gzip), gzip, NOW)).isFalse();
    }
  }

  @Test
  void readsRemoteWriteTwo() {
    assertThat(BodyFormat.REMOTE_WRITE.isBackFill(remoteWrite(true, OLD), false, NOW)).isTrue();
    assertThat(BodyFormat.REMOTE_WRITE.isBackFill(remoteWrite(true, NOW), false, NOW)).isFalse();
  }

  @Test
  void anyStartOfASnappyBlockGivesTheStartOfItsText() {
    var random = new Random(2);
    byte[] plain = repeat("m,id=%d v=1 %d\n", NOW);
    IntStream.range(3_000, 6_000).forEach(at -> plain[at] = (byte) random.nextInt());
    Slice block = RemoteWrites.snappy(plain);
    for (int trial = 0; trial < 300; trial++) {
      int wanted = random.nextInt(10_000);
      assertThat(SnappyStart.of(block, wanted).length()).isBetween(wanted, wanted + 64);
      Slice start = SnappyStart.of(block.slice(0, random.nextInt(4, block.length())), wanted);
      assertThat(start).isEqualTo(new Slice(plain, 0, start.length()));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "m v=1 1800000000, false",
    "m v=1 1800000000000000, false",
    "m v=1, false",
    "m v=\"a 5\", false",
    "m v=1 1700000000000000000, true",
    "m v=1 -5, true",
    "'# a comment', true"
  })
  void oneFreshLineInTenMakesAWriteLive(String line, boolean backFill) {
    Slice body = Slice.of(("m v=1 1\r\n".repeat(9) + line + "\n").getBytes(UTF_8));
    assertThat(BodyFormat.LINES.isBackFill(body, false, NOW)).isEqualTo(backFill);
  }

  @Test
  void readsOnUntilItMeetsATimestamp() {
    String line = "{\"values\":[%s1],\"timestamps\":[%d,".formatted("1,".repeat(50_000), OLD);
    assertThat(BodyFormat.JSON_LINES.isBackFill(Slice.of(line.getBytes(UTF_8)), false, NOW))
        .isTrue();
  }

  @ParameterizedTest
  @EnumSource
  void leavesABrokenBodyToItsParser(BodyFormat format) throws IOException {
    var random = new Random(1);
    for (boolean gzip : new boolean[] {false, true}) {
      Slice sound = body(format, OLD, gzip);
      for (int trial = 0; trial < 500; trial++) {
        byte[] bytes = sound.slice(0, random.nextInt(1, 100)).toArray();
        bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
        assertThatCode(() -> format.isBackFill(Slice.of(bytes), gzip, NOW))
            .doesNotThrowAnyException();
      }
    }
  }

  private static Slice body(BodyFormat format, long millis, boolean gzip) throws IOException {
    byte[] plain =
        switch (format) {
          case LINES -> repeat("m,id=%d v=1 %d\n", millis);
          case JSON_LINES -> repeat("{\"values\": [%d], \"timestamps\": [%d]}\n", millis);
          case OTLP_JSON ->
              repeat("{\"startTimeUnixNano\":\"%d\",\"timeUnixNano\":\"%d000000\"},", millis);
          case REMOTE_WRITE -> remoteWrite(false, millis).toArray();
          case OTLP -> otlp(millis);
        };
    if (!gzip || format == BodyFormat.REMOTE_WRITE) {
      return Slice.of(plain);
    }
    var packed = new ByteArrayOutputStream();
    try (var out = new GZIPOutputStream(packed)) {
      out.write(plain);
    }
    return Slice.of(packed.toByteArray());
  }

  private static byte[] repeat(String format, long millis) {
    return IntStream.range(0, SERIES)
        .mapToObj(id -> format.formatted(id, millis))
        .collect(joining())
        .getBytes(UTF_8);
  }

  private static Slice remoteWrite(boolean version2, long millis) {
    var series =
        IntStream.range(0, SERIES)
            .mapToObj(id -> RemoteWrites.Series.of(id, millis, "__name__", "m", "id", "d" + id));
    return RemoteWrites.snappy(RemoteWrites.encode(version2, series.toList()));
  }

  private static byte[] otlp(long millis) {
    var data = MetricsData.newBuilder();
    var sum =
        data.addResourceMetricsBuilder()
            .addScopeMetricsBuilder()
            .addMetricsBuilder()
            .getSumBuilder();
    for (int id = 0; id < SERIES; id++) {
      sum.addDataPointsBuilder()
          .setStartTimeUnixNano(1)
          .setTimeUnixNano(millis * 1_000_000)
          .setAsInt(id);
    }
    return data.build().toByteArray();
  }
}
