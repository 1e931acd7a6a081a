package io.skerry.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.bench.Bench;
import io.skerry.bench.Report;
import io.skerry.bench.check.Verdict;
import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.Background;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.NodeProcess;
import io.skerry.systemtests.harness.Scale;
import java.nio.file.Path;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each node in turn gets SIGTERM and starts again, and the next goes once it is ready. */
class RollingRestartTest {
  @Test
  void writersNeverNotice(@TempDir Path dir) throws Exception {
    String shape = Scale.pick("--small --storage 2 --regions 12", "--storage 6 --regions 600");
    try (LocalCluster cluster = LocalCluster.start(dir, shape + " --topics 3 --gateways 2")) {
      String load = Scale.pick("--series 20k --rate 20k --batch 100", "--series 1M --rate 500k");
      Bench bench = cluster.bench(load + " --shuffled --duration 10m --no-retry");
      Future<Report> writing = Background.call(bench::write);
      Await.until("writes flow", () -> bench.tally().points() > 0);
      for (NodeProcess node : cluster.nodes()) {
        node.terminate();
        node.start();
        node.awaitReady();
      }
      bench.stop();
      Report report = writing.get();
      System.out.println(report.text());

      assertThat(report.clientErrors()).as(report.text()).isZero();
      Verdict verdict = bench.check();
      assertThat(verdict.passed()).as(verdict.text()).isTrue();
    }
  }
}
