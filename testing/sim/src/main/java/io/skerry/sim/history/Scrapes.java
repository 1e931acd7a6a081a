package io.skerry.sim.history;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** An HA pair's numbered scrapes, and when each replica first had them acknowledged. */
public final class Scrapes {
  private static final long INTERVAL_NANOS = Duration.ofSeconds(15).toNanos();

  private final List<Map<Integer, Long>> acknowledged = List.of(new TreeMap<>(), new TreeMap<>());
  private final long firstNanos;
  private final Duration offset;

  /** The second replica scrapes by the offset after the first. */
  public Scrapes(long firstNanos, Duration offset) {
    this.firstNanos = firstNanos;
    this.offset = offset;
  }

  public long timestamp(int replica, int scrape) {
    return firstNanos + scrape * INTERVAL_NANOS + replica * offset.toNanos();
  }

  public void acknowledge(int replica, int scrape, long nowNanos) {
    acknowledged.get(replica).putIfAbsent(scrape, nowNanos);
  }

  public NavigableSet<Integer> acknowledgedBefore(int replica, long nanos) {
    return acknowledged.get(replica).entrySet().stream()
        .filter(scrape -> scrape.getValue() < nanos)
        .map(Map.Entry::getKey)
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
