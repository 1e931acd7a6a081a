package io.skerry.systemtests;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.bench.store.StoreClient;
import io.skerry.systemtests.harness.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The search for an anchor must not fail a query whose windows are small. */
class OldAnchorsTest {
  private static final long DAY = 86_400;

  private final long end = System.currentTimeMillis() / 1000 / DAY * DAY - DAY;

  @Test
  void aDenseHistoryAndAFleetOfNewMetersFitInMemory(@TempDir Path dir) throws Exception {
    try (LocalCluster cluster = LocalCluster.start(dir, "--storage 1 --regions 1")) {
      // Twenty days of seconds, three of silence, and one more reading.
      write(cluster, 20 * 86_400, at -> line("substation", at, end - 23 * DAY + at));
      write(cluster, 1, _ -> line("substation", 20 * DAY + 6, end));
      assertThat(ask(cluster, "increase(substation_kwh[1h] anchored)")).isEqualTo("7");

      write(cluster, 2 * 120_000, at -> line(meter(at / 2), at % 2, end - 900 + at % 2 * 900));
      assertThat(ask(cluster, "sum(delta(meter_kwh[1d] anchored))")).isEqualTo("120000");
    }
  }

  private static String meter(int number) {
    return "meter,site=s%d,meter=m%08d,tariff=household".formatted(number / 50, number);
  }

  private static String line(String series, long kwh, long seconds) {
    return series + " kwh=" + kwh + " " + seconds + "000000000\n";
  }

  private static void write(LocalCluster cluster, int count, IntFunction<String> line)
      throws Exception {
    for (int from = 0; from < count; from += 40_000) {
      String lines =
          IntStream.range(from, Math.min(count, from + 40_000)).mapToObj(line).collect(joining());
      assertThat(cluster.write(lines).statusCode()).isEqualTo(204);
    }
  }

  private String ask(LocalCluster cluster, String query) throws IOException {
    return cluster
        .client()
        .get("/api/v1/query?time=" + end + "&query=" + StoreClient.escape(query))
        .at("/data/result/0/value/1")
        .asString();
  }
}
