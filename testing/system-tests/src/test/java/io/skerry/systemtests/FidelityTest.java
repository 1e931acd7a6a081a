package io.skerry.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.bench.store.StoreClient;
import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.Scale;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Nothing is rounded, and the last write wins for each field: awkward values, names and timestamps
 * are compared with a plain map through buffers, moves, flushes, compactions and a crash.
 */
class FidelityTest {
  private static final int ROUNDS = Scale.pick(12, 150);
  private static final long SEED = Long.getLong("skerry.seed", 1);
  private static final long BASE_NANOS = 1_700_000_000_000_000_000L;
  private static final List<String> PLACES =
      List.of("a", "ab", "Tromsø", "東京", "🔌", "x y", "k=v,w", "q\"t", "<b>", "z".repeat(300));
  private static final List<String> FIELDS = List.of("f", "f_g", "g", "état", "kW h", "n", "s");
  private static final List<Double> EDGES =
      List.of(-0.0, Double.MIN_VALUE, Double.MAX_VALUE, 0.1 + 0.2, 1e22, 1e23, 0x1p53);

  private record Point(String name, String place, String unit, long nanos) {}

  private final Random random = new Random(SEED);
  private final Map<Point, Object> model = new HashMap<>();

  /** The measurement that first gave each series. */
  private final Map<String, String> spellings = new HashMap<>();

  @Test
  void everyPointReadsBackAsWritten(@TempDir Path dir) throws Exception {
    try (var cluster = LocalCluster.start(dir, "--storage 2 --regions 3 --balance off")) {
      for (int round = 0; round < ROUNDS; round++) {
        StringBuilder lines = new StringBuilder();
        for (int line = 1 << random.nextInt(12); line > 0; line--) {
          lines.append(line()).append(random.nextBoolean() ? "\n" : "\r\n");
        }
        var response = cluster.write(lines.toString());
        assertThat(response.statusCode()).as(response.body()).isEqualTo(204);
        int region = random.nextInt(3);
        for (var node : cluster.nodes("storage")) {
          if (!cluster.regionsLedBy(node).contains(region)) {
            cluster.move(region, node);
            break;
          }
        }
        if (random.nextInt(4) > 0) {
          cluster.client().open("POST", "/admin/flush").close();
        }
        assertExport(cluster.client(), nanos(), nanos());
      }
      assertExport(cluster.client(), Long.MIN_VALUE, Long.MAX_VALUE);
      Await.until(
          "the clash is reported",
          () -> cluster.client().get("/admin/problems").toString().contains("m_f_g::m"));
      cluster.killAll();
      cluster.reopen();
      assertExport(cluster.client(), Long.MIN_VALUE, Long.MAX_VALUE);
    }
  }

  /** Measurement {@code m} with field {@code f_g} and {@code m_f} with {@code g} give one name. */
  private String line() {
    String measurement = pick(List.of("m", "m_f"));
    String place = pick(PLACES);
    String unit = pick(List.of("", "1", "2"));
    long nanos = nanos();
    List<String> tags = new ArrayList<>(List.of(",place=" + escape(place)));
    tags.add(unit.isEmpty() ? "" : ",unit=" + unit);
    Collections.shuffle(tags, random);
    List<String> fields = new ArrayList<>();
    for (int count = 1 + random.nextInt(6); count > 0; count--) {
      String field = pick(FIELDS);
      // Some series keep to one kind of value, so that each packed encoding gets its turn.
      int kind = unit.isEmpty() ? random.nextInt(8) : (FIELDS.indexOf(field) + place.length()) % 8;
      Object value = value(kind);
      String name = measurement + "_" + field;
      boolean first =
          spellings
              .computeIfAbsent(String.join("/", name, place, unit), _ -> measurement)
              .equals(measurement);
      model.put(new Point(first ? name : name + "::" + measurement, place, unit, nanos), value);
      fields.add(escape(field) + "=" + spell(value));
    }
    return measurement + String.join("", tags) + " " + String.join(",", fields) + " " + nanos;
  }

