package io.skerry.systemtests;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.bench.store.StoreClient;
import io.skerry.systemtests.harness.Background;
import io.skerry.systemtests.harness.LocalCluster;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Queries of which each fits a gateway's memory, and no two do. */
class QueryMemoryTest {
  private static final int SERIES = 420;
  private static final int CLIENTS = 8;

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
