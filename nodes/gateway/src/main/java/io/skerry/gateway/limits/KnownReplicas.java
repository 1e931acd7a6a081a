package io.skerry.gateway.limits;

import io.skerry.base.bytes.Slice;
import io.skerry.rows.Partitioner;
import io.skerry.rows.ReplicaMarks;
import java.time.Duration;
import org.agrona.collections.Long2LongCounterMap;
import org.agrona.collections.LongHashSet;

/**
 * The replicas whose copies of a series cost one token nothing. Real senders have a few, and rename
 * them now and then. A label with a new value in each row must not pass for a replica's.
 */
final class KnownReplicas {
  static final int NEW_PER_HOUR = 1024;

  /**
   * For those that come with a series which has brought only a few. Each pair of a fleet may have
   * names of its own, and all are new to a gateway that has just started.
   */
  private static final int FLEET_PER_HOUR = 16 * NEW_PER_HOUR;

  private static final int FEW = 4;

  /** A replica is remembered for one or two of these, unless there are very many. */
  private static final Duration GENERATION = Duration.ofDays(1);

  private static final int GENERATION_MAX = 1 << 16;

  private final RecentCount newLastHour;
  private LongHashSet newer = new LongHashSet();
  private LongHashSet older = new LongHashSet();

  /** By a series' hash, how many new replicas came with it in this generation. */
  private Long2LongCounterMap brought = new Long2LongCounterMap(0);

  private long turnedNanos;

  KnownReplicas(long nowNanos) {
    newLastHour = new RecentCount(Duration.ofHours(1), nowNanos);
    turnedNanos = nowNanos;
  }

  /** What a key counts as: its series, or a series of its own if its replica is one too many. */
  Slice countedAs(Slice key, long nowNanos) {
    Slice series = ReplicaMarks.seriesOf(key);
    int markLength = key.length() - series.length();
    return markLength == 0
            || admit(Partitioner.hash(key.array(), series.end(), markLength), series, nowNanos)
        ? series
        : key;
  }

  private boolean admit(long mark, Slice series, long nowNanos) {
    if (nowNanos - turnedNanos > GENERATION.toNanos() || newer.size() == GENERATION_MAX) {
      turnedNanos = nowNanos;
      older = newer;
      newer = new LongHashSet();
      brought = new Long2LongCounterMap(0);
    }
    if (newer.contains(mark)) {
      return true;
    } else if (!older.contains(mark)) {
      long hash = Partitioner.hash(series.array(), series.offset(), series.length());
      if (newLastHour.sum(nowNanos) >= (brought.get(hash) < FEW ? FLEET_PER_HOUR : NEW_PER_HOUR)) {
        return false;
      }
      brought.incrementAndGet(hash);
      newLastHour.add(1, nowNanos);
    }
    return newer.add(mark);
  }
}
