package io.skerry.promql.function;

import io.skerry.promql.model.Grid;
import io.skerry.promql.model.Row;

/**
 * A cursor over a series' steps, some at a time, with the points {@code [from, to)} of each one's
 * window. Finding those apart from their use leaves the commonest functions loops that call
 * nothing.
 */
final class StepBlock {
  /** A block ends with the window that takes it past this many points. */
  static final int POINTS_MAX = 4096;

  private static final int STEPS_MAX = 64;

  final int[] froms = new int[STEPS_MAX];
  final int[] tos = new int[STEPS_MAX];
  int firstStep;
  int steps;

  /** The sum of the windows' sizes. */
  long points;

  /** Goes to before a series' first block, which is to begin at this step. */
  void rewind(int step) {
    firstStep = step;
    steps = 0;
  }

  /** Moves to the next steps, or returns false if none is left before {@code endStep}. */
  boolean next(Samples samples, Grid ends, long rangeMillis, int endStep) {
    int from = steps == 0 ? 0 : froms[steps - 1];
    int to = steps == 0 ? 0 : tos[steps - 1];
    int stride = steps < 2 ? 0 : to - tos[steps - 2];
    // A rule's only window mostly has all the points.
    int reach = steps == 0 && endStep - firstStep == 1 ? samples.size : 0;
    firstStep += steps;
    int stepsMax = Math.min(STEPS_MAX, endStep - firstStep);
    long[] nanos = samples.nanos;
    int size = samples.size;
    long stepMillis = ends.stepMillis();
    long end = ends.at(firstStep);
    long total = 0;
    int index = 0;
    for (; index < stepsMax && total <= POINTS_MAX; index++, end += stepMillis) {
      int lastTo = to;
      to = firstAfter(Grid.lastNano(end), nanos, to, to + stride + reach, size);
      if (rangeMillis == stepMillis && lastTo > 0) {
        from = lastTo;
      } else {
        int guess = Math.min(to, from + stride);
        from = firstAfter(Grid.lastNano(end - rangeMillis), nanos, from, guess, to);
      }
      stride = to - lastTo;
      total += to - from;
      froms[index] = from;
      tos[index] = to;
    }
    steps = index;
    points = total;
    return index > 0;
  }

  /** Points mostly come at a steady rate, so the search starts where the last step suggests. */
  private static int firstAfter(long time, long[] nanos, int from, int guess, int to) {
    int index = Math.min(guess, to);
    if (index > from && nanos[index - 1] > time) {
      do {
        index--;
      } while (index > from && nanos[index - 1] > time);
    } else {
      while (index < to && nanos[index] <= time) {
        index++;
      }
    }
    return index;
  }

  void lasts(double[] values, double[] out) {
    for (int index = 0; index < steps; index++) {
      out[firstStep + index] = isEmpty(index) ? Row.ABSENT : values[tos[index] - 1];
    }
  }

  void sums(double[] values, double[] out) {
    for (int index = 0; index < steps; index++) {
      out[firstStep + index] =
          isEmpty(index) ? Row.ABSENT : Statistics.sum(values, froms[index], tos[index], 1);
    }
  }

  void means(double[] values, double[] out) {
    for (int index = 0; index < steps; index++) {
      out[firstStep + index] =
          isEmpty(index) ? Row.ABSENT : Statistics.mean(values, froms[index], tos[index]);
    }
  }

  void extremes(double[] values, int sign, double[] out) {
    for (int index = 0; index < steps; index++) {
      out[firstStep + index] =
          isEmpty(index) ? Row.ABSENT : Statistics.extreme(values, froms[index], tos[index], sign);
    }
  }

  private boolean isEmpty(int index) {
    return froms[index] == tos[index];
  }
}
