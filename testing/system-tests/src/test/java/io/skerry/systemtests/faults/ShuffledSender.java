package io.skerry.systemtests.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.airlift.compress.v3.snappy.SnappyJavaCompressor;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.bench.check.ExportReader;
import io.skerry.bench.store.StoreClient;
import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.LocalCluster;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Sends shuffled samples of its own series, in shapes that take each of the write path's shortcuts,
 * and remembers what must be stored.
 */
final class ShuffledSender {
  /** Two URLs give the same body to other series. */
  private record Series(String metric, int device, int zone) {}

  private record Sample(Series series, long millis, String value) {}

  private static final String REMOTE =
      "Content-Encoding: snappy\r\nContent-Type: application/x-protobuf\r\n";
  private static final int GROUPS = 10;
  private static final int DEVICES = 6000;

  private final int id;
  private final boolean revises;
  private final Random random;
  private final Map<Series, Map<Long, Double>> stored = new HashMap<>();

  /** Those of an earlier request. None is of a pair, and no second try of it is on its way. */
  private List<Sample> correctable = List.of();

  private @Nullable OddPosts connection;
  private long millis = 1_750_000_000_000L;

  ShuffledSender(int id, boolean revises, long seed) {
    this.revises = revises;
    this.id = id;
    random = new Random(seed * 100 + id);
  }

  synchronized void sendOne(LocalCluster cluster) throws InterruptedException {
    boolean corrects = !correctable.isEmpty() && random.nextInt(6) == 0;
    boolean paired = !corrects && random.nextInt(8) == 0;
    List<Sample> samples =
        corrects
            ? correctable.stream().map(old -> new Sample(old.series, old.millis, value())).toList()
            : draw(paired ? 2 : random.nextInt(2));
    String query = "?precision=ms&extra_label=zone=" + samples.getFirst().series.zone;
    query += corrects && revises && random.nextBoolean() ? "&revision=1" : "";
    boolean atOnce = true;
    for (String replica : paired ? List.of("a", "b") : List.of("")) {
      atOnce &=
          random.nextInt(3) == 0
              ? post(cluster, "/write" + query, "", lines(samples, replica))
              : post(cluster, "/api/v1/write" + query, REMOTE, protobuf(samples, replica));
    }
    for (Sample sample : samples) {
      stored
          .computeIfAbsent(sample.series, _ -> new TreeMap<>())
          .put(sample.millis, Double.parseDouble(sample.value));
    }
    if (corrects) {
      correctable = List.of();
    } else if (atOnce && !paired && correctable.isEmpty()) {
      correctable = samples;
    }
  }

  synchronized void deleteSome(LocalCluster cluster) throws InterruptedException {
    int group = random.nextInt(GROUPS);
    String path =
        "/api/v1/admin/tsdb/delete_series?request_id=%d-%d&match=%s"
            .formatted(id, random.nextInt(1 << 30), StoreClient.escape(selector("group", group)));
    Await.until("a delete", () -> cluster.client().post(path) != null);
    stored.keySet().removeIf(series -> series.device % GROUPS == group);
    correctable = List.of();
  }

  /** Returns how many points there are. */
  synchronized long check(LocalCluster cluster) throws IOException {
    check(cluster, selector("sender", id), List.copyOf(stored.keySet()));
    // Only a region's summary of its labels leads to these.
    for (int probe = 0; probe < 10; probe++) {
      int device = random.nextInt(DEVICES);
      check(
          cluster,
          selector("device", device),
          stored.keySet().stream().filter(series -> series.device == device).toList());
    }
    return stored.values().stream().mapToLong(Map::size).sum();
  }

  private void check(LocalCluster cluster, String selector, List<Series> due) throws IOException {
    Map<Map<String, String>, Map<Long, Double>> found = new HashMap<>();
    try (ExportReader export = cluster.export(selector)) {
      while (export.next()) {
        var points = found.computeIfAbsent(Map.copyOf(export.labels()), _ -> new TreeMap<>());
        for (int index = 0; index < export.size(); index++) {
          assertThat(points.put(export.timestamp(index), export.value(index))).isNull();
        }
      }
    }
    for (Series series : due) {
      Map<String, String> labels = labels(series, "");
      labels.putAll(Map.of("__name__", "m_" + series.metric, "zone", "" + series.zone));
      assertThat(found.remove(labels)).as("%s", labels).isEqualTo(stored.get(series));
    }
    assertThat(found).as("series that %s should not have", selector).isEmpty();
  }

