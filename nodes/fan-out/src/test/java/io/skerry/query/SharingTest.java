package io.skerry.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.promql.Query;
import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.model.QueryMemory;
import io.skerry.promql.plan.Result;
import io.skerry.promql.syntax.QueryTimes;
import io.skerry.query.protocol.Chunks;
import io.skerry.query.protocol.ReadClient;
import io.skerry.query.protocol.ReadTask;
import io.skerry.series.Labels;
import io.skerry.series.Matcher;
import io.skerry.series.Selection;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** How the scans of many queries share a storage node. */
class SharingTest {
  private static final String FLEET = "sum(m)";
  private static final double FLEET_SUM = ReadWorld.SERIES * (ReadWorld.SERIES - 1) / 2.0;

  /** One point of one series in one region, which is short even under the tiny limits. */
  private static final String ONE = "sum(m{site=\"s40\",id=\"40\"})";

  private record Asked(Query query, QueryBudget budget, ReadWorld.Outcome outcome) {
    static Asked of(ReadWorld test, String text) {
      return of(test, text, ReadClient.UNKNOWN);
    }

    static Asked of(ReadWorld test, String text, ReadClient client) {
      QueryBudget budget = new QueryMemory(64 << 20).newBudget();
      Query query = Query.plan(text, QueryTimes.instant(50_000), 300_000, budget);
      return new Asked(
          query, budget, test.read(ReadTask.Evaluate.of(query.fragments()), client, 0));
    }

    double await(ReadWorld test) {
      test.await(outcome);
      assertThat(outcome.failure).isNull();
      Result result = query.finish(Chunks.readPartials(outcome.chunks, 1, budget));
      return ((Result.Vector) result).series().getFirst().values()[0];
    }
  }

  private static List<Asked> storm(ReadWorld test, int queries) {
    return Stream.generate(() -> Asked.of(test, FLEET)).limit(queries).toList();
  }

  private static long finished(List<Asked> queries) {
    return queries.stream().filter(asked -> asked.outcome.over()).count();
  }

  @Test
  void longQueriesQueueWithoutSnapshotsAndShortOnesPassThem() {
    var test = new ReadWorld(1);
    test.world.setSlowJobChance(0.05);
    List<Asked> storm = storm(test, 300);
    test.world.await("the first 60", Duration.ofMinutes(1), () -> finished(storm) >= 60);

    assertThat(Asked.of(test, ONE).await(test)).isEqualTo(40);
    assertThat(finished(storm)).isLessThan(100);
    test.world.await(
        "the nodes have all the scans",
        Duration.ofMinutes(1),
        () ->
            test.nodes.stream()
                .allMatch(node -> node.metrics().sum("skerry_storage_scans_total") >= 300));
    test.world.runFor(Duration.ofMillis(500));
    assertThat(finished(storm)).isLessThan(250);
    assertThat(test.openSnapshots()).isLessThanOrEqualTo(2 * ReadWorld.REGIONS);
    storm.forEach(asked -> assertThat(asked.await(test)).isEqualTo(FLEET_SUM));
    assertThat(storm).anyMatch(asked -> asked.outcome.wasQueued);
    test.world.runFor(Duration.ofSeconds(1));
    assertThat(test.openSnapshots()).isZero();
  }

  @Test
  void aLongScanOfOneSiteDoesNotQueueBehindItsSendersScansOfTheFleet() {
    var test = new ReadWorld(1);
    test.onOpen = (_, guard) -> guard.admitKeys(100);
    List<Asked> storm = storm(test, 300);
    test.world.await(
        "all are queued",
        Duration.ofSeconds(10),
        () -> storm.stream().allMatch(asked -> asked.outcome.wasQueued || asked.outcome.over()));
    long before = finished(storm);
    assertThat(before).isLessThan(200);

    assertThat(Asked.of(test, ONE).await(test)).isEqualTo(40);
    assertThat(finished(storm) - before).isLessThan(30);
  }

  @Test
  void aRegionThatMovedWhileItsScanWasQueuedDoesNotQueueFromTheBackAgain() {
    var test = new ReadWorld(1);
    test.onOpen = (_, guard) -> guard.admitKeys(10_000);
    List<Asked> storm = storm(test, 300);
    test.world.await(
        "all are queued",
        Duration.ofSeconds(10),
        () -> test.leader(0).metrics().sum("skerry_storage_scans_total") >= 300);
    test.move(0, test.leader(1), Duration.ZERO);
    long movedNanos = test.world.nowNanos();

    test.world.await("a third", Duration.ofMinutes(1), () -> finished(storm) >= 100);
    long thirdNanos = test.world.nowNanos() - movedNanos;
    storm.forEach(asked -> assertThat(asked.await(test)).isEqualTo(FLEET_SUM));
    assertThat(thirdNanos).isLessThan((test.world.nowNanos() - movedNanos) / 2);
  }

