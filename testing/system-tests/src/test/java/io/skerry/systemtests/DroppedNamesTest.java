package io.skerry.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.bench.store.StoreClient;
import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.Programs;
import io.skerry.systemtests.harness.Scale;
import io.skerry.testkit.Installed;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Wherever a real Prometheus answers a random query that drops names in and around subqueries,
 * Skerry gives the same answer. No point or step lies on the edge of a range, where Prometheus 2
 * and 3 differ, and all arithmetic is exact.
 */
class DroppedNamesTest {
  private static final int QUERIES = Scale.pick(1_000, 20_000);
  private static final int MINUTES = 60;

  @TempDir private Path dir;

  private final Random random = new Random(1);
  private final long start = (Instant.now().getEpochSecond() / 3600 - 6) * 3600;

  @Test
  void answersEqualThoseOfPrometheus() throws Exception {
    Installed.require("prometheus", "promtool");
    StringBuilder samples = new StringBuilder();
    StringBuilder lines = new StringBuilder();
    generate(samples, lines);
    String address = "127.0.0.1:" + Programs.freePort();
    StoreClient prometheus = new StoreClient(List.of(URI.create("http://" + address)), null);
    try (var _ = startPrometheus(address, samples + "# EOF\n");
        LocalCluster cluster = LocalCluster.start(dir, "--storage 2 --regions 2")) {
      assertThat(cluster.write(lines.toString()).statusCode()).isEqualTo(204);
      Await.until("Prometheus answers", () -> !answer(prometheus, path("m_old")).isEmpty());
      int withSeries = 0;
      for (int count = 0; count < QUERIES; count++) {
        if (count == QUERIES / 2) {
          cluster.client().post("/admin/flush");
        }
        String query = overSubquery(2);
        Map<String, List<Double>> expected;
        try {
          expected = answer(prometheus, path(query));
        } catch (IOException refusal) {
          assertThat(refusal).as(query).hasMessageContaining("\"execution\"");
          continue;
        }
        assertThat(answer(cluster.client(), path(query))).as(query).isEqualTo(expected);
        withSeries += expected.isEmpty() ? 0 : 1;
      }
      System.out.printf("%d of %d queries had series to compare%n", withSeries, QUERIES);
      assertThat(withSeries).isGreaterThan(QUERIES / 3);
    }
  }

  /** {@code m_old} is renamed {@code m_new} after a gap. The others are there throughout. */
  private void generate(StringBuilder samples, StringBuilder lines) {
    for (String field : List.of("old", "new", "up", "down")) {
      for (int id = 0; id < 4; id++) {
        for (int minute = 1; minute <= MINUTES; minute++) {
          if (field.equals("old") ? minute < 20 + id : !field.equals("new") || minute > 32) {
            int value = random.nextInt(-3, 6);
            long seconds = start + 60L * minute - 1;
            samples.append("m_%s{id=\"%d\"} %d %d\n".formatted(field, id, value, seconds));
            lines.append("m,id=%d %s=%d %d000000000\n".formatted(id, field, value, seconds));
          }
        }
      }
    }
  }

  private Programs.Running startPrometheus(String address, String samples) throws Exception {
    String blocks = dir.resolve("prometheus").toString();
    String file = Files.writeString(dir.resolve("samples.txt"), samples).toString();
    Programs.run("promtool", "tsdb", "create-blocks-from", "openmetrics", file, blocks);
    return Programs.start(
        dir.resolve("prometheus.log"),
        List.of(
            "prometheus",
            "--config.file=" + Files.writeString(dir.resolve("prometheus.yml"), ""),
            "--storage.tsdb.path=" + blocks,
            "--web.listen-address=" + address));
  }

  private String path(String query) {
    return "/api/v1/query_range?start=%d&end=%d&step=300&query=%s"
        .formatted(start + 600, start + 60 * MINUTES, StoreClient.escape(query));
  }

  /** Each series' times and values, in turn. */
  private static Map<String, List<Double>> answer(StoreClient store, String path)
      throws IOException {
    Map<String, List<Double>> answer = new TreeMap<>();
    for (JsonNode series : store.get(path).at("/data/result")) {
      Map<String, String> labels = new TreeMap<>();
      series.get("metric").forEachEntry((name, value) -> labels.put(name, value.asString()));
      List<Double> numbers = new ArrayList<>();
      for (JsonNode point : series.get("values")) {
        numbers.add(point.get(0).asDouble());
        // Adding zero makes -0 and 0 equal.
        numbers.add(Double.parseDouble(point.get(1).asString()) + 0.0);
      }
      assertThat(answer.put(labels.toString(), numbers)).as("a second %s", labels).isNull();
    }
    return answer;
  }

  private String overSubquery(int depth) {
    String function =
        pick("min_over_time", "sum_over_time", "count_over_time", "changes", "absent_over_time");
    return "%s((%s)[%s:1m])".formatted(function, vector(depth), pick("1m30s", "9m30s", "39m30s"));
  }

  private String vector(int depth) {
    if (depth == 0) {
      return pick("%s", "abs(%s)", "-%s", "max_over_time(%s[90s])")
          .formatted(
              pick("m_old", "m_new", "m_up", "m_down", "{__name__=~'m_old|m_new'}", "{id='1'}"));
    }
    String inner = vector(depth - 1);
    return switch (random.nextInt(8)) {
      case 0 -> pick("sum", "max by (id)", "sum without (id)") + "(" + inner + ")";
      case 1 -> "(" + inner + pick(" > 0", " * 2", " > bool 1") + ")";
      case 2, 3 -> "(" + inner + " > 1 or " + vector(depth - 1) + ")";
      case 4 -> "(" + inner + pick(" + ", " unless ", " and ", " > ") + vector(0) + ")";
      case 5 -> overSubquery(depth - 1);
      default -> inner;
    };
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
