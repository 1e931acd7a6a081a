package io.skerry.gateway;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.rows.BatchBuilder;
import io.skerry.rows.NumberCache;
import io.skerry.rows.RoutedRows;
import io.skerry.write.WriteMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.DoubleSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows that are packed at one moment and sent at another. */
class PackingTest {
  private static final Duration TIME_TO_LEARN = ofMillis(50);

  private final Rig rig = new Rig(1, GatewaySettings.defaults());
  private final Packer packer = rig.gateway.newPacker();
  private final Random random = new Random(1);
  private final List<RoutedRows> written = new ArrayList<>();
  private final List<WriteResult> results = new ArrayList<>();

  @Test
  void knownRowsArePackedAsOneRunForEachRegion() {
    RoutedRows rows = rows(500, 100);
    store(packer.pack(rows));

    PackedRows again = packer.pack(rows);
    assertThat(again.runs()).isEqualTo(Rig.REGIONS);
    assertThat(IntStream.range(0, again.runs())).noneMatch(again::isLoose);
    store(again);
    assertRegionsHoldWhatWasWritten();
  }

  @Test
  void numbersThatWereLookedUpBeforeANewTableAreNotUsedAfterIt() {
    store(packer.pack(rows(500, 100)));
    PackedRows early = packer.pack(rows(500, 100));
    rig.regions.forEach(region -> region.loseTextsFrom(0));
    moveAll(0);
    store(packer.pack(rows(500, 100)));

    store(early);
    assertRegionsHoldWhatWasWritten();
  }

  @Test
  void numbersOutliveAMove() {
    RoutedRows all = rows(500, 100);
    store(packer.pack(all));
    moveAll(0);
    store(packer.pack(all.only(IntStream.range(0, 60).toArray())));

    List<Slice> spelled = spelledFromNowOn();
    store(packer.pack(all));
    assertThat(spelled).isEmpty();
    assertRegionsHoldWhatWasWritten();
  }

  @Test
  void numbersOfTextsThatATableHasLostAreNotUsedForItsNewOnes() {
    RoutedRows early = rows(500, 100);
    store(packer.pack(early));
    // Another gateway's keys take the numbers, so the table is as long as before.
    for (FakeStorage.Region region : rig.regions) {
      int count = region.texts.size();
      region.loseTextsFrom(count - 3);
      IntStream.range(0, 3).forEach(other -> region.texts.add(Slice.of(new byte[other + 1])));
    }
    moveAll(1);
    store(packer.pack(rows(100, 100)));

    store(packer.pack(early));
    assertRegionsHoldWhatWasWritten();
  }

  /** Numbers reach the caches by jobs, which here are often slower than tables are replaced. */
  @ParameterizedTest
  @ValueSource(doubles = {0, 0.3, 1})
  void numbersThatAreWrittenLateAreNeverUsedForAnotherTable(double slowJobs) {
    rig.world.setSlowJobChance(slowJobs);
    List<PackedRows> early = new ArrayList<>();
    for (int step = 0; step < 400; step++) {
      early.add(packer.pack(rows(40, 60)));
      if (early.size() > random.nextInt(3)) {
        send(early.removeFirst());
      }
      if (random.nextInt(4) == 0) {
        int id = random.nextInt(Rig.REGIONS);
        FakeStorage.Region region = rig.regions.get(id);
        region.loseTextsFrom(random.nextInt(region.texts.size() + 1));
        rig.move(id, random.nextInt(2));
        rig.announce(id);
      }
    }
    assertRegionsHoldWhatWasWritten();
  }

  @Test
  void shuffledSamplesStayInTheirOrderAndAreStoredInIt() {
    store(packer.pack(rows(500, 100)));
    for (int write = 0; write < 50; write++) {
      PackedRows few = packer.pack(rows(12, 120));
      assertThat(IntStream.range(0, 12)).allMatch(place -> few.row(place) == place);
      store(few);
    }
    assertRegionsHoldWhatWasWritten();
  }

  @Test
  void numbersGiveWayToWhatElseNeedsTheHeap() {
    int bufferBytes = 256 << 10;
    var small = new Rig(1, GatewaySettings.defaults().withMemoryBytes(bufferBytes));
    DoubleSupplier numberBytes = () -> small.host.metrics().sum("skerry_gateway_number_bytes");
    for (int name = 0; numberBytes.getAsDouble() < bufferBytes / 2.0; name++) {
      small.await(small.writeNamed("m" + name, 0, 1, 2, 3, 4, 5, 6, 7));
    }

    small.gateway.fitNumbersInto(() -> bufferBytes / 4);
    Rig.Sent last = small.write(0);
    small.await(last);
    small.world.runFor(Duration.ofSeconds(1));

    assertThat(numberBytes.getAsDouble()).isLessThanOrEqualTo(bufferBytes / 4.0);
    assertThat(small.rowsStored(last, 0)).isEqualTo(1);
  }

