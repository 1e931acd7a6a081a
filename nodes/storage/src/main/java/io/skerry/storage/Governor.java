package io.skerry.storage;

import io.skerry.write.Room;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides, from one look at all regions, which are flushed, which may replay, and which are slowed
 * or closed. {@link MemoryBudget} has the levels.
 */
final class Governor {
  /** What a slowed region takes from one request: some rows of a shuffled one, no grouped one. */
  private static final int SLOWED_BATCH_BYTES = 8 << 10;

  /** A region that opens again is paced, or all that waited for it would hold up its neighbours. */
  private static final int PACED_CREDIT_BYTES = 512 << 10;

  private static final long PACED_NANOS = 5_000_000_000L;

  /** Flushing the largest first keeps the largest at twice the mean, which is not yet hot. */
  private static final int HOT_TIMES_MEAN = 4;

  private static final long ASK_PERIOD_NANOS = 200_000_000;

  /** Its multiples' fractions are evenly spread, however many are taken. */
  private static final double GOLDEN_RATIO = 1.618033988749895;

  private final Services services;
  private final Workers workers;
  private final Regions regions;
  private final MemoryBudget memory;
  private final List<Region> led = new ArrayList<>();
  private final List<Region> followed = new ArrayList<>();
  private final Map<Integer, Long> pacedUntilNanos = new HashMap<>();

  /** The least that each region has held since it was slowed. */
  private Map<Integer, Long> slowedAtBytes = new HashMap<>();

  private long liveBytes;
  private long followerBytes;
  private long askedNanos;

  Governor(Services services, Workers workers, Regions regions) {
    this.services = services;
    this.workers = workers;
    this.regions = regions;
    memory = services.memory();
    askedNanos = services.loop().nowNanos();
  }

  void review() {
    liveBytes = 0;
    followerBytes = 0;
    long deferredBytes = 0;
    for (Region region : regions.all()) {
      Leader leader = region.openLeader();
      if (leader != null) {
        deferredBytes += leader.intake().deferredBytes();
        led.add(region);
        liveBytes += region.data().liveBytes();
      } else {
        followed.add(region);
        followerBytes += region.data().bytes();
      }
    }
    memory.setDeferredBytes(deferredBytes);
    evictFollowersForLeaders();
    flushLargeAndOld();
    flushForRoom();
    askLeadersToFlush();
    rationReplay();
    List<Room.Limit> limits = limits();
    workers.writes().gateways().update(limits);
    measure(limits);
    led.clear();
    followed.clear();
  }

  /**
   * A follower's buffer is freed only by its leader's flush, which needs memory on that node. So
   * that full nodes never wait for each other in a ring, followers give way and read the log again
   * later.
   */
  private void evictFollowersForLeaders() {
    if (memory.mayApply()
        || led.stream().allMatch(region -> region.data().applied() >= region.wantedSequence())) {
      return;
    }
    for (Region region : largestFirst(followed)) {
      if (followerBytes > memory.followerStopLevel() && region.role() instanceof Role.Following) {
        followerBytes -= region.data().bytes();
        region.data().dropBuffers();
      }
    }
  }

  private void flushLargeAndOld() {
    long now = services.loop().nowNanos();
    for (Region region : led) {
      RegionData data = region.data();
      boolean old = data.hasLiveEntries() && now - data.liveSinceNanos() >= flushAgeOf(region);
      if (data.liveBytes() >= memory.chunkBytes() || (old && data.frozen().isEmpty())) {
        flush(region);
      } else if (!data.frozen().isEmpty() && region.role() instanceof Leader leader) {
        workers.flusher().offer(leader.checkpointer());
      }
    }
  }

  /** From three quarters of the flush age to all of it, so that regions drift apart. */
  private long flushAgeOf(Region region) {
    double share = region.id() * GOLDEN_RATIO % 1;
    return (long) (services.settings().flushAge().toNanos() * (1 - share / 4));
  }

  /**
   * Live buffers get what is left by those that are not freed on demand. A region that already
   * waits for a flush is passed over, so that an outage does not end in a heap of tiny files.
   */
  private void flushForRoom() {
    long otherBytes = memory.bufferBytes() - liveBytes;
    long allowed =
        Math.min(
            Math.max(memory.flushLevel() - followerBytes, memory.chunkBytes()),
            (memory.creditLevel() - otherBytes) * 6 / 10);
    if (liveBytes <= allowed) {
      return;
    }
    for (Region region : largestFirst(led)) {
      if (liveBytes <= allowed) {
        return;
      } else if (region.data().frozen().isEmpty()) {
        flush(region);
      } else {
        liveBytes -= region.data().liveBytes();
      }
    }
  }

  private void flush(Region region) {
    liveBytes -= region.data().liveBytes();
    ((Leader) region.role()).flush();
  }

