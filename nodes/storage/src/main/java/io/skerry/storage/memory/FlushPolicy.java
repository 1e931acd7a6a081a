package io.skerry.storage.memory;

import io.skerry.storage.data.FrozenEntries;
import io.skerry.storage.data.RegionData;
import io.skerry.storage.files.FlushOutlook;
import io.skerry.storage.region.Leader;
import io.skerry.storage.services.MemoryBudget;
import io.skerry.storage.services.Services;
import java.util.Comparator;
import java.util.List;

/** Chooses which of a node's regions to flush: the large, the old, and the largest for room. */
final class FlushPolicy {
  /** Its multiples' fractions are evenly spread, however many are taken. */
  private static final double GOLDEN_RATIO = 1.618033988749895;

  /** When so many regions fail to flush, no more are tried just to see. */
  private static final int REGIONS_UNTIL_OUTAGE = 4;

  /** Room is made for replays for so long after they last advanced, and then once in a period. */
  private static final long TRY_NANOS = 5_000_000_000L;

  private static final long TRY_PERIOD_NANOS = 30_000_000_000L;

  /** A failover's replay, and the level at which it has stopped for lack of room. */
  record Replay(Leader leader, long level) {}

  private final Services services;
  private final FlushOutlook outlook;
  private final MemoryBudget memory;

  /** What the live buffers will hold once the flushes begun so far have frozen theirs. */
  private long liveBytes;

  /** The sum of the sequences at which replays wait, and since when it has stood still. */
  private long waitingAt;

  private long waitingSinceNanos;

  FlushPolicy(Services services, FlushOutlook outlook) {
    this.services = services;
    this.outlook = outlook;
    memory = services.memory();
  }

  void review(List<Leader> leaders, long followerBytes, List<Replay> waiting) {
    liveBytes = 0;
    for (Leader leader : leaders) {
      liveBytes += freeableBytes(leader);
    }
    flushLargeAndOld(leaders);
    flushForRoom(leaders, followerBytes, waiting);
  }

  /**
   * The memory of the frozen entries, but for those that the store refuses while it takes others.
   */
  long flushingBytes(List<Leader> leaders) {
    long bytes = 0;
    for (Leader leader : leaders) {
      if (!leader.data().buffers().frozen().isEmpty()
          && !outlook.failsAlone(leader.checkpointer())) {
        bytes += leader.data().buffers().frozen().stream().mapToLong(FrozenEntries::bytes).sum();
      }
    }
    return bytes;
  }

  /** Flushes a small buffer, which tells a store that is away from one that refuses a region. */
  void tryStore(List<Leader> leaders) {
    List<Leader> flushing =
        leaders.stream()
            .filter(
                leader ->
                    leader.data().applier().awaitsFreeze()
                        || !leader.data().buffers().frozen().isEmpty())
            .toList();
    if (flushing.size() < REGIONS_UNTIL_OUTAGE
        && flushing.stream().allMatch(leader -> outlook.fails(leader.checkpointer()))) {
      leaders.stream()
          .filter(leader -> leader.data().buffers().hasLiveEntries() && !flushing.contains(leader))
          .min(Comparator.comparingLong(Leader::liveBytes))
          .ifPresent(Leader::flush);
    }
  }

  private void flushLargeAndOld(List<Leader> leaders) {
    long now = services.loop().nowNanos();
    for (Leader leader : leaders) {
      RegionData data = leader.data();
      boolean old =
          data.buffers().hasLiveEntries()
              && now - data.buffers().liveSinceNanos() >= flushAgeOf(leader);
      if (leader.liveBytes() >= memory.chunkBytes() || (old && data.buffers().frozen().isEmpty())) {
        flush(leader);
      } else if (!data.buffers().frozen().isEmpty()) {
        leader.checkpointer().proceed();
      }
    }
  }

  /**
   * From 12 to 15 sixteenths of the flush age, so that regions drift apart. The last sixteenth is
   * for the next leader, which cannot know how old the entries that it inherits are.
   */
  private long flushAgeOf(Leader leader) {
    double share = leader.region() * GOLDEN_RATIO % 1;
    double sixteenths = leader.holdsInherited() ? 1 - share / 2 : 15 - 3 * share;
    return (long) (services.settings().flushAge().toNanos() * (sixteenths / 16));
  }

  /**
   * Live buffers get what is left by those that are not freed on demand. A region that already
   * waits for a flush is passed over, so that an outage does not end in a heap of tiny files.
   */
  private void flushForRoom(List<Leader> leaders, long followerBytes, List<Replay> waiting) {
    long otherBytes = memory.bufferBytes() - liveBytes;
    long level = memory.creditLevel();
    if (leaders.stream().anyMatch(leader -> outlook.failsAlone(leader.checkpointer()))
        && triesFor(waiting)) {
      // That region frees nothing, so only the others can make room for a replay.
      level =
          waiting.stream()
              .filter(replay -> replay.level() - otherBytes > leastRoomFor(replay))
              .map(Replay::level)
              .reduce(level, Math::min);
    }
    long allowed =
        Math.min(
            Math.max(memory.flushLevel() - followerBytes, memory.chunkBytes()),
            (level - otherBytes) * 6 / 10);
    if (liveBytes <= allowed) {
      return;
    }
    List<Leader> largestFirst =
        leaders.stream()
            .filter(leader -> freeableBytes(leader) > 0)
            .sorted(Comparator.comparingLong(Leader::liveBytes).reversed())
            .toList();
    for (Leader leader : largestFirst) {
      if (liveBytes <= allowed) {
        return;
      } else if (!outlook.isDraining(leader.data())) {
        flush(leader);
      } else {
        liveBytes -= leader.liveBytes();
      }
    }
  }

  /** On a slow store, new writes can take all the room that flushes make. */
  private boolean triesFor(List<Replay> waiting) {
    long at = waiting.stream().mapToLong(replay -> replay.leader().data().applied()).sum();
    long now = services.loop().nowNanos();
    if (at != waitingAt) {
      waitingAt = at;
      waitingSinceNanos = now;
    }
    return (now - waitingSinceNanos) % TRY_PERIOD_NANOS < TRY_NANOS;
  }

  /**
   * New writes would fill less room than this while it is being made, and so end in ever smaller
   * files. A replay that can flush needs it only for a while, and may have to pass one that cannot.
   */
  private long leastRoomFor(Replay replay) {
    return memory.chunkBytes() / (outlook.fails(replay.leader().checkpointer()) ? 2 : 4);
  }

  private long freeableBytes(Leader leader) {
    return outlook.failsAlone(leader.checkpointer()) ? 0 : leader.liveBytes();
  }

  private void flush(Leader leader) {
    liveBytes -= freeableBytes(leader);
    leader.flush();
  }
}
