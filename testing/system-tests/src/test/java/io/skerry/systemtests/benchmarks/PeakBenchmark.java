package io.skerry.systemtests.benchmarks;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.bench.Bench;
import io.skerry.bench.Report;
import io.skerry.bench.check.Verdict;
import io.skerry.bench.load.Mover;
import io.skerry.bench.load.Pacer;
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
 * each series, and the cost of killing nodes. It needs about 32 cores, 32 GiB and six minutes.
 */
class PeakBenchmark {
  private static final long SERIES = Long.getLong("skerry.series", 30_000_000);
  private static final int PEAK_SECONDS = Integer.getInteger("skerry.seconds", 60);
  private static final Duration BETWEEN_KILLS = Duration.ofSeconds(10);
  private static final String CLUSTER =
      System.getProperty("skerry.up", "--storage 8 --regions 192 --write-buffer 1GiB");

  @Test
  void measure(@TempDir Path dir) throws Exception {
    try (LocalCluster cluster = LocalCluster.start(dir, CLUSTER)) {
      long emptyBytes = liveHeapBytes(cluster);
      Bench bench =
          cluster.bench(
              "--series %d --rate %d --shuffled --hot-percent 3 --no-flush"
                      .formatted(SERIES, SERIES / 6)
                  + " --check-threads 16 --duration 1h");
      writeWhileMoving("warm-up", cluster, bench, 10, 200);
      writeWhileMoving("peak", cluster, bench, 1, PEAK_SECONDS);
      writeWhileMoving("moving", cluster, bench, 10, 1000);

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

  private static void writeWhileMoving(
      String phase, LocalCluster cluster, Bench bench, int movesPerSecond, int moves)
      throws Exception {
    Future<Report> writing = Background.call(bench::write);
    Thread.sleep(Duration.ofSeconds(1));
    Mover mover = new Mover(cluster.client(), bench.tally(), moves, false);
    try (var _ = new Pacer(movesPerSecond, _ -> mover.moveOne())) {
      Thread.sleep(Duration.ofSeconds(moves / movesPerSecond));
    }
    bench.stop();
    Report report = writing.get();
    Mover.Result moved = mover.result();
    System.out.printf(
        "%-10s %,.0f points per CPU-second, %s, %d moves, %d failed %s%n"
            + "  wait       %s%n  pause      %s%n  worst wait %s%n",
        phase,
        report.pointsPerCpuSecond(),
        report.statuses(),
        moved.completed(),
        moved.failed(),
        moved.firstFailure(),
        report.waits().text(),
        moved.pause().text(),
        moved.worstWait().text());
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
