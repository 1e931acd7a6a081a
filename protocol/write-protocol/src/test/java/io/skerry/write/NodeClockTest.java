package io.skerry.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import java.util.List;
import org.junit.jupiter.api.Test;

class NodeClockTest {
  private static final long SECOND = 1_000_000_000L;
  private static final long NOON = 1_800_000_000_000L;

  private final NodeClock clock = new NodeClock();

  @Test
  void aNodeThatRestartedDuringASuspensionShowsItByItsWallClock() {
    clock.heard(reply(1, 900 * SECOND, NOON), 0);

    assertThat(clock.heard(reply(2, 7 * SECOND, NOON + 35_000), 2 * SECOND)).isTrue();
    assertThat(clock.leapSince(SECOND)).isEqualTo(33 * SECOND);
  }

  @Test
  void neitherARestartNorAStepOfTheWallClockIsALeap() {
    clock.heard(reply(1, 900 * SECOND, NOON), 0);

    assertThat(clock.heard(reply(1, 901 * SECOND, NOON + 61_000), SECOND)).isFalse();
    // This reply is held up for 10 s.
    assertThat(clock.heard(reply(1, 902 * SECOND, NOON + 62_000), 12 * SECOND)).isFalse();
    assertThat(clock.heard(reply(2, 5000 * SECOND, NOON + 95_000), 35 * SECOND)).isFalse();
  }

  @Test
  void anUpgradeFromANodeThatTellsNoWallClockIsNoLeap() {
    clock.heard(reply(1, 900 * SECOND, 0), 0);

    assertThat(clock.heard(reply(2, 902 * SECOND, NOON), 2 * SECOND)).isFalse();
  }

  private static WriteMessage.Reply reply(long incarnation, long clockNanos, long wallMillis) {
    Room room = new Room(incarnation, 0, 0, List.of(), 0);
    return new WriteMessage.Reply(
        0, 1, Slice.EMPTY, List.of(), room, clockNanos, 1, true, true, List.of(), wallMillis);
  }
}
