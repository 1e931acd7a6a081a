package io.skerry.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.airlift.compress.v3.snappy.SnappyJavaCompressor;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.bench.store.StoreClient;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;

/** Requests of any size, for the limits in docs/writing.md, querying.md and deploying.md. */
final class LimitRequests {
  /** When all points lie. */
  static final long SECOND = 1_700_000_000;

  private static final int MIB = 1 << 20;
  private static final String WRITE = "/write?precision=s";
  private static final Map<String, String> GZIP = Map.of("Content-Encoding", "gzip");

  /** A request, and the points that it stores if it is taken. */
  record Ask(String target, Map<String, String> headers, byte[] body, int points) {
    static Ask of(String target, String body, int points) {
      return new Ask(target, Map.of(), body.getBytes(UTF_8), points);
    }
  }

  /** Two sizes on either side of a limit, and how an id and a size make a request. */
  record Limit(String name, int at, int past, int refusal, BiFunction<String, Integer, Ask> ask) {
    Limit(String name, int at, int refusal, BiFunction<String, Integer, Ask> ask) {
      this(name, at, at + 1, refusal, ask);
    }
  }

  static final List<Limit> ALL =
      List.of(
          new Limit("body", 32 * MIB, 413, LimitRequests::texts),
          new Limit("gzip body", 32 * MIB, 413, (id, n) -> gzipped(padded(id, n))),
          new Limit("gzip members", 65_536, 413, LimitRequests::members),
          new Limit("rows", 48_000, 51_000, 413, LimitRequests::rows),
          new Limit("name", 1024, 400, (id, n) -> line(id, "", "f".repeat(n) + "=1", 1)),
          new Limit("labels", 256, 400, (id, n) -> line(id, tags(n - 1, 1), "v=1", 1)),
          new Limit("label bytes", 1010, 1024, 400, (id, n) -> line(id, tags(16, n), "v=1", 1)),
          new Limit("fields", 10_000, 400, (id, n) -> line(id, "", list(n, "f%d=1", ","), n)),
          new Limit("values", 262_100, 262_144, 400, (id, n) -> line(id, "", text(n), 1)),
          new Limit("number", 1100, 400, (id, n) -> line(id, "", "v=1." + "0".repeat(n - 2), 1)),
          new Limit("import body", 32 * MIB, 413, (id, n) -> imported(id, 1, n)),
          new Limit("import labels", 288, 400, (id, n) -> imported(id, n, 0)),
          new Limit("remote write labels", 256, 400, (id, n) -> remoteWrite1(id, n, 0)),
          new Limit("remote write body", 32 * MIB, 413, (id, n) -> remoteWrite1(id, 1, n)),
          new Limit("symbols", 1 << 21, 413, LimitRequests::remoteWrite2),
          new Limit("OTLP body", 8 * MIB, 413, (id, n) -> histogram(id, 1, n)),
          new Limit("OTLP bounds", 1000, 400, (id, n) -> histogram(id, n, 0)),
          new Limit("steps", 11_000, 11_002, 400, (_, n) -> range(n)),
          new Limit("subquery", 999_999, 1_000_002, 400, (_, n) -> subquery(n)),
          new Limit("query text", 65_536, 400, (_, n) -> query("1" + " ".repeat(n - 2) + "\n")),
          new Limit("nesting", 99, 101, 400, (_, n) -> query("(".repeat(n) + "1" + ")".repeat(n))),
          new Limit("expressions", 256, 400, (_, n) -> query(expressions(n))),
          new Limit("selectors", 1000, 400, (_, n) -> selectors(n)),
          new Limit("form", MIB, 413, (_, n) -> form("query", pad("query=1&x=", n, "x"))),
          new Limit("parameters", 9999, 400, (_, n) -> form("query", parameters(n))),
          new Limit("URL", MIB, 414, (_, n) -> url(n)),
          new Limit("headers", 16_000, 16_385, 431, (_, n) -> header(n)));

