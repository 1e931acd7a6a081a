package io.skerry.query.fanout;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.ClusterSpec;
import io.skerry.query.protocol.ReadTask;
import io.skerry.rows.Partitioner;
import io.skerry.series.Matcher;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A read, prepared on any thread.
 *
 * @param regions those that can hold what the task selects
 * @param streaming whether chunks are passed on as they come. Then only a few nodes are asked at a
 *     time, and losing one in the middle of a region fails the read.
 * @param splitsSeries whether the chunks are a {@link io.skerry.query.protocol.SeriesStream}
 */
public record ReadRequest(
    Slice task, int[] regions, boolean streaming, boolean splitsSeries, boolean fromFollowers) {
  /** More combinations of partition label values than this are not worth hashing. */
  private static final int COMBINATIONS_MAX = 4096;

  public static ReadRequest of(ReadTask task, ClusterSpec cluster, boolean fromFollowers) {
    var regions = new BitSet();
    task.filters().forEach(filter -> addRegions(filter, cluster, regions));
    boolean splitsSeries = task instanceof ReadTask.StreamPoints;
    boolean streaming =
        splitsSeries || task instanceof ReadTask.ListSeries || task instanceof ReadTask.CountSeries;
    return new ReadRequest(
        Slice.of(ReadTask.CODEC.encode(task)),
        regions.stream().toArray(),
        streaming,
        splitsSeries,
        fromFollowers);
  }

  /** Prunes to the regions of the values that the filter allows for the partition labels. */
  private static void addRegions(ReadTask.Filter filter, ClusterSpec cluster, BitSet regions) {
    List<Map<String, String>> combinations = List.of(Map.of());
    for (String label : cluster.partitionBy()) {
      List<String> values = allowedValues(filter, label);
      if (values == null || (long) values.size() * combinations.size() > COMBINATIONS_MAX) {
        regions.set(0, cluster.regions());
        return;
      }
      combinations =
          combinations.stream()
              .flatMap(known -> values.stream().map(value -> with(known, label, value)))
              .toList();
    }
    var partitioner = new Partitioner(cluster);
    for (Map<String, String> combination : combinations) {
      partitioner
          .regionMatching(combination)
          .ifPresentOrElse(regions::set, () -> regions.set(0, cluster.regions()));
    }
  }

  private static @Nullable List<String> allowedValues(ReadTask.Filter filter, String label) {
    List<String> allowed = null;
    for (ReadTask.Condition condition : filter.conditions()) {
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
