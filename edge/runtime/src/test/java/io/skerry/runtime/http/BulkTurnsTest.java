package io.skerry.runtime.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class BulkTurnsTest {
  @Test
  void aBulkBodyThatGrowsLeavesRoomForOthers() {
    var budget = new BodyBudget(HttpLimits.withBodyBudget(1_000));
    var bulk = new BodyBuffer(budget, 1_000, true, () -> {});
    var other = new BodyBuffer(budget, 1_000, true, () -> {});
    bulk.markBulk();

    assertThat(budget.reserve(bulk, 800)).isTrue();
    assertThat(budget.reserve(bulk, 150)).isFalse();
    assertThat(budget.reserve(other, 150)).isTrue();
  }

  @Test
  void pastHalfOfTheBudgetFewBulkBodiesBegin() throws InterruptedException {
    var budget = new BodyBudget(HttpLimits.withBodyBudget(1_000));
    assertThat(budget.reserveParked(600)).isTrue();
    long startNanos = System.nanoTime();

    for (int turn = 0; turn < 3; turn++) {
      while (!budget.takeTurnForBulk()) {
        Thread.sleep(1);
      }
    }

    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(Duration.ofMillis(200));
  }
}
