package io.skerry.gateway;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.gateway.WriteResult.Refused;
import io.skerry.gateway.WriteResult.Stored;
import io.skerry.rows.BatchBuilder;
import io.skerry.rows.RoutedRows;
import io.skerry.write.Room;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Who gets past a region's limit, among back-fill and among live writes. */
@ParameterizedClass
@ValueSource(longs = {0, Rig.LIVE_NANOS})
class FloodNeighboursTest {
  @Parameter private long firstNanos;

  private final Rig rig = new Rig(1, GatewaySettings.defaults());
  private final List<Map<String, String>> keys =
      IntStream.iterate(0, id -> id + 1)
          .mapToObj(id -> Map.of("id", "key" + id))
          .filter(key -> rig.gateway.partitioner().regionOf(key) == 0)
          .limit(1_000)
          .toList();

  @Test
  void aWriterThatReturnsToItsKeyGetsPastAFloodOverManyKeys() {
    List<WriteResult> flood = flood(keys.subList(1, keys.size()));
    List<WriteResult> light = new ArrayList<>();
    write(keys.getFirst(), new ArrayList<>());
    for (int request = 1; request <= 5; request++) {
      rig.world.runFor(ofSeconds(1));
      write(keys.getFirst(), light);
      rig.world.runFor(ofMillis(100));
      assertThat(light).hasSize(request).hasOnlyElementsOfType(Stored.class);
    }
    assertThat(flood).isNotEmpty().hasOnlyElementsOfType(Refused.class);
  }

  @Test
  void aFloodThatReturnsToItsKeysIsStillHeldBack() {
    List<WriteResult> flood = flood(keys.subList(0, 50));
    rig.world.runFor(ofSeconds(2));
    flood.clear();
    rig.world.runFor(ofSeconds(6));
    assertThat(flood).isNotEmpty().hasOnlyElementsOfType(Refused.class);
  }

  @Test
  void aSenderWithAFewPercentOfItsRowsThereIsHeldBackLast() {
    long rate = 10 * bytesOfTenRows();
    announce(new Room.Limit(0, Room.Closure.NONE, rate / 2, 500, 0));
    List<WriteResult> own = new ArrayList<>();
    List<WriteResult> passing = new ArrayList<>();
    writeTenTimesASecond(own, passing);
    assertThat(own).hasAtLeastOneElementOfType(Refused.class);
    assertThat(passing).hasSize(100).hasOnlyElementsOfType(Stored.class);

    announce(new Room.Limit(0, Room.Closure.NONE, rate / 16, 500, 0));
    writeTenTimesASecond(own, passing);
    assertThat(passing).hasAtLeastOneElementOfType(Refused.class);
  }

  @Test
  void aSenderThatHasCalmedDownGetsInAgainWhileTheLimitLasts() {
    flood(keys.subList(0, 1));
    rig.world.runFor(ofSeconds(10));
    List<WriteResult> later = new ArrayList<>();
    write(keys.getFirst(), later);
    rig.world.runFor(ofSeconds(25));
    write(keys.getFirst(), later);
    rig.world.runFor(ofSeconds(5));
    assertThat(later).hasExactlyElementsOfTypes(Refused.class, Stored.class);
  }

  /** Two senders give region 0 the same rows. The second has thirty times as many for others. */
  private void writeTenTimesASecond(List<WriteResult> own, List<WriteResult> passing) {
    var elsewhere =
        IntStream.iterate(0, id -> id + 1)
            .mapToObj(id -> Map.of("id", "key" + id))
            .filter(key -> rig.gateway.partitioner().regionOf(key) != 0)
            .limit(300)
            .toList();
    for (int request = 0; request < 100; request++) {
      write(keys.get(1), own);
      BatchBuilder batch = tenRows(keys.get(2));
      elsewhere.forEach(key -> batch.point("m", key, firstNanos, 1.5));
      rig.host.post(() -> rig.gateway.write(batch.build(), passing::add));
      rig.world.runFor(ofMillis(100));
    }
    rig.world.runFor(ofSeconds(5));
  }

  private long bytesOfTenRows() {
    var rows = RoutedRows.of(tenRows(keys.get(1)).build(), rig.gateway.partitioner());
    return IntStream.range(0, rows.count()).mapToLong(rows::weight).sum();
  }

  /** Returns the answers that come once it has been found. No one of its keys is heavy. */
  private List<WriteResult> flood(List<Map<String, String>> floodKeys) {
    announce(new Room.Limit(0, Room.Closure.NONE, 2_000, 500, 0));
    List<WriteResult> results = new ArrayList<>();
    for (int request = 0; request < 900; request++) {
      var key = floodKeys.get(request % floodKeys.size());
      rig.world.after(ofMillis(10L * request), () -> write(key, results));
    }
    rig.world.runFor(ofSeconds(1));
    results.clear();
    return results;
  }

  private void write(Map<String, String> key, List<WriteResult> results) {
    rig.host.post(() -> rig.gateway.write(tenRows(key).build(), results::add));
  }

  private BatchBuilder tenRows(Map<String, String> key) {
    BatchBuilder batch = new BatchBuilder();
    IntStream.range(0, 10).forEach(row -> batch.point("m", key, firstNanos + row, 1.5));
    return batch;
  }

  private void announce(Room.Limit limit) {
    rig.nodes.getFirst().setRoom(1 << 20, limit);
    rig.await(rig.write(2));
  }
}
