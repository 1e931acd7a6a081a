package io.skerry.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.Role;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import io.skerry.gateway.WriteResult;
import io.skerry.log.store.LogSettings;
import io.skerry.promql.Query;
import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.model.QueryException;
import io.skerry.promql.model.QueryMemory;
import io.skerry.promql.model.Row;
import io.skerry.promql.plan.PushDown;
import io.skerry.promql.plan.Result;
import io.skerry.promql.syntax.QueryTimes;
import io.skerry.query.fanout.ReadListener;
import io.skerry.query.fanout.ReadRequest;
import io.skerry.query.protocol.Chunks;
import io.skerry.query.protocol.ReadTask;
import io.skerry.query.protocol.ReplicaFilters;
import io.skerry.rows.BatchBuilder;
import io.skerry.rows.ReplicaMarks;
import io.skerry.rows.RoutedRows;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Cached panels answer as uncached ones do, on real storage, while series are added, partners of
 * joins change, and an HA pair's replicas deliver late.
 */
final class CachedReadsTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final long SCRAPE_MILLIS = 15_000;
  private static final int SCRAPES = 120;
  private static final List<String> PANELS =
      List.of(
          "a",
          "sum(a)",
          "count by (id) (b)",
          "sum by (site) (count_over_time(a[1m]))",
          "sum(increase(a[2m]))",
          "max(max_over_time(b[5m:1m]))",
          "a - on (site, id) b",
          "sum(a * on (site, id) sum_over_time(b[10m] offset 2m))",
          "count(a unless on (site, id) b)",
          "sum(sum_over_time(a{replica='r1'}[1m]))");

  private SimCluster cluster;
  private SimWorld world;
  private Random random;
  private int devices = 4;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 6));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void underGrowthJoinsAndLatePairs(long seed) {
    start(seed);
    for (int device = 0; device < devices; device++) {
      send("a", device, device % 3, 0, SCRAPES / 2);
      send("b", device, device % 3, 0, SCRAPES / 2);
    }
    for (int round = 0; round < 25; round++) {
      long start = 30_000L * random.nextInt(4);
      var times = new QueryTimes(start, start + SCRAPES * SCRAPE_MILLIS, 30_000);
      for (String panel : PANELS) {
        assertThat(ask(panel, times, true))
            .as("%s in round %d", panel, round)
            .isEqualTo(ask(panel, times, false));
      }
      change();
    }
    assertThat(
            world.hosts(Role.STORAGE).stream()
                .mapToDouble(
                    node ->
                        node.metrics()
                            .value("skerry_storage_result_cache_steps_total", "result", "hit"))
                .sum())
        .isGreaterThan(5_000);
  }

  private void change() {
    switch (random.nextInt(8)) {
      case 0 -> new Operator(cluster).flush(PATIENCE);
      case 1 -> {
        for (int more = random.nextInt(1, 80); more > 0; more--) {
          sendSome(devices++);
        }
      }
      default -> sendSome(random.nextInt(random.nextBoolean() ? 4 : devices));
    }
  }

  private void sendSome(int device) {
    int first = random.nextInt(SCRAPES);
    send(
        random.nextBoolean() ? "a" : "b",
        device,
        random.nextInt(3),
        first,
        first + random.nextInt(1, 1 << random.nextInt(1, 6)));
  }

  /** Sender 0 has no replica label. Each has its own phase, and may end with a stale marker. */
  private void send(String metric, int device, int sender, int firstScrape, int endScrape) {
    Map<String, String> labels = new HashMap<>(Map.of("site", "s" + device % 4, "id", "" + device));
    if (sender > 0) {
      labels.put("replica", "r" + sender);
    }
    var batch = new BatchBuilder();
    for (int scrape = firstScrape; scrape < endScrape; scrape++) {
      boolean ends = scrape == endScrape - 1 && random.nextBoolean();
      long millis = scrape * SCRAPE_MILLIS + 4_000L * sender;
      batch.point(
          metric, labels, millis * 1_000_000, ends ? Row.ABSENT : 4.0 * scrape + random.nextInt(4));
    }
    SimCluster.Gateway gateway = cluster.anyGateway().orElseThrow();
    RoutedRows rows = RoutedRows.of(batch.build(), gateway.node().partitioner(), "replica");
    List<WriteResult> results = new ArrayList<>();
    gateway.host().post(() -> gateway.node().write(rows, results::add));
    world.await("a write", PATIENCE, () -> results.contains(new WriteResult.Stored()));
  }

  /** Values are rounded, since sums are taken in any order. */
  private List<String> ask(String text, QueryTimes times, boolean cached) {
    QueryBudget budget = new QueryMemory(1 << 30).newBudget();
    Query query =
        Query.plan(text, times, 100_000, new PushDown(true, List.of("site"), "replica"), budget);
    ReadTask task =
        new ReplicaFilters("replica").translate(ReadTask.Evaluate.of(query.fragments()));
    ReadRequest request = ReadRequest.of(task, world.cluster(), false);
    var answer = new Answer();
    SimCluster.Gateway gateway = cluster.anyGateway().orElseThrow();
    gateway
        .host()
        .post(
            () ->
                gateway.reader().start(cached ? request : request.withoutCache(), budget, answer));
    world.await("an answer", PATIENCE, () -> answer.complete);
    var result =
        (Result.Matrix)
            query.finish(Chunks.readPartials(answer.chunks, query.fragments().size(), budget));
    List<String> points = new ArrayList<>();
    for (Result.Series series : result.series()) {
      for (int at = 0; at < series.millis().length; at++) {
        points.add(
            series.labels()
                + " "
                + series.millis()[at]
                + " "
                + (float) (series.values()[at] + 0.1));
      }
    }
    return points;
  }

  private void start(long seed) {
    random = new Random(seed);
    var spec = new ClusterSpec("test", 2, List.of("site"), List.of(List.of("l1", "l2", "l3")));
    cluster =
        new SimCluster(
            seed, new Shape(3, 2, 1, 1, 2, 1, 0, 4 << 20, 0), LogSettings.defaults(), spec);
    world = cluster.world();
    world.hosts().forEach(cluster::start);
    cluster.awaitReady(PATIENCE);
    var label =
        new AdminRequest.Configure(
            ReplicaMarks.LABEL.name(), ReplicaMarks.LABEL.codec().encode("replica"));
    new Operator(cluster).await(label, PATIENCE, reply -> !(reply instanceof AdminReply.Failed));
  }

  private static final class Answer implements ReadListener {
    final List<Slice> chunks = new ArrayList<>();
    boolean complete;

    @Override
    public boolean onChunk(Slice chunk) {
      return chunks.add(chunk);
    }

    @Override
    public void onComplete() {
      complete = true;
    }

    @Override
    public void onFailure(QueryException failure) {
      throw failure;
    }
  }
}
