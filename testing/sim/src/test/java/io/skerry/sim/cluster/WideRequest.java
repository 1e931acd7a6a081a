package io.skerry.sim.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.airlift.compress.v3.snappy.SnappyJavaCompressor;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.base.format.Levels;
import io.skerry.ingest.WriteParser;
import io.skerry.ingest.body.Input;
import io.skerry.ingest.otlp.OtlpEncoding;
import io.skerry.ingest.otlp.OtlpJson;
import io.skerry.ingest.otlp.OtlpNaming;
import io.skerry.ingest.otlp.OtlpSettings;
import io.skerry.ingest.request.Limits;
import io.skerry.ingest.request.Parsed;
import io.skerry.ingest.request.Precision;
import io.skerry.ingest.request.RequestLabels;
import io.skerry.rows.Rows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import tools.jackson.databind.json.JsonMapper;

/**
 * A write of the db {@code a} in any protocol, drawn from a fuzzer's bytes. One byte can ask for a
 * length or count beside a width of the formats, which mutating a body would never reach.
 */
final class WideRequest {
  private static final int[] LENGTHS = {
    8,
    16,
    32,
    64,
    128,
    256,
    Limits.NAME_BYTES,
    Limits.JOINED_NAME_BYTES,
    Rows.MAX_KEY_BYTES / 2,
    Rows.MAX_KEY_BYTES,
    1 << 15,
    1 << 16,
    Rows.MAX_VALUES_BYTES
  };
  private static final int[] COUNTS = {
    16, 64, 128, Limits.LABELS, Limits.BUCKETS, 1 << 11, 1 << 12, 5120, Limits.FIELDS, 1 << 14
  };
  private static final String[] LETTERS = {"x", "_", "é", "€", "😀", "\0", "\177", "\\", ":", "."};
  private static final String[] NAMES = {"db", "site", "r", "le", "exported_db", "job", "a", "z"};
  private static final String[] NUMBERS = {
    "0",
    "-0.0",
    "1.5",
    "255",
    "65536",
    "4294967296",
    "9007199254740993",
    "9223372036854775807",
    "-9223372036854775808",
    "1e308",
    "4.9e-324",
    "0.123456789012345678"
  };
  private static final long[] STEPS_MILLIS = {1, 0, -1, 1000, 1 << 24, 72_057_595, -3_000_000_000L};
  private static final long[] STARTS_MILLIS = {
    1_800_000_000_000L, 0, -9_223_372_036_854L, 9_223_372_036_854L
  };

  /** About the most that a series' texts take in a body, with all their repeats. */
  private static final int SERIES_BYTES = 1 << 20;

  private record Series(
      String metric, Map<String, String> labels, int fields, List<Long> millis, String value) {
    boolean isText() {
      return !List.of(NUMBERS).contains(value);
    }
  }

  final String replicaLabel;
  final int revision;
  final Function<WriteParser, Parsed> parse;

  private final byte[] choices;
  private int position;

  WideRequest(byte[] choices) {
    this.choices = choices;
    int protocol = below(6);
    replicaLabel = below(4) == 3 ? "r" : "";
    revision = below(8) == 7 ? 255 : 0;
    Map<String, String> given = new HashMap<>(Map.of("db", "a"));
    for (int extra = below(8) == 7 ? below(Limits.REQUEST_LABELS) : 0; extra > 0; extra--) {
      given.put("e" + extra, "v".repeat(1 + 4 * below(256)));
    }
    RequestLabels labels = RequestLabels.of(given);
    List<Series> all = new ArrayList<>();
    for (int left = 1 + below(4); left > 0; left--) {
      addSeries(all);
    }
    parse =
        switch (protocol) {
          case 0 -> {
            Slice body = damaged(lines(all).getBytes(UTF_8));
            yield parser -> parser.lineProtocol(body, false, Precision.MILLISECONDS, labels, 1);
          }
          case 1 -> {
            Slice body = damaged(jsonLines(all).getBytes(UTF_8));
            yield parser -> parser.jsonLines(body, false, Precision.MILLISECONDS, labels);
          }
          case 2, 3 -> {
            Slice body = snappy(damaged(remoteWrite(all, protocol == 3)));
            yield parser -> parser.remoteWrite(body, protocol == 3, labels);
          }
          default -> {
            byte[] json = otlp(all).getBytes(UTF_8);
            var encoding = protocol == 4 ? OtlpEncoding.JSON : OtlpEncoding.PROTOBUF;
            Slice body = damaged(protocol == 4 ? json : protobufOf(json));
            var settings =
                new OtlpSettings(
                    of(OtlpNaming.values()),
                    true,
                    Duration.ofMinutes(5),
                    "s",
                    Levels.OF_THIS_RELEASE.newest());
            yield parser -> parser.otlp(body, false, encoding, labels, settings);
          }
        };
  }

