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
 * Turns the running byte counts of the regions that a node leads into rates. It reads a bounded
 * number of regions a second, in turn, and keeps the node's totals up to date from those.
 */
final class LoadMeter {
  static final int REGIONS_PER_SAMPLE = 256;

  /** A region's largest buffer is remembered across flushes, which are 30 minutes apart at most. */
  private static final double PEAK_SECONDS = 3_600;

  /** What an open region is taken to need with nothing buffered. */
  private static final long LEAST_MEMORY_BYTES = 64;

  /** What is known of one region. */
  private static final class Load {
    final WriteRate rate;
    final WriteRate reads;
    boolean empty;
    int unlabelledLead;
    private double peakBytes;
    private long atNanos;

    Load(RegionUsage usage, RegionOrder.Lead order, long nowNanos) {
      rate = new WriteRate(usage.writtenBytes(), order.bytesPerSecond(), nowNanos);
      reads = new WriteRate(usage.readWork(), order.readsPerSecond(), nowNanos);
      peakBytes = (double) order.memoryBytes();
      atNanos = nowNanos;
    }

    long memoryBytes() {
      return Math.max(LEAST_MEMORY_BYTES, (long) peakBytes);
    }

    void sample(RegionUsage usage, long nowNanos) {
      rate.sample(usage.writtenBytes(), nowNanos);
      reads.sample(usage.readWork(), nowNanos);
      empty = usage.writtenBytes() + usage.bufferBytes() + usage.fileBytes() == 0;
      unlabelledLead = usage.unlabelledLead();
      double kept = StrictMath.exp(-(nowNanos - atNanos) / 1e9 / PEAK_SECONDS);
      peakBytes = Math.max((double) usage.bufferBytes(), peakBytes * kept);
      atNanos = nowNanos;
    }
  }

  private final IntFunction<RegionUsage> usage;

  /** In the order in which they are to be read. */
  private final SequencedMap<Integer, Load> rates = new LinkedHashMap<>();

  private long bytesPerSecond;
  private long readsPerSecond;
  private long memoryBytes;
  private int emptyRegions;
  private int unlabelledLead;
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
    if (!rates.containsKey(region)) {
      var load = new Load(usage.apply(region), order, nowNanos);
      rates.putFirst(region, load);
      tally(load, 1);
    }
  }

  void remove(int region) {
    Load load = rates.remove(region);
    if (load != null) {
      tally(load, -1);
    }
  }

  private void tally(Load load, int sign) {
    bytesPerSecond += sign * load.rate.perSecond();
    readsPerSecond += sign * load.reads.perSecond();
    memoryBytes += sign * load.memoryBytes();
    emptyRegions += load.empty ? sign : 0;
    unlabelledLead += sign * load.unlabelledLead;
  }

  /** Call once a second. */
  void sample(long nowNanos) {
    long largest = largestRegionBytes();
    for (int left = Math.min(rates.size(), REGIONS_PER_SAMPLE); left > 0; left--) {
      var oldest = rates.pollFirstEntry();
      RegionUsage now = usage.apply(oldest.getKey());
      Load load = oldest.getValue();
      tally(load, -1);
      load.sample(now, nowNanos);
      tally(load, 1);
      rates.putLast(oldest.getKey(), load);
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

  long readsPerSecond() {
    return readsPerSecond;
  }

  int emptyRegions() {
    return emptyRegions;
  }

  int unlabelledLead() {
    return unlabelledLead;
  }

  long largestRegionBytes() {
    return rates.containsKey(largestRegion) ? usage.apply(largestRegion).bufferBytes() : 0;
  }

  List<RegionLoad> loads(IntFunction<String> hotKey) {
    List<RegionLoad> loads = new ArrayList<>();
    rates.forEach(
        (region, load) -> {
          RegionUsage now = usage.apply(region);
          loads.add(
              new RegionLoad(
                  region,
                  load.rate.perSecond(),
                  now.bufferBytes(),
                  now.fileBytes(),
                  hotKey.apply(region),
                  load.memoryBytes(),
                  load.rate.steadyPerSecond(),
                  load.reads.perSecond()));
        });
    return loads;
  }
}
