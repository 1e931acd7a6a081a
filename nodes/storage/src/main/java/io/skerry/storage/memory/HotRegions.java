package io.skerry.storage.memory;

import io.skerry.base.env.Loop;
import io.skerry.storage.intake.Intake;
import io.skerry.storage.region.Leader;
import io.skerry.storage.services.MemoryBudget;
import io.skerry.storage.services.Services;
import io.skerry.write.Room;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a region that holds more than its share of memory from stopping its neighbours, or the
 * senders that merely touch it. First its heavy senders wait. It is closed only if the rest still
 * outrun its flushes.
 */
final class HotRegions {
  /** A region that opens again is paced, or all that waited for it would hold up its neighbours. */
  private static final int PACED_CREDIT_BYTES = 512 << 10;

  private static final long PACED_NANOS = 5_000_000_000L;

  /** Flushing the largest first keeps the largest at twice the mean, which is not yet hot. */
  private static final int HOT_TIMES_MEAN = 4;

  /** A slowed region's rate is measured over at least the first, and at most the second. */
  private static final long MIN_PERIOD_NANOS = 200_000_000;

  private static final long MAX_PERIOD_NANOS = 1_000_000_000;

  /** A sender with less than one part in this many of a region's bytes is never heavy. */
  private static final int LIGHT_DIVISOR = 10;

  /** A region that is slowed, or lately was. */
  private static final class Hot {
    long pacedUntilNanos;
    boolean slowed;
    boolean closed;

    /** The least that it has held since it was slowed. */
    long leastBytes;

    long periodStartNanos;
    long periodStartBytes;
    long periodStartHeldBytes;

    /** The rate at which it was written when it was slowed; 0 until that is measured. */
    long firstBytesPerSecond;

    long heavyBytesPerSecond;
  }

  private final Loop loop;
  private final MemoryBudget memory;
  private final Map<Leader, Hot> hot = new LinkedHashMap<>();
  private long slowAboveBytes;
  private long closeAboveBytes;
  private int gateways;

  HotRegions(Services services) {
    loop = services.loop();
    memory = services.memory();
  }

  /** Works out each region's share, ahead of the calls of {@link #limit}. */
  void review(List<Leader> leaders, long followerBytes, int activeGateways) {
    gateways = Math.max(1, activeGateways);
    slowAboveBytes = Long.MAX_VALUE;
    closeAboveBytes = Long.MAX_VALUE;
    if (memory.bufferBytes() > memory.slowLevel()) {
      long[] sizes = leaders.stream().mapToLong(leader -> leader.data().bytes()).toArray();
      slowAboveBytes = shareAt(memory.slowLevel(), sizes, followerBytes);
      if (sizes.length > 1) {
        closeAboveBytes = shareAt(memory.closeLevel(), sizes, followerBytes);
      }
    }
    long now = loop.nowNanos();
    hot.values().removeIf(region -> region.pacedUntilNanos - now < 0);
  }

  /** What gateways are to be told of a region, if anything. */
  Room.@Nullable Limit limit(Leader leader) {
    long bytes = leader.data().bytes() + leader.intake().deferredBytes();
    Hot region = hot.isEmpty() ? null : hot.get(leader);
    if (region == null && bytes > slowAboveBytes) {
      region = new Hot();
      hot.put(leader, region);
    }
    Intake intake = leader.intake();
    if (region != null) {
      judge(region, intake, bytes);
    }
    if ((region != null && region.closed) || intake.deferredBytes() > memory.limit() / 4) {
      return Room.Limit.closing(leader.region(), Room.Closure.MEMORY);
    }
    return region == null || region.firstBytesPerSecond == 0
        ? null
        : new Room.Limit(
            leader.region(),
            Room.Closure.NONE,
            region.heavyBytesPerSecond,
            memory.slowedGrowthBytes() / 8,
            region.slowed ? 0 : PACED_CREDIT_BYTES);
  }

  private void judge(Hot region, Intake intake, long bytes) {
    long now = loop.nowNanos();
    boolean wasSlowed = region.slowed;
    region.slowed = bytes > slowAboveBytes;
    if (region.slowed && !wasSlowed) {
      region.leastBytes = bytes;
      region.periodStartHeldBytes = bytes;
      region.periodStartNanos = now;
      region.periodStartBytes = intake.writtenBytes();
    }
    if (region.slowed) {
      region.pacedUntilNanos = now + PACED_NANOS;
      region.leastBytes = Math.min(region.leastBytes, bytes);
      measure(region, intake, bytes, now);
    }
    region.closed =
        bytes > closeAboveBytes && bytes - region.leastBytes > memory.slowedGrowthBytes();
  }

  /**
   * Halves the rate that makes a sender heavy, until the region's own has halved, and again if it
   * nears closing.
   */
  private void measure(Hot region, Intake intake, long heldBytes, long now) {
    long nanos = now - region.periodStartNanos;
    long bytes = intake.writtenBytes() - region.periodStartBytes;
    boolean flood = nanos > 0 && heldBytes - region.periodStartHeldBytes > memory.floodBytes();
    if (!flood
        && nanos < (bytes < memory.slowedGrowthBytes() ? MAX_PERIOD_NANOS : MIN_PERIOD_NANOS)) {
      return;
    }
    region.periodStartNanos = now;
    region.periodStartBytes = intake.writtenBytes();
    region.periodStartHeldBytes = heldBytes;
    long bytesPerSecond = (long) (bytes * 1e9 / nanos);
    if (region.firstBytesPerSecond == 0) {
      region.firstBytesPerSecond = bytesPerSecond;
      region.heavyBytesPerSecond = bytesPerSecond / 2;
    } else if (2 * bytesPerSecond > region.firstBytesPerSecond
        || heldBytes - slowAboveBytes > (closeAboveBytes - slowAboveBytes) / 2) {
      // A sender may spread its requests over all gateways, each of which judges it alone.
      long least = region.firstBytesPerSecond / LIGHT_DIVISOR / gateways;
      region.heavyBytesPerSecond = Math.max(least, region.heavyBytesPerSecond / 2);
    }
  }

  /**
   * The most that a region may hold if all are to fit under a level. Regions smaller than a chunk
   * are held to a higher level, or a lag in flushing would limit them along with a hot one.
   */
  private long shareAt(long level, long[] sizes, long followerBytes) {
    long capacity = level - Math.min(followerBytes, memory.followerAskLevel());
    long ofLarge = Math.max(memory.chunkBytes(), FairShares.level(sizes, capacity));
    long ofSmall = FairShares.level(sizes, capacity + memory.smallRegionGraceBytes());
    return Math.max(typicalBytes(sizes), Math.min(ofLarge, ofSmall));
  }

  /** The size up to which a region is like the others, so that only the node's credit limits it. */
  private static long typicalBytes(long[] sizes) {
    long sum = 0;
    long largest = 0;
    for (long size : sizes) {
      sum += size;
      largest = Math.max(largest, size);
    }
    return sizes.length < 2 ? 0 : HOT_TIMES_MEAN * (sum - largest) / (sizes.length - 1);
  }
}
