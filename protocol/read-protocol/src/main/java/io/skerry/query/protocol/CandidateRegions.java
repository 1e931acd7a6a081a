package io.skerry.query.protocol;

import io.skerry.base.cluster.ClusterSpec;
import io.skerry.rows.Keys;
import io.skerry.rows.Partitioner;
import io.skerry.series.Condition;
import io.skerry.series.Matcher;
import io.skerry.series.retention.Deletes;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Where the series that some filters select can be.
 *
 * @param regions among those that the cluster was formatted with, ascending
 * @param partitions none if they can be in any
 */
@SuppressWarnings("ArrayRecordComponent")
public record CandidateRegions(int[] regions, int[] partitions) {
  /** More combinations of partition label values than this are not worth hashing. */
  private static final int COMBINATIONS_MAX = 4096;

  public static CandidateRegions of(List<ReadTask.Filter> filters, ClusterSpec cluster) {
    var partitioner = new Partitioner(cluster);
    Set<Integer> selected = new TreeSet<>();
    // Every selector repeats an extra filter, which may list thousands of partitions.
    boolean pruned =
        filters.stream()
            .map(
                filter ->
                    filter.conditions().stream()
                        .filter(each -> cluster.partitionBy().contains(each.label()))
                        .toList())
            .distinct()
            .allMatch(conditions -> addPartitions(conditions, cluster, partitioner, selected));
    int[] partitions =
        pruned ? selected.stream().mapToInt(Integer::intValue).toArray() : new int[0];
    IntStream regions =
        pruned
            ? Arrays.stream(partitions).map(partitioner::regionOf).distinct().sorted()
            : IntStream.range(0, cluster.regions());
    return new CandidateRegions(regions.toArray(), partitions);
  }

  /** The regions that a delete of these series has to go to. */
  public static Deletes.Reach reachOf(List<ReadTask.Filter> filters, ClusterSpec cluster) {
    return reachOf(filters, cluster, 0);
  }

  /** The same, with the partitions unless there are more than so many. */
  public static Deletes.Reach reachOf(
      List<ReadTask.Filter> filters, ClusterSpec cluster, long partitionsMax) {
    CandidateRegions where = of(filters, cluster);
    List<Integer> partitions =
        where.partitions.length > partitionsMax
            ? List.of()
            : Arrays.stream(where.partitions).boxed().toList();
    return where.regions.length == cluster.regions()
        ? new Deletes.Reach(List.of(), 0, partitions)
        : new Deletes.Reach(
            Arrays.stream(where.regions).boxed().toList(), cluster.regions(), partitions);
  }

  /**
   * Adds those that the conditions allow, or returns false if they allow some that cannot be
   * listed.
   */
  private static boolean addPartitions(
      List<Condition> conditions,
      ClusterSpec cluster,
      Partitioner partitioner,
      Set<Integer> partitions) {
    List<Map<String, String>> combinations = List.of(Map.of());
    for (String label : cluster.partitionBy()) {
      List<String> values = allowedValues(conditions, label);
      if (values == null
          || !values.stream().allMatch(Keys::canHold)
          || (long) values.size() * combinations.size() > COMBINATIONS_MAX) {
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

  private static @Nullable List<String> allowedValues(List<Condition> conditions, String label) {
    List<String> allowed = null;
    for (Condition condition : conditions) {
      if (condition.onReplica()) {
        // 0.6.0 took a partition label for the replica label, and placed its series without it.
        continue;
      }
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
