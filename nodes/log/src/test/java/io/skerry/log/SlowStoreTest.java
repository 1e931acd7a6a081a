package io.skerry.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.log.store.LogSettings;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A quorum that must be regained through the object store waits for few calls in a row. */
class SlowStoreTest {
  private static final int TOPICS = 60;
  private static final Duration FIVE_SECONDS = Duration.ofSeconds(5);

  private final LogCluster cluster = new LogCluster(1, TOPICS, TOPICS, LogSettings.tiny());
  private final SimWorld world = cluster.world;

  @Test
  void aPairsRestartDoesNotWaitForACallForEachTopic() {
    loseOneNodeOnASlowStore();
    cluster.restart("l2");
    assertThat(timeUntilEveryTopicIsLed()).isLessThan(FIVE_SECONDS);
  }

  @Test
  void aSpareDoesNotWaitForACallForEachNode() {
    IntStream.rangeClosed(4, 14).forEach(number -> cluster.add("l" + number));
    loseOneNodeOnASlowStore();
    cluster.host("l2").losePower();
    assertThat(timeUntilEveryTopicIsLed()).isLessThan(FIVE_SECONDS);
  }

  private void loseOneNodeOnASlowStore() {
    cluster.awaitReady();
    world.store().setLatency(Duration.ofMillis(100));
    cluster.host("l3").losePower();
    world.runFor(Duration.ofSeconds(20));
  }

  private Duration timeUntilEveryTopicIsLed() {
    long startNanos = world.nowNanos();
    // By now no leader of the old pair is left.
    world.runFor(Duration.ofMillis(1200));
    cluster.await(
        "leaders",
        () -> IntStream.range(0, TOPICS).noneMatch(topic -> cluster.leader(topic).isEmpty()));
    return Duration.ofNanos(world.nowNanos() - startNanos);
  }
}
