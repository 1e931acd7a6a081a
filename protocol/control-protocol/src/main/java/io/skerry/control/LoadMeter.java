package io.skerry.control;

import io.skerry.control.StorageLink.RegionUsage;
import io.skerry.control.StorageLink.Usage;
import io.skerry.control.wire.ControlMessage.RegionLoad;
import io.skerry.control.wire.NodeStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Turns running byte counts into smoothed rates, so that one burst does not move a region. */
final class LoadMeter {
  /** Traffic this old counts 1/e as much as the newest. */
  private static final double MEMORY_SECONDS = 15;

  /** Bytes and seconds decay alike, so a region that has just arrived gets an unbiased rate. */
  private record Rate(long count, double bytes, double seconds) {
    long perSecond() {
      return seconds == 0 ? 0 : Math.round(bytes / seconds);
    }
  }

  private Map<Integer, Rate> rates = new HashMap<>();
  private NodeStatus.Storage total = NodeStatus.Storage.NOTHING;
  private long sampledAtNanos;

  void sample(Usage usage, boolean logSilent, long nowNanos) {
    double elapsed = (nowNanos - sampledAtNanos) / 1e9;
    double kept = StrictMath.exp(-elapsed / MEMORY_SECONDS);
    sampledAtNanos = nowNanos;
    Map<Integer, Rate> next = HashMap.newHashMap(usage.regions().size());
    long sum = 0;
    long largest = 0;
    for (RegionUsage region : usage.regions()) {
      Rate before = rates.get(region.region());
      long count = region.writtenBytes();
      Rate rate =
          before == null || count < before.count
              ? new Rate(count, 0, 0)
              : new Rate(
                  count,
                  before.bytes * kept + (double) (count - before.count),
                  before.seconds * kept + elapsed);
      next.put(region.region(), rate);
      sum += rate.perSecond();
      largest = Math.max(largest, region.bufferBytes());
    }
    rates = next;
    total =
        new NodeStatus.Storage(sum, usage.bufferBytes(), usage.bufferLimit(), largest, logSilent);
  }

  NodeStatus.Storage total() {
    return total;
  }

  List<RegionLoad> loads(Usage usage) {
    List<RegionLoad> loads = new ArrayList<>();
    for (RegionUsage region : usage.regions()) {
      Rate rate = rates.get(region.region());
      loads.add(
          new RegionLoad(
              region.region(), rate == null ? 0 : rate.perSecond(), region.bufferBytes()));
    }
    return loads;
  }
}
