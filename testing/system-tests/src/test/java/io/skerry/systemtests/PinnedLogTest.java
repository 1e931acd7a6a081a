package io.skerry.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.Background;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.NodeProcess;
import io.skerry.systemtests.harness.Scale;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The pinned log: many regions share a topic, and some of them do not flush. */
class PinnedLogTest {
  private static final int REGIONS = Scale.pick(40, 200);
  private static final String CLUSTER =
      "--storage 2 --controllers 1 --topics 1 --balance off --partition-by shard --regions "
          + REGIONS;
  private static final int IDLE = 0;
  private static final int STUCK = 1;
  private static final int WRITERS = Scale.pick(1, 4);
  private static final long MIB = 1 << 20;

  @TempDir Path dir;

  @Test
  void aRegionThatCannotFlushPinsOnlyItsOwnEntries() throws Exception {
    long budget = Scale.pick(4, 256) * MIB;
    try (LocalCluster cluster =
        LocalCluster.start(dir, CLUSTER + " --topic-budget " + budget / MIB + "MiB")) {
      // A file where the region's folder should be makes each of its uploads fail.
      Path regions = Files.createDirectories(cluster.dataDir().resolve("store/regions"));
      Path obstacle = Files.createFile(regions.resolve(Integer.toString(STUCK)));
      RegionWriter writer = new RegionWriter(cluster, REGIONS);
      writer.write(writer.next(IDLE, IDLE + 1, 3));

      AtomicLong peak = new AtomicLong();
      int requests = (int) (20 * budget / RegionWriter.ROW_BYTES / (5L * (REGIONS - 2))) + 1;
      Background.share(
          WRITERS,
          requests,
          _ -> {
            writer.write(writer.next(STUCK, STUCK + 1, 1) + writer.next(STUCK + 1, REGIONS, 5));
            peak.accumulateAndGet(largestLogDirectory(cluster), Math::max);
          });
      Await.until(
          "the stuck region alone is named",
          () -> topic(cluster).path("pinned_by").toString().equals("[" + STUCK + "]"));
      long retained = topic(cluster).path("retained_bytes").asLong();
      System.out.printf(
          "budget %,d, written %,d, stuck region %,d, retained %,d, on disk at the peak %,d"
              + " bytes%n",
          budget,
          (long) total(cluster, "skerry_log_written_bytes") / 3,
          writer.bytesOf(STUCK),
          retained,
          peak.get());
      assertThat(total(cluster, "skerry_log_written_bytes") / 3).isGreaterThan(20.0 * budget);
      assertThat(Math.max(retained, largestLogDirectory(cluster)))
          .isLessThan(2 * budget + writer.bytesOf(STUCK));

      moveAway(cluster, IDLE);
      moveAway(cluster, STUCK);
      writer.checkAll();
      Files.delete(obstacle);
      Files.createDirectory(obstacle);
      Await.until("nothing pins the topic", () -> topic(cluster).path("pinned_by").isEmpty());
    }
  }

  /** Nothing is flushed here, so the moved regions' entries lie spread through the whole log. */
  @Test
  void catchingUpCostsTheRegionsOwnBytes() throws Exception {
    int probes = 5;
    int rounds = Scale.pick(50, 1000);
    int firstProbe = 0;
    try (LocalCluster cluster =
        LocalCluster.start(
            dir, CLUSTER + " --topic-budget 64GiB --write-buffer " + Scale.pick("1GiB", "16GiB"))) {
      RegionWriter writer = new RegionWriter(cluster, REGIONS);
      int firstFiller = 2 * probes;
      for (long filler :
          Scale.pick(List.of(2_000_000L, 40_000_000L), List.of(100_000_000L, 10_000_000_000L))) {
        int from = firstProbe;
        int rows = (int) (filler / rounds / RegionWriter.ROW_BYTES);
        int fillers = Math.min(rows, REGIONS - firstFiller);
        Background.share(
            WRITERS,
            rounds,
            _ -> {
              writer.write(
                  writer.next(from, from + probes, 1)
                      + writer.next(
                          firstFiller, firstFiller + fillers, Math.ceilDiv(rows, fillers)));
            });
        cluster.awaitHealthy();
        Await.until(
            "the log holds the filler",
            () -> topic(cluster).path("retained_bytes").asLong() >= filler);
        for (; firstProbe < from + probes; firstProbe++) {
          catchUp(cluster, firstProbe, writer.bytesOf(firstProbe));
        }
      }
      writer.checkAll();
    }
  }

  private static void catchUp(LocalCluster cluster, int region, long ownBytes) throws IOException {
    double sent = -total(cluster, "skerry_log_replayed_bytes");
    double read = -total(cluster, "skerry_log_disk_read_bytes");
    double millis = moveAway(cluster, region);
    sent += total(cluster, "skerry_log_replayed_bytes");
    read += total(cluster, "skerry_log_disk_read_bytes");
    System.out.printf(
        "%,d own bytes in a log of %,d: moved in %.1f ms, %,.0f bytes sent, %,.0f read from"
            + " files%n",
        ownBytes, topic(cluster).path("retained_bytes").asLong(), millis, sent, read);
    assertThat(sent).isBetween((double) ownBytes, 2.0 * ownBytes);
    assertThat(read).isLessThan(2.0 * ownBytes);
  }

  /** Returns how long the whole move took, in milliseconds. */
  private static double moveAway(LocalCluster cluster, int region) throws IOException {
    List<NodeProcess> nodes = cluster.nodes("storage");
    NodeProcess target = nodes.get(cluster.regionsLedBy(nodes.get(0)).contains(region) ? 1 : 0);
    long startNanos = System.nanoTime();
    cluster.move(region, target);
    return (System.nanoTime() - startNanos) / 1e6;
  }

  private static JsonNode topic(LocalCluster cluster) throws IOException {
    return cluster.client().get("/admin/topics").path(0);
  }

  private static double total(LocalCluster cluster, String metric) throws IOException {
    double sum = 0;
    for (NodeProcess node : cluster.nodes("log")) {
      sum += node.metric(metric);
    }
    return sum;
  }

  private static long largestLogDirectory(LocalCluster cluster) throws IOException {
    long largest = 0;
    for (NodeProcess node : cluster.nodes("log")) {
      try (Stream<File> files =
          Stream.of(node.dir().toFile().listFiles(File::isDirectory))
              .flatMap(folder -> Stream.of(folder.listFiles()))) {
        largest = Math.max(largest, files.mapToLong(File::length).sum());
      }
    }
    return largest;
  }
}
