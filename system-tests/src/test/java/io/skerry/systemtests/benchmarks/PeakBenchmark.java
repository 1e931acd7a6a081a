package io.skerry.systemtests.benchmarks;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.bench.Bench;
import io.skerry.bench.Report;
import io.skerry.bench.check.Verdict;
import io.skerry.systemtests.harness.Background;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.NodeProcess;
import io.skerry.systemtests.harness.Programs;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAccumulator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The whole peak of the example grid on one machine: waits, the pauses of 1,000 moves, memory for
 * each series, and the cost of killing nodes. It needs about 32 cores, 24 GiB and three minutes.
 */
class PeakBenchmark {
  private static final long SERIES = Long.getLong("skerry.series", 30_000_000);
  private static final int SECONDS = Integer.getInteger("skerry.seconds", 100);
  private static final Duration BETWEEN_KILLS = Duration.ofSeconds(10);
  private static final String CLUSTER =
      System.getProperty("skerry.up", "--storage 8 --regions 192 --write-buffer 1GiB");

  @Test
  void measure(@TempDir Path dir) throws Exception {
    try (LocalCluster cluster = LocalCluster.start(dir, CLUSTER)) {
      long emptyBytes = liveHeapBytes(cluster);
      Bench bench =
          cluster.bench(
              "--series %d --rate %d --shuffled --hot-percent 3 --moves-per-second 10.2 --no-flush"
                      .formatted(SERIES, SERIES / 6)
                  + " --check-threads 16 --duration 1h");
      writeFor(bench, Duration.ofSeconds(20));
      Report calm = writeFor(bench, Duration.ofSeconds(SECONDS));
      System.out.println(calm.text());

      cluster.client().open("POST", "/admin/flush").close();
      double bytesPerSeries = (double) (liveHeapBytes(cluster) - emptyBytes) / SERIES;
      System.out.printf("heap       %.1f bytes a series, with buffers flushed%n", bytesPerSeries);

      Future<Report> writing = Background.call(bench::write);
      Thread.sleep(BETWEEN_KILLS.multipliedBy(2));
      kill(bench, cluster.nodes("storage").getFirst());
      kill(bench, cluster.topicLeader(0));
      bench.stop();
      System.out.println("statuses   " + writing.get().statuses());

      Verdict verdict = bench.check();
      System.out.println(verdict.text());
      assertThat(verdict.passed()).as(verdict.text()).isTrue();
    }
  }

  private static Report writeFor(Bench bench, Duration time) throws Exception {
    Future<Report> writing = Background.call(bench::write);
    Thread.sleep(time);
    bench.stop();
    return writing.get();
  }

  private static void kill(Bench bench, NodeProcess node) throws InterruptedException {
    LongAccumulator worstWait = bench.tally().watchWorstWait();
    node.kill();
    Thread.sleep(BETWEEN_KILLS);
    System.out.printf("killed     %s: the longest wait was %d ms%n", node, worstWait.get() / 1000);
  }

  /** Sums the live objects of all processes. Taking the histogram forces a full collection. */
  private static long liveHeapBytes(LocalCluster cluster) throws Exception {
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    long total = 0;
    for (NodeProcess node : cluster.nodes()) {
      List<String> lines =
          Programs.run(jcmd, Long.toString(node.pid()), "GC.class_histogram").lines().toList();
      total += Long.parseLong(lines.getLast().substring(lines.getLast().lastIndexOf(' ') + 1));
    }
    return total;
  }
}
