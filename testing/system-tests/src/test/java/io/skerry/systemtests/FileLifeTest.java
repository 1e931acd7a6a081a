package io.skerry.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.bench.check.ExportReader;
import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Files on a real cluster, from flush through compaction to expiry or damage. */
class FileLifeTest {
  private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();

  @TempDir private Path dir;

  private final Map<String, Double> expected = new TreeMap<>();

  @Test
  void filesExpireMergeAndNeverAnswerShort() throws Exception {
    String options =
        "--small --storage 1 --controllers 1 --regions 1 --retention 1h --deletion-delay 1s";
    try (LocalCluster cluster = LocalCluster.start(dir, options)) {
      cluster.client().post("/admin/retention?grace=1s&confirm=true");
      long start = System.currentTimeMillis();
      write(cluster, "voltage", start - HOUR_MILLIS + 2000, 1);
      cluster.client().post("/admin/flush");
      Await.until("the expired file is deleted", () -> dataFiles(cluster).isEmpty());
      expected.clear();
      assertThat(read(cluster)).isEmpty();

      for (int flush = 0; flush < 8; flush++) {
        write(cluster, "voltage", start + flush, 230.5);
        write(cluster, "current", start + flush, 1.25);
        write(cluster, "voltage", start + flush - 1, flush);
        write(cluster, "current", start - HOUR_MILLIS / 2 - flush, -flush);
        cluster.client().post("/admin/flush");
      }
      Await.until("the files are merged", () -> dataFiles(cluster).size() == 1);
      cluster.killAll();
      cluster.reopen();
      assertThat(read(cluster)).isEqualTo(expected);

      cluster.killAll();
      Path file = dataFiles(cluster).getFirst();
      byte[] content = Files.readAllBytes(file);
      content[10] ^= 1;
      Files.write(file, content);
      try (Stream<Path> local = Files.list(cluster.dataDir().resolve("s1/data"))) {
        // The node's cached copy is whole, and would answer.
        for (Path cached :
            local.filter(path -> path.getFileName().toString().startsWith("cache-")).toList()) {
          Files.delete(cached);
        }
      }
      cluster.reopen();
      assertThatThrownBy(() -> read(cluster))
          .hasMessageContaining(file.getFileName() + " is damaged");
    }
  }

  private void write(LocalCluster cluster, String field, long millis, double value)
      throws Exception {
    String line = "meter,site=a " + field + "=" + value + " " + millis + "000000";
    assertThat(cluster.write(line).statusCode()).isEqualTo(204);
    expected.put("meter_" + field + "@" + millis, value);
  }

  private static Map<String, Double> read(LocalCluster cluster) throws IOException {
    Map<String, Double> points = new TreeMap<>();
    try (ExportReader export = cluster.export("{site=\"a\"}")) {
      while (export.next()) {
        for (int index = 0; index < export.size(); index++) {
          points.put(
              export.labels().get("__name__") + "@" + export.timestamp(index), export.value(index));
        }
      }
    }
    return points;
  }

  private static List<Path> dataFiles(LocalCluster cluster) {
    Path region = cluster.dataDir().resolve("store/regions/0");
    return Arrays.stream(region.toFile().list())
        .filter(name -> name.endsWith(".data"))
        .map(region::resolve)
        .toList();
  }
}
