package io.skerry.runtime.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import org.junit.jupiter.api.Test;

class IntakeTest {
  private long nowNanos = System.nanoTime();
  private final Intake intake = new Intake(100, () -> nowNanos);

  /** As a connection does, it reads the first byte at once. */
  private Frame begin(int length) {
    Frame frame = intake.begin(length);
    assertThat(frame.read(bytes(1))).isFalse();
    return frame;
  }

  private static ByteBuf bytes(int count) {
    return Unpooled.wrappedBuffer(new byte[count]);
  }

  @Test
  void aFrameWithNoRoomIsReadPastAndSmallerOnesStillFit() {
    Frame first = begin(40);
    Frame second = begin(40);
    assertThat(begin(10).filling()).isTrue();

    ByteBuf rest = bytes(50);
    assertThat(second.read(rest)).isTrue();
    assertThat(rest.readableBytes()).isEqualTo(11);
    assertThat(second.take()).isNull();

    assertThat(first.read(bytes(39))).isTrue();
    assertThat(first.take()).hasSize(40);
    assertThat(begin(40).filling()).isTrue();
  }

  @Test
  void aFrameOverTheBudgetPassesAloneAndGivesWayIfItsSenderStalls() {
    Frame stalled = begin(500);
    assertThat(stalled.filling()).isTrue();
    assertThat(begin(10).filling()).isFalse();
    nowNanos = stalled.movedNanos() + 2_000_000_000L;
    assertThat(begin(10).filling()).isTrue();
    assertThat(stalled.filling()).isFalse();
  }
}
