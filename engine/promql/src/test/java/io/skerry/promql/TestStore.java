package io.skerry.promql;

import io.skerry.base.bytes.Slice;
import io.skerry.base.codec.Codec;
import io.skerry.promql.model.Notes;
import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.model.QueryException;
import io.skerry.promql.model.QueryMemory;
import io.skerry.promql.model.Row;
import io.skerry.promql.model.TypeLabels;
import io.skerry.promql.pipeline.Fragment;
import io.skerry.promql.pipeline.FragmentRunner;
import io.skerry.promql.pipeline.Partial;
import io.skerry.promql.pipeline.Pipeline;
import io.skerry.promql.plan.Planner;
import io.skerry.promql.plan.PushDown;
import io.skerry.promql.plan.Result;
import io.skerry.promql.syntax.QueryTimes;
import io.skerry.series.Labels;
import io.skerry.series.MemorySnapshot;
import io.skerry.series.Points;
import io.skerry.series.SeriesSnapshot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Series in memory, and a way to query them as if they were spread over several nodes. */
final class TestStore {
  record Answer(Result result, Notes notes) {}

  static final PushDown BY_ZONE = new PushDown(true, List.of("zone"), "replica");

  private final Map<Labels, TreeMap<Long, Double>> series = new LinkedHashMap<>();

  void add(Labels labels, long millis, double value) {
    series.computeIfAbsent(labels, _ -> new TreeMap<>()).put(millis * 1_000_000, value);
  }

  /** A copy in which a stale marker ends each point once it is as old as its series' period. */
  TestStore goingStaleAfter(ToLongFunction<Labels> millis) {
    var copy = new TestStore();
    series.forEach(
        (labels, values) -> {
          var marked = new TreeMap<>(values);
          long nanos = millis.applyAsLong(labels) * 1_000_000;
          for (long time : values.keySet()) {
            if (marked.subMap(time, false, time + nanos, true).keySet().stream()
                .noneMatch(values::containsKey)) {
              marked.put(time + nanos, Row.ABSENT);
            }
          }
          copy.series.put(labels, marked);
        });
    return copy;
  }

  /** Deals the series out to this many snapshots, by their zone or else by all their labels. */
  List<SeriesSnapshot> shards(int count, Random random) {
    List<Map<Labels, Points>> shards =
        Stream.<Map<Labels, Points>>generate(LinkedHashMap::new).limit(count).toList();
    Map<Labels, Integer> homes = new HashMap<>();
    series.forEach(
        (labels, values) -> {
          var points = new Points();
          values.forEach(points::addFloat);
          shards
              .get(homes.computeIfAbsent(partitionOf(labels), _ -> random.nextInt(count)))
              .put(labels, points);
        });
    return shards.stream().<SeriesSnapshot>map(MemorySnapshot::new).toList();
  }

  private static Labels partitionOf(Labels labels) {
    String zone = labels.get("zone");
    return zone.isEmpty() ? labels.without(Labels.METRIC_NAME) : Labels.of("zone", zone);
  }

  static Query plan(String text, QueryTimes times, boolean pushDown, QueryBudget budget) {
    return Query.plan(
        text, times, Planner.LOOKBACK_DEFAULT_MILLIS, pushDown ? BY_ZONE : PushDown.NONE, budget);
  }

  static QueryBudget budget() {
    return new QueryMemory(256 << 20).newBudget();
  }

  /** Runs a query, with pipelines passing through their wire form. Shards may share a runner. */
  static Answer run(
      String text,
      QueryTimes times,
      boolean pushDown,
      List<SeriesSnapshot> shards,
      QueryBudget budget) {
    try {
      return run(plan(text, times, pushDown, budget), shards, budget);
    } catch (QueryException failure) {
      if (!TypeLabels.stopped(failure)) {
        throw failure;
      }
      PushDown again = BY_ZONE.withoutJoinsByKey();
      return run(
          Query.plan(text, times, Planner.LOOKBACK_DEFAULT_MILLIS, again, budget), shards, budget);
    }
  }

  static Answer run(Query query, List<SeriesSnapshot> shards, QueryBudget budget) {
    return new Answer(query.finish(outputs(query, shards, budget)), query.notes());
  }

  static List<List<Partial>> outputs(Query query, List<SeriesSnapshot> shards, QueryBudget budget) {
    List<Fragment> fragments = query.fragments();
    List<Pipeline> pipelines =
        fragments.stream().map(fragment -> overWire(Pipeline.class, fragment.pipeline())).toList();
    List<List<Partial>> outputs =
        Stream.<List<Partial>>generate(ArrayList::new).limit(fragments.size()).toList();
    Partial.Sink sink =
        (fragment, partial) -> {
          budget.reserve(partial.heapBytes());
          outputs
              .get(fragment)
              .add(new Partial(partial.labels(), partial.nanos(), partial.values().clone()));
        };
    var runner = new FragmentRunner(pipelines, budget);
    var combined = new FragmentRunner(pipelines, budget);
    for (int shard = 0; shard < shards.size(); shard++) {
      for (int fragment = 0; fragment < fragments.size(); fragment++) {
        runner.scan(fragment, shards.get(shard), fragments.get(fragment).selection(), sink);
      }
      runner.endRegion(sink);
      if (shard % 3 > 0) {
        runner.drain(shard % 3 == 1 ? combined::merge : sink);
      }
    }
    runner.drain(sink);
    combined.drain(sink);
    return outputs;
  }

  private static <T> T overWire(Class<T> type, T value) {
    return Codec.of(type).decode(Slice.of(Codec.of(type).encode(value)));
  }
}
