package io.skerry.query.fanout;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.ClusterSpec;
import io.skerry.query.protocol.ReadTask;
import io.skerry.rows.Keys;
import io.skerry.rows.Partitioner;
import io.skerry.series.Condition;
import io.skerry.series.Matcher;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A read, prepared on any thread.
 *
 * @param regions those that can hold what the task selects, or could before they were split
 * @param partitions those that the task can select; none if it can select any
 * @param streaming whether chunks are passed on as they come. Then only a few nodes are asked at a
 *     time, and losing one in the middle of a region fails the read.
 * @param splitsSeries whether the chunks are a {@link io.skerry.query.protocol.SeriesStream}
 */
public record ReadRequest(
    Slice task,
    int[] regions,
    int[] partitions,
    boolean streaming,
    boolean splitsSeries,
    boolean fromFollowers) {
  /** More combinations of partition label values than this are not worth hashing. */
  private static final int COMBINATIONS_MAX = 4096;

  public static ReadRequest of(ReadTask task, ClusterSpec cluster, boolean fromFollowers) {
    var partitioner = new Partitioner(cluster);
    Set<Integer> selected = new TreeSet<>();
    boolean pruned =
        task.filters().stream()
            .allMatch(filter -> addPartitions(filter, cluster, partitioner, selected));
    int[] partitions =
        pruned ? selected.stream().mapToInt(Integer::intValue).toArray() : new int[0];
    IntStream regions =
        pruned
            ? Arrays.stream(partitions).map(partitioner::regionOf).distinct().sorted()
            : IntStream.range(0, cluster.regions());
    boolean splitsSeries = task instanceof ReadTask.StreamPoints;
    boolean streaming =
        splitsSeries || task instanceof ReadTask.ListSeries || task instanceof ReadTask.CountSeries;
    return new ReadRequest(
        Slice.of(ReadTask.CODEC.encode(task)),
        regions.toArray(),
        partitions,
        streaming,
        splitsSeries,
        fromFollowers);
  }

  /** Adds those that the filter allows, or returns false if it allows too many to list. */
  private static boolean addPartitions(
      ReadTask.Filter filter,
      ClusterSpec cluster,
      Partitioner partitioner,
      Set<Integer> partitions) {
    List<Map<String, String>> combinations = List.of(Map.of());
    for (String label : cluster.partitionBy()) {
      List<String> values = allowedValues(filter, label);
      if (values == null || (long) values.size() * combinations.size() > COMBINATIONS_MAX) {
        return false;
      }
      combinations =
          combinations.stream()
              .flatMap(known -> values.stream().map(value -> with(known, label, value)))
              .toList();
    }
    for (Map<String, String> combination : combinations) {
      if (partitioner.regionMatching(combination).isEmpty()) {
        return false;
      }
      partitions.add(partitioner.partitionOf(Keys.encode(combination)));
    }
    return true;
  }

  private static @Nullable List<String> allowedValues(ReadTask.Filter filter, String label) {
    List<String> allowed = null;
    for (Condition condition : filter.conditions()) {
      if (condition.label().equals(label) && condition.type() == Matcher.Type.EQUAL) {
        return List.of(condition.value());
      } else if (condition.label().equals(label) && allowed == null) {
        allowed = condition.compile().requiredValues();
      }
    }
    return allowed;
  }

  private static Map<String, String> with(Map<String, String> known, String label, String value) {
    Map<String, String> more = new HashMap<>(known);
    more.put(label, value);
    return more;
  }
}
