package io.skerry.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.airlift.compress.v3.snappy.SnappyCompressor;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import java.net.URI;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * A write whose every dimension is ordinary or near its limit. Each row has a time of its own, and
 * the field {@link #probe} among others.
 *
 * @param choice how many fields there are for a row to choose from
 * @param distinctLabels whether each series' labels have names and values of their own
 */
record WriteShape(
    int seed,
    Protocol protocol,
    int nameLength,
    int measurements,
    int fields,
    int choice,
    int keys,
    int labels,
    int labelLength,
    boolean distinctLabels,
    boolean extremeValues,
    int stepMillis) {
  /** No row is further back from the first. */
  static final long SPAN_MILLIS = Duration.ofHours(20).toMillis();

  enum Protocol {
    LINES("/write?precision=ms", "text/plain", 32),
    JSON_LINES("/api/v1/import", "application/json", 32),
    OTLP("/v1/metrics", "application/json", 8),
    REMOTE_WRITE("/api/v1/write", "application/x-protobuf", 32),
    REMOTE_WRITE_2(
        "/api/v1/write", "application/x-protobuf;proto=io.prometheus.write.v2.Request", 32);

    final String path;
    final String type;
    final int bytesMax;

    Protocol(String path, String type, int mibMax) {
      this.path = path;
      this.type = type;
      bytesMax = mibMax << 20;
    }
  }

  /** A request, and how many points of the {@link #probe} series it has. */
  record Write(HttpRequest request, int rows, int probePoints) {}

  static WriteShape of(int seed) {
    var random = new SplittableRandom(seed);
    int protocols = Protocol.values().length;
    int fields = pick(random, 1, 10, 100, 9_000);
    int labels = pick(random, 0, 12, 250);
    return new WriteShape(
        seed,
        // Lines expand the most, so half of the seeds are theirs.
        Protocol.values()[seed % 2 == 0 ? 0 : 1 + seed / 2 % (protocols - 1)],
        pick(random, 6, 36, 1_000),
        pick(random, 1, 1, Integer.MAX_VALUE),
        fields,
        fields * pick(random, 1, 3),
        pick(random, 1, 100, Integer.MAX_VALUE),
        labels,
        pick(random, 1, Math.min(1_000, 10_000 / Math.max(1, labels))),
        random.nextBoolean(),
        random.nextBoolean(),
        pick(random, 1, 10_000));
  }

  static int pick(SplittableRandom random, int... options) {
    return options[random.nextInt(options.length)];
  }

  /** Selects the first field of the first row. */
  String probe() {
    return "{__name__='%s_f0',seed='%d',id='0'}".formatted(measurement(0), seed);
  }

  /** As many rows as the protocol's body takes, up to a number. */
  Write write(URI gateway, long firstMillis, int rowsMax) {
    var body = new Body();
    var random = new SplittableRandom(seed);
    int rows = 0;
    int probePoints = 0;
    int length = body.out.size();
    for (; rows < rowsMax && (long) rows * stepMillis < SPAN_MILLIS; rows++) {
      body.addRow(rows, firstMillis - (long) rows * stepMillis, random);
      if (body.out.size() > protocol.bytesMax - 2 && rows > 0) {
        break;
      }
      length = body.out.size();
      probePoints += rows % keys == 0 && rows % measurements == 0 ? 1 : 0;
    }
    body.out.setSize(length);
    return new Write(body.toRequest(gateway), rows, probePoints);
  }

  private String measurement(int row) {
    return "m_" + "m".repeat(nameLength - 2) + row % measurements;
  }

  private final class Body {
    final ByteWriter out = new ByteWriter();
    private final Map<String, Integer> symbols = new HashMap<>();

    Body() {
      if (protocol == Protocol.OTLP) {
        add("{\"resourceMetrics\":[{}");
      } else if (protocol == Protocol.REMOTE_WRITE_2) {
        symbol("");
      }
    }

    void addRow(int row, long millis, SplittableRandom random) {
      Map<String, String> key = new TreeMap<>(Map.of("seed", "" + seed, "id", "" + row % keys));
      String own = distinctLabels ? "x" + row % keys : "";
      for (int label = 0; label < labels; label++) {
        key.put("l" + label + own, "v".repeat(labelLength) + own);
      }
      int apart = choice / fields;
      List<String> names =
          IntStream.range(0, fields)
              .mapToObj(field -> "f" + (field == 0 ? 0 : field * apart + random.nextInt(apart)))
              .toList();
      String value = !extremeValues ? "1" : row % 2 == 0 ? "1e300" : "-1e-300";
      String prefix = measurement(row) + "_";
      switch (protocol) {
        case LINES ->
            add(
                measurement(row)
                    + ","
                    + join(key, "%s=%s")
                    + " "
                    + String.join("=" + value + ",", names)
                    + "="
                    + value
                    + " "
                    + millis
                    + "\n");
        case OTLP -> addResource(key, prefix, names, value, millis);
        default ->
            names.stream()
                .takeWhile(_ -> out.size() <= protocol.bytesMax)
                .forEach(name -> addSeries(key, prefix + name, value, millis));
      }
    }

    private void addResource(
        Map<String, String> key, String prefix, List<String> names, String value, long millis) {
      String point =
          "{\"attributes\":[%s],\"timeUnixNano\":\"%d000000\",\"asDouble\":%s}"
              .formatted(
                  join(key, "{\"key\":\"%s\",\"value\":{\"stringValue\":\"%s\"}}"), millis, value);
      add(",{\"scopeMetrics\":[{}");
      names.stream()
          .takeWhile(_ -> out.size() <= protocol.bytesMax)
          .forEach(
              name ->
                  add(
                      ",{\"metrics\":[{\"name\":\"%s\",\"gauge\":{\"dataPoints\":[%s]}}]}"
                          .formatted(prefix + name, point)));
      add("]}");
    }

    private void addSeries(Map<String, String> key, String name, String value, long millis) {
      key.put("__name__", name);
      if (protocol == Protocol.JSON_LINES) {
        add(
            "{\"metric\":{%s},\"values\":[%s],\"timestamps\":[%d]}\n"
                .formatted(join(key, "\"%s\":\"%s\""), value, millis));
        return;
      }
      boolean bySymbols = protocol == Protocol.REMOTE_WRITE_2;
      ByteWriter series = new ByteWriter();
      ByteWriter part = new ByteWriter();
      for (Map.Entry<String, String> label : key.entrySet()) {
        if (bySymbols) {
          part.writeVarInt(symbol(label.getKey()));
          part.writeVarInt(symbol(label.getValue()));
        } else {
          field(1, bytesOf(label.getKey()), part);
          field(2, bytesOf(label.getValue()), part);
          field(1, part.slice(), series);
          part.reset();
        }
      }
      if (bySymbols) {
        field(1, part.slice(), series);
        part.reset();
      }
      part.writeByte(1 << 3 | 1);
      part.writeLong(Double.doubleToRawLongBits(Double.parseDouble(value)));
      part.writeByte(2 << 3);
      part.writeVarLong(millis);
      field(2, part.slice(), series);
      field(bySymbols ? 5 : 1, series.slice(), out);
    }

    private int symbol(String text) {
      if (symbols.putIfAbsent(text, symbols.size()) == null) {
        field(4, bytesOf(text), out);
      }
      return symbols.get(text);
    }

    HttpRequest toRequest(URI gateway) {
      var request =
          HttpRequest.newBuilder(gateway.resolve(protocol.path))
              .header("Content-Type", protocol.type);
      add(protocol == Protocol.OTLP ? "]}" : "");
      byte[] bytes = out.toArray();
      if (protocol.type.contains("protobuf")) {
        SnappyCompressor snappy = SnappyCompressor.create();
        byte[] packed = new byte[snappy.maxCompressedLength(bytes.length)];
        bytes =
            Arrays.copyOf(
                packed, snappy.compress(bytes, 0, bytes.length, packed, 0, packed.length));
        request.header("Content-Encoding", "snappy");
      }
      return request.POST(HttpRequest.BodyPublishers.ofByteArray(bytes)).build();
    }

    private void add(String text) {
      out.write(bytesOf(text));
    }
  }

  private static String join(Map<String, String> key, String format) {
    return key.entrySet().stream()
        .map(label -> format.formatted(label.getKey(), label.getValue()))
        .collect(joining(","));
  }

  private static void field(int number, Slice content, ByteWriter to) {
    to.writeByte(number << 3 | 2);
    to.writeSized(content);
  }

  private static Slice bytesOf(String text) {
    return Slice.of(text.getBytes(UTF_8));
  }
}
