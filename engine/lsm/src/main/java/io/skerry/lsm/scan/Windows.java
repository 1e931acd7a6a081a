package io.skerry.lsm.scan;

import io.skerry.lsm.coding.Column;
import io.skerry.series.ScanGuard;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Reads a series that is too long to hold, one window of time after another. A window takes in
 * every write in its time, from all sources, so the last write wins just as in a whole series.
 *
 * <p>A window ends where the first of its stretches does. So stretches that do not overlap, which
 * is nearly all, are each read once and alone. A window that proves too heavy is halved.
 */
public final class Windows {
  /** The heap that a stretch takes, counted in points. */
  private static final int STRETCH_WEIGHT = 3;

  /** More than the longest string weighs. */
  private static final int ONE_TIME_WEIGHT = 50_000;

  /** Oldest write first. */
  private final List<Stretch> stretches;

  private final int[] byStart;
  private final int partPoints;
  private final ScanGuard guard;

  /** The stretches that have begun and not ended. */
  private final NavigableSet<Integer> active = new TreeSet<>();

  private int begun;
  private long fromNanos = Long.MIN_VALUE;

  public Windows(List<Stretch> stretches, int partPoints, ScanGuard guard) {
    this.partPoints = partPoints;
    this.stretches = stretches;
    this.guard = guard;
    byStart =
        IntStream.range(0, stretches.size())
            .boxed()
            .sorted(Comparator.comparingLong(index -> stretches.get(index).minNanos()))
            .mapToInt(Integer::intValue)
            .toArray();
  }

  void rewind() {
    active.clear();
    begun = 0;
    fromNanos = Long.MIN_VALUE;
  }

  /** Fills the column with the next window that has points, or returns false at the end. */
  public boolean next(Column into) {
    into.clear();
    if (partPoints == Integer.MAX_VALUE) {
      return readRest(into);
    }
    while (into.size() == 0 && (begun < byStart.length || !active.isEmpty())) {
      long toNanos = readUpTo(beginStretches(), into);
      active.removeIf(index -> stretches.get(index).maxNanos() <= toNanos);
      fromNanos = toNanos + 1;
    }
    return into.size() > 0;
  }

  /** For a reader that takes no parts, the one window is the whole series. */
  private boolean readRest(Column into) {
    for (; begun < stretches.size(); begun++) {
      Stretch stretch = stretches.get(begun);
      guard.check();
      stretch.reader().read(stretch.minNanos(), stretch.maxNanos(), Integer.MAX_VALUE, into);
      guard.admitPoints(into.weight());
    }
    into.resolve();
    return into.size() > 0;
  }

  /** Takes in the stretches that start before any ends, and returns that first end. */
  private long beginStretches() {
    long toNanos = Long.MAX_VALUE;
    for (int index : active) {
      toNanos = Math.min(toNanos, stretches.get(index).maxNanos());
    }
    while (begun < byStart.length && stretches.get(byStart[begun]).minNanos() <= toNanos) {
      toNanos = Math.min(toNanos, stretches.get(byStart[begun]).maxNanos());
      active.add(byStart[begun++]);
    }
    return toNanos;
  }

  /** Reads as much of a window as fits, and returns the time through which that is complete. */
  private long readUpTo(long endNanos, Column into) {
    long toNanos = endNanos;
    int weightMax = 2 * partPoints;
    boolean rewritten = false;
    while (true) {
      boolean complete = tryRead(toNanos, weightMax, rewritten, into);
      into.resolve();
      if (complete) {
        return toNanos;
      } else if (into.size() > 1) {
        toNanos = into.times()[(into.size() - 1) / 2];
        rewritten = false;
      } else if (!rewritten) {
        // One time was written very often, so no shorter window would be lighter.
        rewritten = true;
      } else if (weightMax < ONE_TIME_WEIGHT || firstNanos() >= toNanos) {
        // Long strings.
        weightMax = Math.multiplyExact(weightMax, 2);
      } else {
        // The weight is that of erased points, whose times are not known.
        toNanos = firstNanos() + ((toNanos - firstNanos()) >>> 1);
      }
    }
  }

  /** No point of the current window is earlier. */
  private long firstNanos() {
    return Math.max(
        fromNanos,
        active.stream().mapToLong(index -> stretches.get(index).minNanos()).min().orElseThrow());
  }

  /** If the points are often {@code rewritten}, drops the losers after each stretch. */
  private boolean tryRead(long toNanos, int weightMax, boolean rewritten, Column into) {
    into.clear();
    for (int index : active) {
      Stretch stretch = stretches.get(index);
      long from = Math.max(fromNanos, stretch.minNanos());
      long to = Math.min(toNanos, stretch.maxNanos());
      guard.check();
      boolean complete = from > to || stretch.reader().read(from, to, weightMax, into);
      guard.admitPoints(into.weight() + STRETCH_WEIGHT * stretches.size());
      if (!complete) {
        return false;
      } else if (rewritten) {
        into.resolve();
        into.dropUnusedText(0, 0);
      }
    }
    return true;
  }
}
