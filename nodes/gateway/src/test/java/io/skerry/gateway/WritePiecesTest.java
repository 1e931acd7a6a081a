package io.skerry.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.rows.BatchBuilder;
import io.skerry.rows.RoutedRows;
import io.skerry.write.Room;
import io.skerry.write.WriteMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes of which a region gets more than a log entry holds. */
class WritePiecesTest {
  private static final int BATCH_BYTES = 3 << 20;
  private static final int ROW_BYTES = 6_250;
  private static final int TOO_MANY = BATCH_BYTES / ROW_BYTES + 20;
  private static final int JUST_FEWER = TOO_MANY - 40;
  private static final int WINDOWS_OF_ROWS = (24 << 20) / ROW_BYTES;

  /** With this little memory, the gateway lets go of what it can of a slow write. */
  private Rig rig = new Rig(1, GatewaySettings.defaults().withMemoryBytes(16 << 20));

  private final List<WriteResult> results = new ArrayList<>();

  /** By region, the cuts in which it was sent rows. */
  private final Map<Integer, Set<Long>> cuts = new HashMap<>();

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void everyRowIsStoredOnceAndInOrderThroughLossesAndMoves(int seed) {
    var random = new Random(seed);
    rig.world
        .network()
        .addFilter((_, _, message) -> !(message instanceof WriteMessage) || random.nextInt(8) != 0);
    Rig.Sent before = rig.write(2, 3);
    RoutedRows rows = write(TOO_MANY, JUST_FEWER);
    Rig.Sent after = rig.write(2, 3);
    for (int moves = 0; moves < 3; moves++) {
      rig.world.runFor(Duration.ofMillis(random.nextInt(600)));
      rig.move(random.nextInt(2), random.nextInt(2));
    }
    assertThat(awaitResult()).isInstanceOf(WriteResult.Stored.class);
    rig.await(before);
    rig.await(after);

    for (int region = 0; region < 2; region++) {
      assertThat(rig.regions.get(region).timestamps).isEqualTo(timesOf(rows, region));
    }
    assertThat(cuts.get(0)).hasSizeGreaterThan(1);
    assertThat(cuts.get(1)).as("a share that fits stays one batch").hasSize(1);
    assertThat(rig.rowsStored(before, 2)).isEqualTo(1);
    // Behind so large a write and a lossy network, this one may not be admitted in time.
    assertThat(rig.rowsStored(after, 3))
        .isEqualTo(after.result instanceof WriteResult.Refused ? 0 : 1);
  }

  @Test
  void aWriteIsInDoubtIfItsLastPiecesAreNeverStored() {
    rig.world
        .network()
        .addFilter(
            (_, _, message) ->
                !(message instanceof WriteMessage.Numbered(var frame)) || frame.cut() <= 4);
    write(TOO_MANY, JUST_FEWER);

    assertThat(awaitResult()).isInstanceOf(WriteResult.InDoubt.class);
    assertThat(rig.regions.getFirst().timestamps).hasSizeBetween(1, TOO_MANY - 1);
  }

  @Test
  void slowPiecesKeepTheirRowsWhenMostOfTheWriteIsStored() {
    rig.regions.getFirst().opening = true;
    RoutedRows rows = write(TOO_MANY, JUST_FEWER, 0, JUST_FEWER);
    rig.world.runFor(Duration.ofSeconds(2));
    assertThat(rig.regions.get(3).timestamps).hasSize(JUST_FEWER);
    rig.regions.getFirst().opening = false;

    assertThat(awaitResult()).isInstanceOf(WriteResult.Stored.class);
    assertThat(rig.regions.getFirst().timestamps).isEqualTo(timesOf(rows, 0));
  }

