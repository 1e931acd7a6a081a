package io.skerry.storage.memory;

import io.skerry.control.StorageLink;
import io.skerry.storage.data.FrozenEntries;
import io.skerry.storage.data.RegionData;
import io.skerry.storage.region.Leader;
import io.skerry.storage.region.Region;
import io.skerry.storage.region.Regions;
import io.skerry.storage.region.Role;
import io.skerry.storage.region.Workers;
import io.skerry.storage.services.MemoryBudget;
import io.skerry.storage.services.Services;
import io.skerry.storage.services.StorageMetrics;
import io.skerry.write.Room;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Shares a node's write memory between its leaders, followers and replays, from one look at all
 * regions. {@link FlushPolicy} and {@link HotRegions} decide for the leaders, and {@link
 * MemoryBudget} has the levels.
 */
public final class Governor {
  private static final long ASK_PERIOD_NANOS = 200_000_000;

  private final Services services;
  private final Workers workers;
  private final Regions regions;
  private final MemoryBudget memory;
  private final List<Region> led = new ArrayList<>();
  private final List<Region> followed = new ArrayList<>();
  private final List<Leader> leaders = new ArrayList<>();
  private final List<Leader> onlyLogging = new ArrayList<>();

  /** The followers that have given up their buffers for as long as flushes fail. */
  private final Set<Region> gaveWay = new HashSet<>();

  private final FlushPolicy flushes;
  private final TablePolicy tables;
  private final HotRegions hotRegions;
  private long followerBytes;
  private long askedNanos;
  private boolean calm;

  public Governor(Services services, Workers workers, Regions regions) {
    this.services = services;
    this.workers = workers;
    this.regions = regions;
    memory = services.memory();
    flushes = new FlushPolicy(services, workers.files().outlook());
    tables = new TablePolicy(services);
    hotRegions = new HotRegions(services, workers.files().outlook());
    askedNanos = services.loop().nowNanos();
  }

  /**
   * Whether the last review found nothing waiting for memory. Buffers rest at the flush level, and
   * their growth brings on a review by itself.
   */
  public boolean calm() {
    return calm;
  }

  /** See {@link TablePolicy#wantedBytes}. */
  public long wantedTableBytes() {
    return tables.wantedBytes();
  }

  /** What the controller is told, for {@code status}. */
  public StorageLink.Backlog backlog() {
    long spilledBytes = services.spiller().diskBytes();
    int furthestBehind =
        spilledBytes == 0
            ? -1
            : regions.all().stream()
                .max(
                    Comparator.comparingLong(
                        region -> region.data().buffers().frozenBufferBytesAfter(0)))
                .map(Region::id)
                .orElse(-1);
    return new StorageLink.Backlog(
        hotRegions.slowed(), spilledBytes, furthestBehind, services.spiller().secondsLeft());
  }

  public void review() {
    followerBytes = 0;
    long deferredBytes = 0;
    for (Region region : regions.all()) {
      Leader leader = region.openLeader();
      if (region.role() instanceof Leader waiting && region.awaitsStore()) {
        // Its writes need no memory until the store is back, and are then replayed as any backlog.
        waiting.intake().capDeferred(0);
        onlyLogging.add(waiting);
      }
      if (leader != null) {
        if (region.held()) {
          // Its writes need no memory. What is still counted keeps a flood off the log's disks.
          leader.intake().capDeferred(memory.chunkBytes());
        } else {
          deferredBytes += leader.intake().deferredBytes();
        }
        leader.intake().checkProgress();
        led.add(region);
        leaders.add(leader);
      } else {
        followed.add(region);
      }
    }
    tables.review(leaders, followed);
    tables.shedNumbers(onlyLogging);
    shedEndings();
    followed.forEach(region -> followerBytes += region.data().bytes());
    memory.setDeferredBytes(deferredBytes);
    lend();
    memory.check(regions.all().isEmpty());
    calm =
        deferredBytes == 0
            && followerBytes < memory.followerAskLevel()
            && memory.used() < memory.slowLevel();
    evictFollowersForLeaders();
    evictFollowersInOutage();
    flushes.review(leaders, followerBytes, waitingReplays());
    if (leaders.stream().anyMatch(hotRegions::awaitsVerdictOnStore)) {
      flushes.tryStore(leaders);
    }
    memory.setFlushingBytes(flushes.flushingBytes(leaders));
    askLeadersToFlush();
    flushCopies();
    services.spiller().review();
    List<Room.Limit> limits = limits();
    rationReplay();
    workers.writes().gateways().update(limits);
    measure(limits);
    led.clear();
    leaders.clear();
    onlyLogging.clear();
    followed.clear();
  }

  private void lend() {
    memory.lend(
        regions.all().stream().mapToLong(Governor::inheritedBytes).sum(),
        leaders.stream().mapToLong(hotRegions::excessBytes).sum());
  }

  /** The size of a region's buffers that hold entries which another node took in. */
  private static long inheritedBytes(Region region) {
    RegionData data = region.data();
    if (!(region.role() instanceof Leader leader)) {
      return region.role() instanceof Role.Following ? 0 : data.bytes();
    }
    long bytes = 0;
    long through = data.checkpoint().sequence();
    for (FrozenEntries frozen : data.buffers().frozen()) {
      bytes += through < leader.inherited() ? frozen.bytes() : 0;
      through = frozen.lastSequence();
    }
    return bytes + (through < leader.inherited() ? data.buffers().liveBytes() : 0);
  }