  private String selector(String label, int value) {
    return "{sender=\"%d\",%s=\"%d\"}".formatted(id, label, value);
  }

  /** Mostly lone samples, among which some share a row or a key, and a few are of busy series. */
  private List<Sample> draw(int zone) {
    List<Sample> samples = new ArrayList<>();
    for (int left = 1 + random.nextInt(1 << random.nextInt(1, 12)); left > 0; ) {
      int device = random.nextInt(random.nextInt(3) == 0 ? 20 : DEVICES);
      int first = random.nextInt(3);
      millis += 1 + random.nextInt(3);
      for (int next = random.nextInt(10) == 0 ? 3 : 1; next > 0; next--, left--) {
        millis += random.nextInt(2);
        String metric = "v".repeat(1 + device % 7 * 9) + (first + next) % 3;
        samples.add(new Sample(new Series(metric, device, zone), millis, value()));
      }
    }
    return samples;
  }

  private String value() {
    double any = Math.scalb(random.nextDouble() - 0.5, random.nextInt(-20, 40));
    return switch (random.nextInt(60)) {
      case 0 -> Double.toString(any);
      case 1 -> new BigDecimal(any).round(new MathContext(random.nextInt(14, 22))).toPlainString();
      case 2 -> Long.toString(random.nextLong() >> random.nextInt(11, 34));
      case 3 -> Double.toString(random.nextInt(-9999, 9999) / 100.0);
      default -> Integer.toString(random.nextInt(-50, 200));
    };
  }

  private Map<String, String> labels(Series series, String replica) {
    int device = series.device;
    Map<String, String> labels = new TreeMap<>();
    labels.putAll(Map.of("sender", "" + id, "device", "" + device, "group", "" + device % GROUPS));
    if (device % 3 > 0) {
      labels.put("place", "é".repeat(device % 90) + device / 2);
    }
    if (!replica.isEmpty()) {
      labels.put("replica", replica);
    }
    return labels;
  }

  private byte[] lines(List<Sample> samples, String replica) {
    var text = new StringBuilder();
    for (Sample sample : samples) {
      text.append('m');
      labels(sample.series, replica)
          .forEach((name, value) -> text.append("," + name + "=" + value));
      text.append(" " + sample.series.metric + "=" + sample.value + " " + sample.millis + "\n");
    }
    return text.toString().getBytes(UTF_8);
  }

  private byte[] protobuf(List<Sample> samples, String replica) {
    var request = new ByteWriter();
    for (Sample sample : samples) {
      Map<String, String> labels = labels(sample.series, replica);
      labels.put("__name__", "m_" + sample.series.metric);
      var series = new ByteWriter();
      labels.forEach(
          (name, value) -> {
            var label = new ByteWriter();
            label.writeByte(0x0A);
            label.writeString(name);
            label.writeByte(0x12);
            label.writeString(value);
            series.writeByte(0x0A);
            series.writeSized(label.slice());
          });
      var point = new ByteWriter();
      point.writeByte(0x09);
      point.writeLong(Double.doubleToLongBits(Double.parseDouble(sample.value)));
      point.writeByte(0x10);
      point.writeVarLong(sample.millis);
      series.writeByte(0x12);
      series.writeSized(point.slice());
      request.writeByte(0x0A);
      request.writeSized(series.slice());
    }
    var snappy = new SnappyJavaCompressor();
    byte[] packed = new byte[snappy.maxCompressedLength(request.size())];
    int size = snappy.compress(request.array(), 0, request.size(), packed, 0, packed.length);
    return Arrays.copyOf(packed, size);
  }

  /** Tries until it is acknowledged, and says whether once was enough. */
  private boolean post(LocalCluster cluster, String target, String headers, byte[] body)
      throws InterruptedException {
    for (int tries = 1; ; tries++) {
      try {
        if (connection == null) {
          var gateways = cluster.client().urls();
          connection = new OddPosts(gateways.get(random.nextInt(gateways.size())), random);
        }
        OddPosts.Answer answer = connection.post(target, headers, body);
        if (answer.status() == 204) {
          return tries == 1;
        }
        assertThat(answer.status()).as(answer.body()).isIn(429, 503, 504);
        hangUp();
      } catch (IOException _) {
        hangUp();
      }
      assertThat(tries).as("tries of one write").isLessThan(1000);
      Thread.sleep(100);
    }
  }

  synchronized void hangUp() {
    try (OddPosts _ = connection) {
      connection = null;
    } catch (IOException _) {
      // It is gone either way.
    }
  }
}