  @Test
  void aNodeIsSentAWindowOfPiecesAndTheRestOnceItAnswersAndHasRoom() {
    FakeStorage node = rig.nodes.getFirst();
    node.logStalls = true;
    RoutedRows rows = write(WINDOWS_OF_ROWS, 0, WINDOWS_OF_ROWS);
    rig.world.runFor(Duration.ofMillis(300));
    int sent = storedIn(0) + storedIn(2);
    assertThat(sent * ROW_BYTES).isBetween(15 << 20, 17 << 20);

    node.setRoom(1 << 20, Room.Limit.closing(0, Room.Closure.MEMORY));
    node.logStalls = false;
    rig.world.await(
        "the open region", Duration.ofSeconds(15), () -> storedIn(2) == WINDOWS_OF_ROWS);
    rig.world.runFor(Duration.ofMillis(300));
    assertThat(storedIn(0)).isLessThan(WINDOWS_OF_ROWS);

    node.setRoom(1 << 20);
    assertThat(awaitResult()).isInstanceOf(WriteResult.Stored.class);
    assertThat(rig.regions.get(0).timestamps).isEqualTo(timesOf(rows, 0));
    assertThat(rig.regions.get(2).timestamps).isEqualTo(timesOf(rows, 2));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void piecesThatAreHeldBackKeepTheirOrderThroughLossesAndMoves(int seed) {
    var random = new Random(seed);
    int[] lossesLeft = {2};
    rig.world
        .network()
        .addFilter(
            (_, _, sent) ->
                !(sent instanceof WriteMessage) || random.nextInt(20) != 0 || lossesLeft[0]-- <= 0);
    RoutedRows rows = write(WINDOWS_OF_ROWS, JUST_FEWER, WINDOWS_OF_ROWS);
    for (int moves = 0; moves < 4; moves++) {
      rig.world.runFor(Duration.ofMillis(random.nextInt(20)));
      int region = random.nextInt(3);
      rig.move(region, random.nextInt(2));
      rig.announce(region);
    }

    assertThat(awaitResult()).isInstanceOf(WriteResult.Stored.class);
    for (int region = 0; region < 3; region++) {
      assertThat(rig.regions.get(region).timestamps).isEqualTo(timesOf(rows, region));
    }
    Rig.Sent after = rig.write(0, 1, 2);
    rig.await(after);
    assertThat(after.result).isInstanceOf(WriteResult.Stored.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void smallWritesThatFollowHeldBackPiecesNeverPassThem(int seed) {
    var random = new Random(seed);
    // With room everywhere, the small writes are admitted beside the large one.
    rig = new Rig(seed, GatewaySettings.defaults(), node -> node.setRoom(1 << 30));
    rig.nodes.forEach(node -> node.logStalls = true);
    RoutedRows rows = write(WINDOWS_OF_ROWS, 0, WINDOWS_OF_ROWS);
    rig.world.await("the first piece", Duration.ofSeconds(5), () -> storedIn(0) > 0);
    List<Rig.Sent> small = new ArrayList<>();
    for (int step = 0; step < 30; step++) {
      int region = 2 * random.nextInt(2);
      switch (random.nextInt(5)) {
        case 0 -> rig.move(region, random.nextInt(2));
        case 1 -> rig.announce(region);
        case 2 -> rig.regions.get(region).opening = random.nextBoolean();
        case 3 -> rig.nodes.get(random.nextInt(2)).logStalls = random.nextBoolean();
        default -> small.add(rig.write(0, 2));
      }
      rig.world.runFor(Duration.ofMillis(random.nextInt(40)));
    }
    rig.regions.forEach(region -> region.opening = false);
    rig.nodes.forEach(node -> node.logStalls = false);

    assertThat(awaitResult()).isInstanceOf(WriteResult.Stored.class);
    small.forEach(sent -> assertThat(rig.await(sent)).isInstanceOf(WriteResult.Stored.class));
    for (int region : List.of(0, 2)) {
      List<Long> stored = rig.regions.get(region).timestamps;
      assertThat(stored.subList(0, WINDOWS_OF_ROWS)).isEqualTo(timesOf(rows, region));
      assertThat(stored.subList(WINDOWS_OF_ROWS, stored.size()))
          .containsExactlyInAnyOrderElementsOf(small.stream().map(sent -> sent.number).toList());
    }
  }

  private int storedIn(int region) {
    return rig.regions.get(region).timestamps.size();
  }

  private WriteResult awaitResult() {
    rig.world.await("an answer", Duration.ofSeconds(30), () -> !results.isEmpty());
    assertThat(results).hasSize(1);
    return results.getFirst();
  }

  /** So many rows for each region, from the first. */
  private RoutedRows write(int... counts) {
    BatchBuilder batch = new BatchBuilder();
    String text = "x".repeat(ROW_BYTES);
    for (int row = 0; row < WINDOWS_OF_ROWS; row++) {
      for (int region = 0; region < counts.length; region++) {
        if (row < counts[region]) {
          batch.point("m", rig.labelsFor(region), Rig.LIVE_NANOS + 1000 + row, text);
        }
      }
    }
    RoutedRows rows =
        RoutedRows.of(batch.build(), rig.gateway.partitioner()).divisiblePast(BATCH_BYTES);
    rig.world.network().addFilter((_, _, message) -> note(message));
    rig.host.post(() -> rig.gateway.write(rows, results::add));
    return rows;
  }

  private boolean note(Object message) {
    if (message instanceof WriteMessage.Numbered(var frame)) {
      for (SentPart part : SentPart.allOf(frame)) {
        cuts.computeIfAbsent(part.region(), _ -> new HashSet<>()).add(frame.cut());
      }
    }
    return true;
  }

  private static List<Long> timesOf(RoutedRows rows, int region) {
    return IntStream.range(0, rows.count())
        .filter(row -> rows.partitioner().regionOf(rows.partition(row)) == region)
        .mapToObj(row -> Rig.numberOf(rows.nanos(row)))
        .toList();
  }
}
