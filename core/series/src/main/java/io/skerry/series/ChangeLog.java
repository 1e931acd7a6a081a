package io.skerry.series;

import io.skerry.base.Invariant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The times at which one node's copy of a region has changed, between the versions of it that
 * snapshots and cached results hold. While none is held it keeps nothing. Thread-safe.
 */
public final class ChangeLog {
  private volatile @Nullable Version newest;
  private long versions;

  /**
   * The region as it is now, held once.
   *
   * @param reachNanos how far a point bears on what shows of an HA pair, or of a rollup
   */
  public synchronized Version now(long reachNanos) {
    Version last = newest;
    if (last != null && last.changedAfter.size() == 0 && last.reachNanos == reachNanos) {
      last.holders++;
      return last;
    }
    var added = new Version(++versions, reachNanos, last);
    if (last != null) {
      last.newer = added;
    }
    newest = added;
    return added;
  }

  /** Has a change add its times, if anybody will ask. For the thread that calls {@link #now}. */
  public void record(Consumer<ChangedTimes> change) {
    if (newest != null) {
      synchronized (this) {
        Version last = newest;
        if (last != null) {
          change.accept(last.changedAfter);
        }
      }
    }
  }

  /** One state of the region. It refers to none of the region's data. */
  public final class Version {
    private final long number;
    private final long reachNanos;

    /** Up to the next version. */
    private final ChangedTimes changedAfter = new ChangedTimes();

    private @Nullable Version older;
    private @Nullable Version newer;
    private int holders = 1;

    private Version(long number, long reachNanos, @Nullable Version older) {
      this.number = number;
      this.reachNanos = reachNanos;
      this.older = older;
    }

    /** Holds it once more, unless all its holders have let go. */
    public boolean tryHold() {
      synchronized (log()) {
        holders += holders > 0 ? 1 : 0;
        return holders > 0;
      }
    }

    public void release() {
      synchronized (log()) {
        Invariant.check(holders > 0, "a version is released once for each hold");
        if (--holders > 0) {
          return;
        }
        if (older != null) {
          older.changedAfter.addAll(changedAfter, 0);
          older.newer = newer;
        }
        if (newer != null) {
          newer.older = older;
        } else {
          newest = older;
        }
        older = null;
        newer = null;
      }
    }

    /**
     * The times at which a read of this version and of an earlier or later one may show different
     * points. Empty if that is not known, as for another copy of the region.
     *
     * @param joinsCopies whether the read {@linkplain SeriesCursor#joinsCopies has such series}
     */
    public Optional<ChangedTimes> differenceFrom(Version other, boolean joinsCopies) {
      synchronized (log()) {
        if (!isComparableTo(other, joinsCopies)) {
          return Optional.empty();
        }
        var times = new ChangedTimes();
        for (Version each = number < other.number ? this : other;
            each.number < Math.max(number, other.number);
            each = Objects.requireNonNull(each.newer)) {
          times.addAll(each.changedAfter, joinsCopies ? reachNanos : 0);
        }
        return Optional.of(times);
      }
    }

    /** Whether the {@linkplain #differenceFrom difference} is known. */
    public boolean isComparableTo(Version other, boolean joinsCopies) {
      synchronized (log()) {
        return log().equals(other.log())
            && holders > 0
            && other.holders > 0
            && (!joinsCopies || reachNanos == other.reachNanos);
      }
    }

    /**
     * The {@linkplain #differenceFrom differences} from those of some versions for which they are
     * known, in one pass over all versions.
     */
    public Map<Version, ChangedTimes> differencesFrom(Set<Version> others, boolean joinsCopies) {
      Map<Version, ChangedTimes> found = new HashMap<>();
      synchronized (log()) {
        for (boolean back : List.of(true, false)) {
          var times = new ChangedTimes();
          for (Version each = this; each != null && found.size() < others.size(); ) {
            if (others.contains(each) && isComparableTo(each, joinsCopies)) {
              found.computeIfAbsent(each, _ -> times.copy());
            }
            Version next = back ? each.older : each.newer;
            if (next != null) {
              times.addAll((back ? next : each).changedAfter, joinsCopies ? reachNanos : 0);
            }
            each = next;
          }
        }
      }
      return found;
    }

    private ChangeLog log() {
      return ChangeLog.this;
    }
  }
}