  private Object value(int kind) {
    return switch (kind) {
      case 0 -> Long.valueOf(random.nextLong() >> random.nextInt(64));
      case 1 -> pick(List.of(Long.MIN_VALUE, Long.MAX_VALUE, 0L, (1L << 53) + 1));
      case 2 -> Double.valueOf(Double.longBitsToDouble(random.nextLong() & ~(1L << 52)));
      case 3 -> pick(EDGES);
      case 4 ->
          Double.valueOf(BigDecimal.valueOf(random.nextInt(), random.nextInt(20)).doubleValue());
      case 5 -> Double.valueOf(random.nextInt(50) == 0 ? Math.PI : random.nextInt(5000) / 100.0);
      case 6 -> pick(PLACES).repeat(random.nextInt(3)) + pick(List.of("", "\\", "\n", "\t"));
      default -> Boolean.valueOf(random.nextBoolean());
    };
  }

  private String spell(Object value) {
    return switch (value) {
      case Long integer -> integer + "i";
      case String text -> '"' + text.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
      case Double real when real != 0 && random.nextBoolean() ->
          BigDecimal.valueOf(real).toPlainString();
      default -> value.toString();
    };
  }

  /** Draws from few enough times that most points get overwritten, some of them far apart. */
  private long nanos() {
    int step = random.nextInt(40);
    return switch (random.nextInt(20)) {
      case 0 -> (step % 5 - 2) * 4_500_000_000_000_000_000L - step / 20;
      case 1, 2, 3 -> BASE_NANOS + step * 3_600_000_000_000L;
      case 4, 5, 6, 7 -> BASE_NANOS + step;
      default -> BASE_NANOS + step * 1_000_000_000L;
    };
  }

  private void assertExport(StoreClient client, long bound, long otherBound) throws IOException {
    long start = Math.min(bound, otherBound);
    long end = Math.max(bound, otherBound);
    String path = "/api/v1/export?precision=ns&match%5B%5D=" + StoreClient.escape("{place!=\"\"}");
    path += start == Long.MIN_VALUE ? "" : "&start=" + Instant.EPOCH.plusNanos(start);
    path += end == Long.MAX_VALUE ? "" : "&end=" + Instant.EPOCH.plusNanos(end);
    Map<Point, Object> unseen = new HashMap<>(model);
    unseen.keySet().removeIf(point -> point.nanos < start || point.nanos > end);
    try (var lines = new BufferedReader(new InputStreamReader(client.open("GET", path), UTF_8))) {
      for (String line = lines.readLine(); line != null; line = lines.readLine()) {
        // Jackson would read -0 as the integer 0.
        JsonNode series = JsonMapper.shared().readTree(line.replaceAll("-0(?=[,\\]])", "-0.0"));
        for (int index = 0; index < series.path("values").size(); index++) {
          Point point =
              new Point(
                  series.at("/metric/__name__").asString(),
                  series.at("/metric/place").asString(),
                  series.at("/metric/unit").asString(""),
                  series.path("timestamps").path(index).longValue());
          assertValue(point, series.path("values").path(index), unseen.remove(point));
        }
      }
    }
    assertThat(unseen).as("missing from %s", path).isEmpty();
  }

  private static void assertValue(Point point, JsonNode actual, Object written) {
    Object read =
        switch (written) {
          case null -> throw new AssertionError(point + " is doubled or was never written");
          case Long _ -> actual.isIntegralNumber() ? (Object) actual.longValue() : actual;
          case Double _ -> Double.valueOf(actual.toString());
          case Boolean _ -> Map.of("0", (Object) false, "1", true).get(actual.toString());
          default -> actual.stringValue();
        };
    assertThat(read).as("%s", point).isEqualTo(written);
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private static String escape(String name) {
    return name.replaceAll("[ ,=]", "\\\\$0");
  }
}
