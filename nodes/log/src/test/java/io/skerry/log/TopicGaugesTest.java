package io.skerry.log;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TopicGaugesTest {
  @Test
  void theyAreSetFromTheMomentThatTheNodesAreReady() {
    for (long seed = 0; seed < 5; seed++) {
      assertThat(LogCluster.small(seed).sum("skerry_log_leader")).isEqualTo(1);
    }
  }
}
