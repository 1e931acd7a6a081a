package io.skerry.sim.history;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** An HA pair's numbered scrapes, and when either replica first had each sample acknowledged. */
public final class Scrapes {
  private static final long INTERVAL_NANOS = Duration.ofSeconds(15).toNanos();

  /** One device's part of a scrape. */
  public record Sample(int region, int device, int scrape) {}

  private final Map<Sample, Long> acknowledged = new LinkedHashMap<>();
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

  public void acknowledge(Sample sample, long nowNanos) {
    acknowledged.putIfAbsent(sample, nowNanos);
  }

  public List<Sample> acknowledgedBefore(int region, long nanos) {
    return acknowledged.entrySet().stream()
        .filter(each -> each.getKey().region == region && each.getValue() < nanos)
        .map(Map.Entry::getKey)
        .toList();
  }
}
