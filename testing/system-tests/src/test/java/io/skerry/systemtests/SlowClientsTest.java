package io.skerry.systemtests;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.bench.Bench;
import io.skerry.bench.Report;
import io.skerry.bench.check.ExportReader;
import io.skerry.systemtests.harness.Load;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.Scale;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Thousands of senders on bad links, whose unfinished bodies add up to more than the gateway's
 * heap, cost prompt senders nothing and keep it within the resident size that docs/writing.md
 * gives.
 */
class SlowClientsTest {
  private static final long MIB = 1 << 20;
  private static final long BUFFER_MIB = Scale.pick(16, 256);
  private static final long HEAP_MIB = 2 * BUFFER_MIB + Scale.pick(256, 1024);
  private static final long OUTSIDE_HEAP_MIB = 768;
  private static final int CLIENTS = Scale.pick(2000, 10_000);
  private static final int ROUNDS = Scale.pick(20, 100);
  private static final Duration ROUND = Duration.ofMillis(400);
  private static final byte[] PIECE =
      "slow f=1 1\n".repeat(Scale.pick(1500, 600)).getBytes(US_ASCII);
  private static final byte[] HEAD =
      "POST /write HTTP/1.1\r\nHost: test\r\nContent-Length: 30000000\r\n\r\n".getBytes(US_ASCII);

  @Test
  void promptSendersDoNotNotice(@TempDir Path dir) throws Exception {
    String options =
        Scale.pick("--small ", "") + "--storage 2 --gateway-buffer " + BUFFER_MIB + "MiB";
    List<SocketChannel> slow = new ArrayList<>();
    try (LocalCluster cluster = LocalCluster.start(dir, options)) {
      Bench bench =
          cluster.bench(
              Scale.pick("--series 10k --rate 20k --batch 100", "--series 1M --rate 1M")
                  + " --no-retry --duration 1h");
      warmUp(bench);
      Load writing = Load.start(bench);
      var address = new InetSocketAddress(cluster.url().getHost(), cluster.url().getPort());
      for (int client = 0; client < CLIENTS; client++) {
        slow.add(SocketChannel.open(address));
        slow.getLast().setOption(StandardSocketOptions.SO_SNDBUF, 32 << 10);
        slow.getLast().configureBlocking(false);
        // One in four never gets to the end of its headers.
        slow.getLast().write(ByteBuffer.wrap(HEAD, 0, client % 4 == 0 ? 20 : HEAD.length));
      }
      for (int round = 0; round < ROUNDS; round++) {
        trickle(slow);
      }
      Report report = writing.finish();
      System.out.println(report.text());
      assertThat(report.statuses().keySet()).containsExactly("204");
      assertThat(report.peakResidentBytes().get("gateway"))
          .isLessThan((HEAP_MIB + OUTSIDE_HEAP_MIB) * MIB);
      List<String> answers =
          slow.stream().map(SlowClientsTest::status).filter(status -> !status.isEmpty()).toList();
      assertThat(answers).isNotEmpty().containsOnly("HTTP/1.1 503");
      assertThat(cluster.node("g1").metric("skerry_gateway_writes_total{result=\"refused\"}"))
          .isGreaterThanOrEqualTo(answers.size());
      Load.requireIntact(bench);
      try (ExportReader stored = cluster.export("slow_f")) {
        assertThat(stored.next()).isFalse();
      }
    } finally {
      for (SocketChannel channel : slow) {
        channel.close();
      }
    }
  }

  /** Keeps a fresh cluster's compilation out of the waits that are reported. */
  private static void warmUp(Bench bench) throws Exception {
    Duration time = Duration.ofSeconds(Scale.pick(1, 20));
    assertThat(Load.writeFor(bench, time).statuses()).containsOnlyKeys("204");
  }

  private static void trickle(List<SocketChannel> slow) throws InterruptedException {
    for (int client = 0; client < slow.size(); client++) {
      if (client % (CLIENTS / 20) == 0) {
        Thread.sleep(ROUND.dividedBy(20));
      }
      try {
        slow.get(client).write(ByteBuffer.wrap(PIECE, 0, client % 4 == 0 ? 0 : PIECE.length));
      } catch (IOException turnedOut) {
        // The gateway closes a connection whose body has taken too long.
      }
    }
  }

  /** The start of the answer, if one has come. */
  private static String status(SocketChannel channel) {
    ByteBuffer start = ByteBuffer.allocate("HTTP/1.1 503".length());
    try {
      channel.read(start);
    } catch (IOException reset) {
      return "";
    }
    return new String(start.array(), 0, start.position(), US_ASCII);
  }
}
