package io.skerry.base.cluster;

import io.skerry.base.codec.StoredFormat;
import io.skerry.base.env.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * What is fixed when a cluster is formatted.
 *
 * @param partitionBy the labels that choose a row's region; empty for all but the metric name
 * @param founders for each topic, the ids of its first three log nodes
 */
public record ClusterSpec(
    String id, int regions, List<String> partitionBy, List<List<String>> founders) {
  public static final int REPLICAS = 3;

  /** The ids of an added topic. Stored data depends on it, so it must never change. */
  public static final int REGIONS_PER_TOPIC = 200;

  private static final String KEY = "cluster/spec";
  private static final StoredFormat<ClusterSpec> FORMAT =
      StoredFormat.of("skerry-cluster", 1, ClusterSpec.class);

  /**
   * Spreads topics evenly over log nodes, with each topic in as many zones as there are. Topics
   * share their three nodes where they can, so that a node has few peers to exchange entries with.
   *
   * @param logZones the zone of each log node, by id
   */
  public static ClusterSpec plan(
      String id, int regions, int topics, List<String> partitionBy, Map<String, String> logZones) {
    if (logZones.size() < REPLICAS) {
      throw new IllegalArgumentException("three copies need at least 3 log nodes");
    }
    if (topics < 1 || regions < topics) {
      throw new IllegalArgumentException("there must be a topic, and a region for each topic");
    }
    Map<String, Integer> load = new HashMap<>();
    List<List<String>> founders = new ArrayList<>();
    for (int topic = 0; topic < topics; topic++) {
      List<String> chosen = new ArrayList<>();
      Map<String, Integer> inZone = new HashMap<>();
      while (chosen.size() < REPLICAS) {
        Map.Entry<String, String> next =
            logZones.entrySet().stream()
                .filter(node -> !chosen.contains(node.getKey()))
                .min(
                    Comparator.<Map.Entry<String, String>>comparingInt(
                            node -> inZone.getOrDefault(node.getValue(), 0))
                        .thenComparingInt(node -> load.getOrDefault(node.getKey(), 0))
                        .thenComparing(Map.Entry::getKey))
                .orElseThrow();
        chosen.add(next.getKey());
        inZone.merge(next.getValue(), 1, Integer::sum);
        load.merge(next.getKey(), 1, Integer::sum);
      }
      founders.add(List.copyOf(chosen));
    }
    return new ClusterSpec(
        id,
        regions,
        partitionBy.stream().sorted().distinct().toList(),
        copysets(founders, logZones));
  }

  /**
   * Sorts each topic's nodes by zone, and then the first, second and third nodes of all topics.
   * Sorting a table's columns leaves its rows sorted, so every topic keeps its spread over zones.
   */
  private static List<List<String>> copysets(List<List<String>> topics, Map<String, String> zones) {
    Comparator<String> order =
        Comparator.<String, String>comparing(zones::get).thenComparing(Comparator.naturalOrder());
    List<List<String>> columns = new ArrayList<>();
    for (int place = 0; place < REPLICAS; place++) {
      int column = place;
      columns.add(
          topics.stream()
              .map(nodes -> nodes.stream().sorted(order).toList().get(column))
              .sorted(order)
              .toList());
    }
    return IntStream.range(0, topics.size())
        .mapToObj(topic -> columns.stream().map(column -> column.get(topic)).toList())
        .toList();
  }

  /** The cluster that a store holds, if it has been formatted. */
  public static Optional<ClusterSpec> load(ObjectStore store) throws IOException {
    return store.get(KEY).map(FORMAT::decode);
  }

  /** Formats a store, once: returns false if it already holds a cluster. */
  public boolean format(ObjectStore store) throws IOException {
    return store.putIfAbsent(KEY, FORMAT.encode(this));
  }

  public int topics() {
    return founders.size();
  }

  /** The controller's own stream, which the log treats like any region. It follows the last one. */
  public int controlRegion() {
    return regions;
  }

  /** The first id that a split gives out. See {@link RegionLayout}. */
  public int firstAddedRegion() {
    return controlRegion() + 1;
  }

  public int topicOf(int region) {
    if (region >= firstAddedRegion()) {
      return topics() + (region - firstAddedRegion()) / REGIONS_PER_TOPIC;
    }
    return region == controlRegion() ? 0 : (int) ((long) region * topics() / regions);
  }
}
