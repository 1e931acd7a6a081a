package io.skerry.gateway;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.gateway.Rig.Sent;
import io.skerry.gateway.WriteResult.Refused;
import io.skerry.gateway.WriteResult.Stored;
import io.skerry.write.Room;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Live writes go first, and back-fill takes what is left. All come from one sender. */
class LiveFirstTest {
  private static final int SMALL = 100;
  private static final int LARGE = 2_000;
  private static final int SECONDS = 12;

  private final Rig rig = new Rig(1, GatewaySettings.defaults().withMemoryBytes(64 << 20));
  private final FakeStorage node = rig.nodes.getFirst();

  @ParameterizedTest
  @ValueSource(ints = {SMALL, LARGE})
  void backFillKeepsASlowNodeBusyAndLiveWritesPrompt(int rows) {
    int rowsPerSecond = slowDown();
    var backFill = keepSending(5 * rowsPerSecond / rows, () -> rig.backFill(0, rows));
    var small = keepSending(10, () -> rig.writeMany(0, SMALL));
    var large = keepSending(2, () -> rig.writeMany(0, LARGE));
    rig.world.runFor(ofSeconds(SECONDS));
    assertThat(stored(backFill) + stored(small) + stored(large))
        .isGreaterThan(SECONDS * rowsPerSecond * 8 / 10);

    rig.world.runFor(ofSeconds(1));
    small.addAll(large);
    assertThat(small).extracting(sent -> sent.result).hasOnlyElementsOfType(Stored.class);
    assertThat(small.stream().mapToLong(sent -> sent.took.toMillis()).max().orElseThrow())
        .isLessThan(600);
  }

  @Test
  void liveWritesThatOverloadANodeLeaveBackFillItsShare() {
    int rowsPerSecond = slowDown();
    var live = keepSending(5 * rowsPerSecond / LARGE, () -> rig.writeMany(0, LARGE));
    var backFill = keepSending(rowsPerSecond / LARGE, () -> rig.backFill(0, LARGE));
    rig.world.runFor(ofSeconds(SECONDS));
    assertThat((double) stored(live) / stored(backFill)).isBetween(5.0, 12.0);
  }

  @Test
  void aRefusalNamesAFullSpillAndNotTheMemoryThatItFills() {
    node.fillSpill(Room.Limit.closing(0, Room.Closure.MEMORY));
    rig.await(rig.writeMany(2, LARGE));
    assertThat(((Refused) rig.await(rig.writeMany(0, LARGE))).cause())
        .contains("has no room", "--spill");
  }

  @Test
  void backFillLeavesTheLastOfTheCreditAndNeverLandsAfterItsRefusal() {
    node.keepForLiveWrites(4 << 20);
    rig.await(rig.backFill(2, LARGE));
    Sent old = rig.backFill(0, LARGE);
    assertThat(rig.await(rig.writeMany(0, LARGE))).isInstanceOf(Stored.class);
    assertThat(rig.await(rig.backFill(0, 1))).as("a correction").isInstanceOf(Stored.class);
    assertThat(((Refused) rig.await(old)).cause()).endsWith("has no room for back-fill");

    node.keepForLiveWrites(0);
    assertThat(rig.await(rig.backFill(0, LARGE))).isInstanceOf(Stored.class);
    assertThat(rig.rowsStored(old, 0)).isZero();
  }

  @Test
  void aFloodOfSmallBackFillTakesOnlyATrickleOfTheLastCredit() {
    node.keepForLiveWrites(4 << 20);
    rig.await(rig.backFill(2, LARGE));
    var flood = keepSending(500, () -> rig.backFill(0, SMALL));
    rig.world.runFor(ofSeconds(SECONDS));
    assertThat(stored(flood) / SMALL / SECONDS).isBetween(5, 50);
  }

  @Test
  void backFillThatSlowsARegionDoesNotMakeItsSendersLiveWritesHeavy() {
    node.setRoom(1 << 20, new Room.Limit(0, Room.Closure.NONE, 10_000, 500, 0));
    rig.await(rig.write(2));
    var backFill = keepSending(100, () -> rig.backFill(0, SMALL));
    var live = keepSending(1, () -> rig.writeMany(0, SMALL));
    rig.world.runFor(ofSeconds(SECONDS));
    assertThat(stored(backFill)).isLessThan(5 * SMALL);
    assertThat(stored(live)).isEqualTo(SECONDS * SMALL);
  }

  @Test
  void backFillThatIsStuckInOneRegionDoesNotStopThatOfOthers() {
    node.setRoom(64 << 20);
    rig.await(rig.write(2));
    rig.regions.getFirst().opening = true;
    keepSending(10, () -> rig.backFill(0, LARGE));
    var others = keepSending(10, () -> rig.backFill(2, LARGE));
    rig.world.runFor(ofSeconds(SECONDS));
    assertThat(stored(others)).isEqualTo(SECONDS * 10 * LARGE);
  }

  /** Gives the node much credit and a slow link, and returns the rows that it takes a second. */
  private int slowDown() {
    node.setRoom(64 << 20);
    node.nanosPerByte = 1_000;
    Sent trial = rig.writeMany(0, 5 * LARGE);
    rig.await(trial);
    return (int) (5L * LARGE * 1_000 / trial.took.toMillis());
  }

  private List<Sent> keepSending(int perSecond, Supplier<Sent> write) {
    List<Sent> sent = new ArrayList<>();
    for (int request = 0; request < SECONDS * perSecond; request++) {
      rig.world.after(ofSeconds(request).dividedBy(perSecond), () -> sent.add(write.get()));
    }
    return sent;
  }

  private static int stored(List<Sent> writes) {
    return writes.stream()
        .filter(sent -> sent.result instanceof Stored)
        .mapToInt(sent -> sent.regions.length)
        .sum();
  }
}
