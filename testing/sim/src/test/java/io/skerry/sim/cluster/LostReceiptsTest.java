package io.skerry.sim.cluster;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.cluster.Role;
import io.skerry.gateway.GatewayNode;
import io.skerry.gateway.WriteResult;
import io.skerry.log.store.LogSettings;
import io.skerry.logclient.Receipts;
import io.skerry.rows.BatchBuilder;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimWorld;
import io.skerry.write.WriteMessage;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A storage node answers in the log's place, which costs it more, only if it must. */
final class LostReceiptsTest {
  private final SimCluster cluster =
      new SimCluster(1, new Shape(3, 1, 1, 1, 1, 1, 0, 64 << 20, 0), LogSettings.defaults());
  private final SimWorld world = cluster.world();
  private int receiptsToLose;
  private int answersOfNode;
  private long longestWaitNanos;
  private long writes;

  @Test
  void oneLostReceiptLeavesTheLaterOnesToTheLog() {
    start();
    receiptsToLose = 1;
    world.runFor(ofSeconds(3));

    assertThat(receiptsToLose).isZero();
    assertThat(answersOfNode).isLessThan(5);
    assertThat(Duration.ofNanos(longestWaitNanos)).isLessThan(ofSeconds(1));
  }

  @Test
  void withoutAnyReceiptsTheNodeAnswersNearlyAllPartsAtOnce() {
    start();
    receiptsToLose = Integer.MAX_VALUE;
    world.runFor(ofSeconds(20));

    assertThat(answersOfNode).isGreaterThan(20 * 50 / 2);
    assertThat(Duration.ofNanos(longestWaitNanos)).isLessThan(ofSeconds(2));
  }

  private void start() {
    world.hosts().forEach(cluster::start);
    cluster.awaitReady(ofSeconds(20));
    world
        .network()
        .addFilter(
            (_, _, message) -> {
              if (message instanceof WriteMessage.Reply reply && reply.done().length() > 0) {
                answersOfNode++;
              } else if (message instanceof Receipts && receiptsToLose > 0) {
                receiptsToLose--;
                return false;
              }
              return true;
            });
    keepWriting();
    world.runFor(ofSeconds(6));
    answersOfNode = 0;
    longestWaitNanos = 0;
  }

  private void keepWriting() {
    SimHost host = world.hosts(Role.GATEWAY).getFirst();
    long startNanos = world.nowNanos();
    var batch = new BatchBuilder().point("m", Map.of("id", "a"), Writers.NOW_NANOS + ++writes, 1.5);
    host.post(
        () ->
            ((GatewayNode) cluster.node(host))
                .write(
                    batch.build(),
                    result -> {
                      assertThat(result).isInstanceOf(WriteResult.Stored.class);
                      longestWaitNanos = Math.max(longestWaitNanos, world.nowNanos() - startNanos);
                    }));
    world.after(ofMillis(20), this::keepWriting);
  }
}
