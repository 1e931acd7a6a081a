package io.skerry.lsm.coding;

/** The one place that decides between writes: by time, and for equal times the later one. */
public final class LastWrites {
  private final StableOrder sorter = new StableOrder();
  private int[] winners = new int[0];

  /** Whether there is nothing to decide. */
  public static boolean strictlyAscending(long[] times, int count) {
    for (int index = 1; index < count; index++) {
      if (times[index] <= times[index - 1]) {
        return false;
      }
    }
    return true;
  }

  /** Chooses among times given in the order they were written, and returns how many remain. */
  public int choose(long[] times, int count) {
    winners = sorter.sort(count, (left, right) -> Long.compare(times[left], times[right]));
    int kept = 0;
    for (int index = 0; index < count; index++) {
      if (index + 1 == count || times[winners[index]] != times[winners[index + 1]]) {
        winners[kept++] = winners[index];
      }
    }
    return kept;
  }

  /** The positions of the chosen writes, in time order. */
  public int[] winners() {
    return winners;
  }
}
