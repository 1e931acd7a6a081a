package io.skerry.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.bench.store.StoreClient;
import io.skerry.systemtests.harness.Background;
import io.skerry.systemtests.harness.LocalCluster;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Queries that do not fit a gateway's memory, together or alone. */
class QueryMemoryTest {
  private static final int SERIES = 420;
  private static final int CLIENTS = 8;

  @Test
  void whatDoesNotFitIsWorkedThroughInParts(@TempDir Path dir) throws Exception {
    int meters = 50_001;
    try (LocalCluster cluster =
        LocalCluster.start(
            dir,
            "--storage 2 --regions 8 --controllers 1 --query-memory 16MiB --partition-by site")) {
      String lines =
          IntStream.range(0, meters)
              .mapToObj(
                  id ->
                      "m,id=%d%s f=%1$d %3$s\nasset,id=%1$d%2$s,tariff=t info=1 %3$s"
                          .formatted(id, id < 9 ? "" : ",site=s" + id % 99, "1700000000000000000"))
              .collect(joining("\n"));
      assertThat(cluster.write(lines).statusCode()).isEqualTo(204);
      try (var metrics = cluster.client().open("GET", "/metrics")) {
        assertThat(metrics)
            .asString(UTF_8)
            .contains(
                "read_failures_total{type=\"execution\"} 0",
                "read_failures_total{token=\"anonymous\"} 0");
      }

      String range = "query_range?start=1700000000&end=1700000099&step=1";
      JsonNode medians = result(cluster, range, "quantile(0.5, m_f + time() - start())");
      assertThat(medians.path(0).path("values").valueStream().map(point -> point.path(1).asInt()))
          .isEqualTo(IntStream.range(25_000, 25_100).boxed().toList());

      // Each series has a value at one step. The second query's are partly joined on the gateway.
      String once = "m_f % 100 == time() - start()";
      for (String sparse : List.of(once, "(%s) * on (id, site) asset_info".formatted(once))) {
        assertThat(result(cluster, range, sparse.replace("m_f", "m_f{id=~'.*[05]'}")))
            .hasSize(10_001)
            .allSatisfy(
                series -> {
                  int step = series.at("/metric/id").asInt() % 100;
                  assertThat(series.path("values"))
                      .hasToString("[[%d,\"%d\"]]", 1_700_000_000 + step, step);
                });
      }

      String instant = "query?time=1700000000";
      String join = "m_f * on (id, site) group_left (tariff) asset_info";
      assertThat(
              result(cluster, instant, join)
                  .valueStream()
                  .map(series -> series.path("value").path(1).asInt())
                  .sorted())
          .isEqualTo(IntStream.range(0, meters).boxed().toList());
      assertThat(result(cluster, instant + "&limit=20000", join)).hasSize(20_000);

      assertThatThrownBy(() -> result(cluster, range, "m_f")).hasMessageContaining("MiB of memory");
      assertThatThrownBy(
              () -> result(cluster, range.replace("step=1", "step=0.1"), "quantile(0.5, m_f)"))
          .hasMessageContaining("64 MiB of temporary space");
    }
  }

  @Test
  void aJoinOfSeriesWithoutThePartitionLabelIsWorkedThroughInSlices(@TempDir Path dir)
      throws Exception {
    try (LocalCluster cluster =
        LocalCluster.start(
            dir,
            "--storage 1 --regions 4 --controllers 1 --query-memory 32MiB --partition-by site")) {
      String lines =
          IntStream.range(0, 1000)
              .mapToObj(
                  id ->
                      "disk,host=%d,kind=data used=%1$d %2$s\ndisk,host=%1$d size=1000 %2$s"
                          .formatted(id, "1700000000000000000"))
              .collect(joining("\n"));
      assertThat(cluster.write(lines).statusCode()).isEqualTo(204);

      String range = "query_range?start=1700000000&end=1701800000&step=600";
      assertThat(result(cluster, range, "disk_used / ignoring(kind) disk_size > 0.998"))
          .hasToString("[{\"metric\":{\"host\":\"999\"},\"values\":[[1700000000,\"0.999\"]]}]");
    }
  }

  private static JsonNode result(LocalCluster cluster, String path, String query) throws Exception {
    return cluster
        .client()
        .get("/api/v1/" + path + "&query=" + StoreClient.escape(query))
        .path("data")
        .path("result");
  }

  @Test
  void aRuleGetsTheMemoryOfAnswersThatNobodyReads(@TempDir Path dir) throws Exception {
    try (LocalCluster cluster =
            LocalCluster.start(
                dir, "--storage 1 --regions 8 --controllers 1 --query-memory 64MiB");
        Socket first = new Socket();
        Socket second = new Socket()) {
      String lines =
          IntStream.range(0, 50_000)
              .mapToObj(id -> "m,id=%d,site=%d f=1234.56789012 1".formatted(id, id / 110))
              .collect(joining("\n"));
      assertThat(cluster.write(lines).statusCode()).isEqualTo(204);
      String panel =
          "GET /api/v1/query_range?start=1&end=11000&step=1&lookback_delta=1d&query=%s HTTP/1.1\r\n\r\n"
              .formatted(StoreClient.escape("m_f{site=~'1|2'}"));
      for (Socket stalled : List.of(first, second)) {
        stalled.setReceiveBufferSize(4 << 10);
        stalled.connect(new InetSocketAddress(cluster.url().getHost(), cluster.url().getPort()));
        stalled.getOutputStream().write(panel.getBytes(UTF_8));
        assertThat(stalled.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 200");
      }

      assertThat(result(cluster, "query?time=1&timeout=20s", "m_f > 0")).hasSize(50_000);
    }
  }

  @Test
  void queriesThatCrowdEachOtherOutAreAllAnswered(@TempDir Path dir) throws Exception {
    try (LocalCluster cluster =
        LocalCluster.start(dir, "--storage 2 --regions 8 --controllers 1 --query-memory 16MiB")) {
      String lines =
          IntStream.range(0, SERIES)
              .mapToObj(id -> "m,id=%d f=%1$d.5 1700000000000000000".formatted(id))
              .collect(joining("\n"));
      assertThat(cluster.write(lines).statusCode()).isEqualTo(204);
      String path =
          "/api/v1/query_range?start=1700000000&end=1700001000&step=1&query="
              + StoreClient.escape("last_over_time(m_f[1h])");
      var alone = cluster.client().get(path);
      assertThat(alone.path("data").path("result").size()).isEqualTo(SERIES);

      Background.share(
          CLIENTS, CLIENTS, _ -> assertThat(cluster.client().get(path).equals(alone)).isTrue());
    }
  }
}
