package io.skerry.runtime.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class PartialFramesTest {
  private long nowNanos = System.nanoTime();
  private final PartialFrames intake = new PartialFrames(100, () -> nowNanos);

  /** As a connection does, it reads the first byte at once. */
  private Frame begin(int length) {
    Frame frame = intake.begin(length);
    assertThat(frame.read(bytes(1))).isFalse();
    return frame;
  }

  private static ByteBuffer bytes(int count) {
    return ByteBuffer.allocate(count);
  }

  @Test
  void aFrameWithNoRoomIsReadPastAndSmallerOnesStillFit() {
    Frame first = begin(40);
    Frame second = begin(40);
    assertThat(begin(10).filling()).isTrue();

    ByteBuffer rest = bytes(50);
    assertThat(second.read(rest)).isTrue();
    assertThat(rest.remaining()).isEqualTo(11);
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
