package io.skerry.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.promql.Query;
import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.model.QueryException;
import io.skerry.promql.model.QueryMemory;
import io.skerry.promql.model.Row;
import io.skerry.promql.plan.PushDown;
import io.skerry.promql.plan.Result;
import io.skerry.promql.syntax.QueryTimes;
import io.skerry.query.fanout.ReadRequest;
import io.skerry.query.protocol.Chunks;
import io.skerry.query.protocol.ReadClient;
import io.skerry.query.protocol.ReadCost;
import io.skerry.query.protocol.ReadTask;
import io.skerry.series.Labels;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.testkit.RandomPromql;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ResultCacheTest {
  private static final long SECOND = 1_000_000_000;
  private static final QueryTimes TEN_STEPS = new QueryTimes(10_000, 100_000, 10_000);
  private static final String FLEET = "sum(sum_over_time(m[10s]))";
  private static final Labels EXTRA = Labels.of("__name__", "m", "site", "s1", "id", "extra");

  /** What the random queries lack. */
  private static final List<String> OTHERS =
      List.of(
          "a * on (site, id) group_left (le) b",
          "sum by (zone) (a * on (site) group_left (le) b{id=~'.'})",
          "sum(increase(a[1m] anchored))",
          "max_over_time(rate(a[1m] offset -2m)[5m:30s]) * time()",
          "predict_linear(a[5m], time())",
          "sum(a * b @ end() - b offset 3m)");

  private ReadWorld test = new ReadWorld(1);

  private final class Asked {
    final QueryBudget budget = new QueryMemory(1 << 30).newBudget();
    final Query query;
    final ReadWorld.Outcome outcome;

    Asked(String text, QueryTimes times, boolean cached) {
      this(text, times, cached, ReadRequest.GATEWAY);
    }

    Asked(String text, QueryTimes times, boolean cached, ReadClient client) {
      this(text, times, request -> (cached ? request : request.withoutCache()).by(client, 0));
    }

    Asked(String text, QueryTimes times, UnaryOperator<ReadRequest> how) {
      var pushDown = new PushDown(true, List.of("site"), "");
      query = Query.plan(text, times, 100_000, pushDown, budget);
      var task = ReadTask.Evaluate.of(query.fragments());
      outcome = test.read(how.apply(ReadRequest.of(task, test.world.cluster(), false)));
    }

    /** Values are rounded, since sums are taken in any order. */
    List<Object> answer() {
      test.await(outcome);
      if (outcome.failure != null) {
        return List.of(outcome.failure.kind());
      }
      List<Object> shown = new ArrayList<>();
      try {
        var outputs = Chunks.readPartials(outcome.chunks, query.fragments().size(), budget);
        Result result = query.finish(outputs);
        for (Result.Series series :
            result instanceof Result.Matrix(var all) ? all : ((Result.Vector) result).series()) {
          shown.add(series.labels());
          for (int i = 0; i < series.millis().length; i++) {
            shown.add(series.millis()[i]);
            shown.add((float) (series.values()[i] + 0.1));
          }
        }
      } catch (QueryException failure) {
        return List.of(failure.kind());
      }
      return shown;
    }
  }

  @Test
  void cachedAnswersEqualUncachedOnesWhilePanelsMoveAndPointsAreWritten() {
    double hits = 0;
    for (long seed = 0; seed < Long.getLong("seeds", 10); seed++) {
      var random = new Random(seed);
      test = new ReadWorld(seed);
      for (int i = 0; i < 60; i++) {
        writeSome(random, 30);
      }
      for (int panel = 0; panel < 20 + OTHERS.size(); panel++) {
        String text = panel < OTHERS.size() ? OTHERS.get(panel) : new RandomPromql(random).query();
        long step = 20_000L + random.nextInt(60_000);
        long start = random.nextInt(600_000);
        for (int refresh = 0; refresh < 5; refresh++) {
          start += step * random.nextInt(-2, 4);
          compare(text, new QueryTimes(start, start + step * random.nextInt(20), step));
          for (int writes = random.nextInt(8); writes > 0; writes--) {
            writeSome(random, 2);
          }
          if (random.nextInt(4) == 0) {
            test.move(
                random.nextInt(ReadWorld.REGIONS), test.world.pick(test.nodes), Duration.ZERO);
          }
        }
      }
      hits += steps("hit");
    }
    assertThat(hits).isGreaterThan(10_000);
  }

  @Test
  void workersThatShareARegionCountEachSeriesOnceAndDoubleWhileCoresAreIdle() {
    var all = QueryTimes.instant(100_000);
    for (long seed = 0; seed < 5; seed++) {
      test = new ReadWorld(seed);
      boolean coresAreIdle = seed % 2 == 0;
      if (!coresAreIdle) {
        test.nodes.forEach(test::starve);
        test.world.runFor(Duration.ofSeconds(1));
      }
      for (int id = 1; id <= 100; id++) {
        for (String metric : List.of("a", "b")) {
          test.write(
              Labels.of("__name__", metric, "site", "s1", "id", "" + id), Map.of(SECOND, 1.0 * id));
        }
      }
      Set<ScanGuard> workers = new HashSet<>();
      test.onOpen = (_, worker) -> workers.add(worker);
      String squares = "sum(sum_over_time(a{site='s1'}[1h]) * sum_over_time(b{site='s1'}[1h]))";
      List<Object> right = List.of(Labels.EMPTY, 100_000L, 338_350.1f);
      for (boolean cached : List.of(false, true)) {
        workers.clear();
        assertThat(new Asked(squares, all, cached).answer()).isEqualTo(right);
        assertThat(workers).hasSize(coresAreIdle ? 4 : 2);
      }
      assertThat(missed(squares, all)).isZero();
      assertThat(test.openSnapshots()).isZero();
    }
  }

  @Test
  void aStreamedQueryThatLosesANodeKeepsTheAggregatesOfItsFinishedRegionsOrFails() {
    String query = "sum(m) or m";
    int answered = 0;
    for (long seed = 0; seed < 30; seed++) {
      test = new ReadWorld(seed);
      List<Object> right = new Asked(query, QueryTimes.instant(50_000), false).answer();
      var streamed = new Asked(query, QueryTimes.instant(50_000), ReadRequest::streamed);
      test.world.await("a chunk", Duration.ofSeconds(5), () -> !streamed.outcome.chunks.isEmpty());
      for (var node : test.nodes) {
        node.kill();
        test.start(node);
      }
      assertThat(streamed.answer()).isIn(right, List.of(QueryException.Kind.UNAVAILABLE));
      answered += streamed.outcome.complete ? 1 : 0;
    }
    assertThat(answered).isPositive();
  }

  private void writeSome(Random random, int count) {
    int id = random.nextInt(20);
    Map<Long, Double> points = new HashMap<>();
    while (points.size() < count) {
      double value = random.nextInt(20) == 0 ? Row.ABSENT : random.nextInt(-4, 40) / 4.0;
      points.put(random.nextLong(1_800) * SECOND, value);
    }
    Labels key =
        Labels.of(
            "id",
            "" + id,
            "site",
            "s" + id % 10,
            "le",
            "" + id % 3,
            "zone",
            id % 2 == 0 ? "x" : "z");
    test.write(key.with("__name__", random.nextBoolean() ? "a" : "b"), points);
  }

  @Test
  void aCorrectionCostsOneStepOfOneRegionAtEitherEdgeOfItsWindow() {
    assertThat(missed(FLEET, TEN_STEPS)).isEqualTo(10 * ReadWorld.REGIONS);
    assertThat(missed(FLEET, TEN_STEPS)).isZero();

    for (long nanos : List.of(30 * SECOND + 999_999, 30 * SECOND + 1_000_000)) {
      test.write(EXTRA, Map.of(nanos, 1e6));
      assertThat(missed(FLEET, TEN_STEPS)).isEqualTo(1);
    }
    test.write(EXTRA, Map.of(999_999L, 1.0, 100 * SECOND + 1_000_000, 1.0));
    assertThat(missed(FLEET, TEN_STEPS)).isZero();
  }

  @Test
  void aReadSaysWhatItCost() {
    var first = new Asked(FLEET, TEN_STEPS, true);
    first.answer();
    test.write(EXTRA, Map.of(35 * SECOND, 1.0));
    var again = new Asked(FLEET, TEN_STEPS, true);
    again.answer();

    long points =
        test.series.values().stream()
            .flatMapToLong(each -> Arrays.stream(each.timestamps(), 0, each.size()))
            .filter(nanos -> nanos >= 30 * SECOND + 1_000_000 && nanos < 40 * SECOND + 1_000_000)
            .count();
    assertThat(first.outcome.cost)
        .extracting(ReadCost::regions, ReadCost::cachedSteps, ReadCost::computedSteps)
        .containsExactly(ReadWorld.REGIONS, 0L, 10L * ReadWorld.REGIONS);
    assertThat(again.outcome.cost)
        .extracting(ReadCost::cachedSteps, ReadCost::computedSteps)
        .containsExactly(10L * ReadWorld.REGIONS - 1, 1L);
    var uncached = new Asked(FLEET, QueryTimes.instant(40_000), false);
    uncached.answer();
    assertThat(uncached.outcome.cost.points()).isEqualTo(points);
  }

  @Test
  void waitsForTheStoreAndForOtherReadsAreToldApart() {
    List<Asked> people = askTogether();
    people.forEach(Asked::answer);

    assertThat(people.getFirst().outcome.cost.storeNanos()).isGreaterThan(SECOND);
    assertThat(people.getFirst().outcome.cost.queuedNanos()).isLessThan(SECOND / 10);
    assertThat(people.getLast().outcome.cost.storeNanos()).isZero();
    assertThat(people.getLast().outcome.cost.queuedNanos()).isGreaterThan(SECOND / 2);
    assertThat(sum("skerry_storage_slow_scans_total")).isGreaterThanOrEqualTo(test.nodes.size());
  }

  @Test
  void aRefreshedPanelCostsItsNewStepsAndOtherRangesStayCached() {
    var earlier = new QueryTimes(-90_000, 0, 10_000);
    compare(FLEET, earlier);
    compare(FLEET, TEN_STEPS);

    assertThat(missed(FLEET, new QueryTimes(30_000, 120_000, 10_000)))
        .isEqualTo(2 * ReadWorld.REGIONS);
    assertThat(missed(FLEET, earlier)).isZero();
  }

  @Test
  void anInstantQueryIsCachedOnlyIfItReadsAnHourOrMore() {
    compare("sum(m)", QueryTimes.instant(50_000));
    assertThat(sum("skerry_storage_result_cache_bytes")).isZero();

    compare("sum(sum_over_time(m[1h]))", QueryTimes.instant(50_000));
    assertThat(missed("sum(sum_over_time(m[1h]))", QueryTimes.instant(50_000))).isZero();
    assertThat(missed("sum(sum_over_time(m[1h]))", QueryTimes.instant(20_000))).isPositive();
  }

  @Test
  void whatIsCheapToComputeAgainIsNotKept() {
    var fine = new QueryTimes(0, 100_000, 100);
    compare("sum(m{site='s1'})", fine);
    compare("sum(missing)", TEN_STEPS);

    assertThat(sum("skerry_storage_result_cache_bytes")).isZero();
  }

  @Test
  void aRefreshedPanelIsKeptHoweverFewPointsItReads() {
    String panel = "sum(m{site='s1'})";
    compare(panel, new QueryTimes(0, 100_000, 100));
    compare(panel, new QueryTimes(100, 100_100, 100));

    assertThat(missed(panel, new QueryTimes(200, 100_200, 100))).isEqualTo(1);
  }

  @Test
  void aColdRegionFetchesOnlyForTheStepsThatAreMissing() {
    compare(FLEET, TEN_STEPS);
    test.uncached.add(test.regionOf(EXTRA));
    test.write(EXTRA, Map.of(35 * SECOND, 1.0));
    new Asked(FLEET, TEN_STEPS, true).answer();

    assertThat(test.prefetchedFor)
        .singleElement()
        .extracting(Selection::minNanos, Selection::maxNanos)
        .containsExactly(30 * SECOND + 1_000_000, 40 * SECOND + 999_999);
  }

  @Test
  void queriesThatAreAskedOnceStayWithinTheBoundAndLeaveAPanelCached() {
    compare(FLEET, TEN_STEPS);
    compare(FLEET, TEN_STEPS);
    for (int other = 0; other < 100; other++) {
      new Asked("sum(m > " + other + ")", TEN_STEPS, true).answer();
    }

    long capacity = test.nodes.size() * ReadSettings.tiny().resultCacheBytes();
    assertThat(sum("skerry_storage_result_cache_bytes")).isBetween(0.9 * capacity, 1.0 * capacity);
    assertThat(missed(FLEET, TEN_STEPS)).isZero();
  }

  @Test
  void aCachedResultThatOutgrowsTheCacheIsStillAnswered() {
    var times = new QueryTimes(0, 500_000_000, 100_000);
    compare("big", times);
    for (int id = 0; id < 120; id++) {
      test.write(Labels.of("__name__", "big", "site", "s1", "id", "" + id), Map.of(SECOND, 1.0));
    }

    compare("big", times);
    assertThat(missed("big", times)).isEqualTo(5_001);
    assertThat(test.openSnapshots()).isZero();
  }

  @Test
  void aPanelThatGrowsInEveryRegionBeginsAgainOnlyOnce() {
    var times = new QueryTimes(0, 500_000_000, 100_000);
    String panel = "count by (id) (big)";
    for (int region = 0; region < ReadWorld.REGIONS; region++) {
      test.move(region, test.nodes.getFirst(), Duration.ZERO);
    }
    Map<Integer, Labels> sites = new HashMap<>();
    for (int site = 0; sites.size() < ReadWorld.REGIONS; site++) {
      Labels key = Labels.of("__name__", "big", "site", "s" + site);
      sites.put(test.regionOf(key), key);
    }
    Map<Long, Double> many = new HashMap<>();
    for (long point = 0; point < 200; point++) {
      many.put(point * SECOND, 1.0);
    }
    sites.values().forEach(site -> test.write(site, many));
    compare(panel, new QueryTimes(0, 2_000_000, 100_000));
    assertThat(missed(panel, new QueryTimes(0, 2_000_000, 100_000))).isZero();
    for (int id = 0; id < 120; id++) {
      for (Labels site : sites.values()) {
        test.write(site.with("id", "" + id), Map.of(SECOND, 1.0));
      }
    }

    List<Object> right = new Asked(panel, times, false).answer();
    List<Integer> opened = new ArrayList<>();
    test.onOpen = (region, _) -> opened.add(region);
    assertThat(new Asked(panel, times, true).answer()).hasSizeGreaterThan(120).isEqualTo(right);
    // Each worker may open every region, and one in the attempt that ends.
    assertThat(opened)
        .hasSizeLessThanOrEqualTo(ReadSettings.tiny().parallelism() * (ReadWorld.REGIONS + 1));
  }

  @Test
  void changedStepsWhosePartnersReadTheSamePointsAreComputedTogether() {
    String join = "sum(sum_over_time(m[10s]) - sum_over_time(m[1h] offset 1m))";
    compare(join, TEN_STEPS);
    test.write(EXTRA, Map.of(55 * SECOND, 1.0, 95 * SECOND, 1.0));

    assertThat(missed(join, TEN_STEPS)).isEqualTo(5);
  }

  @Test
  void aQuantileSendsNoMoreThanItWouldUncached() {
    for (int id = 0; id < 2000; id++) {
      test.series.put(
          Labels.of("__name__", "m", "site", "s1", "n", "" + id),
          test.series.get(Labels.of("__name__", "m", "site", "s1", "id", "1")));
    }
    test.write(EXTRA, Map.of(SECOND, 1.0));

    int[] partials = new int[2];
    for (int cached = 0; cached < 2; cached++) {
      var asked =
          new Asked("quantile(0.5, m{site='s1'})", new QueryTimes(2000, 3000, 1000), cached == 1);
      test.await(asked.outcome);
      partials[cached] =
          Chunks.readPartials(asked.outcome.chunks, 1, asked.budget).getFirst().size();
    }
    assertThat(partials[1]).isBetween(1, partials[0]);
  }

  @Test
  void aQueryThatFitsOnlyWithoutTheCacheIsAnswered() {
    for (int id = 0; id < 30; id++) {
      test.write(Labels.of("__name__", "big", "site", "s1", "id", "" + id), Map.of(SECOND, 1.0));
    }
    test.onOpen = (_, guard) -> guard.reserve(ReadSettings.tiny().memoryBytes() / 2 - 500_000);

    compare("big{site='s1'}", new QueryTimes(0, 5_000_000, 1_000));
  }

  @Test
  void identicalQueriesReadEachRegionOnceEvenIfTheFirstIsCancelled() {
    List<Asked> people = askTogether();
    Asked first = people.removeFirst();
    test.gateway().post(first.outcome.read::cancel);

    List<Object> right = new Asked(FLEET, TEN_STEPS, false).answer();
    people.forEach(asked -> assertThat(asked.answer()).isEqualTo(right));
    assertThat(steps("miss")).isEqualTo(10 * ReadWorld.REGIONS);
  }

  @Test
  void aQueryThatWaitsForAnIdenticalOneHoldsTheWritesThatCameAfterThat() {
    Asked first = askTogether().getFirst();
    test.write(EXTRA, Map.of(30 * SECOND, 1e6));
    double joined = sum("skerry_storage_scans_joined_total");

    assertThat(new Asked(FLEET, TEN_STEPS, true).answer())
        .isEqualTo(new Asked(FLEET, TEN_STEPS, false).answer())
        .isNotEqualTo(first.answer());
    assertThat(sum("skerry_storage_scans_joined_total")).isEqualTo(joined + test.nodes.size());
  }

  @Test
  void nobodyWaitsForAnotherTokensQuery() {
    askTogether();
    double joined = sum("skerry_storage_scans_joined_total");

    new Asked(FLEET, TEN_STEPS, true, new ReadClient(ReadClient.Rank.RULE, "other", 0)).answer();
    assertThat(sum("skerry_storage_scans_joined_total")).isEqualTo(joined);
  }

  /** Returns while the first has its snapshots and waits for the store. */
  private List<Asked> askTogether() {
    for (int region = 0; region < ReadWorld.REGIONS; region++) {
      test.uncached.add(region);
    }
    test.world.store().delayGets("a file"::equals, Duration.ofSeconds(1));
    List<Asked> people = new ArrayList<>(List.of(new Asked(FLEET, TEN_STEPS, true)));
    test.world.runFor(Duration.ofMillis(500));
    assertThat(test.openSnapshots()).isEqualTo(ReadWorld.REGIONS);
    Stream.generate(() -> new Asked(FLEET, TEN_STEPS, true)).limit(29).forEach(people::add);
    test.world.await(
        "joins",
        Duration.ofSeconds(1),
        () -> sum("skerry_storage_scans_joined_total") == 29 * test.nodes.size());
    return people;
  }

  private void compare(String text, QueryTimes times) {
    assertThat(new Asked(text, times, true).answer())
        .as("%s at %s", text, times)
        .isEqualTo(new Asked(text, times, false).answer());
  }

  private double missed(String text, QueryTimes times) {
    double before = steps("miss");
    compare(text, times);
    return steps("miss") - before;
  }

  private double steps(String result) {
    return test.nodes.stream()
        .mapToDouble(
            node ->
                node.metrics().value("skerry_storage_result_cache_steps_total", "result", result))
        .sum();
  }

  private double sum(String metric) {
    return test.nodes.stream().mapToDouble(node -> node.metrics().sum(metric)).sum();
  }
}
