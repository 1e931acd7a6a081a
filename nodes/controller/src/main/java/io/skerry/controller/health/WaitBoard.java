package io.skerry.controller.health;

import io.skerry.base.env.Address;
import io.skerry.base.env.Loop;
import io.skerry.control.timing.TimingMessage.Waits;
import io.skerry.controller.cluster.Member;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * How long writes wait for each storage node and topic: the median of what the gateways last said,
 * so that one slow gateway does not show. Where no write has gone lately, the wait is 0.
 */
public final class WaitBoard {
  private static final long FRESH_NANOS = 2_500_000_000L;
  private static final long MIN_REVIEW_GAP_NANOS = 400_000_000;

  private record Report(Waits waits, long atNanos) {}

  private final Loop loop;
  private final Map<Address, Report> byGateway = new LinkedHashMap<>();
  private Map<Address, Long> nodes = Map.of();
  private Map<Integer, Long> topics = Map.of();
  private long reviewedNanos;

  public WaitBoard(Loop loop) {
    this.loop = loop;
    reviewedNanos = loop.nowNanos();
  }

  void put(Address gateway, Waits waits) {
    byGateway.put(gateway, new Report(waits, loop.nowNanos()));
  }

  /** Works the figures out again unless it has just done so, and says whether it did. */
  public boolean review() {
    long nowNanos = loop.nowNanos();
    if (nowNanos - reviewedNanos < MIN_REVIEW_GAP_NANOS) {
      return false;
    }
    reviewedNanos = nowNanos;
    byGateway.values().removeIf(report -> nowNanos - report.atNanos > FRESH_NANOS);
    Map<Address, List<Long>> byNode = new HashMap<>();
    Map<Integer, List<Long>> byTopic = new HashMap<>();
    for (Report report : byGateway.values()) {
      report.waits.nodes().forEach(wait -> add(byNode, wait.node(), wait.micros()));
      report.waits.topics().forEach(wait -> add(byTopic, wait.topic(), wait.micros()));
    }
    nodes = medians(byNode);
    topics = medians(byTopic);
    return true;
  }

  /** The waits of the storage nodes that have had writes lately. */
  List<Long> nodeMicros() {
    return List.copyOf(nodes.values());
  }

  public long micros(Member storageNode) {
    return nodes.getOrDefault(storageNode.address(), 0L);
  }

  public long topicMicros(int topic) {
    return topics.getOrDefault(topic, 0L);
  }

  /** Of two middle values it takes the lower. */
  static long median(List<Long> values) {
    return values.stream().sorted().skip(Math.max(0, values.size() - 1) / 2).findFirst().orElse(0L);
  }

  private static <K> void add(Map<K, List<Long>> all, K key, long micros) {
    all.computeIfAbsent(key, _ -> new ArrayList<>()).add(micros);
  }

  private static <K> Map<K, Long> medians(Map<K, List<Long>> all) {
    Map<K, Long> medians = HashMap.newHashMap(all.size());
    all.forEach((key, values) -> medians.put(key, median(values)));
    return medians;
  }
}
