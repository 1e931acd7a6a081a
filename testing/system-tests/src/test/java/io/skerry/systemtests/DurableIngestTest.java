package io.skerry.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.bench.Bench;
import io.skerry.bench.Report;
import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.Background;
import io.skerry.systemtests.harness.Load;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.NodeProcess;
import io.skerry.systemtests.harness.Scale;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The main job: ingest while regions move and nodes die, and then while everything dies. */
class DurableIngestTest {
  /** The balancer is off so that every move is the test's own, and none has a reason to fail. */
  private static final String CLUSTER =
      Scale.pick(
              "--log 3 --storage 3 --regions 12 --topics 3 --write-buffer 16MiB --topic-budget"
                  + " 256KiB",
              "--log 3 --storage 6 --regions 600 --topics 3 --write-buffer 64MiB --topic-budget"
                  + " 256MiB")
          + " --balance off";

  private static final String LOAD =
      Scale.pick("--series 20k --rate 30k --batch 200", "--series 1M --rate 500k")
          + " --shuffled --moves-per-second 2";

  /** The run has two halves: one with moves alone, and one with kills as well. */
  private static final Duration HALF = Scale.pick(Duration.ofSeconds(6), Duration.ofSeconds(150));

  private static final int LEAST_MOVES = Scale.pick(6, 300);

  @Test
  void everyAcknowledgedPointSurvives(@TempDir Path dir) throws Exception {
    try (LocalCluster cluster = LocalCluster.start(dir, CLUSTER)) {
      Bench bench = cluster.bench(LOAD + " --no-flush --duration " + HALF.toSeconds() + "s");
      Report calm = print("moves alone", bench.write());
      assertThat(calm.clientErrors()).as("errors during moves").isZero();
      assertThat(calm.moves().failed()).as("failed moves").isZero();
      cluster.client().open("POST", "/admin/flush").close();

      Future<Report> writing = Background.call(bench::write);
      Thread.sleep(HALF.dividedBy(3));
      NodeProcess storage = cluster.nodes("storage").getFirst();
      storage.kill();
      Thread.sleep(HALF.dividedBy(3));
      NodeProcess log = cluster.topicLeader(0);
      log.kill();
      Report faulty = print("with " + storage + " and " + log + " killed", writing.get());
      assertThat(calm.moves().completed() + faulty.moves().completed())
          .isGreaterThanOrEqualTo(LEAST_MOVES);
      assertFlushedAndTrimmed(cluster);
      Load.requireIntact(bench);

      killEverythingMidWrite(cluster, bench);
      Load.requireIntact(bench);
    }
  }

  private static void killEverythingMidWrite(LocalCluster cluster, Bench bench) throws Exception {
    var earlier = bench.tally();
    Load writing = Load.start(bench);
    Await.until("writes flow", () -> !bench.tally().equals(earlier) && bench.tally().points() > 0);
    cluster.killAll();
    cluster.reopen();
    print("with every process killed", writing.finish());
  }

  private static void assertFlushedAndTrimmed(LocalCluster cluster) throws IOException {
    NodeProcess log =
        cluster.nodes("log").stream().filter(NodeProcess::isAlive).findAny().orElseThrow();
    double written = log.metric("skerry_log_written_bytes_total");
    double retained = log.metric("skerry_log_retained_bytes");
    double flushes =
        cluster.nodes("storage").getLast().metric("skerry_storage_flush_seconds_count");
    System.out.printf(
        "a log node retains %,.0f of %,.0f bytes; a storage node flushed %,.0f times%n",
        retained, written, flushes);
    assertThat(retained).isLessThan(written / 2);
    assertThat(flushes).isPositive();
  }

  private static Report print(String title, Report report) {
    System.out.println("== " + title + "\n" + report.text());
    return report;
  }
}
