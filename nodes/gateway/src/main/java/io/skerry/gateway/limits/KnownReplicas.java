package io.skerry.gateway.limits;

import io.skerry.base.bytes.Slice;
import io.skerry.rows.Partitioner;
import io.skerry.rows.ReplicaMarks;
import java.time.Duration;
import org.agrona.collections.LongHashSet;

/**
 * The replicas whose copies of a series cost one token nothing. Real senders have a few, and rename
 * them now and then. A label with a new value in each row must not pass for a replica's.
 */
final class KnownReplicas {
  static final int NEW_PER_HOUR = 1024;

  /** A replica is remembered for one or two of these, unless there are very many. */
  private static final Duration GENERATION = Duration.ofDays(1);

  private static final int GENERATION_MAX = 1 << 16;

  private final RecentCount newLastHour;
  private LongHashSet newer = new LongHashSet();
  private LongHashSet older = new LongHashSet();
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
            || admit(Partitioner.hash(key.array(), series.end(), markLength), nowNanos)
        ? series
        : key;
  }

  private boolean admit(long mark, long nowNanos) {
    if (nowNanos - turnedNanos > GENERATION.toNanos() || newer.size() == GENERATION_MAX) {
      turnedNanos = nowNanos;
      older = newer;
      newer = new LongHashSet();
    }
    if (newer.contains(mark)) {
      return true;
    } else if (!older.contains(mark)) {
      if (newLastHour.sum(nowNanos) >= NEW_PER_HOUR) {
        return false;
      }
      newLastHour.add(1, nowNanos);
    }
    return newer.add(mark);
  }
}
