package io.skerry.runtime.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.DefaultEventLoop;
import io.netty.channel.EventLoop;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

class SmallBodyTest {
  /** An open bug: the small body should find room. */
  @Test
  void aSmallBodyIsStillRefusedIfLargeOnesOnOtherThreadsFillTheBudget() {
    int budgetBytes = 8 << 20;
    var budget = new BodyBudget(HttpLimits.withBodyBudget(budgetBytes));
    EventLoop other = new DefaultEventLoop();
    try {
      var large = new BodyBuffer(budget, 20 << 20, other, () -> {});
      var small = new BodyBuffer(budget, 100, new EmbeddedChannel().eventLoop(), () -> {});

      assertThat(budget.reserve(large, budgetBytes)).isTrue();
      assertThat(budget.reserve(small, 100)).isFalse();
    } finally {
      var _ = other.shutdownGracefully();
    }
  }
}
