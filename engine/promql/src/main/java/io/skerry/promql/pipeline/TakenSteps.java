package io.skerry.promql.pipeline;

import io.skerry.promql.model.QueryBudget;
import java.util.Arrays;

/** One bit for each step of each of some numbered series. */
final class TakenSteps {
  private final QueryBudget budget;
  private long[] words = new long[0];

  TakenSteps(QueryBudget budget) {
    this.budget = budget;
  }

  /** Sets a bit, or returns false if it was set. All series have the same number of steps. */
  boolean take(int series, int step, int steps) {
    long bit = (long) series * steps + step;
    long word = bit >>> 6;
    if (word >= words.length) {
      budget.reserve(Long.BYTES * (2 * word + 1 - words.length));
      words = Arrays.copyOf(words, Math.toIntExact(2 * word + 1));
    }
    boolean free = (words[(int) word] & (1L << bit)) == 0;
    words[(int) word] |= 1L << bit;
    return free;
  }
}
