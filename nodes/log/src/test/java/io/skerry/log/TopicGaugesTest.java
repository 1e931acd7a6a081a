package io.skerry.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.testkit.SimMetrics;
import java.util.List;
import org.junit.jupiter.api.Test;

class TopicGaugesTest {
  @Test
  void theyAreSetFromTheMomentThatTheNodesAreReady() {
    for (long seed = 0; seed < 5; seed++) {
      assertThat(LogCluster.small(seed).sum("skerry_log_leader")).isEqualTo(1);
    }
  }

  @Test
  void aTopicThatHasLeftIsNotShownAsLeaderless() {
    var metrics = new SimMetrics();
    var gauges = new TopicGauges(metrics);
    gauges.update(List.of(LogCluster.small(0).leaderStatus(0)));
    assertThat(metrics.series("skerry_log_leader")).isOne();
    gauges.update(List.of());
    assertThat(metrics.series("skerry_log_leader")).isZero();
  }
}