  /** Adds one, or many that differ in a label. */
  private void addSeries(List<Series> all) {
    String metric = "m" + text();
    Map<String, String> labels = new LinkedHashMap<>();
    for (int left = below(4); left > 0; left--) {
      labels.put(below(3) == 2 ? text() : of(NAMES), below(8) == 7 ? "" : "v" + text());
    }
    IntStream.range(1, count(Limits.BUCKETS)).forEach(label -> labels.put("l" + label, "v"));
    String value = below(4) == 3 ? "t" + text() : of(NUMBERS);
    int bytes = 50 + metric.length() + labels.toString().length() + value.length();
    int fields = count(SERIES_BYTES / bytes);
    int points = count(SERIES_BYTES / bytes / fields);
    long start = STARTS_MILLIS[below(8) == 7 ? below(STARTS_MILLIS.length) : 0];
    long step = STEPS_MILLIS[below(STEPS_MILLIS.length)];
    List<Long> millis = IntStream.range(0, points).mapToObj(at -> start + at * step).toList();
    String differing = of(NAMES);
    all.add(new Series(metric, labels, fields, millis, value));
    for (int copy = count(SERIES_BYTES / bytes / fields / points); copy > 1; copy--) {
      Map<String, String> own = new LinkedHashMap<>(labels);
      own.put(differing, "" + copy);
      all.add(new Series(metric, own, fields, millis, value));
    }
  }

  private static String lines(List<Series> all) {
    var out = new StringBuilder();
    for (Series series : all) {
      String value = series.isText() ? '"' + series.value + '"' : series.value;
      String fields = join(series.fields, field -> "f" + field + "=" + value);
      for (long millis : series.millis) {
        out.append(series.metric);
        series.labels.forEach((name, text) -> out.append(',').append(name + "=" + text));
        out.append(' ').append(fields).append(' ').append(millis).append('\n');
      }
    }
    return out.toString();
  }

  private String jsonLines(List<Series> all) {
    String more =
        of(
            "",
            "\"integers\":true,",
            "\"spelling\":\"m\",",
            "\"revision\":255,",
            "\"replica_label\":" + json(of(NAMES)) + ",");
    var out = new StringBuilder();
    for (Series series : all) {
      String value = series.isText() ? json(series.value) : series.value;
      for (int field = 0; field < series.fields; field++) {
        out.append(
            "{%s\"metric\":%s,\"values\":[%s],\"timestamps\":%s}\n"
                .formatted(
                    more,
                    json(withName(series, field)),
                    join(series.millis.size(), _ -> value),
                    series.millis));
      }
    }
    return out.toString();
  }

  private byte[] remoteWrite(List<Series> all, boolean version2) {
    boolean samplesApart = below(2) == 1;
    Map<String, Integer> symbols = new LinkedHashMap<>(Map.of("", 0));
    var out = new ByteWriter();
    for (Series series : all) {
      for (int field = 0; field < series.fields; field++) {
        var labels = new ByteWriter();
        withName(series, field)
            .forEach(
                (name, value) -> {
                  if (version2) {
                    labels.writeVarInt(symbols.computeIfAbsent(name, _ -> symbols.size()));
                    labels.writeVarInt(symbols.computeIfAbsent(value, _ -> symbols.size()));
                  } else {
                    labels.write(field(1, field(1, utf8(name)), field(2, utf8(value))));
                  }
                });
        Slice head = version2 ? field(1, labels.slice()) : labels.slice();
        var samples = new ByteWriter();
        for (int at = 0; at < series.millis.size(); at++) {
          samples.write(sample(series, at));
          if (samplesApart || at == series.millis.size() - 1) {
            out.write(field(version2 ? 5 : 1, head, samples.slice()));
            samples.reset();
          }
        }
      }
    }
    if (version2) {
      symbols.keySet().forEach(symbol -> out.write(field(4, utf8(symbol))));
    }
    return out.toArray();
  }

  private static Slice sample(Series series, int at) {
    var sample = new ByteWriter();
    sample.writeByte(1 << 3 | 1);
    sample.writeLong(
        Double.doubleToRawLongBits(series.isText() ? at : Double.parseDouble(series.value)));
    sample.writeByte(2 << 3);
    sample.writeVarLong(series.millis.get(at));
    return field(2, sample.slice());
  }

  private String otlp(List<Series> all) {
    int kind = below(4);
    String resource = attributes(Map.of(of("service.name", "service.instance.id", "h"), text()));
    String scope = json(text());
    return ("{\"resourceMetrics\":[{\"resource\":{\"attributes\":%s},\"scopeMetrics\":"
            + "[{\"scope\":{\"name\":%s},\"metrics\":[%s]}]}]}")
        .formatted(resource, scope, join(all.size(), at -> otlpMetric(all.get(at), kind)));
  }