  private LimitRequests() {}

  private static String join(int count, IntFunction<String> item, String between) {
    return IntStream.range(0, count).mapToObj(item).collect(joining(between));
  }

  private static String list(int count, String format, String between) {
    return join(count, format::formatted, between);
  }

  private static String pad(String text, int length, String filler) {
    return text + filler.repeat(Math.max(0, length - text.length()));
  }

  private static String tags(int count, int valueLength) {
    return list(count, ",t%d=" + "x".repeat(valueLength), "");
  }

  private static String text(int length) {
    return "s=\"" + "x".repeat(length) + "\"";
  }

  private static Ask line(String id, String tags, String fields, int points) {
    return Ask.of(WRITE, "m,id=" + id + tags + " " + fields + " " + SECOND + "\n", points);
  }

  /** A body that is all data, and compresses little. */
  private static Ask texts(String id, int bytes) {
    Random random = new Random(id.hashCode());
    StringBuilder body = new StringBuilder(bytes);
    int lines = 256;
    for (int line = 0; line < lines; line++) {
      String end = "\" " + (SECOND + line) + "\n";
      body.append("texts,id=").append(id).append(" s=\"");
      while (body.length() < (long) bytes * (line + 1) / lines - end.length()) {
        body.append((char) ('a' + random.nextInt(26)));
      }
      body.append(end);
    }
    return Ask.of(WRITE, body.toString(), lines);
  }

  private static Ask padded(String id, int bytes) {
    return Ask.of(WRITE, pad("m,id=" + id + " v=1 " + SECOND + "\n#", bytes, "x"), 1);
  }

  private static Ask rows(String id, int count) {
    String lines = join(count, row -> "m,id=" + id + " v=1 " + (SECOND + row), "\n");
    return Ask.of(WRITE + "&extra_label=wide=" + "x".repeat(1000), lines, count);
  }

  private static Ask gzipped(Ask plain) {
    return new Ask(plain.target(), GZIP, gzip(plain.body()), plain.points());
  }

  private static Ask members(String id, int count) {
    var body = new ByteArrayOutputStream();
    body.writeBytes(gzip(line(id, "", "v=1", 1).body()));
    byte[] blank = gzip(new byte[] {'\n'});
    IntStream.range(1, count).forEach(_ -> body.writeBytes(blank));
    return new Ask(WRITE, GZIP, body.toByteArray(), 1);
  }

