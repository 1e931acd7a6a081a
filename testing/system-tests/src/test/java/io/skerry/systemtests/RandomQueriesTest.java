package io.skerry.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.bench.load.Mover;
import io.skerry.bench.load.Pacer;
import io.skerry.bench.load.Tally;
import io.skerry.bench.store.StoreClient;
import io.skerry.promql.Query;
import io.skerry.promql.model.Numbers;
import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.model.QueryException;
import io.skerry.promql.model.QueryMemory;
import io.skerry.promql.pipeline.Fragment;
import io.skerry.promql.pipeline.FragmentRunner;
import io.skerry.promql.pipeline.Partial;
import io.skerry.promql.plan.Planner;
import io.skerry.promql.plan.PushDown;
import io.skerry.promql.plan.Result;
import io.skerry.promql.syntax.QueryTimes;
import io.skerry.series.Labels;
import io.skerry.series.MemorySnapshot;
import io.skerry.series.Points;
import io.skerry.series.SeriesCursor;
import io.skerry.series.SeriesSnapshot;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.Scale;
import io.skerry.testkit.RandomPromql;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Random queries on a real cluster, through writes, corrections, flushes and moves, equal the plain
 * evaluation of the same points in memory.
 */
class RandomQueriesTest {
  private static final int ROUNDS = Scale.pick(8, 100);
  private static final int QUERIES_PER_ROUND = 60;

  @TempDir private Path dir;

  private final Random random = new Random(1);
  private final Map<Labels, TreeMap<Long, Double>> written = new TreeMap<>();

  @Test
  void pushedDownAnswersEqualPlainOnes() throws Exception {
    try (LocalCluster cluster = LocalCluster.start(dir, "--storage 3 --regions 12")) {
      var mover = new Mover(cluster.client(), new Tally(), 1, false);
      int nonEmpty = 0;
      try (var _ = new Pacer(20, _ -> mover.moveOne())) {
        for (int round = 0; round < ROUNDS; round++) {
          assertThat(cluster.write(moreLines()).statusCode()).isEqualTo(204);
          if (round % 3 == 1) {
            cluster.client().post("/admin/flush");
          }
          SeriesSnapshot reference = snapshot();
          for (int query = 0; query < QUERIES_PER_ROUND; query++) {
            nonEmpty += compare(cluster, reference) ? 1 : 0;
          }
        }
      }
      assertThat(nonEmpty).isGreaterThan(ROUNDS * QUERIES_PER_ROUND / 3);
    }
  }

  /** Points in any order, on a coarse enough clock that many replace earlier ones. */
  private String moreLines() {
    var lines = new StringBuilder();
    for (int line = 0; line < 1500; line++) {
      int id = random.nextInt(100);
      String zone = List.of("x", "y", "é").get(id % 3);
      String bound = List.of("1", "2", "+Inf").get(id / 3 % 3);
      String field = random.nextBoolean() ? "a" : "b";
      long nanos = (random.nextInt(90) * 20_000L + id) * 1_000_000;
      double value = random.nextInt(-4, 40) / 4.0;
      Labels labels = Labels.of("__name__", "m_" + field, "id", "" + id, "zone", zone, "le", bound);
      written.computeIfAbsent(labels, _ -> new TreeMap<>()).put(nanos, value);
      String text =
          value == Math.rint(value) && random.nextBoolean() ? (long) value + "i" : "" + value;
      lines.append(
          "m,id=%d,zone=%s,le=%s %s=%s %d\n".formatted(id, zone, bound, field, text, nanos));
    }
    return lines.toString();
  }

  private SeriesSnapshot snapshot() {
    Map<Labels, Points> series = new TreeMap<>();
    written.forEach(
        (labels, values) ->
            values.forEach(series.computeIfAbsent(labels, _ -> new Points())::addFloat));
    return new MemorySnapshot(series);
  }

  /** Returns whether the answer had any series. */
  private boolean compare(LocalCluster cluster, SeriesSnapshot reference) throws IOException {
    String text = new RandomPromql(random).query().replaceAll("\\b[ab]\\b", "m_$0");
    long start = random.nextInt(1500);
    long end = start + (random.nextBoolean() ? 0 : random.nextInt(600));
    String path =
        "/api/v1/query_range?start=%d&end=%d&step=47&query=%s"
            .formatted(start, end, StoreClient.escape(text));
    List<Result.Series> expected;
    try {
      expected = plain(text, new QueryTimes(1000 * start, 1000 * end, 47_000), reference);
    } catch (QueryException e) {
      assertThatThrownBy(() -> cluster.client().get(path)).hasMessageContaining("\"execution\"");
      return false;
    }
    JsonNode actual = cluster.client().get(path).at("/data/result");
    assertThat(actual.size()).as(text).isEqualTo(expected.size());
    for (int index = 0; index < expected.size(); index++) {
      Result.Series series = expected.get(index);
      Labels.Builder labels = Labels.builder();
      actual
          .get(index)
          .get("metric")
          .forEachEntry((name, value) -> labels.set(name, value.asString()));
      assertThat(labels.build()).as(text).isEqualTo(series.labels());
      JsonNode points = actual.get(index).get("values");
      assertThat(points.valueStream().mapToLong(point -> 1000 * point.get(0).asLong()).toArray())
          .as(text)
          .isEqualTo(series.millis());
      for (int i = 0; i < points.size(); i++) {
        double value = Numbers.parse(points.get(i).get(1).asString());
        double wanted = series.values()[i];
        assertThat(
                Double.compare(value, wanted) == 0
                    || Math.abs(value - wanted) / (1 + Math.abs(wanted)) <= 1e-9)
            .as("%s: %s, not %s", text, value, wanted)
            .isTrue();
      }
    }
    return !expected.isEmpty();
  }

  private static List<Result.Series> plain(String text, QueryTimes times, SeriesSnapshot store) {
    QueryBudget budget = new QueryMemory(256 << 20).newBudget();
    Query query = Query.plan(text, times, Planner.LOOKBACK_DEFAULT_MILLIS, PushDown.NONE, budget);
    List<List<Partial>> outputs = new ArrayList<>();
    for (Fragment fragment : query.fragments()) {
      List<Partial> output = new ArrayList<>();
      var runner = new FragmentRunner(List.of(fragment.pipeline()), budget);
      for (SeriesCursor series = store.open(fragment.selection(), budget); series.next(); ) {
        runner.accept(
            0,
            series,
            (_, partial) ->
                output.add(
                    new Partial(partial.labels(), partial.nanos(), partial.values().clone())));
      }
      outputs.add(output);
    }
    return ((Result.Matrix) query.finish(outputs)).series();
  }
}
