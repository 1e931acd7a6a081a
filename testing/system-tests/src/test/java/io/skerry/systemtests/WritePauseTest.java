package io.skerry.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.bench.Bench;
import io.skerry.bench.Report;
import io.skerry.systemtests.harness.Load;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.NodeProcess;
import io.skerry.systemtests.harness.Scale;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.LongAccumulator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Measures how long clients wait when regions move and when a storage node is frozen or killed with
 * full buffers. Every request is shuffled, so it touches the regions concerned; one region is hot.
 */
class WritePauseTest {
  private static final String CLUSTER =
      Scale.pick(
              "--small --storage 4 --regions 12 --write-buffer 16MiB",
              "--storage 6 --regions 480 --write-buffer 1GiB")
          + " --balance off";
  private static final String LOAD =
      Scale.pick("--series 20k --rate 30k --batch 200", "--series 30M --rate 5M --connections 2000")
          + " --shuffled --hot-percent 5 --no-flush --moves-per-second 20 --duration 1h";
  private static final int MOVES = Scale.pick(40, 1000);
  private static final Duration WARM_UP = Duration.ofSeconds(Scale.pick(1, 20));
  private static final Duration AFTER_FAULT = Duration.ofSeconds(Scale.pick(3, 8));

  @Test
  void noClientSeesAnError(@TempDir Path dir) throws Exception {
    try (LocalCluster cluster = LocalCluster.start(dir, CLUSTER)) {
      Bench bench = cluster.bench(LOAD);
      Load.writeFor(bench, WARM_UP);
      Report moving = Load.writeFor(bench, Duration.ofSeconds(MOVES / 20 + 1));
      System.out.println(moving.text());
      assertThat(moving.clientErrors()).isZero();
      assertThat(moving.moves().failed()).isZero();

      List<NodeProcess> nodes = cluster.nodes("storage");
      Load writing = Load.start(bench);
      Thread.sleep(1_000);
      measure("frozen", bench, nodes.get(0), nodes.get(0)::freeze);
      measure("killed", bench, nodes.get(1), nodes.get(1)::kill);
      assertThat(writing.finish().clientErrors()).isZero();

      nodes.get(0).thaw();
      Load.requireIntact(bench);
    }
  }

  private interface Fault {
    void strike() throws IOException, InterruptedException;
  }

  private static void measure(String what, Bench bench, NodeProcess node, Fault fault)
      throws IOException, InterruptedException {
    double buffered = node.metric("skerry_storage_memory_bytes");
    LongAccumulator worstMicros = bench.tally().watchWorstWait();
    fault.strike();
    Thread.sleep(AFTER_FAULT);
    System.out.printf(
        "%s with %.0f MB buffered: the longest wait was %d ms%n",
        what, buffered / 1e6, worstMicros.get() / 1000);
  }
}