  private static byte[] gzip(byte[] plain) {
    var packed = new ByteArrayOutputStream();
    try (var out = new GZIPOutputStream(packed)) {
      out.write(plain);
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
    return packed.toByteArray();
  }

  private static Ask imported(String id, int labels, int bytes) {
    String line =
        "{\"metric\":{\"__name__\":\"imported\",\"id\":\"%s\"%s},\"values\":[1],\"timestamps\":[%d]}"
            .formatted(id, list(labels - 1, ",\"t%d\":\"x\"", ""), SECOND * 1000);
    return Ask.of("/api/v1/import", pad(line, bytes, " "), 1);
  }

  private static Ask histogram(String id, int bounds, int bytes) {
    String json =
        """
        {"resourceMetrics":[{"scopeMetrics":[{"metrics":[{"name":"h","histogram":{
        "aggregationTemporality":2,"dataPoints":[{"timeUnixNano":"%d000000000","count":"%d","sum":1,
        "attributes":[{"key":"id","value":{"stringValue":"%s"}}],
        "explicitBounds":[%s],"bucketCounts":[%s]}]}}]}]}]}
        """
            .formatted(SECOND, bounds + 1, id, list(bounds, "%d", ","), list(bounds + 1, "1", ","));
    byte[] body = pad(json, bytes, " ").getBytes(UTF_8);
    return new Ask("/v1/metrics", Map.of("Content-Type", "application/json"), body, bounds + 3);
  }

  private static Ask remoteWrite1(String id, int labels, int bytes) {
    Map<String, String> all = new LinkedHashMap<>(Map.of("__name__", "remote"));
    all.put("id", id);
    IntStream.range(1, labels).forEach(label -> all.put("t%03d".formatted(label), "x"));
    ByteWriter series = new ByteWriter();
    all.forEach(
        (name, value) -> {
          ByteWriter label = new ByteWriter();
          field(label, 1, Slice.of(name.getBytes(UTF_8)));
          field(label, 2, Slice.of(value.getBytes(UTF_8)));
          field(series, 1, label.slice());
        });
    field(series, 2, sample());
    ByteWriter request = new ByteWriter();
    field(request, 1, series.slice());
    if (bytes > 0) {
      // A field that the protocol does not have, whose tag and length take five bytes.
      field(request, 15, Slice.of(new byte[bytes - request.size() - 5]));
    }
    return snappy(request, "application/x-protobuf");
  }

  private static Ask remoteWrite2(String id, int count) {
    List<String> symbols = new ArrayList<>(List.of("", "__name__", "remote", "id", id));
    IntStream.range(symbols.size(), count).forEach(unused -> symbols.add("s" + unused));
    ByteWriter request = new ByteWriter();
    symbols.forEach(symbol -> field(request, 4, Slice.of(symbol.getBytes(UTF_8))));
    ByteWriter series = new ByteWriter();
    field(series, 1, Slice.of(new byte[] {1, 2, 3, 4}));
    field(series, 2, sample());
    field(request, 5, series.slice());
    return snappy(request, "application/x-protobuf;proto=io.prometheus.write.v2.Request");
  }

  private static Slice sample() {
    ByteWriter sample = new ByteWriter();
    sample.writeByte(0x09);
    sample.writeLong(Double.doubleToLongBits(1.5));
    sample.writeByte(0x10);
    sample.writeVarLong(SECOND * 1000);
    return sample.slice();
  }

  private static void field(ByteWriter message, int number, Slice content) {
    message.writeByte(number << 3 | 2);
    message.writeSized(content);
  }

  private static Ask snappy(ByteWriter request, String type) {
    var compressor = new SnappyJavaCompressor();
    byte[] packed = new byte[compressor.maxCompressedLength(request.size())];
    int size = compressor.compress(request.array(), 0, request.size(), packed, 0, packed.length);
    var headers = Map.of("Content-Encoding", "snappy", "Content-Type", type);
    return new Ask("/api/v1/write", headers, Arrays.copyOf(packed, size), 1);
  }

  private static Ask form(String call, String body) {
    var headers = Map.of("Content-Type", "application/x-www-form-urlencoded");
    return new Ask("/api/v1/" + call, headers, body.getBytes(UTF_8), 0);
  }

  private static Ask query(String text) {
    return form("query", "time=" + SECOND + "&query=" + StoreClient.escape(text));
  }

  private static Ask range(int steps) {
    return form(
        "query_range", "query=m_v&step=1&start=%d&end=%d".formatted(SECOND, SECOND + steps - 1));
  }

  private static Ask subquery(int steps) {
    return query("count_over_time(small_v[" + steps + "s:1s])");
  }

  private static String expressions(int count) {
    return "m_v{" + list(count, "id!~'%d[x-z]+'", ",") + "}";
  }

  private static Ask selectors(int count) {
    return form("series", list(count, "match[]=m_f%d", "&"));
  }

  private static String parameters(int count) {
    return "query=1" + list(count - 1, "&p%d=1", "");
  }

  /** The length is that of the request's first line. */
  private static Ask url(int length) {
    return Ask.of(pad("/api/v1/query?query=1&x=", length - "POST  HTTP/1.1".length(), "x"), "", 0);
  }

  private static Ask header(int length) {
    return new Ask("/api/v1/query?query=1", Map.of("Long", "x".repeat(length)), new byte[0], 0);
  }
}
