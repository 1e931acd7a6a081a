package io.skerry.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.skerry.base.bytes.Slice;
import io.skerry.ingest.RemoteWrites.Series;
import io.skerry.ingest.body.Input;
import io.skerry.ingest.otlp.OtlpEncoding;
import io.skerry.ingest.otlp.OtlpJson;
import io.skerry.ingest.otlp.OtlpNaming;
import io.skerry.ingest.request.BodyException;
import io.skerry.ingest.request.Parsed;
import io.skerry.ingest.request.Precision;
import io.skerry.ingest.request.RequestLabels;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Any bytes give well-formed rows or a {@link BodyException}, and a parser that has seen every
 * earlier input agrees with a new one. A plain build runs only the seeds; {@code JAZZER_FUZZ=1 mvn
 * test -pl ingest -am -Dtest=ParserFuzzTest#lineProtocol} fuzzes one target.
 */
class ParserFuzzTest {
  private static final String DURATION = "2m";
  private static final RequestLabels GRID = RequestLabels.of(Map.of("db", "grid", "k", "v"));
  private static final WriteParser USED = new WriteParser(Point.PARTITIONER);
  private static final KnownKeys KNOWN = new KnownKeys(USED, 1 << 16);

  static Stream<byte[]> lines() {
    return Stream.of(
            "m,k=v,a=b f=1.25,i=-3i,u=7u,b=true,s=\"a\\\"\nb\" 1800000000000000000\r\n",
            "# note\nm\\ x,k\\==é\\, f=1e-3,f=.5\nm,db=grid g=F -5\n",
            "a_b c=1 1\na b_c=2 1\nm,db=other,k=\\\\ x\ry f=1")
        .map(text -> text.getBytes(UTF_8));
  }

  static Stream<byte[]> messages() {
    List<Series> series =
        List.of(
            Series.of(1.5, 9, "__name__", "m_a", "k", "v", "a", "é"),
            Series.of(0.1, 9, "__name__", "m_b", "k", "v", "a", "é"),
            Series.of(2.5, 1L << 40, "__name__", "m_a", "k", "w", "l", "x"),
            Series.of(0, 1L << 40, "__name__", "m_b", "k", "w", "l", "x"));
    return Stream.of(RemoteWrites.encode(false, series), RemoteWrites.encode(true, series));
  }

  static Stream<byte[]> otlpMessages() {
    byte[] json =
        """
        {"resourceMetrics":[{"resource":{"attributes":[{"key":"k","value":{"intValue":1}},
          {"key":"service.name","value":{"stringValue":"s"}}]},"scopeMetrics":[{"scope":{"name":"n"},
          "metrics":[{"name":"g","unit":"m/s","gauge":{"dataPoints":[{"timeUnixNano":1,"asInt":1}]}},
          {"name":"h","histogram":{"aggregationTemporality":2,"dataPoints":[{"timeUnixNano":9,
            "attributes":[{"key":"le","value":{"stringValue":"v"}}],
            "explicitBounds":[1],"bucketCounts":[1,2]}]}},
          {"name":"s","summary":{"dataPoints":[{"timeUnixNano":1,"quantileValues":[{"value":1}]}]}}]}]}]}
        """
            .getBytes(UTF_8);
    Input input = new Input(() -> {});
    input.copy(Slice.of(json));
    input.finish(RequestLabels.NONE);
    return Stream.of(json, OtlpJson.toProtobuf(input).toArray());
  }

  static Stream<byte[]> blocks() {
    return messages().map(plain -> RemoteWrites.snappy(plain).toArray());
  }

  @MethodSource("lines")
  @FuzzTest(maxDuration = DURATION)
  void lineProtocol(byte[] body) {
    if (body != null) {
      RequestLabels labels = body.length % 2 == 0 ? RequestLabels.NONE : GRID;
      check(parser -> parser.lineProtocol(Slice.of(body), false, Precision.NANOSECONDS, labels, 1));
    }
  }

  @MethodSource("messages")
  @FuzzTest(maxDuration = DURATION)
  void remoteWrite(byte[] message) {
    if (message != null) {
      Slice body = RemoteWrites.snappy(message);
      check(parser -> parser.remoteWrite(body, false, GRID));
      check(parser -> parser.remoteWrite(body, true, RequestLabels.NONE));
    }
  }

  @MethodSource("blocks")
  @FuzzTest(maxDuration = DURATION)
  void compressed(byte[] body) {
    if (body != null) {
      check(parser -> parser.remoteWrite(Slice.of(body), false, RequestLabels.NONE));
      check(
          parser ->
              parser.lineProtocol(Slice.of(body), true, Precision.SECONDS, RequestLabels.NONE, 1));
    }
  }

  @MethodSource("otlpMessages")
  @FuzzTest(maxDuration = DURATION)
  void otlp(byte[] body) {
    if (body != null) {
      for (OtlpEncoding encoding : OtlpEncoding.values()) {
        for (OtlpNaming naming : OtlpNaming.values()) {
          check(parser -> parser.otlp(Slice.of(body), false, encoding, GRID, Point.otlp(naming)));
        }
      }
    }
  }

  private static void check(Function<WriteParser, Parsed> parse) {
    assertThat(outcome(USED, parse.andThen(KNOWN::learn)))
        .isEqualTo(outcome(new WriteParser(Point.PARTITIONER), parse));
  }

  private static Object outcome(WriteParser parser, Function<WriteParser, Parsed> parse) {
    try {
      Parsed parsed = parse.apply(parser);
      return List.of(Point.all(parsed), parsed.causes());
    } catch (BodyException refused) {
      return refused.getMessage();
    }
  }
}