  @Test
  void aCostlyExpressionMakesAScanLongThoughItSelectsNothing() {
    var test = new ReadWorld(1);
    String costly = "sum(m{id=~\"" + ".*".repeat(500) + "[xy]\"})";
    List<Asked> storm = Stream.generate(() -> Asked.of(test, costly)).limit(100).toList();
    test.world.runFor(Duration.ofMillis(1));

    assertThat(Asked.of(test, ONE).await(test)).isEqualTo(40);
    storm.forEach(asked -> test.await(asked.outcome));
    assertThat(storm).allMatch(asked -> asked.outcome.complete);
    assertThat(storm).anyMatch(asked -> asked.outcome.wasQueued);
  }

  @Test
  void aStormIsQueuedAtItsFirstKeysAndLeavesRoomForASmallQuery() {
    var test = new ReadWorld(1);
    int[] regionsRead = {0};
    int smallRegion = test.regionOf(Labels.of("site", "s40"));
    test.onOpen =
        (region, guard) -> {
          // One region's keys are few enough for a short scan, but not those of all.
          guard.admitKeys(region == smallRegion ? 0 : 3);
          regionsRead[0]++;
        };
    List<Asked> storm = storm(test, 1_100);
    test.world.runFor(Duration.ofMillis(1));

    assertThat(Asked.of(test, ONE).await(test)).isEqualTo(40);
    test.world.await(
        "all are queued",
        Duration.ofSeconds(10),
        () -> storm.stream().allMatch(asked -> asked.outcome.wasQueued || asked.outcome.over()));
    assertThat(finished(storm)).isLessThan(300);
    assertThat(regionsRead[0]).as("of 4,400 scans").isLessThan(4_400);
    storm.forEach(asked -> assertThat(asked.await(test)).isEqualTo(FLEET_SUM));
    assertThat(test.gateway().metrics().sum("skerry_gateway_read_retries_total")).isZero();
  }

  @Test
  void queriesThatFitOnlyOneAtATimeAllFinishThroughMovesAndCancellations() {
    for (long seed = 0; seed < 30; seed++) {
      var test = new ReadWorld(seed);
      SimWorld world = test.world;
      test.onOpen = (_, guard) -> guard.reserve(15 << 20);
      List<Asked> storm = storm(test, 20);
      for (Asked doomed : storm(test, 10)) {
        world.after(
            Duration.ofMillis(1 + world.random().nextInt(30)),
            () -> {
              test.gateway().post(() -> doomed.outcome.read.cancel());
              test.move(
                  world.random().nextInt(ReadWorld.REGIONS),
                  world.pick(test.nodes),
                  Duration.ofMillis(5));
            });
      }
      storm.forEach(asked -> assertThat(asked.await(test)).isEqualTo(FLEET_SUM));
      world.runFor(Duration.ofSeconds(12));
      assertThat(test.openSnapshots()).as("seed %d", seed).isZero();
    }
  }

  @Test
  void aShortQueryWaitsForTheStoreOutsideItsSlices() {
    var test = new ReadWorld(1);
    List<Integer> waitedInSlice = new ArrayList<>();
    test.onOpen =
        (region, guard) -> {
          if (!test.prefetched.contains(region)) {
            guard.beforeFetch();
            waitedInSlice.add(region);
          }
        };
    assertThat(Asked.of(test, ONE).await(test)).isEqualTo(40);
    assertThat(test.prefetched).hasSize(1);
    assertThat(waitedInSlice).isEmpty();
    assertThat(Asked.of(test, FLEET).await(test)).isEqualTo(FLEET_SUM);
  }

  @Test
  void nodesSendOnlyTheLowestLabelValues() {
    assertThat(lowestIds(Selection.of())).startsWith("0", "1", "10");
    assertThat(lowestIds(Selection.of(Matcher.metric("m")))).startsWith("0", "1", "10");
    assertThat(lowestIds(Selection.of(Matcher.metric("absent")))).isEmpty();

    var late =
        new Selection(
            List.of(Matcher.metric("m")), 100_150_000_000L, Long.MAX_VALUE, Selection.Need.LABELS);
    assertThat(lowestIds(late)).startsWith("105", "135", "15");
  }

  private static Set<String> lowestIds(Selection selection) {
    var test = new ReadWorld(1);
    var filters = List.of(ReadTask.Filter.of(selection));
    ReadWorld.Outcome lowest = test.read(new ReadTask.ListLabels(filters, Optional.of("id"), 3));
    test.await(lowest);
    var texts = Chunks.readTexts(lowest.chunks, new QueryMemory(1 << 20).newBudget());
    assertThat(texts).hasSizeLessThanOrEqualTo(3 * ReadWorld.REGIONS);
    return texts;
  }
}
