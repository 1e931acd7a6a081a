package io.skerry.systemtests;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.skerry.bench.store.StoreClient;
import io.skerry.systemtests.harness.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The search for an anchor must not fail a query whose windows are small. */
class OldAnchorsTest {
  private static final long DAY = 86_400;

  private static LocalCluster cluster;

  private final long end = System.currentTimeMillis() / 1000 / DAY * DAY - DAY;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    cluster = LocalCluster.start(dir, "--small --storage 1 --regions 1");
  }

  @AfterAll
  static void stop() throws Exception {
    cluster.close();
  }

  @Test
  void aDenseHistoryBeforeAGapTakesNoMemory() throws Exception {
    // Twenty days of seconds, three of silence, and one more reading.
    write(20 * 86_400, at -> line("substation", at, end - 23 * DAY + at));
    write(1, _ -> line("substation", 20 * DAY + 6, end));
    assertThat(ask("increase(substation_kwh[1h] anchored)")).isEqualTo("7");
  }

  @Test
  void aFleetOfNewMetersFitsInMemory() throws Exception {
    write(2 * 180_000, at -> line(meter(at / 2), at % 2, end - 900 + at % 2 * 900L));
    assertThat(ask("sum(delta(meter_kwh[1d] anchored))")).isEqualTo("180000");
  }

  @Test
  void aSeriesFromBeforeAndAfterTheReplicaLabelIsRefusedAsInAnyQuery() throws Exception {
    write(1, _ -> line("pair,replica=a", 1, end - 7200));
    cluster.client().post("/admin/replica-label?interval=1h&name=replica");
    write(1, _ -> line("pair,replica=a", 3, end));
    assertThatIOException()
        .isThrownBy(() -> ask("sum(delta(pair_kwh{replica='a'}[1d] anchored))"))
        .withMessageContaining("both before and after replica became the replica label");
  }

  private static String meter(int number) {
    return "meter,site=s%d,meter=m%08d,tariff=household".formatted(number / 50, number);
  }

  private static String line(String series, long kwh, long seconds) {
    return series + " kwh=" + kwh + " " + seconds + "000000000\n";
  }

  private static void write(int count, IntFunction<String> line) throws Exception {
    for (int from = 0; from < count; from += 40_000) {
      String lines =
          IntStream.range(from, Math.min(count, from + 40_000)).mapToObj(line).collect(joining());
      assertThat(cluster.write(lines).statusCode()).isEqualTo(204);
    }
  }

  private String ask(String query) throws IOException {
    return cluster
        .client()
        .get("/api/v1/query?time=" + end + "&query=" + StoreClient.escape(query))
        .at("/data/result/0/value/1")
        .asString();
  }
}
