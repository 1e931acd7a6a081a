package io.skerry.gateway;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.gateway.Rig.Sent;
import io.skerry.gateway.WriteResult.InDoubt;
import io.skerry.gateway.WriteResult.Refused;
import io.skerry.gateway.WriteResult.Stored;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimNetwork;
import io.skerry.write.Room;
import io.skerry.write.WriteMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GatewayNodeTest {
  private final Rig rig = new Rig(1, GatewaySettings.defaults().withMemory(1 << 20, 2048));

  /** Ten such writes nearly fill its memory. */
  private final int largeRows = rig.rowsHolding(95_000);

  @Test
  void writesThatArriveTogetherShareTheirFrames() {
    List<Sent> all = Stream.generate(() -> rig.write(0, 1, 2, 3)).limit(100).toList();
    all.forEach(sent -> assertThat(rig.await(sent)).isInstanceOf(Stored.class));
    assertThat(rig.nodes.getFirst().frames).isLessThanOrEqualTo(3);
    assertThat(rig.regions.getFirst().timestamps).hasSize(100).isSorted();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void namesCountTowardsTheSizeOfAPartAndOfAFrame(int regions) {
    Rig roomy = new Rig(1, GatewaySettings.defaults(), node -> node.setRoom(1 << 30));
    List<Integer> sizes = new ArrayList<>();
    roomy
        .world
        .network()
        .addFilter(
            (_, _, message) -> {
              if (message instanceof WriteMessage.Numbered(var frame)) {
                sizes.add(frame.schemas().length() + frame.parts().length());
              }
              return true;
            });
    List<Sent> all =
        IntStream.range(0, 60)
            .mapToObj(write -> roomy.writeNamed(write + "x".repeat(100_000), write % regions * 2))
            .toList();
    all.forEach(sent -> assertThat(roomy.await(sent)).isInstanceOf(Stored.class));
    assertThat(sizes).isNotEmpty().allMatch(bytes -> bytes < 2 << 20);
  }

  @Test
  void namesCountAgainstANodesCredit() {
    Rig roomy = new Rig(1, GatewaySettings.defaults(), node -> node.logStalls = true);
    List<Sent> all =
        IntStream.range(0, 60)
            .mapToObj(write -> roomy.writeNamed(write + "x".repeat(100_000), 0))
            .toList();
    assertThat(roomy.await(all.getLast())).isInstanceOf(Refused.class);
    assertThat(roomy.regions.getFirst().timestamps).hasSize(2);
  }

  @Test
  void theMetricsSayWhyACutsLastPartWasLast() {
    rig.nodes.getLast().nanosPerMessage = ofMillis(30).toNanos();
    rig.await(rig.write(0, 1, 2, 4));
    rig.move(0, 1);
    rig.await(rig.write(0));

    var metrics = rig.host.metrics();
    for (String cause : List.of("reply", "move")) {
      assertThat(metrics.value("skerry_gateway_tail_seconds", "of", "cut", "cause", cause)).isOne();
    }
    String slow = rig.address(1).toString();
    assertThat(metrics.value("skerry_gateway_last_total", "node", slow, "of", "cut")).isOne();
    assertThat(metrics.sum("skerry_gateway_last_total")).isOne();
    for (String phase : List.of("half", "most", "all")) {
      assertThat(metrics.value("skerry_gateway_phase_seconds", "phase", phase, "of", "cut"))
          .isEqualTo(2);
    }
  }

  @Test
  void aSlowNodeThatKeepsAnsweringGetsNothingTwice() {
    rig.nodes.getFirst().nanosPerMessage = ofMillis(100).toNanos();
    List<Sent> all = new ArrayList<>();
    for (int tick = 0; tick < 15; tick++) {
      all.add(rig.write(0));
      rig.world.runFor(ofMillis(12));
    }
    all.forEach(sent -> assertThat(rig.await(sent)).isInstanceOf(Stored.class));
    assertThat(all.getLast().took).isGreaterThan(ofSeconds(1));
    assertThat(rig.nodes.getFirst().frames).isEqualTo(all.size());
  }

  @Test
  void aTopicThatLagsBehindTheOthersIsNotSentItsPartsAgain() {
    rig.nodes.getFirst().nanosPerMessage = ofSeconds(1).toNanos();
    Sent slow = rig.write(0);
    rig.world.runFor(ofMillis(50));
    rig.await(rig.write(Rig.REGIONS - 1));
    rig.world.runFor(ofMillis(900));
    assertThat(rig.await(slow)).isInstanceOf(Stored.class);
    assertThat(rig.nodes.getFirst().framesWithRows).isOne();
  }

  @Test
  void partsThatWaitForTheLogAreAskedAboutAndNotSentAgain() {
    rig.nodes.forEach(node -> node.logStalls = true);
    Sent sent = rig.write(0, 1);
    rig.world.runFor(ofSeconds(3));
    assertThat(sent.result).isNull();
    rig.nodes.forEach(node -> node.logStalls = false);
    assertThat(rig.await(sent)).isInstanceOf(Stored.class);
    rig.nodes.forEach(node -> assertThat(node.framesWithRows).isOne());
  }

  @Test
  void aLostPartIsSentAgain() {
    Rig lossy = new Rig(1, GatewaySettings.defaults());
    SimNetwork.Filter noFrames = (_, _, message) -> !(message instanceof WriteMessage.Numbered);
    lossy.world.network().addFilter(noFrames);
    Sent sent = lossy.write(0);
    lossy.world.runFor(ofMillis(100));
    lossy.world.network().removeFilter(noFrames);
    assertThat(lossy.await(sent)).isInstanceOf(Stored.class);
    assertThat(sent.took).isLessThan(ofMillis(600));
    assertThat(lossy.rowsStored(sent, 0)).isOne();
  }

  @Test
  void aBacklogLeavesOldestFirstInSeveralTicks() {
    Room.Limit closed = Room.Limit.closing(0, Room.Closure.LOG);
    Rig roomy = new Rig(1, GatewaySettings.defaults(), node -> node.setRoom(1 << 30, closed));
    List<Sent> all =
        Stream.generate(() -> roomy.writeMany(0, Admission.FULL_TICK_ROWS / 2)).limit(4).toList();
    Sent small = roomy.write(0);
    roomy.world.runFor(ofMillis(100));
    roomy.nodes.getFirst().setRoom(1 << 30);
    all.forEach(sent -> assertThat(roomy.await(sent)).isInstanceOf(Stored.class));
    assertThat(roomy.regions.getFirst().timestamps.stream().distinct())
        .containsExactly(1L, 2L, small.number, 3L, 4L);
    assertThat(all.getLast().took.minus(all.getFirst().took)).isLessThan(ofMillis(2));
  }

  @Test
  void tellsItsParsersOfRowsThatWaitOnlyForTheirTick() {
    Room.Limit closed = Room.Limit.closing(1, Room.Closure.LOG);
    Rig roomy = new Rig(1, GatewaySettings.defaults(), node -> node.setRoom(1 << 30, closed));
    int rows = Admission.FULL_TICK_ROWS / 2;
    Sent stuck = roomy.writeMany(1, rows);
    roomy.world.runFor(ofMillis(50));
    assertThat(roomy.gateway.saturation().queuedRows()).isZero();

    roomy.host.pause();
    List<Sent> live = Stream.generate(() -> roomy.writeMany(0, rows)).limit(5).toList();
    roomy.backFill(0, rows);
    roomy.host.resume();
    Set<Long> seen = new LinkedHashSet<>();
    roomy.world.await(
        "the answers",
        ofSeconds(1),
        () -> {
          seen.add(roomy.gateway.saturation().queuedRows() / rows);
          return live.stream().allMatch(sent -> sent.result instanceof Stored);
        });
    // The first write leaves by itself, and the next two fill a tick.
    assertThat(seen).as("neither the stuck write nor back-fill counts").containsExactly(0L, 2L);
    assertThat(roomy.gateway.saturation().queuedRows()).isZero();
    assertThat(stuck.result).isNull();
  }

  @Test
  void aMoveCostsTheClientOnlyARoundTrip() {
    rig.move(0, 1);
    Sent sent = rig.write(0, 2);
    assertThat(rig.await(sent)).isInstanceOf(Stored.class);
    assertThat(sent.took).isLessThan(ofMillis(20));
  }

  @Test
  void aClosedRegionRefusesTheWholeWriteAndOnlyThatOne() {
    announceRoom(1 << 20, Room.Limit.closing(0, Room.Closure.UNREADABLE));
    Sent mixed = rig.write(1, 0, 2);
    Sent cold = rig.write(1, 2);
    assertThat(rig.await(cold)).isInstanceOf(Stored.class);
    assertThat(cold.took).isLessThan(ofMillis(20));
    assertThat(rig.await(mixed))
        .isInstanceOf(Refused.class)
        .asString()
        .contains("region 0 cannot be read");
    assertThat(mixed.took).isBetween(ofSeconds(4), ofMillis(4200));
    assertThat(rig.rowsStored(mixed, 1) + rig.rowsStored(mixed, 2)).isZero();
  }

  @Test
  void aClosedRegionStaysClosedThroughAMoveUntilItsNewLeaderOpensIt() {
    announceRoom(1 << 20, Room.Limit.closing(0, Room.Closure.MEMORY));
    rig.nodes.getLast().setRoom(1 << 20, Room.Limit.closing(0, Room.Closure.MEMORY));
    Sent waiting = rig.write(0);
    rig.world.runFor(ofSeconds(1));
    rig.move(0, 1);
    rig.announce(0);
    assertThat(rig.await(waiting)).isInstanceOf(Refused.class);
    assertThat(rig.rowsStored(waiting, 0)).isZero();

    rig.nodes.getLast().setRoom(1 << 20);
    assertThat(rig.await(rig.write(0))).isInstanceOf(Stored.class);
  }

  @Test
  void theRegionOfADeadNodeRefusesWritesWhileItsSuccessorCannotOpenIt() {
    assertThat(rig.await(rig.write(0))).isInstanceOf(Stored.class);
    rig.hosts.getFirst().kill();
    rig.world.runFor(ofMillis(100));
    rig.move(0, 1);
    rig.regions.getFirst().opening = true;
    rig.announce(0);
    assertThat(rig.await(rig.write(0))).isInstanceOf(Refused.class).asString().contains("region 0");

    rig.regions.getFirst().opening = false;
    assertThat(rig.await(rig.write(0))).isInstanceOf(Stored.class);
  }

  @Test
  void aNewGatewayAdmitsNothingToARegionThatWasClosedBeforeItStarted() {
    Rig late =
        new Rig(
            1,
            GatewaySettings.defaults(),
            node -> node.setRoom(1 << 20, Room.Limit.closing(0, Room.Closure.MEMORY)));
    Sent closed = late.write(0);
    Sent open = late.write(2);
    assertThat(late.await(open)).isInstanceOf(Stored.class);
    assertThat(open.took).isLessThan(ofMillis(20));
    assertThat(late.await(closed)).isInstanceOf(Refused.class);
  }

  @Test
  void aSlowedRegionHoldsBackItsHeavySenderAloneAndReopensUnasked() {
    announceRoom(1 << 20, new Room.Limit(0, Room.Closure.NONE, 1_000, 500, 0));
    becomeHeavy();

    Sent heavy = rig.write(0);
    Sent light = rig.write(IntStream.range(0, 4_000).map(row -> row % Rig.REGIONS).toArray());
    assertThat(rig.await(light)).as("a large batch that touches it").isInstanceOf(Stored.class);
    rig.world.runFor(ofSeconds(1));
    assertThat(heavy.result).as("a small batch of the heavy sender").isNull();
    rig.nodes.getFirst().setRoom(1 << 20);

    assertThat(rig.await(heavy)).isInstanceOf(Stored.class);
    assertThat(heavy.took).isLessThan(ofMillis(1300));
  }

  @Test
  void aPacedRegionTakesItsHeavySendersBatchesOneAtATime() {
    announceRoom(1 << 20, new Room.Limit(0, Room.Closure.NONE, 1_000, 500, 500));
    becomeHeavy();
    rig.hosts.getFirst().pause();
    List<Sent> heavy = List.of(rig.writeMany(0, 50), rig.writeMany(0, 50));
    rig.world.runFor(ofMillis(200));

    assertThat(rig.host.metrics().sum("skerry_gateway_waiting_writes")).isEqualTo(1);
    rig.hosts.getFirst().resume();
    heavy.forEach(sent -> assertThat(rig.await(sent)).isInstanceOf(Stored.class));
  }

  @Test
  void aSenderThatWasHeavyIsLightOnceALargerOneRaisesTheRate() {
    announceRoom(1 << 20, new Room.Limit(0, Room.Closure.NONE, 1_000, 500, 0));
    becomeHeavy();
    Sent held = rig.write(0);

    rig.nodes.getFirst().setRoom(1 << 20, new Room.Limit(0, Room.Closure.NONE, 1 << 20, 500, 0));

    assertThat(rig.await(held)).isInstanceOf(Stored.class);
  }

  @Test
  void aBurstsSenderWaitsInFullAndAFloodsIsRefusedSooner() {
    announceRoom(1 << 20, new Room.Limit(0, Room.Closure.NONE, 1_000, 500, 0));
    becomeHeavy();
    Sent early = rig.write(0);
    rig.world.runFor(ofSeconds(10));
    Sent later = rig.write(0);

    assertThat(List.of(rig.await(early), rig.await(later))).hasOnlyElementsOfType(Refused.class);
    assertThat(early.took).isGreaterThanOrEqualTo(ofSeconds(4));
    assertThat(later.took).isBetween(ofSeconds(2), ofSeconds(3));
  }

  @Test
  void aLightSendersRequestsThatWaitedTogetherDoNotMakeItHeavy() {
    announceRoom(0);
    List<Sent> light = new ArrayList<>();
    for (int request = 0; request < 30; request++) {
      light.add(rig.write(0));
      rig.world.runFor(ofMillis(100));
    }
    rig.nodes.getFirst().setRoom(1 << 20, new Room.Limit(0, Room.Closure.NONE, 1_000, 100, 0));

    light.forEach(sent -> assertThat(rig.await(sent)).isInstanceOf(Stored.class));
  }

  @Test
  void aHeavySenderIsPacedAndNotStoppedAtTheRegionsNextLeader() {
    announceRoom(1 << 20, new Room.Limit(0, Room.Closure.NONE, 1_000, 500, 0));
    becomeHeavy();
    List<Sent> heavy = Stream.generate(() -> rig.writeMany(0, 50)).limit(3).toList();
    rig.nodes.get(1).nanosPerMessage = 50_000_000;
    rig.move(0, 1);
    rig.announce(0);

    heavy.forEach(sent -> assertThat(rig.await(sent)).isInstanceOf(Stored.class));
    assertThat(rig.nodes.get(1).framesWithRows).isEqualTo(3);
    assertThat(heavy.getLast().took).isLessThan(ofSeconds(1));
  }

  private void becomeHeavy() {
    for (int batch = 0; batch < 2; batch++) {
      assertThat(rig.await(rig.writeMany(0, 50))).isInstanceOf(Stored.class);
    }
  }

  @Test
  void whenTooManyWaitTheLargestAreRefusedFirst() {
    announceRoom(0);
    Sent small = rig.write(0);
    List<Sent> large = new ArrayList<>();
    Stream.generate(() -> rig.writeMany(0, largeRows)).limit(10).forEach(large::add);
    rig.world.runFor(ofMillis(200));
    assertThat(large)
        .as("nothing is admitted, so all memory is theirs")
        .allMatch(sent -> sent.result == null);
    Stream.generate(() -> rig.writeMany(0, largeRows)).limit(5).forEach(large::add);
    rig.world.runFor(ofMillis(200));
    assertThat(large).filteredOn(sent -> sent.result instanceof Refused).hasSizeBetween(4, 7);
    assertThat(rig.gateway.saturation())
        .as("one full node leaves room for others")
        .isEqualTo(Saturation.NONE);
    assertThat(rig.await(rig.write(1))).isInstanceOf(Stored.class);
    rig.nodes.getFirst().setRoom(1 << 20);
    assertThat(rig.await(small)).isInstanceOf(Stored.class);
  }

  @Test
  void aStoppedNodesBacklogLeavesRoomForTheOthers() {
    rig.hosts.getFirst().pause();
    Stream.generate(() -> rig.writeMany(0, largeRows)).limit(20).forEach(_ -> {});
    rig.world.runFor(ofMillis(600));

    assertThat(rig.gateway.saturation()).isEqualTo(Saturation.NONE);

    Sent healthy = rig.writeMany(1, largeRows);
    assertThat(rig.await(healthy)).isInstanceOf(Stored.class);
    assertThat(healthy.took).isLessThan(ofMillis(20));
  }

  @Test
  void aWriteThatWaitsForOneNodeHoldsOnlyItsRowsForThatNode() {
    rig.hosts.getFirst().pause();
    // Once its keys have numbers, it also holds its rows packed, and their order.
    int rows = rig.rowsHolding(74_000);
    int[] regions =
        IntStream.range(0, rows).map(row -> row % 100 == 0 ? 0 : 1 + 2 * (row % 4)).toArray();
    List<Sent> all = new ArrayList<>();
    for (int write = 0; write < 30; write++) {
      all.add(rig.write(regions));
      rig.world.runFor(ofMillis(60));
    }
    assertThat(all).allMatch(sent -> sent.result == null && rig.rowsStored(sent, 3) > 0);

    rig.hosts.getFirst().resume();
    all.forEach(sent -> assertThat(rig.await(sent)).isInstanceOf(Stored.class));
    assertThat(all).allMatch(sent -> rig.rowsStored(sent, 0) == Math.ceilDiv(rows, 100));
  }

  @Test
  void isSaturatedWhileEveryNodeLagsThoughItHasMemoryLeft() {
    rig.hosts.forEach(SimHost::pause);
    for (int write = 0; write < 30; write++) {
      rig.writeMany(write % 2, largeRows / 4);
      rig.world.runFor(ofMillis(50));
    }
    assertThat(rig.gateway.saturation().unwanted()).isEqualTo(Saturation.Unwanted.ALL);

    rig.hosts.getFirst().resume();
    rig.world.runFor(ofMillis(500));
    assertThat(rig.gateway.saturation()).isEqualTo(Saturation.NONE);
  }

  @Test
  void ticksStaySpacedWhileManyWritesWaitInVain() {
    Room.Limit closed = Room.Limit.closing(0, Room.Closure.LOG);
    Rig stuck = new Rig(1, GatewaySettings.defaults(), node -> node.setRoom(1 << 30, closed));
    Stream.generate(() -> stuck.write(0)).limit(200).forEach(_ -> {});
    stuck.world.runFor(ofMillis(10));
    Set<Long> tickNanos = new HashSet<>();
    for (int millis = 0; millis < 1000; millis++) {
      stuck.host.post(
          () -> stuck.gateway.beforeNextTick(() -> tickNanos.add(stuck.world.nowNanos())));
      stuck.world.runFor(ofMillis(1));
    }
    assertThat(tickNanos).hasSizeBetween(25, 110);
  }

  @Test
  void aLoopThatIsBehindBlamesNoNodeForAnswersThatItHasYetToRead() {
    rig.hosts.forEach(SimHost::pause);
    Sent sent = rig.write(0, 1);
    rig.world.runFor(ofMillis(20));
    for (int turn = 0; turn < 3; turn++) {
      rig.host.work(ofMillis(300));
      rig.world.runFor(ofMillis(301));
    }
    assertThat(rig.host.metrics().sum("skerry_gateway_inquiries_total")).isZero();

    rig.world.runFor(ofMillis(200));
    assertThat(rig.host.metrics().sum("skerry_gateway_inquiries_total")).isEqualTo(2);
    rig.hosts.forEach(SimHost::resume);
    assertThat(rig.await(sent)).isInstanceOf(Stored.class);
  }

  @Test
  void aStallCostsTheSameInquiriesHoweverManyPartsWaitAndLostReceiptsAreMadeUpFor() {
    assertThat(rig.await(rig.write(0))).isInstanceOf(Stored.class);
    rig.nodes.forEach(node -> node.logStalls = true);
    List<Sent> backlog = new ArrayList<>();
    for (int tick = 0; tick < 50; tick++) {
      backlog.add(rig.write(0));
      rig.world.runFor(ofMillis(20));
    }
    rig.world.runFor(ofSeconds(9));
    assertThat(rig.host.metrics().sum("skerry_gateway_inquiries_total")).isBetween(2.0, 20.0);

    rig.nodes.forEach(node -> node.logStalls = false);
    long endNanos = rig.world.nowNanos();
    backlog.forEach(sent -> assertThat(rig.await(sent)).isInstanceOf(Stored.class));
    assertThat(rig.world.nowNanos() - endNanos).isLessThan(ofSeconds(2).toNanos());
  }

  @Test
  void isSaturatedWhileUnansweredWritesFillItsMemory() {
    rig.hosts.forEach(SimHost::pause);
    Stream.generate(() -> rig.write(IntStream.range(0, largeRows).map(row -> row % 2).toArray()))
        .limit(20)
        .forEach(_ -> {});
    rig.world.runFor(ofMillis(200));
    assertThat(rig.gateway.saturation().unwanted()).isEqualTo(Saturation.Unwanted.ALL);

    rig.hosts.forEach(SimHost::resume);
    rig.world.runFor(ofSeconds(3));
    assertThat(rig.gateway.saturation()).isEqualTo(Saturation.NONE);
  }

  @Test
  void aSentWriteEndsInDoubtAndLaterOnesAreRefused() {
    rig.hosts.getFirst().pause();
    Sent first = rig.write(0, 1);
    rig.world.runFor(ofSeconds(3));
    assertThat(rig.await(rig.write(0, 1))).isInstanceOf(Refused.class);
    assertThat(rig.await(first)).isInstanceOf(InDoubt.class);
    assertThat(first.took).isLessThan(ofSeconds(25));
    rig.hosts.getFirst().resume();
    assertThat(rig.await(rig.write(0))).isInstanceOf(Stored.class);
  }

  @Test
  void aWriteThatLayInTheSocketOfAPausedGatewayIsRefused() {
    rig.host.pause();
    Sent stale = rig.write(0);
    rig.world.runFor(ofSeconds(31));
    rig.host.resume();

    assertThat(rig.await(stale)).isInstanceOf(Refused.class);
    assertThat(rig.rowsStored(stale, 0)).isZero();
    assertThat(rig.await(rig.write(0))).isInstanceOf(Stored.class);
  }

  @Test
  void shortPausesWithTimeToReadBetweenThemRefuseNothing() {
    for (int pause = 0; pause < 10; pause++) {
      rig.host.pause();
      Sent waiting = rig.write(0);
      pauseFor(ofMillis(2900));
      rig.world.runFor(ofMillis(900));
      assertThat(rig.await(waiting)).isInstanceOf(Stored.class);
    }
  }

  @Test
  void aWriteThatLayInASuspendedGatewayIsNeverStored() {
    suspendGateway();
    Sent sentAtOnce = rig.write(0);
    rig.world.runFor(ofMillis(200));
    Sent readLater = rig.write(1);

    assertThat(rig.await(sentAtOnce)).isInstanceOf(InDoubt.class);
    assertThat(sentAtOnce.took).isLessThan(ofSeconds(1));
    assertThat(rig.await(readLater)).isInstanceOf(Refused.class);
    assertThat(readLater.took).isLessThan(ofSeconds(2));
    assertThat(rig.await(rig.write(0, 1))).isInstanceOf(Stored.class);
    assertThat(rig.rowsStored(sentAtOnce, 0) + rig.rowsStored(readLater, 1)).isZero();
  }

  @Test
  void anIdleGatewayLearnsOfItsSuspensionBeforeTheNextWrite() {
    suspendGateway();
    rig.world.runFor(ofSeconds(12));
    assertThat(rig.await(rig.write(0, 1))).isInstanceOf(Stored.class);
  }

  @Test
  void aReplyThatWaitedOutAPauseIsNoSignOfASuspension() {
    Sent answeredLate = rig.write(0);
    rig.world.await("a frame", ofSeconds(1), () -> rig.rowsStored(answeredLate, 0) > 0);
    pauseFor(ofSeconds(10));
    rig.world.runFor(ofSeconds(2));
    for (int write = 0; write < 2; write++) {
      assertThat(rig.await(rig.write(0))).isInstanceOf(Stored.class);
    }
  }

  /** To the gateway, it looks as if all other clocks had leapt. */
  private void suspendGateway() {
    rig.nodes.forEach(node -> node.keepsDeadlines = true);
    rig.hosts.forEach(host -> host.jumpClock(ofSeconds(33)));
  }

  private void pauseFor(Duration time) {
    rig.host.pause();
    rig.world.runFor(time);
    rig.host.resume();
  }

  @Test
  void aWokenGatewayIsReadyOnlyOnceItTakesWrites() {
    rig.host.pause();
    rig.world.runFor(ofSeconds(31));
    rig.host.resume();

    assertThat(rig.world.runUntil(ofSeconds(2), rig.gateway::ready)).isTrue();
    assertThat(rig.await(rig.write(0))).isInstanceOf(Stored.class);
  }

  @Test
  void aFailoverIsInvisible() {
    rig.await(rig.write(0));
    rig.hosts.getFirst().kill();
    Sent early = rig.write(0, 1);
    rig.world.runFor(ofSeconds(1));
    Sent late = rig.write(0, 1);
    rig.move(0, 1);
    rig.announce(0);
    assertThat(List.of(rig.await(early), rig.await(late))).hasOnlyElementsOfType(Stored.class);
    assertThat(early.took).isLessThan(ofMillis(1050));
  }

  @Test
  void aSupersededGatewayStopsTakingWrites() {
    rig.nodes.getFirst().supersedes = true;
    assertThat(rig.await(rig.write(0))).isInstanceOf(InDoubt.class);
    assertThat(rig.await(rig.write(1))).isInstanceOf(Refused.class);
    assertThat(rig.gateway.ready()).isFalse();
  }

  @Test
  void stoppingWaitsForTheWritesInHand() {
    rig.hosts.getFirst().pause();
    Sent sent = rig.write(0);
    AtomicBoolean stopped = new AtomicBoolean();
    rig.world.runFor(ofMillis(50));
    rig.host.post(() -> rig.gateway.prepareToStop(() -> stopped.set(true)));
    rig.world.runFor(ofSeconds(1));
    assertThat(stopped).isFalse();
    rig.hosts.getFirst().resume();
    rig.world.await("the stop", ofSeconds(1), stopped::get);
    assertThat(sent.result).isInstanceOf(Stored.class);
  }

  private void announceRoom(long creditBytes, Room.Limit... limits) {
    rig.nodes.getFirst().setRoom(creditBytes, limits);
    rig.await(rig.write(2));
  }
}
