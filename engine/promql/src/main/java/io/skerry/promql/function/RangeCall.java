package io.skerry.promql.function;

import io.skerry.promql.model.Grid;
import io.skerry.promql.model.Row;
import io.skerry.promql.model.Scalars;
import io.skerry.series.ScanGuard;
import java.util.Arrays;
import java.util.function.UnaryOperator;

/**
 * A range function slid along a series. An instant selector is one too: the latest point in the
 * look-back window.
 *
 * @param times when each step is evaluated
 * @param ends where each step's window ends, after {@code offset} and {@code @}
 * @param anchorMillis for an {@code anchored} range, how far before it its first point may be. Else
 *     0
 */
public record RangeCall(
    RangeFunction function,
    Grid times,
    Grid ends,
    long rangeMillis,
    Scalars first,
    Scalars second,
    long anchorMillis) {
  /** Points that a window may hold before each step checks for cancellation. */
  static final int LARGE_WINDOW = 256;

  /** How many of the steps before a series begins cost as much as a point. */
  private static final int EMPTY_STEPS_PER_POINT = 4;

  /** The same function at other steps, for which its scalars are changed too. */
  public RangeCall at(Grid newTimes, Grid newEnds, UnaryOperator<Scalars> change) {
    return new RangeCall(
        function,
        newTimes,
        newEnds,
        rangeMillis,
        change.apply(first),
        change.apply(second),
        anchorMillis);
  }

  public long minNanos() {
    return Grid.firstNano(ends.startMillis() - rangeMillis - anchorMillis + 1);
  }

  public long maxNanos() {
    return Grid.lastNano(ends.endMillis());
  }

  /** Whether only the newest point between those bounds can matter. */
  public boolean needsOnlyLatest() {
    return function.seesStaleMarkers() && ends.startMillis() == ends.endMillis();
  }

  /** Writes each step's result to {@code out}, using {@code window} as scratch space. */
  public void evaluate(Samples samples, Window window, double[] out, ScanGuard guard) {
    long[] nanos = samples.nanos;
    int size = samples.size;
    window.nanos = nanos;
    window.values = samples.values;
    window.rangeMillis = rangeMillis;
    window.anchored = anchorMillis > 0;
    int from = 0;
    int to = 0;
    int stride = 0;
    int firstStep = size == 0 ? out.length : stepsEndingBefore(nanos[0], out.length);
    Arrays.fill(out, 0, firstStep, Row.ABSENT);
    window.work += firstStep / EMPTY_STEPS_PER_POINT;
    for (int step = firstStep; step < out.length; step++) {
      long end = ends.at(step);
      long lastIncluded = Grid.lastNano(end);
      long lastExcluded = Grid.lastNano(end - rangeMillis);
      int lastTo = to;
      to = firstAfter(lastIncluded, nanos, to, to + stride, size);
      from = firstAfter(lastExcluded, nanos, from, Math.min(lastTo, from + stride), to);
      stride = to - lastTo;
      window.work += 1 + to - from;
      if (from == to) {
        out[step] = Row.ABSENT;
        continue;
      }
      if (to - from > LARGE_WINDOW) {
        guard.check();
      }
      boolean hasAnchor =
          anchorMillis > 0
              && from > 0
              && nanos[from - 1] > Grid.lastNano(end - rangeMillis - anchorMillis);
      window.from = hasAnchor ? from - 1 : from;
      window.to = to;
      describe(step, window);
      out[step] = function.apply(window);
    }
  }

  private int stepsEndingBefore(long nanos, int steps) {
    return ends.stepMillis() <= 0 || Grid.lastNano(ends.startMillis()) >= nanos
        ? 0
        : Math.clamp(
            Math.ceilDiv(Grid.toMillis(nanos) - ends.startMillis(), ends.stepMillis()), 0, steps);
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

  void describe(int step, Window window) {
    window.endMillis = ends.at(step);
    window.evaluationMillis = times.at(step);
    window.firstArgument = first.at(step);
    window.secondArgument = second.at(step);
  }
}
