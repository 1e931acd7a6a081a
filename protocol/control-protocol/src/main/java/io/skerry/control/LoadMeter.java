package io.skerry.control;

import io.skerry.control.StorageLink.RegionUsage;
import io.skerry.control.wire.ControlMessage.RegionLoad;
import io.skerry.control.wire.RegionOrder;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.IntFunction;

/**
 * Turns the running byte counts of the regions that a node leads into smoothed rates, so that one
 * burst does not move a region. It reads a bounded number of regions a second, in turn, and keeps
 * the node's totals up to date from those.
 */
final class LoadMeter {
  static final int REGIONS_PER_SAMPLE = 256;

  /** Traffic this old counts 1/e as much as the newest. */
  private static final double MEMORY_SECONDS = 15;

  /** A region's largest buffer is remembered across flushes, which are 30 minutes apart at most. */
  private static final double PEAK_SECONDS = 3_600;

  /** What an open region is taken to need with nothing buffered. */
  private static final long LEAST_MEMORY_BYTES = 64;

  /** Bytes and seconds decay alike, so a region that has just arrived gets an unbiased rate. */
  private record Rate(long count, long atNanos, double bytes, double seconds, double peakBytes) {
    long perSecond() {
      return seconds == 0 ? 0 : Math.round(bytes / seconds);
    }

    long memoryBytes() {
      return Math.max(LEAST_MEMORY_BYTES, (long) peakBytes);
    }

    Rate next(RegionUsage usage, long nowNanos) {
      long nextCount = usage.writtenBytes();
      if (nextCount < count) {
        return new Rate(nextCount, nowNanos, 0, 0, peakBytes);
      }
      double elapsed = (nowNanos - atNanos) / 1e9;
      double kept = StrictMath.exp(-elapsed / MEMORY_SECONDS);
      return new Rate(
          nextCount,
          nowNanos,
          bytes * kept + (double) (nextCount - count),
          seconds * kept + elapsed,
          Math.max(
              (double) usage.bufferBytes(), peakBytes * StrictMath.exp(-elapsed / PEAK_SECONDS)));
    }
  }

  private final IntFunction<RegionUsage> usage;

  /** In the order in which they are to be read. */
  private final SequencedMap<Integer, Rate> rates = new LinkedHashMap<>();

  private long bytesPerSecond;
  private long memoryBytes;
  private int largestRegion = -1;

  LoadMeter(IntFunction<RegionUsage> usage) {
    this.usage = usage;
  }

  /**
   * Starts to measure a region, ahead of those that have a rate already. It goes on from the
   * figures of the node that it came from, if the order has them.
   */
  void add(RegionOrder.Lead order, long nowNanos) {
    int region = order.region();
    long inherited = order.bytesPerSecond();
    if (!rates.containsKey(region)) {
      double seconds = inherited > 0 ? MEMORY_SECONDS : 0;
      long count = usage.apply(region).writtenBytes();
      Rate rate =
          new Rate(
              count, nowNanos, (double) inherited * seconds, seconds, (double) order.memoryBytes());
      rates.putFirst(region, rate);
      tally(rate, 1);
    }
  }

  void remove(int region) {
    Rate rate = rates.remove(region);
    if (rate != null) {
      tally(rate, -1);
    }
  }

  private void tally(Rate rate, int sign) {
    bytesPerSecond += sign * rate.perSecond();
    memoryBytes += sign * rate.memoryBytes();
  }

  /** Call once a second. */
  void sample(long nowNanos) {
    long largest = largestRegionBytes();
    for (int left = Math.min(rates.size(), REGIONS_PER_SAMPLE); left > 0; left--) {
      var oldest = rates.pollFirstEntry();
      RegionUsage now = usage.apply(oldest.getKey());
      Rate rate = oldest.getValue().next(now, nowNanos);
      rates.putLast(oldest.getKey(), rate);
      tally(oldest.getValue(), -1);
      tally(rate, 1);
      if (now.bufferBytes() > largest) {
        largest = now.bufferBytes();
        largestRegion = oldest.getKey();
      }
    }
  }

  long bytesPerSecond() {
    return bytesPerSecond;
  }

  long memoryBytes() {
    return memoryBytes;
  }

  long largestRegionBytes() {
    return rates.containsKey(largestRegion) ? usage.apply(largestRegion).bufferBytes() : 0;
  }

  List<RegionLoad> loads() {
    List<RegionLoad> loads = new ArrayList<>();
    rates.forEach(
        (region, rate) -> {
          RegionUsage now = usage.apply(region);
          loads.add(
              new RegionLoad(
                  region,
                  rate.perSecond(),
                  now.bufferBytes(),
                  now.fileBytes(),
                  now.hotKey(),
                  rate.memoryBytes()));
        });
    return loads;
  }
}
