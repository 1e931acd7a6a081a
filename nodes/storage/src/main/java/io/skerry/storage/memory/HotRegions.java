package io.skerry.storage.memory;

import io.skerry.base.cluster.RegionLayout;
import io.skerry.base.env.Loop;
import io.skerry.logclient.Log;
import io.skerry.storage.data.RegionBuffers;
import io.skerry.storage.files.FlushOutlook;
import io.skerry.storage.intake.RegionWritePath;
import io.skerry.storage.region.Leader;
import io.skerry.storage.services.Lineage;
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
 *
 * <p>Heavy senders also wait while they would pile up entries that the region's reads must wait
 * for, as after a failover, and while its backlog crowds the log's disks.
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

  /** Requests that have waited come in together, so a rate over less than this means little. */
  private static final long RATE_NANOS = 50_000_000;

  /** A sender with less than one part in this many of a region's bytes is never heavy. */
  private static final int LIGHT_DIVISOR = 10;

  /** Less than this is applied before a gateway would hear of it. */
  private static final long MIN_QUEUED_BYTES = 2 << 20;

  /** Of what a flush frees, heavy senders get this part at once, or they could wait for minutes. */
  private static final int EARNED_DIVISOR = 8;

  private static final int SLOWED_TOLD = 16;

  /** A region that is slowed, or lately was. */
  private static final class Hot {
    long pacedUntilNanos;
    boolean slowed;
    boolean closed;

    /** Whether its writes outrun its replay, and whether they have since it was first slowed. */
    boolean outrunsReplay;

    boolean metReplay;

    /** The least that it has held since it was slowed, or since its replay. */
    long leastBytes;

    /** What it held at the last review. */
    long lastBytes;

    /** Heavy senders go on until so much has been added, for what flushes have freed. */
    long earnedUntilBytes;

    long periodStartNanos;
    long periodStartBytes;
    long periodStartBufferBytes;

    /** The highest rate at which it has been written; 0 until that is measured. */
    long peakBytesPerSecond;

    long heavyBytesPerSecond;

    /** Whether a flood changed that rate in the last period. */
    boolean finding;
  }

  private final Loop loop;
  private final MemoryBudget memory;
  private final Lineage lineage;
  private final Log log;
  private final FlushOutlook outlook;
  private final Map<Leader, Hot> hot = new LinkedHashMap<>();
  private final ReplayLags lags;
  private long slowAboveBytes;
  private long firstSlowAboveBytes;
  private long closeAboveBytes;
  private long closeBorrowerAboveBytes;
  private int gateways;

  HotRegions(Services services, FlushOutlook outlook) {
    this.outlook = outlook;
    loop = services.loop();
    memory = services.memory();
    lineage = services.lineage();
    log = services.log();
    lags = new ReplayLags(memory);
  }

  /** Works out each region's share, ahead of the calls of {@link #limit}. */
  void review(List<Leader> leaders, long followerBytes, int activeGateways) {
    gateways = Math.max(1, activeGateways);
    lags.review(leaders);
    slowAboveBytes = Long.MAX_VALUE;
    firstSlowAboveBytes = Long.MAX_VALUE;
    closeAboveBytes = Long.MAX_VALUE;
    closeBorrowerAboveBytes = Long.MAX_VALUE;
    if (memory.bufferBytes() > memory.slowLevel()) {
      long[] sizes = leaders.stream().mapToLong(leader -> leader.data().bytes()).toArray();
      long typicalBytes = typicalBytes(sizes);
      slowAboveBytes = shareAt(memory.slowLevel(), sizes, followerBytes);
      // Whatever its neighbours hold, no large region may take the node's last credit.
      firstSlowAboveBytes =
          Math.clamp(
              typicalBytes, slowAboveBytes, shareAt(memory.crowdedLevel(), sizes, followerBytes));
      if (sizes.length > 1) {
        closeAboveBytes =
            Math.max(typicalBytes, shareAt(memory.closeLevel(), sizes, followerBytes));
        closeBorrowerAboveBytes =
            Math.max(typicalBytes, shareAt(memory.borrowLevel(), sizes, followerBytes));
      }
    }
    long now = loop.nowNanos();
    hot.values().removeIf(region -> region.pacedUntilNanos - now < 0);
  }

  /** Some of the regions that are slowed, or were a moment ago. */
  List<Integer> slowed() {
    return hot.keySet().stream()
        .map(Leader::region)
        .distinct()
        .limit(SLOWED_TOLD)
        .sorted()
        .toList();
  }

  /** What a slowed region holds over its share. In an outage no flush could repay that. */
  long excessBytes(Leader leader) {
    Hot region = hot.isEmpty() ? null : hot.get(leader);
    boolean lent = mayBorrow(leader) || outlook.failsAlone(leader.checkpointer());
    return region != null && region.slowed && lent
        ? Math.max(0, leader.data().bytes() - slowAboveBytes)
        : 0;
  }

  /** Whether a slowed region cannot flush, and it is not known whether others could. */
  boolean awaitsVerdictOnStore(Leader leader) {
    return outlook.fails(leader.checkpointer()) && outlook.doubtsStore() && hot.containsKey(leader);
  }

  /** Whether flushes are on their way to make room. */
  private boolean mayBorrow(Leader leader) {
    return !outlook.failing() && !outlook.fails(leader.checkpointer());
  }

  /** What gateways are to be told of a region, if anything. */
  Room.@Nullable Limit limit(Leader leader) {
    long bytes = leader.data().bytes() + leader.intake().deferredBytes();
    Hot region = hot.isEmpty() ? null : hot.get(leader);
    // A region that has proved hot is held to its share, even when its neighbours are as large.
    long shareBytes = region == null ? firstSlowAboveBytes : slowAboveBytes;
    boolean outrunsReplay = lags.isOutrun(leader);
    boolean harmsOthers = outrunsReplay || delaysReads(leader) || crowdsLog(leader);
    boolean slowed = harmsOthers || bytes > Math.min(shareBytes, memory.regionLevel());
    if (region == null && slowed) {
      region = new Hot();
      hot.put(leader, region);
    }
    RegionWritePath intake = leader.intake();
    if (region != null) {
      region.outrunsReplay = outrunsReplay;
      region.metReplay |= outrunsReplay;
      judge(region, leader, bytes, slowed);
    }
    if ((region != null && region.closed)
        || intake.deferredBytes() > memory.limit() / 4
        || leader.data().applier().queuedBytes() > queuedBytesMax()) {
      return Room.Limit.closing(leader.region(), Room.Closure.MEMORY);
    }
    return region == null || region.peakBytesPerSecond == 0
        ? null
        : new Room.Limit(
            leader.region(),
            Room.Closure.NONE,
            region.heavyBytesPerSecond,
            burstBytes(region),
            !slowed || (!harmsOthers && intake.addedBytes() < region.earnedUntilBytes)
                ? pacedCreditBytes()
                : 0);
  }

  /** Each gateway may add one request of any size before it hears, so this is far from the end. */
  private long queuedBytesMax() {
    return Math.max(memory.chunkBytes(), MIN_QUEUED_BYTES);
  }

  /** Reads wait for every byte of a burst that a replay must catch up with. */
  private long burstBytes(Hot region) {
    long bytes = memory.lightBytesPerSecond() / Room.Limit.BURSTS_PER_SECOND;
    return region.metReplay ? Math.min(bytes, memory.pageBytes()) : bytes;
  }

  /**
   * Reads wait until deferred entries are applied. A split waits for a flush during which little
   * comes in, which is worth holding senders back for only once the disk is full.
   */
  private boolean delaysReads(Leader leader) {
    return leader.intake().deferredBytes() > memory.floodBytes()
        || (outlook.spiller().isFull()
            && leader.liveBytes() > memory.floodBytes()
            && !leader.data().buffers().frozen().isEmpty()
            && lineage.layout().firstChild(leader.region()) != RegionLayout.UNSPLIT);
  }

  /** The log keeps all that waits on this node's disk, and every region stops if it fills. */
  private boolean crowdsLog(Leader leader) {
    RegionBuffers buffers = leader.data().buffers();
    return !buffers.frozen().isEmpty()
        && log.crowdsDisks(leader.region())
        && buffers.frozenBufferBytesAfter(0) > memory.regionLevel();
  }

  /** What all gateways let in at once must not be enough to close the region. */
  private int pacedCreditBytes() {
    return Math.clamp(memory.lightBytesPerSecond() / gateways, 1, PACED_CREDIT_BYTES);
  }

  private void judge(Hot region, Leader leader, long bytes, boolean slowed) {
    RegionWritePath intake = leader.intake();
    long now = loop.nowNanos();
    if (slowed && !region.slowed) {
      region.leastBytes = bytes;
      startPeriod(region, intake, bytes, now);
    }
    region.slowed = slowed;
    if (slowed) {
      region.pacedUntilNanos = now + PACED_NANOS;
      long freedBytes = region.lastBytes - bytes;
      if (!intake.behind() && freedBytes > memory.slowedGrowthBytes()) {
        region.earnedUntilBytes = intake.addedBytes() + freedBytes / EARNED_DIVISOR;
      }
      // What a new leader replays is no sender's doing, and closing the region would not stop it.
      region.leastBytes =
          intake.behind() ? leader.data().bytes() : Math.min(region.leastBytes, bytes);
    }
    region.lastBytes = bytes;
    long mostBytes = mayBorrow(leader) ? closeBorrowerAboveBytes : closeAboveBytes;
    measure(region, intake, bytes, bytes > mostBytes, now);
    // A page that has just been begun is no growth yet, and closing would not give it back.
    boolean grows = keepsGrowing(region, bytes - leader.data().buffers().spareBytes());
    region.closed = bytes > mostBytes && grows;
  }

  private boolean keepsGrowing(Hot region, long bytes) {
    return region.slowed && bytes - region.leastBytes > memory.slowedGrowthBytes();
  }

  private static void startPeriod(Hot region, RegionWritePath intake, long bufferBytes, long now) {
    region.periodStartNanos = now;
    region.periodStartBytes = intake.addedBytes();
    region.periodStartBufferBytes = bufferBytes;
  }

  /**
   * Halves the rate that makes a sender heavy, until the slowed region's own has halved, and again
   * if it keeps growing. A flood that comes later than the first measurement raises it again.
   */
  private void measure(
      Hot region, RegionWritePath intake, long bufferBytes, boolean full, long now) {
    long nanos = now - region.periodStartNanos;
    long bytes = intake.addedBytes() - region.periodStartBytes;
    // A new leader's buffers grow by what it replays, which says nothing of its senders.
    boolean inherited =
        region.peakBytesPerSecond == 0 && region.periodStartBytes < memory.floodBytes();
    long growthBytes = inherited ? bytes : bufferBytes - region.periodStartBufferBytes;
    boolean flood = nanos > 0 && growthBytes > memory.floodBytes();
    boolean brief = region.finding || region.outrunsReplay || bytes >= memory.lightBytesPerSecond();
    if (!flood && nanos < (brief ? MIN_PERIOD_NANOS : MAX_PERIOD_NANOS)) {
      return;
    }
    startPeriod(region, intake, bufferBytes, now);
    long bytesPerSecond = 1 + (long) (bytes * 1e9 / Math.max(RATE_NANOS, nanos));
    long rateBefore = region.heavyBytesPerSecond;
    boolean outruns =
        region.outrunsReplay
            || (keepsGrowing(region, bufferBytes)
                && (full || bufferBytes - region.leastBytes > 2 * memory.chunkBytes()));
    // The flood may be over or held back, and the largest sender that is left is then no cause.
    long light = outruns ? 0 : memory.lightBytesPerSecond();
    if (region.peakBytesPerSecond == 0) {
      region.heavyBytesPerSecond = Math.max(light, bytesPerSecond / 2);
    } else if (region.slowed && (2 * bytesPerSecond > region.peakBytesPerSecond || outruns)) {
      region.heavyBytesPerSecond =
          Math.clamp(light, region.heavyBytesPerSecond / 2, region.heavyBytesPerSecond);
    }
    region.peakBytesPerSecond = Math.max(region.peakBytesPerSecond, bytesPerSecond);
    // A sender may spread its requests over all gateways, each of which judges it alone.
    long least = region.peakBytesPerSecond / LIGHT_DIVISOR / gateways;
    region.heavyBytesPerSecond = Math.max(least, region.heavyBytesPerSecond);
    // Until gateways have acted on a flood's new rate, growth is not the other senders' doing.
    boolean finding = flood && region.heavyBytesPerSecond != rateBefore;
    if (finding || region.finding) {
      region.leastBytes = bufferBytes;
    }
    region.finding = finding;
  }

  /**
   * The most that a region may hold if all are to fit under a level. Regions smaller than a chunk
   * are held to a higher level, or a lag in flushing would limit them along with a hot one.
   */
  private long shareAt(long level, long[] sizes, long followerBytes) {
    long capacity = level - Math.min(followerBytes, memory.followerAskLevel());
    long ofLarge = Math.max(memory.chunkBytes(), FairShares.level(sizes, capacity));
    long ofSmall = FairShares.level(sizes, capacity + memory.smallRegionGraceBytes());
    return Math.min(ofLarge, ofSmall);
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
