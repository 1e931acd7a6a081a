package io.skerry.lsm.coding;

import java.util.Arrays;
import java.util.function.IntBinaryOperator;

/**
 * Finds the stable sorted order of numbered items without boxing them. It merges the ascending runs
 * that it finds, so input that is nearly in order, as most is here, takes nearly linear time.
 */
public final class StableOrder {
  private int[] order = new int[0];
  private int[] spare = order;
  private int[] runEnds = new int[8];

  /**
   * Returns 0 to {@code count - 1} in order, at the start of an array that the next call reuses.
   */
  public int[] sort(int count, IntBinaryOperator comparator) {
    if (order.length < count) {
      order = new int[count + count / 2];
      spare = new int[order.length];
    }
    int runs = 0;
    for (int item = 0; item < count; item++) {
      order[item] = item;
      if (item + 1 == count || comparator.applyAsInt(item, item + 1) > 0) {
        if (runs == runEnds.length) {
          runEnds = Arrays.copyOf(runEnds, 2 * runs);
        }
        runEnds[runs++] = item + 1;
      }
    }
    while (runs > 1) {
      int start = 0;
      for (int run = 0; run < runs; run += 2) {
        int end = runEnds[Math.min(run + 1, runs - 1)];
        merge(start, runEnds[run], end, comparator);
        runEnds[run / 2] = end;
        start = end;
      }
      runs = (runs + 1) / 2;
      int[] merged = spare;
      spare = order;
      order = merged;
    }
    return order;
  }

  private void merge(int start, int middle, int end, IntBinaryOperator comparator) {
    int left = start;
    int right = middle;
    int target = start;
    while (left < middle && right < end) {
      boolean leftFirst = comparator.applyAsInt(order[left], order[right]) <= 0;
      spare[target++] = leftFirst ? order[left++] : order[right++];
    }
    System.arraycopy(order, left, spare, target, middle - left);
    System.arraycopy(order, right, spare, target + middle - left, end - right);
  }
}
