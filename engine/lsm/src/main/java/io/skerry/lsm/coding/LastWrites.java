package io.skerry.lsm.coding;

import java.util.Arrays;

/**
 * The one place that decides between writes: by time, and for equal times the later one. It merges
 * the ascending runs that it finds, a range at a time, so a correction among a year of points costs
 * a few searches.
 */
public final class LastWrites {
  /** With more runs than this, a look at each costs more than it can save. */
  private static final int COMPARED_RUNS_MAX = 8;

  /** One run may agree far beyond where another ends the range, and is then compared again. */
  private static final int COMPARED_POINTS_MAX = 256;

  /** A heap of what is left of the runs, each as its start above its end. The next is on top. */
  private long[] runs = new long[4];

  private int runCount;
  private final IntList ranges = new IntList();
  private int kept;
  private int[] winners = new int[0];

  /** Whether there is nothing to decide. */
  public static boolean strictlyAscending(long[] times, int count) {
    return endOfRun(times, 0, count) >= count;
  }

  /** The same, if so many of the first are known to. */
  static boolean ascendFrom(long[] times, int known, int count) {
    return endOfRun(times, Math.max(0, known - 1), count) >= count;
  }

  private static int endOfRun(long[] times, int start, int count) {
    int end = start + 1;
    while (end < count && times[end] > times[end - 1]) {
      end++;
    }
    return end;
  }

  /** Chooses among times given in the order they were written, and returns how many remain. */
  public int choose(long[] times, int count) {
    return choose(times, count, 0);
  }

  /** The same, if so many of the first are known to ascend strictly. */
  int choose(long[] times, int count, int ascending) {
    findRuns(times, count, ascending);
    ranges.clear();
    kept = 0;
    for (int last = -1; runCount > 0; sink(times, 0)) {
      int start = start(0);
      int end = (int) runs[0];
      int to = start + 1;
      if (last < 0 || times[start] != times[last]) {
        long nextNanos = runCount == 1 ? Long.MAX_VALUE : times[start(firstChild(times, 0))];
        if (runCount == 1) {
          to = end;
        } else if (nextNanos == times[start] && runCount <= COMPARED_RUNS_MAX) {
          to = passRewritten(times, start, Math.min(end, start + COMPARED_POINTS_MAX));
        } else {
          to = firstFrom(times, to, end, nextNanos);
        }
        ranges.add(start);
        ranges.add(to);
        kept += to - start;
        last = to - 1;
      }
      runs[0] = to < end ? run(to, end) : runs[--runCount];
    }
    return kept;
  }

  /**
   * Finds how far the top run goes while the others have either all of its times or none, as when a
   * month is written again. The others are moved on to its last time, where they lose as usual.
   */
  private int passRewritten(long[] times, int start, int limit) {
    int to = limit;
    for (int place = 1; place < runCount && to > start + 1; place++) {
      int other = start(place);
      if (times[other] == times[start]) {
        int otherTo = Math.min((int) runs[place], other + to - start);
        int same = Arrays.mismatch(times, start, to, times, other, otherTo);
        to = same < 0 ? to : start + same;
      } else {
        to = firstFrom(times, start + 1, to, times[other]);
      }
    }
    if (to > start + 1) {
      // Their order stays, since no other run has a time that they pass.
      for (int place = 1; place < runCount; place++) {
        if (times[start(place)] == times[start]) {
          runs[place] = run(start(place) + to - start - 1, (int) runs[place]);
        }
      }
    }
    return to;
  }

  private void findRuns(long[] times, int count, int ascending) {
    for (int start = 0; start < count; start = (int) runs[runCount++]) {
      if (runCount == runs.length) {
        runs = Arrays.copyOf(runs, 2 * runCount);
      }
      runs[runCount] = run(start, endOfRun(times, Math.max(start, ascending - 1), count));
    }
    for (int place = runCount / 2 - 1; place >= 0; place--) {
      sink(times, place);
    }
  }

  private static long run(int start, int end) {
    return (long) start << Integer.SIZE | end;
  }

  private int start(int place) {
    return (int) (runs[place] >>> Integer.SIZE);
  }

  private void sink(long[] times, int from) {
    for (int place = from; 2 * place + 1 < runCount; ) {
      int child = firstChild(times, place);
      if (goesBefore(times, place, child)) {
        return;
      }
      long run = runs[place];
      runs[place] = runs[child];
      runs[child] = run;
      place = child;
    }
  }

  private int firstChild(long[] times, int place) {
    int left = 2 * place + 1;
    return left + 1 < runCount && goesBefore(times, left + 1, left) ? left + 1 : left;
  }

  private boolean goesBefore(long[] times, int place, int other) {
    long time = times[start(place)];
    long otherTime = times[start(other)];
    return time < otherTime || (time == otherTime && start(place) > start(other));
  }

  /** The first of some ascending times that is not before the given one. Quickest if it is near. */
  private static int firstFrom(long[] times, int from, int to, long time) {
    int reach = 1;
    while (reach < to - from && times[from + reach - 1] < time) {
      reach *= 2;
    }
    int found = Arrays.binarySearch(times, from, from + Math.min(reach, to - from), time);
    return found >= 0 ? found : -found - 1;
  }

  /** Whether all writes were chosen, in the order that they had. */
  boolean changesNothing(int count) {
    return kept == count && ranges.size() <= 2;
  }

  /** Copies the chosen writes' elements of one array to the start of another, in time order. */
  void gather(Object source, Object target) {
    for (int range = 0, done = 0; range < ranges.size(); range += 2) {
      int length = ranges.get(range + 1) - ranges.get(range);
      System.arraycopy(source, ranges.get(range), target, done, length);
      done += length;
    }
  }

  /** Lists the positions of the chosen writes, in time order, in an array that is reused. */
  public int[] winners() {
    if (winners.length < kept) {
      winners = new int[kept + kept / 2];
    }
    for (int range = 0, done = 0; range < ranges.size(); range += 2) {
      for (int position = ranges.get(range); position < ranges.get(range + 1); position++) {
        winners[done++] = position;
      }
    }
    return winners;
  }
}
