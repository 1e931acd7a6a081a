package io.skerry.lsm.scan;

import io.skerry.series.Floats;
import io.skerry.series.Reservation;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import org.jspecify.annotations.Nullable;

/**
 * Gathers one series' points as floats, from its newest writes to its oldest. So the first write of
 * a time wins, and once there is a point at or before the selection's first instant, no earlier one
 * need be read.
 *
 * <p>A source puts a <em>run</em> of points in the cells before {@link #makeRoom}'s, with later
 * writes further right, and has it {@linkplain #take taken}. A value that is no float is a NaN.
 */
public final class RecentFloats {
  /** Disorder that costs more moves than this for each point is left to a merge of runs. */
  private static final int MOVES_PER_POINT = 32;

  private static final int BYTES_PER_CELL = Long.BYTES + Double.BYTES;

  private final long minNanos;
  private final long instantNanos;
  private final ScanGuard guard;
  private final Reservation memory;
  private long[] nanos = new long[32];
  private double[] values = new double[32];

  /** The points are from this cell to the end. */
  private int first;

  private long fromNanos;
  private long spareMoves;

  public RecentFloats(Selection selection, ScanGuard guard) {
    minNanos = selection.minNanos();
    instantNanos = selection.firstInstantNanos();
    this.guard = guard;
    memory = new Reservation(guard);
  }

  /** Begins a series. */
  public void clear() {
    first = nanos.length;
    fromNanos = minNanos;
    spareMoves = 0;
  }

  /** No earlier point is needed. If it is after the range's start, the series has one then. */
  public long fromNanos() {
    return fromNanos;
  }

  /** An ascending run need not go back beyond a point at or before this. */
  public long instantNanos() {
    return instantNanos;
  }

  /** Like {@link #values}, valid until room is made. */
  public long[] nanos() {
    return nanos;
  }

  public double[] values() {
    return values;
  }

  /** Returns the cell after so many free ones. */
  public int makeRoom(int count) {
    return count <= first ? first : grow(count);
  }

  private int grow(int count) {
    int size = nanos.length - first;
    int length = Math.max(size + count, nanos.length + nanos.length / 2);
    guard.admitPoints(size + count);
    memory.growTo((long) BYTES_PER_CELL * length);
    long[] moreNanos = new long[length];
    double[] moreValues = new double[length];
    System.arraycopy(nanos, first, moreNanos, length - size, size);
    System.arraycopy(values, first, moreValues, length - size, size);
    nanos = moreNanos;
    values = moreValues;
    first = length - size;
    return first;
  }

  /** Takes the needed ones of some points up to the range's end, which have later writes later. */
  void add(long[] times, double[] floats, int from, int to) {
    int cell = makeRoom(to - from);
    long[] ownTimes = nanos;
    double[] ownValues = values;
    long laterNanos = Long.MAX_VALUE;
    boolean ascends = true;
    for (int at = to - 1; at >= from; at--) {
      long time = times[at];
      if (time >= fromNanos) {
        ownTimes[--cell] = time;
        ownValues[cell] = floats[at];
        ascends &= time < laterNanos;
        laterNanos = time;
      }
    }
    take(cell, ascends);
  }

  /**
   * Takes the run that starts at a cell.
   *
   * @param ascends whether its times are known to ascend strictly
   */
  public void take(int start, boolean ascends) {
    long[] times = nanos;
    int end = first;
    if (start == end) {
      return;
    }
    boolean inOrder = end == times.length || times[end - 1] < times[end];
    for (int cell = start + 1; !ascends && cell < end; cell++) {
      inOrder &= times[cell - 1] < times[cell];
    }
    int at = inOrder ? start : sortIn(start);
    while (at + 1 < times.length && times[at + 1] <= instantNanos) {
      at++;
    }
    first = at;
    if (times[at] <= instantNanos) {
      fromNanos = times[at];
    }
  }

  /** Returns the new first cell. */
  private int sortIn(int start) {
    int head = first;
    spareMoves += spareMoves < 0 ? 0 : (long) MOVES_PER_POINT * (head - start + 1);
    for (int cell = head - 1; cell >= start && spareMoves >= 0; cell--) {
      long time = nanos[cell];
      double value = values[cell];
      int later = head;
      while (later < nanos.length && nanos[later] < time) {
        later++;
      }
      spareMoves -= later - head;
      if (later == nanos.length || nanos[later] != time) {
        for (int moved = head--; moved < later; moved++) {
          nanos[moved - 1] = nanos[moved];
          values[moved - 1] = values[moved];
        }
        nanos[later - 1] = time;
        values[later - 1] = value;
      }
    }
    return head;
  }

  /** Ends the series. Null unless it has sorted all points, and they are finite. */
  public @Nullable Floats finish() {
    long[] times = nanos;
    double[] floats = values;
    int from = first;
    int size = times.length - from;
    for (int index = 0; index < size; index++) {
      double value = floats[from + index];
      if (!Double.isFinite(value)) {
        return null;
      }
      times[index] = times[from + index];
      floats[index] = value;
    }
    return spareMoves < 0 ? null : new Floats(times, floats, size);
  }
}