  @Test
  void numbersOutgrowTheBufferWhileTheHeapHasRoom() {
    int bufferBytes = 64 << 10;
    var small = new Rig(1, GatewaySettings.defaults().withMemoryBytes(bufferBytes));
    small.gateway.fitNumbersInto(() -> 16L * bufferBytes);
    for (int name = 0; name < 1000; name++) {
      small.await(small.writeNamed("m" + name, 0, 1, 2, 3, 4, 5, 6, 7));
    }

    assertThat(small.host.metrics().sum("skerry_gateway_number_bytes"))
        .isBetween(2.0 * bufferBytes, 16.0 * bufferBytes);
  }

  @Test
  void rowsThatArePackedAndNeverSentDefineNothing() {
    store(packer.pack(rows(500, 10)));
    List<Slice> definitions = spelledFromNowOn();

    assertThat(packer.pack(rows(500, 1000)).runs()).isPositive();
    store(packer.pack(rows(500, 10)));
    assertThat(definitions).isEmpty();
  }

  @Test
  void aNodeThatTellsNoNumbersIsSentPartsThatStandAlone() {
    rig.nodes.forEach(node -> node.tellsNumbers = false);
    for (int write = 0; write < 4; write++) {
      store(packer.pack(rows(500, 100)));
      rig.regions.forEach(region -> region.loseTextsFrom(0));
    }

    assertThat(rig.nodes).allMatch(node -> node.framesWithRows == 4);
    assertRegionsHoldWhatWasWritten();
  }

  @Test
  void textsWhoseNumbersAreTooWideStaySpelledOut() {
    rig.nodes.forEach(node -> node.numberExcess = NumberCache.NUMBER_LIMIT);
    store(packer.pack(rows(500, 100)));
    store(packer.pack(rows(500, 100)));

    assertRegionsHoldWhatWasWritten();
  }

  @Test
  void noticesOfARegionThatItHasNotHeardOfChangeNothing() {
    int unknown = 10 * Rig.REGIONS;
    rig.nodes
        .getFirst()
        .news
        .addAll(
            List.of(
                new WriteMessage.Renumber(unknown),
                new WriteMessage.Wait(unknown),
                new WriteMessage.Split(unknown, unknown + 1, 0),
                new WriteMessage.Leader(unknown, 1, "s0", rig.address(0))));
    store(packer.pack(rows(500, 100)));
    store(packer.pack(rows(500, 100)));

    assertRegionsHoldWhatWasWritten();
  }

  @Test
  void otherThreadsPackWhileTheLoopGivesAndForgetsNumbers() throws Exception {
    try (ExecutorService threads = Executors.newFixedThreadPool(3)) {
      List<Future<PackedRows>> packing = new ArrayList<>();
      for (int write = 0; write < 600; write++) {
        RoutedRows rows = rows(300, 1 + 3 * write);
        packing.add(threads.submit(() -> rig.gateway.newPacker().pack(rows)));
        if (packing.size() > 3) {
          store(packing.removeFirst().get());
        }
        if (write % 50 == 0) {
          rig.regions.get(write / 50 % Rig.REGIONS).loseTextsFrom(0);
          moveAll(write / 50 % 2);
        }
      }
    }
    assertRegionsHoldWhatWasWritten();
  }

  private List<Slice> spelledFromNowOn() {
    List<Slice> definitions = new ArrayList<>();
    rig.world
        .network()
        .addFilter(
            (_, _, message) -> {
              if (message instanceof WriteMessage.Numbered(var frame)) {
                SentPart.allOf(frame).forEach(part -> definitions.addAll(part.definitions()));
              }
              return true;
            });
    return definitions;
  }

  private RoutedRows rows(int count, int keys) {
    BatchBuilder batch = new BatchBuilder();
    for (int row = 0; row < count; row++) {
      Map<String, String> labels = Map.of("id", "d" + random.nextInt(keys));
      batch.point("m" + random.nextInt(2), labels, random.nextLong() >> random.nextInt(64), 1.5);
    }
    return RoutedRows.of(batch.build(), rig.gateway.partitioner());
  }

  private void moveAll(int node) {
    for (int region = 0; region < Rig.REGIONS; region++) {
      rig.move(region, node);
      rig.announce(region);
    }
    rig.world.runFor(ofMillis(5));
  }

  private void store(PackedRows rows) {
    send(rows);
    rig.world.runFor(TIME_TO_LEARN);
  }

  private void send(PackedRows rows) {
    written.add(rows.rows());
    rig.host.post(() -> rig.gateway.write(rows, rig.context.loop().nowNanos(), results::add));
    rig.world.await("an answer", ofSeconds(5), () -> results.size() == written.size());
    assertThat(results.getLast()).isInstanceOf(WriteResult.Stored.class);
  }

  private void assertRegionsHoldWhatWasWritten() {
    for (int region = 0; region < Rig.REGIONS; region++) {
      List<Slice> keys = new ArrayList<>();
      List<Long> times = new ArrayList<>();
      for (RoutedRows rows : written) {
        for (int row = 0; row < rows.count(); row++) {
          if (rig.gateway.partitioner().regionOf(rows.partition(row)) == region) {
            keys.add(rows.key(row));
            times.add(rows.nanos(row));
          }
        }
      }
      assertThat(rig.regions.get(region).keys).isEqualTo(keys);
      assertThat(rig.regions.get(region).timestamps).isEqualTo(times);
    }
  }
}
