package io.skerry.promql.function;

import io.skerry.promql.model.Grid;
import io.skerry.promql.model.Row;
import io.skerry.series.Floats;
import io.skerry.series.Points;
import java.util.Arrays;

/** Reusable columns of one series as PromQL sees it: numbers, at ascending nanosecond times. */
public final class Samples {
  long[] nanos = new long[8];
  double[] values = new double[8];
  int size;

  public int size() {
    return size;
  }

  public long[] copyNanos() {
    return Arrays.copyOf(nanos, size);
  }

  public double[] copyValues() {
    return Arrays.copyOf(values, size);
  }

  /** Takes stored points, without strings. A stale marker that is kept reads as absent. */
  public Samples load(Points points, boolean keepStaleMarkers) {
    int count = points.size();
    reserve(count);
    long[] timestamps = points.timestamps();
    byte[] kinds = points.kinds();
    int kept = 0;
    for (int i = 0; i < count; i++) {
      if (kinds[i] != Points.STRING && (keepStaleMarkers || !points.isStaleMarker(i))) {
        nanos[kept] = timestamps[i];
        values[kept++] = points.number(i);
      }
    }
    size = kept;
    return this;
  }

  /** Takes one point, and the later ones of other columns. */
  public Samples load(long firstNanos, double firstValue, Samples later) {
    size = later.size + 1;
    reserve(size);
    nanos[0] = firstNanos;
    values[0] = firstValue;
    System.arraycopy(later.nanos, 0, nanos, 1, later.size);
    System.arraycopy(later.values, 0, values, 1, later.size);
    return this;
  }

  /** Takes the values of a subquery. */
  public Samples load(Grid times, double[] stepValues) {
    reserve(stepValues.length);
    size = 0;
    for (int step = 0; step < stepValues.length; step++) {
      if (Row.present(stepValues[step])) {
        nanos[size] = Grid.firstNano(times.at(step));
        values[size++] = stepValues[step];
      }
    }
    return this;
  }

  /** Takes columns as they are, without a copy. */
  public Samples wrap(long[] newNanos, double[] newValues) {
    nanos = newNanos;
    values = newValues;
    size = newNanos.length;
    return this;
  }

  public Samples wrap(Floats points) {
    wrap(points.timestamps(), points.values());
    size = points.size();
    return this;
  }

  private void reserve(int capacity) {
    if (capacity > nanos.length) {
      nanos = new long[Math.max(capacity, 2 * nanos.length)];
      values = new double[nanos.length];
    }
  }
}