  /**
   * A follower's buffer is freed only by its leader's flush, which needs memory on that node. So
   * that full nodes never wait for each other in a ring, followers give way and read the log again
   * later.
   */
  private void evictFollowersForLeaders() {
    if (memory.mayReplay()
        || led.stream().allMatch(region -> region.data().applied() >= region.wantedSequence())) {
      return;
    }
    for (Region region : largestFirst(followed)) {
      if (followerBytes > memory.followerStopLevel() && region.role() instanceof Role.Following) {
        evict(region);
      }
    }
  }

  /**
   * While flushes fail, writes go on only as long as there is room. The log has all that a follower
   * holds, so that is given up before any sender is slowed.
   */
  private void evictFollowersInOutage() {
    if (leaders.isEmpty() || !workers.files().outlook().failing()) {
      gaveWay.clear();
      return;
    }
    for (Region region : largestFirst(followed)) {
      if (memory.bufferBytes() > memory.slowLevel() && region.role() instanceof Role.Following) {
        evict(region);
        gaveWay.add(region);
      }
    }
  }

  private void evict(Region follower) {
    followerBytes -= follower.data().bytes();
    follower.data().dropBuffers();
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

  /**
   * For when the leaders' checkpoints do not come: followers and moves' targets flush for
   * themselves.
   */
  private void flushCopies() {
    if (followerBytes <= memory.regionLevel() || !services.spiller().hasRoomForCopies()) {
      return;
    }
    long excess = followerBytes - memory.followerAskLevel();
    for (Region region : largestFirst(followed)) {
      if (excess > 0 && region.flushCopy()) {
        excess -= region.data().bytes();
      }
    }
  }

  private void shedEndings() {
    if (regions.all().stream().mapToLong(region -> region.data().buffers().endingBytes()).sum()
        > memory.waitingFileBytes()) {
      regions.all().forEach(region -> region.data().buffers().shedEndings());
    }
  }

  /** A small region may replay even under pressure, or a hot one would hold up its reads. */
  private void rationReplay() {
    boolean followersFit = followerBytes < memory.followerStopLevel();
    long smallBytes = memory.limit() / (4L * Math.max(2, regions.all().size()));

    for (Region region : regions.all()) {
      region.allowReplay(
          region.role() instanceof Role.Following
              ? followersFit && memory.used() < memory.creditLevel() && !gaveWay.contains(region)
              : region.data().bytes() < smallBytes || memory.used() < replayLevel(region));
    }
  }

  private List<FlushPolicy.Replay> waitingReplays() {
    return led.stream()
        .filter(region -> region.role() instanceof Leader leader && leader.replaying())
        .filter(region -> !region.held() && !region.data().unreadable())
        .map(region -> new FlushPolicy.Replay((Leader) region.role(), replayLevel(region)))
        .filter(replay -> memory.used() >= replay.level())
        .toList();
  }

  /**
   * A leader's reads wait for its replay, so that may take the room of heavy senders. It stops
   * short of the light ones', or one failover would close all of the node's regions until the next
   * flush. What other nodes took in may borrow.
   */
  private long replayLevel(Region region) {
    if (!(region.role() instanceof Leader leader)) {
      return memory.moveLevel();
    }
    // One that cannot flush would keep it all, so a large one leaves some for later failovers.
    long kept = region.data().bytes() > memory.chunkBytes() ? memory.chunkBytes() / 2 : 0;
    return leader.replaying() ? memory.failoverLevel() - kept : memory.closeLevel();
  }

  private List<Room.Limit> limits() {
    hotRegions.review(leaders, followerBytes, workers.writes().gateways().active());
    List<Room.Limit> limits = new ArrayList<>();
    for (Region region : led) {
      Leader leader = (Leader) region.role();
      Room.Limit limit = hotRegions.limit(leader);
      if (leader.data().unreadable()) {
        limits.add(Room.Limit.closing(leader.region(), Room.Closure.UNREADABLE));
      } else if (fillsLog(region)) {
        limits.add(Room.Limit.closing(leader.region(), Room.Closure.LOG));
      } else if (limit != null) {
        limits.add(limit);
      }
    }
    // A region that is about to be led must be closed in the very reply that announces it.
    for (Region region : followed) {
      if (!(region.role() instanceof Role.Following) && fillsLog(region)) {
        limits.add(Room.Limit.closing(region.id(), Room.Closure.LOG));
      }
    }
    return limits;
  }

  /** A region that only logs has no buffer whose size would hold a flood back. */
  private boolean fillsLog(Region region) {
    return services.log().congested(services.context().cluster().topicOf(region.id()))
        || ((region.held() || region.awaitsStore()) && services.log().crowdsDisks(region.id()));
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
      replaying += region.data().applied() < region.wantedSequence() ? 1 : 0;
    }
    for (Leader leader : leaders) {
      live += leader.liveBytes();
    }
    int closed = 0;
    int slowed = 0;
    for (Room.Limit limit : limits) {
      closed += limit.closed() ? 1 : 0;
      slowed += !limit.closed() && limit.creditBytes() <= 0 ? 1 : 0;
    }
    StorageMetrics metrics = services.metrics();
    metrics.leading.set(led.size());
    metrics.following.set(followed.size());
    metrics.replaying.set(replaying);
    metrics.closed.set(closed);
    metrics.slowed.set(slowed);
    metrics.limitBytes.set((double) memory.limit());
    metrics.liveBytes.set((double) live);
    metrics.frozenBytes.set(
        (double) (memory.bufferBytes() - memory.lentToTablesBytes() - live - followerBytes));
    metrics.followerBytes.set((double) followerBytes);
    metrics.inFlightBytes.set((double) memory.inFlightBytes());
    metrics.tableBytes.set((double) memory.tableBytes());
    metrics.pinnedBytes.set((double) memory.pinnedBytes());
  }
}
