package io.skerry.bench.day;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FaultTest {
  private final Fault stall = Fault.parse("stall-log@20");

  @Test
  void itsSpanIsNotCalmAndTheRunOutlastsIt() {
    Plan plan =
        new Plan(
            Plan.Scenario.DAY,
            false,
            1,
            false,
            Duration.ofSeconds(15),
            Duration.ofSeconds(30),
            1,
            0,
            1,
            new Shard(0, 1, 0),
            false,
            true,
            0,
            List.of(stall));

    assertThat(IntStream.range(0, 100).filter(plan::isCalm)).containsExactly(15, 16, 17);
    assertThat(plan.seconds()).isEqualTo(60);
  }

  @Test
  void writesAreNormalOnlyAfterFiveGoodSecondsInARow() {
    // The requests end before they are due, so only their refusals count.
    Start start = Start.after(Duration.ofHours(1));
    Waits sender = new Waits("sender", 100, start.nanos(), 60);
    for (int second = 0; second < 60; second++) {
      sender.waited(start.nanosAt(second), second == 31 || second == 36 ? 1 : 0, 0);
    }

    assertThat(Recovery.secondsAfter(stall, List.of(sender), 60)).isEqualTo(7);
    assertThat(Recovery.secondsAfter(stall, List.of(sender), 41)).isEqualTo(Recovery.NEVER);
  }

  @Test
  void refusesWhatItCannotDo() {
    assertThatIllegalArgumentException().isThrownBy(() -> Fault.parse("kill-all@5"));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> stall.victims(List.of()))
        .withMessageContaining("--cluster");
  }
}
