package io.skerry.promql.function;

import io.skerry.promql.model.Grid;
import java.util.Arrays;

/** The points {@code [from, to)} of a series that one step of a range function sees; never none. */
public final class Window {
  static final long NO_NEXT = Long.MAX_VALUE;

  final StepBlock block = new StepBlock();
  final Extrapolation extrapolation = new Extrapolation();
  long[] nanos = new long[0];
  double[] values = new double[0];
  int from;
  int to;
  long endMillis;
  long rangeMillis;

  /** Whether the series is taken to be level between the window's edges and its points. */
  boolean anchored;

  /** Whether a {@link DoubtfulFall} is refused. */
  boolean doubtsFalls;

  /** The first point after it, which only {@link Smoothing} needs. */
  long nextNanos;

  double nextValue;

  long evaluationMillis;
  double firstArgument;
  double secondArgument;

  /** How many more points its rollups stand for, and what those add to a counter's rise. */
  long unseenPoints;

  double unseenRise;

  /** The steps taken and points looked at so far, by which a scan knows when to let others run. */
  long work;

  public long work() {
    return work;
  }

  /** Takes a series' point for the first after the window, if it has so many. */
  void setNext(Samples series, int index) {
    nextNanos = index < series.size ? series.nanos[index] : NO_NEXT;
    nextValue = index < series.size ? series.values[index] : 0;
  }

  int count() {
    return to - from;
  }

  double first() {
    return values[from];
  }

  double last() {
    return values[to - 1];
  }

  double epochSeconds(int index) {
    long millis = Grid.toMillis(nanos[index]);
    return millis / 1e3 + Grid.secondsBetween(millis, nanos[index]);
  }

  double secondsBetween(int earlier, int later) {
    return (nanos[later] - nanos[earlier]) / 1e9;
  }

  double[] copyValues() {
    return Arrays.copyOfRange(values, from, to);
  }

  /** The arrays are mostly the same as before, and storing a reference costs more than a test. */
  @SuppressWarnings("ReferenceEquality")
  void over(Samples samples) {
    if (nanos != samples.nanos || values != samples.values) {
      nanos = samples.nanos;
      values = samples.values;
    }
  }
}