  /** Its fields are buckets or quantiles. */
  private static String otlpMetric(Series series, int kind) {
    int count = series.fields;
    String value =
        switch (kind) {
          case 0, 1 -> "\"asDouble\":" + (series.isText() ? "1" : series.value);
          case 2 ->
              "\"count\":%d,\"explicitBounds\":[%s],\"bucketCounts\":[%s]"
                  .formatted(count + 1, join(count, at -> at + ".5"), join(count + 1, _ -> "1"));
          default ->
              "\"quantileValues\":[%s]"
                  .formatted(join(count, at -> "{\"quantile\":" + (double) at / count + "}"));
        };
    String attributes = attributes(series.labels);
    return "{\"name\":%s,%s\"dataPoints\":[%s]}}"
        .formatted(
            json(series.metric),
            List.of(
                    "\"gauge\":{",
                    "\"sum\":{\"isMonotonic\":true,\"aggregationTemporality\":2,",
                    "\"histogram\":{\"aggregationTemporality\":2,",
                    "\"summary\":{")
                .get(kind),
            join(
                series.millis.size(),
                at ->
                    "{\"timeUnixNano\":\"%s\",\"attributes\":%s,%s}"
                        .formatted(
                            Long.toUnsignedString(series.millis.get(at) * 1_000_000),
                            attributes,
                            value)));
  }

  private static String attributes(Map<String, String> labels) {
    return labels.entrySet().stream()
        .map(
            label ->
                "{\"key\":%s,\"value\":{\"stringValue\":%s}}"
                    .formatted(json(label.getKey()), json(label.getValue())))
        .collect(joining(",", "[", "]"));
  }

  private static byte[] protobufOf(byte[] json) {
    Input input = new Input(() -> {});
    input.copy(Slice.of(json));
    input.finish(RequestLabels.NONE);
    return OtlpJson.toProtobuf(input).toArray();
  }

  private static Map<String, String> withName(Series series, int field) {
    Map<String, String> labels = new LinkedHashMap<>();
    labels.put("__name__", series.metric + (field == 0 ? "" : "_" + field));
    labels.putAll(series.labels);
    return labels;
  }

  /** Sometimes with a few bytes of the fuzzer's own, near an end or anywhere. */
  private Slice damaged(byte[] body) {
    for (int left = below(4) == 3 ? below(4) : 0; left > 0; left--) {
      int at = of(below(256), -1 - below(256), below(256) * body.length / 256);
      body[Math.floorMod(at, body.length)] = (byte) below(256);
    }
    return Slice.of(body);
  }

  private String text() {
    if (below(4) < 3) {
      return "" + (char) ('a' + below(4));
    }
    // What surrounds a text takes up to a few dozen bytes of the same limit.
    int bytes = Math.max(0, LENGTHS[below(LENGTHS.length)] + 2 - below(below(2) == 0 ? 6 : 48));
    String letter = below(2) == 0 ? "x" : of(LETTERS);
    int each = letter.getBytes(UTF_8).length;
    return letter.repeat(bytes / each) + "x".repeat(bytes % each);
  }

  private int count(int most) {
    int count = below(4) < 3 ? 1 + below(3) : COUNTS[below(COUNTS.length)] + 2 - below(6);
    return Math.max(1, Math.min(most, count));
  }

  @SafeVarargs
  private <T> T of(T... options) {
    return options[below(options.length)];
  }

  /** Zero once the bytes have run out. */
  private int below(int bound) {
    return position < choices.length ? Byte.toUnsignedInt(choices[position++]) % bound : 0;
  }

  private static String join(int count, IntFunction<String> part) {
    return IntStream.range(0, count).mapToObj(part).collect(joining(","));
  }

  private static String json(Object value) {
    return JsonMapper.shared().writeValueAsString(value);
  }

  private static Slice utf8(String text) {
    return Slice.of(text.getBytes(UTF_8));
  }

  private static Slice field(int number, Slice... parts) {
    var content = new ByteWriter();
    for (Slice part : parts) {
      content.write(part);
    }
    var out = new ByteWriter();
    out.writeByte(number << 3 | 2);
    out.writeSized(content);
    return out.slice();
  }

  private static Slice snappy(Slice plain) {
    var snappy = new SnappyJavaCompressor();
    byte[] out = new byte[snappy.maxCompressedLength(plain.length())];
    return new Slice(out, 0, snappy.compress(plain.array(), 0, plain.length(), out, 0, out.length));
  }
}
