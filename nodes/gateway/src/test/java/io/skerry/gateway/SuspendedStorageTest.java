package io.skerry.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.cluster.Role;
import io.skerry.testkit.SimWorld;
import io.skerry.write.Deadline;
import io.skerry.write.DeadlineClock;
import io.skerry.write.NodeClock;
import io.skerry.write.Room;
import io.skerry.write.WriteMessage;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A storage node's clock stands still while two gateways' clocks run. */
class SuspendedStorageTest {
  private static final long SECOND = 1_000_000_000;

  private final SimWorld world = new SimWorld(1, SimWorld.spec(1, 1, 3));
  private final NodeContext node = world.addHost(Role.STORAGE, "s1").start(it -> it);
  private final DeadlineClock clock = new DeadlineClock(node);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCorrectionEndsTheDeadlineOfAWriteThatWasGivenUp(boolean heardAfterWaking) {
    NodeClock first = new NodeClock();
    NodeClock second = new NodeClock();
    first.heard(reply(), 0);
    second.heard(reply(), 0);
    Deadline abandoned = first.noLaterThan(20 * SECOND, 0);
    if (heardAfterWaking) {
      second.heard(reply(), 22 * SECOND);
    }

    assertThat(clock.hasPassed(abandoned)).isFalse();
    boolean _ = clock.hasPassed(second.noLaterThan(42 * SECOND, 22 * SECOND));
    assertThat(clock.hasPassed(abandoned)).isTrue();

    assertThat(second.heard(reply(), 22 * SECOND)).as("a leap").isFalse();
    assertThat(clock.hasPassed(second.noLaterThan(42 * SECOND, 22 * SECOND))).isFalse();
  }

  @Test
  void soDoesOneFromAGatewayThatFirstHearsTheNodeAfterItWoke() {
    NodeClock first = new NodeClock();
    NodeClock second = new NodeClock();
    first.heard(reply(), 0);
    Deadline abandoned = first.noLaterThan(20 * SECOND, 0);
    world.runFor(Duration.ofMillis(1));
    second.heard(reply(), 22 * SECOND);

    assertThat(clock.hasPassed(second.noLaterThan(42 * SECOND, 22 * SECOND))).isFalse();
    assertThat(clock.hasPassed(abandoned)).as("the abandoned write is late").isTrue();

    first.heard(reply(), 22 * SECOND);
    assertThat(clock.hasPassed(first.noLaterThan(20 * SECOND, 22 * SECOND))).isTrue();
    first.heard(reply(), 22 * SECOND);
    assertThat(clock.hasPassed(first.noLaterThan(42 * SECOND, 22 * SECOND))).isFalse();
  }

  @Test
  void aGatewayOfTheLastReleaseStillWritesBesideANewOne() {
    world.runFor(Duration.ofSeconds(1));
    NodeClock upgraded = new NodeClock();
    upgraded.heard(reply(), 0);
    Deadline own = upgraded.noLaterThan(20 * SECOND, 0);
    assertThat(clock.hasPassed(own)).isFalse();

    var withoutReadings = new Deadline(own.incarnation(), own.nanos(), own.sentNanos(), 0, 0);
    assertThat(clock.hasPassed(withoutReadings)).isFalse();
  }

  private WriteMessage.Reply reply() {
    Room room = new Room(node.incarnation(), 0, 0, List.of(), 0);
    return new WriteMessage.Reply(
        0,
        1,
        Slice.EMPTY,
        List.of(),
        room,
        clock.nowNanos(),
        1,
        true,
        true,
        List.of(),
        0,
        Slice.EMPTY);
  }
}
