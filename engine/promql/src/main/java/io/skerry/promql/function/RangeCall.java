package io.skerry.promql.function;

import io.skerry.promql.model.Grid;
import io.skerry.promql.model.Row;
import io.skerry.promql.model.Scalars;
import io.skerry.series.Bucket;
import io.skerry.series.ScanGuard;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * A range function slid along a series. An instant selector is one too: the latest point in the
 * look-back window.
 *
 * @param times when each step is evaluated
 * @param ends where each step's window ends, after {@code offset} and {@code @}
 * @param anchorMillis for an {@code anchored} range, how far before it its first point may be. Else
 *     0
 * @param anchorsAnywhere whether that point may be of any age, so that {@code anchorMillis} is only
 *     how far a scan looks at first
 * @param aheadMillis for a {@code smoothed} window, how far after it its last point may be. Else 0
 */
public record RangeCall(
    RangeFunction function,
    Grid times,
    Grid ends,
    long rangeMillis,
    Scalars first,
    Scalars second,
    long anchorMillis,
    boolean anchorsAnywhere,
    long aheadMillis) {
  /** The shortest local day. An anchored range of this length or more is taken for a bill. */
  public static final long DAY_MILLIS_MIN = 23 * 3_600_000;

  /** How many of the steps before a series begins cost as much as a point. */
  private static final int EMPTY_STEPS_PER_POINT = 4;

  /**
   * With no more points and steps than this, finding windows in blocks costs more than it saves.
   */
  private static final int SHORT_WORK_MAX = 64;

  /** A call that is not anchored. */
  public RangeCall(
      RangeFunction function,
      Grid times,
      Grid ends,
      long rangeMillis,
      Scalars first,
      Scalars second) {
    this(function, times, ends, rangeMillis, first, second, 0, false, 0);
  }

  /** The same function at other steps, for which its scalars are changed too. */
  public RangeCall at(Grid newTimes, Grid newEnds, UnaryOperator<Scalars> change) {
    return new RangeCall(
        function,
        newTimes,
        newEnds,
        rangeMillis,
        change.apply(first),
        change.apply(second),
        anchorMillis,
        anchorsAnywhere,
        aheadMillis);
  }

  /** Where a scan begins. */
  public long minNanos() {
    return minNanosAt(0);
  }

  private long minNanosAt(int step) {
    return Grid.firstNano(ends.at(step) - rangeMillis - anchorMillis + 1);
  }

  /** No point before this bears on a result. */
  public long earliestNanos() {
    return earliestNanosAt(0);
  }

  /** The same for one step. */
  public long earliestNanosAt(int step) {
    return anchorsAnywhere ? Long.MIN_VALUE : minNanosAt(step);
  }

  /** Whether a series has a point before the first window, and so before every other. */
  public boolean isAnchoredIn(Samples samples, List<Bucket> buckets) {
    long nanos = Grid.lastNano(ends.startMillis() - rangeMillis);
    return (samples.size > 0 && samples.nanos[0] <= nanos)
        || (!buckets.isEmpty() && buckets.getFirst().firstNanos() <= nanos);
  }

  /** The last time that is too early for the anchor of a window with this end. */
  long beforeAnchorNanos(long endMillis) {
    return anchorsAnywhere ? Long.MIN_VALUE : Grid.lastNano(endMillis - rangeMillis - anchorMillis);
  }

  /** Tells a window what is the same at every step. */
  void prepare(Window window) {
    window.rangeMillis = rangeMillis;
    window.anchored = anchorMillis > 0;
    window.doubtsFalls =
        anchorsAnywhere
            && rangeMillis >= DAY_MILLIS_MIN
            && (function == RangeFunction.INCREASE || function == RangeFunction.RATE);
  }

  public long maxNanos() {
    return maxNanosAt(ends.count() - 1);
  }

  /** No later point bears on a step. */
  public long maxNanosAt(int step) {
    return Grid.lastNano(ends.at(step) + aheadMillis);
  }

  /** Whether only the newest point between those bounds can matter. */
  public boolean needsOnlyLatest() {
    return function.seesStaleMarkers() && ends.startMillis() == ends.endMillis();
  }

  /** Writes each step's result to {@code out}, using {@code window} as scratch space. */
  public void evaluate(Samples samples, Window window, double[] out, ScanGuard guard) {
    // A rule or a graph of a whole fleet comes here for millions of short series.
    boolean isShort =
        samples.size + out.length <= SHORT_WORK_MAX && anchorMillis + aheadMillis == 0;
    if (isShort && function == RangeFunction.LATEST) {
      evaluateLatest(samples, out);
      window.work += samples.size + out.length;
    } else if (isShort && out.length == 1) {
      out[0] = evaluateOnce(samples, window);
    } else {
      evaluateSteps(samples, window, out, guard);
    }
  }

  private void evaluateLatest(Samples samples, double[] out) {
    long[] nanos = samples.nanos;
    int to = 0;
    for (int step = 0; step < out.length; step++) {
      long end = ends.at(step);
      for (long endNanos = Grid.lastNano(end); to < samples.size && nanos[to] <= endNanos; ) {
        to++;
      }
      boolean inWindow = to > 0 && nanos[to - 1] > Grid.lastNano(end - rangeMillis);
      out[step] = inWindow ? samples.values[to - 1] : Row.ABSENT;
    }
  }

  private double evaluateOnce(Samples samples, Window window) {
    long[] nanos = samples.nanos;
    int from = 0;
    int to = samples.size;
    for (long end = Grid.lastNano(ends.startMillis()); to > 0 && nanos[to - 1] > end; ) {
      to--;
    }
    long before = Grid.lastNano(ends.startMillis() - rangeMillis);
    while (from < to && nanos[from] <= before) {
      from++;
    }
    window.work += 1 + to - from;
    window.over(samples);
    prepare(window);
    describe(0, window);
    window.from = from;
    window.to = to;
    return from == to ? Row.ABSENT : function.apply(window);
  }

  private void evaluateSteps(Samples samples, Window window, double[] out, ScanGuard guard) {
    long[] nanos = samples.nanos;
    int size = samples.size;
    window.over(samples);
    prepare(window);
    int step = size == 0 ? out.length : stepsEndingBefore(nanos[0], out.length);
    Arrays.fill(out, 0, step, Row.ABSENT);
    window.work += step / EMPTY_STEPS_PER_POINT;
    StepBlock block = window.block;
    block.rewind(step);
    while (block.next(samples, ends, rangeMillis, out.length)) {
      window.work += block.steps + block.points;
      if (block.points > StepBlock.POINTS_MAX) {
        guard.check();
      }
      if (aheadMillis > 0) {
        applyToEach(block, samples, window, out);
        continue;
      }
      switch (function) {
        case LATEST, LAST_OVER_TIME -> block.lasts(samples.values, out);
        case SUM_OVER_TIME -> block.sums(samples.values, out);
        case AVG_OVER_TIME -> block.means(samples.values, out);
        case MIN_OVER_TIME -> block.extremes(samples.values, -1, out);
        case MAX_OVER_TIME -> block.extremes(samples.values, 1, out);
        default -> applyToEach(block, samples, window, out);
      }
    }
  }

  private void applyToEach(StepBlock block, Samples samples, Window window, double[] out) {
    for (int index = 0; index < block.steps; index++) {
      int step = block.firstStep + index;
      int from = block.froms[index];
      window.to = block.tos[index];
      describe(step, window);
      boolean hasAnchor =
          window.anchored
              && from > 0
              && window.nanos[from - 1] > beforeAnchorNanos(window.endMillis);
      window.from = hasAnchor ? from - 1 : from;
      if (aheadMillis > 0) {
        window.setNext(samples, window.to);
        out[step] = Smoothing.apply(this, window);
      } else {
        out[step] = from == window.to ? Row.ABSENT : function.apply(window);
      }
    }
  }

  private int stepsEndingBefore(long nanos, int steps) {
    return ends.stepMillis() <= 0 || Grid.lastNano(ends.startMillis()) >= nanos
        ? 0
        : Math.clamp(
            Math.ceilDiv(Grid.toMillis(nanos) - ends.startMillis(), ends.stepMillis()), 0, steps);
  }

  void describe(int step, Window window) {
    window.endMillis = ends.at(step);
    window.evaluationMillis = times.at(step);
    window.firstArgument = first.at(step);
    window.secondArgument = second.at(step);
  }
}
