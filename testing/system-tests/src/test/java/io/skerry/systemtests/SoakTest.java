package io.skerry.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.bench.Bench;
import io.skerry.bench.Report;
import io.skerry.systemtests.harness.Load;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.NodeProcess;
import io.skerry.systemtests.harness.Programs;
import io.skerry.systemtests.harness.Scale;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Steady load with moves, late data, corrections and series churn, under which nothing piles up.
 */
class SoakTest {
  private static final String CLUSTER =
      Scale.pick(
          "--small --regions 6 --write-buffer 1MiB --topic-budget 4MiB --deletion-delay 2s",
          "--regions 60 --write-buffer 128MiB --topic-budget 512MiB --deletion-delay 1m --cache"
              + " 128MiB");
  private static final String LOAD =
      Scale.pick(
          "--series 2k --rate 100k --batch 100 --duration 1s",
          "--series 300k --rate 500k --duration 3m");
  private static final int ROUNDS = Scale.pick(18, 15);

  private record Sample(
      double p99Millis,
      double residentBytes,
      double bufferBytes,
      double files,
      double logBytes,
      double fileBytes) {}

  @Test
  void memoryFilesAndLogLevelOff(@TempDir Path dir) throws Exception {
    try (LocalCluster cluster = LocalCluster.start(dir, CLUSTER)) {
      Bench bench = cluster.bench(LOAD + " --shuffled --moves-per-second 1 --no-flush");
      List<Sample> samples = new ArrayList<>();
      List<Map<String, Double>> liveHeaps = new ArrayList<>();
      long points = 0;
      for (int round = 1; round <= ROUNDS; round++) {
        Report report = bench.write();
        points += report.points();
        samples.add(sample(cluster, report));
        System.out.printf(
            "round %2d: %s %s%n", round, report.statuses(), describe(samples.getLast()));
        assertThat(report.clientErrors()).isZero();
        // A forced collection hides how the heap fills by itself, so there are only three.
        if (round % (ROUNDS / 3) == 0) {
          liveHeaps.add(liveHeapBesideBuffers(cluster));
        }
      }
      cluster.client().open("POST", "/admin/flush").close();
      double flushed = sum(cluster, "skerry_storage_flushed_bytes_total");
      double compacted = sum(cluster, "skerry_storage_compacted_bytes_total");
      System.out.printf(
          "%,d points; %,.0f bytes flushed and %,.0f written by compactions: amplification %.2f%n",
          points, flushed, compacted, 1 + compacted / flushed);
      Load.requireIntact(bench);

      assertThat(compacted).isPositive();
      assertLevel("resident size", samples, Sample::residentBytes, 1.25);
      // The data grows throughout, so files rise in a sawtooth with the logarithm of its size.
      assertLevel("files", samples, Sample::files, 2);
      assertLevel("log size", samples, Sample::logBytes, 2);
      liveHeaps
          .getLast()
          .forEach(
              (role, bytes) ->
                  assertThat(bytes)
                      .as("live heap of role " + role)
                      .isLessThan(1.25 * liveHeaps.get(1).get(role)));
      if (Scale.full()) {
        // The first round has the compilers' work in it, which would excuse any later wait.
        assertLevel("p99 wait", samples.subList(1, ROUNDS), Sample::p99Millis, 2);
      }
    }
  }

  /** The most in the last third is within a factor of the most before it. */
  private static void assertLevel(
      String what, List<Sample> samples, ToDoubleFunction<Sample> figure, double factor) {
    int split = samples.size() * 2 / 3;
    double before = samples.stream().limit(split).mapToDouble(figure).max().orElseThrow();
    double after = samples.stream().skip(split).mapToDouble(figure).max().orElseThrow();
    assertThat(after).as(what).isLessThanOrEqualTo(before * factor);
  }

  private static Sample sample(LocalCluster cluster, Report report) throws IOException {
    var topics = cluster.client().get("/admin/topics");
    return new Sample(
        report.waits().p99(),
        report.peakResidentBytes().values().stream().mapToDouble(Long::doubleValue).sum(),
        sum(cluster, "skerry_storage_memory_bytes"),
        sum(cluster, "skerry_storage_files "),
        topics.valueStream().mapToDouble(topic -> topic.path("retained_bytes").asDouble()).sum(),
        sum(cluster, "skerry_storage_file_bytes "));
  }

  /** By role. The resident size also rises as a fresh heap is first used; this shows leaks. */
  private static Map<String, Double> liveHeapBesideBuffers(LocalCluster cluster)
      throws IOException, InterruptedException {
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    Map<String, Double> byRole = new TreeMap<>();
    for (NodeProcess node : cluster.nodes()) {
      String histogram =
          Programs.run(jcmd, Long.toString(node.pid()), "GC.class_histogram").strip();
      double bytes =
          Double.parseDouble(histogram.substring(histogram.lastIndexOf(' ')))
              - node.metric("skerry_storage_memory_bytes");
      byRole.merge(node.role(), bytes, Double::sum);
    }
    byRole.forEach(
        (role, bytes) -> System.out.printf("  live heap of %s: %.0f MB%n", role, bytes / 1e6));
    return byRole;
  }

  private static String describe(Sample sample) {
    return "p99 %.1f ms, resident %.0f MB, buffers %.0f MB, log %.0f MB, %.0f files of %.0f MB"
        .formatted(
            sample.p99Millis,
            sample.residentBytes / 1e6,
            sample.bufferBytes / 1e6,
            sample.logBytes / 1e6,
            sample.files,
            sample.fileBytes / 1e6);
  }

  private static double sum(LocalCluster cluster, String metric) throws IOException {
    double sum = 0;
    for (NodeProcess node : cluster.nodes("storage")) {
      sum += node.metric(metric);
    }
    return sum;
  }
}
