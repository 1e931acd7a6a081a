package io.skerry.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.Background;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.NodeProcess;
import java.io.IOException;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A restart of each role in turn shows a writer behind a load balancer no error. */
class RollingRestartTest {
  private static final int REGIONS = 4;

  private final AtomicBoolean going = new AtomicBoolean(true);
  private final AtomicLong rounds = new AtomicLong();

  @Test
  void noWriteFails(@TempDir Path dir) throws Exception {
    String shape = "--small --storage 2 --gateways 2 --stop-delay 3s --partition-by shard";
    try (var cluster = LocalCluster.start(dir, shape + " --regions " + REGIONS)) {
      var writer = new RegionWriter(cluster, REGIONS);
      Future<Boolean> balancer = Background.call(() -> balance(cluster, writer));
      for (NodeProcess node :
          List.of(
              cluster.topicLeader(0),
              cluster.regionLeader(0),
              cluster.activeController(),
              cluster.nodes("gateway").getFirst())) {
        node.terminate();
        node.start();
        node.awaitReady();
        long before = rounds.get();
        Await.until("writes go on", () -> rounds.get() > before + 1 || balancer.isDone());
      }
      going.set(false);
      balancer.get();
      writer.checkAll();
      assertNeedsNoTemporaryFolder(cluster.nodes("gateway").getFirst());
    }
  }

  /**
   * It never retries. It sends to a process from its first connection until after {@code /ready}
   * has said that it stops.
   */
  private boolean balance(LocalCluster cluster, RegionWriter writer) throws Exception {
    Set<Long> stopping = new HashSet<>();
    Set<Long> serving = new HashSet<>();
    while (going.get()) {
      for (NodeProcess gateway : cluster.nodes("gateway")) {
        long pid = gateway.pid();
        if (stopping.contains(pid)) {
          continue;
        }
        String said;
        try {
          said = readiness(gateway);
        } catch (ConnectException refused) {
          assertThat(serving).as("a gateway closed its port with no warning").doesNotContain(pid);
          continue;
        }
        if (serving.add(pid)) {
          assertThat(said).as("the first answer after a start").isEqualTo("ready\n");
        }
        HttpResponse<String> answer = cluster.write(gateway.url(), writer.next(0, REGIONS, 1));
        assertThat(answer.statusCode()).as(answer.body()).isEqualTo(204);
        if (said.equals("stopping\n")) {
          stopping.add(pid);
        }
      }
      rounds.incrementAndGet();
    }
    return true;
  }

  private static String readiness(NodeProcess gateway) throws IOException {
    var check = (HttpURLConnection) gateway.url().resolve("/ready").toURL().openConnection();
    check.setRequestProperty("Connection", "close");
    try (var body =
        check.getResponseCode() == 200 ? check.getInputStream() : check.getErrorStream()) {
      return new String(body.readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  /** Hardened hosts mount that folder noexec. */
  private static void assertNeedsNoTemporaryFolder(NodeProcess node) throws IOException {
    assertThat(Files.readAllLines(Path.of("/proc", Long.toString(node.pid()), "maps")))
        .filteredOn(line -> line.contains("libnetty_transport_native_epoll"))
        .isNotEmpty()
        .allMatch(line -> line.contains("/lib/libnetty"));
  }
}