  private void askLeadersToFlush() {
    long excess = followerBytes - memory.followerAskLevel();
    long now = services.loop().nowNanos();
    if (excess <= 0 || now - askedNanos < ASK_PERIOD_NANOS) {
      return;
    }
    askedNanos = now;
    for (Region region : largestFirst(followed)) {
      if (excess > 0 && region.role() instanceof Role.Following) {
        excess -= region.data().bytes();
        region.askLeaderToFlush();
      }
    }
  }

  /** A small region may replay even under pressure, or a hot one would hold up its reads. */
  private void rationReplay() {
    boolean calm = memory.used() < memory.slowLevel();
    boolean followersFit = followerBytes < memory.followerStopLevel();
    long smallBytes = memory.limit() / (4L * Math.max(2, regions.all().size()));
    for (Region region : regions.all()) {
      region.allowReplay(
          region.role() instanceof Role.Following
              ? followersFit && memory.used() < memory.creditLevel()
              : calm || region.data().bytes() < smallBytes);
    }
  }

  private List<Room.Limit> limits() {
    long slowAbove = Long.MAX_VALUE;
    long closeAbove = Long.MAX_VALUE;
    if (memory.bufferBytes() > memory.slowLevel()) {
      long[] sizes = led.stream().mapToLong(region -> region.data().bytes()).toArray();
      slowAbove = shareAt(memory.slowLevel(), sizes);
      closeAbove = shareAt(memory.closeLevel(), sizes);
    }
    List<Room.Limit> limits = new ArrayList<>();
    long now = services.loop().nowNanos();
    pacedUntilNanos.values().removeIf(until -> until - now < 0);
    Map<Integer, Long> slowedBefore = slowedAtBytes;
    slowedAtBytes = new HashMap<>();
    for (Region region : led) {
      long bytes = region.data().bytes();
      long grownBytes = 0;
      if (bytes > slowAbove) {
        pacedUntilNanos.put(region.id(), now + PACED_NANOS);
        grownBytes = Math.max(0, bytes - slowedBefore.getOrDefault(region.id(), bytes));
        slowedAtBytes.put(region.id(), bytes - grownBytes);
      }
      if ((bytes > closeAbove && grownBytes > memory.slowedGrowthBytes())
          || ((Leader) region.role()).intake().deferredBytes() > memory.limit() / 4
          || region.data().unreadable()
          || congested(region)) {
        limits.add(new Room.Limit(region.id(), 0));
      } else if (bytes > slowAbove) {
        limits.add(new Room.Limit(region.id(), SLOWED_BATCH_BYTES));
      } else if (!pacedUntilNanos.isEmpty() && pacedUntilNanos.containsKey(region.id())) {
        limits.add(new Room.Limit(region.id(), SLOWED_BATCH_BYTES, PACED_CREDIT_BYTES));
      }
    }
    // A region that is about to be led must be closed in the very reply that announces it.
    for (Region region : followed) {
      if (!(region.role() instanceof Role.Following) && congested(region)) {
        limits.add(new Room.Limit(region.id(), 0));
      }
    }
    return limits;
  }

  private boolean congested(Region region) {
    return services.log().congested(services.context().cluster().topicOf(region.id()));
  }

  /**
   * The most that a region may hold if all are to fit under a level. Regions smaller than a chunk
   * are held to a higher level, or a lag in flushing would limit them along with a hot one.
   */
  private long shareAt(long level, long[] sizes) {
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

  private static List<Region> largestFirst(List<Region> candidates) {
    return candidates.stream()
        .filter(region -> region.data().bytes() > 0)
        .sorted(Comparator.comparingLong((Region region) -> region.data().bytes()).reversed())
        .toList();
  }

  private void measure(List<Room.Limit> limits) {
    long live = 0;
    int replaying = 0;
    for (Region region : led) {
      live += region.data().liveBytes();
      replaying += region.data().applied() < region.wantedSequence() ? 1 : 0;
    }
    int closed = 0;
    int slowed = 0;
    for (Room.Limit limit : limits) {
      closed += limit.maxBatchBytes() == 0 ? 1 : 0;
      slowed += limit.maxBatchBytes() > 0 && limit.creditBytes() == 0 ? 1 : 0;
    }
    StorageMetrics metrics = services.metrics();
    metrics.leading.set(led.size());
    metrics.following.set(followed.size());
    metrics.replaying.set(replaying);
    metrics.closed.set(closed);
    metrics.slowed.set(slowed);
    metrics.limitBytes.set((double) memory.limit());
    metrics.liveBytes.set((double) live);
    metrics.frozenBytes.set((double) (memory.bufferBytes() - live - followerBytes));
    metrics.followerBytes.set((double) followerBytes);
    metrics.inFlightBytes.set((double) memory.inFlightBytes());
    metrics.pinnedBytes.set((double) memory.pinnedBytes());
  }
}
