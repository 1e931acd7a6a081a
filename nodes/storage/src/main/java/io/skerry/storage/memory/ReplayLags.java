package io.skerry.storage.memory;

import io.skerry.storage.intake.RegionWritePath;
import io.skerry.storage.region.Leader;
import io.skerry.storage.services.MemoryBudget;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the leaders that are written at over half the pace of their replay. Their reads would wait
 * for as long as that lasts.
 *
 * <p>Each has a leaky bucket, which its writes fill and its replay drains. Only a replay that moves
 * is judged: holding senders back does nothing for one that waits for the store or the log.
 */
final class ReplayLags {
  /** A region is outrun while its bucket holds so many pages. */
  private static final int PAGES_UNTIL_OUTRUN = 4;

  /** One step of a replay adds no more pages, however long it has stood still before. */
  private static final int PAGES_PER_STEP = 2;

  private final class Lag {
    private final long firstLogged;
    private final long firstBytes;
    private long received;
    private long addedBytes;
    private long levelBytes;

    Lag(Leader leader) {
      firstLogged = leader.intake().logged();
      firstBytes = leader.intake().addedBytes();
      addedBytes = firstBytes;
      received = leader.data().applier().received();
    }

    void update(Leader leader) {
      RegionWritePath intake = leader.intake();
      long replayed = leader.data().applier().received() - received;
      if (replayed <= 0) {
        return;
      }
      long entryBytes =
          (intake.addedBytes() - firstBytes) / Math.max(1, intake.logged() - firstLogged);
      long lostBytes = intake.addedBytes() - addedBytes - replayed * entryBytes / 2;
      long pageBytes = memory.leaderPageBytes();
      levelBytes =
          Math.clamp(
              levelBytes + Math.min(lostBytes, PAGES_PER_STEP * pageBytes),
              0,
              2 * PAGES_UNTIL_OUTRUN * pageBytes);
      received += replayed;
      addedBytes = intake.addedBytes();
    }
  }

  private final MemoryBudget memory;
  private Map<Leader, Lag> lags = Map.of();

  ReplayLags(MemoryBudget memory) {
    this.memory = memory;
  }

  void review(List<Leader> leaders) {
    Map<Leader, Lag> next = new HashMap<>();
    for (Leader leader : leaders) {
      if (leader.data().applier().received() < leader.intake().committed()) {
        Lag lag = lags.containsKey(leader) ? lags.get(leader) : new Lag(leader);
        lag.update(leader);
        next.put(leader, lag);
      }
    }
    lags = next;
  }

  boolean isOutrun(Leader leader) {
    Lag lag = lags.isEmpty() ? null : lags.get(leader);
    return lag != null && lag.levelBytes >= (long) PAGES_UNTIL_OUTRUN * memory.leaderPageBytes();
  }
}
