package io.skerry.lsm.buffer;

import io.skerry.lsm.coding.Column;
import io.skerry.lsm.coding.LastWrites;
import io.skerry.lsm.migration.WriteOrder;
import io.skerry.lsm.scan.Stretch;
import io.skerry.rows.Values;
import io.skerry.series.ScanGuard;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntBinaryOperator;
import java.util.stream.LongStream;

/**
 * The rows of one series, however awkward: in several streams, in any order of time, written over
 * and over, or with long strings. A read drops the overwritten rows as it goes, and only then reads
 * values, so it holds little more than it returns.
 */
final class SeriesRows implements WriteOrder, Stretch.Reader {
  private static final int SAMPLES_PER_STRETCH = 8;

  /** Fewer, so that most stretches have no more rows than were asked for. */
  private static final int SAMPLES_BETWEEN_CUTS = 6;

  /** What a run costs, counted in rows and in points of heap. */
  private static final int RUN_WORK = 16;

  private static final int WORK_BETWEEN_CHECKS = 1 << 16;

  /** A stream's rows in one block or tail, and the bounds of their times. */
  private record Run(SortedRows rows, int from, int to, int field, long minNanos, long maxNanos) {}

  @FunctionalInterface
  private interface Visitor {
    /** Returns whether to go on. */
    boolean visit(int run, int row, long nanos);
  }

  private final List<Run> runs = new ArrayList<>();
  private final ScanGuard guard;
  private int streams;
  private int work;

  SeriesRows(ScanGuard guard) {
    this.guard = guard;
  }

  /** The parts come oldest first. */
  void addStream(SortedRows[] parts, int slot, int lastOrder, int field) {
    streams++;
    for (SortedRows rows : parts) {
      int from = rows.start(slot);
      int to = rows.end(slot, lastOrder);
      long min = Long.MAX_VALUE;
      long max = Long.MIN_VALUE;
      for (int row = from; row < to; row++) {
        min = Math.min(min, rows.nanos(row));
        max = Math.max(max, rows.nanos(row));
      }
      if (from < to) {
        guard.admitPoints(2 * runs.size());
        runs.add(new Run(rows, from, to, field, min, max));
      }
      spend(to - from);
    }
  }

  private void spend(int rows) {
    work += RUN_WORK + rows;
    if (work >= WORK_BETWEEN_CHECKS) {
      work = 0;
      guard.check();
    }
  }

  /** Returns false if the visitor has ended it. */
  private boolean forEachWithin(long fromNanos, long toNanos, Visitor visitor) {
    for (int number = 0; number < runs.size(); number++) {
      Run run = runs.get(number);
      if (run.maxNanos >= fromNanos && run.minNanos <= toNanos) {
        spend(run.to - run.from);
        for (int row = run.from; row < run.to; row++) {
          long nanos = run.rows.nanos(row);
          if (nanos >= fromNanos && nanos <= toNanos && !visitor.visit(number, row, nanos)) {
            return false;
          }
        }
      }
    }
    return true;
  }

  /** Cuts an inclusive range by time, where a sample of the rows says. */
  List<Stretch> split(long minNanos, long maxNanos, int rowsEach) {
    int rowsPerSample = Math.ceilDiv(rowsEach, SAMPLES_PER_STRETCH);
    LongStream.Builder sampled = LongStream.builder();
    long[] bounds = {Long.MAX_VALUE, Long.MIN_VALUE};
    int[] rows = {0};
    forEachWithin(
        minNanos,
        maxNanos,
        (_, _, nanos) -> {
          bounds[0] = Math.min(bounds[0], nanos);
          bounds[1] = Math.max(bounds[1], nanos);
          if (++rows[0] % rowsPerSample == 0) {
            guard.admitPoints(rows[0] / rowsPerSample);
            sampled.add(nanos);
          }
          return true;
        });
    List<Stretch> stretches = new ArrayList<>();
    long[] samples = rows[0] > rowsEach ? sampled.build().sorted().toArray() : new long[0];
    long fromNanos = bounds[0];
    for (int at = SAMPLES_BETWEEN_CUTS; at < samples.length; at += SAMPLES_BETWEEN_CUTS) {
      if (samples[at] > fromNanos) {
        stretches.add(new Stretch(fromNanos, samples[at] - 1, this));
        fromNanos = samples[at];
      }
    }
    if (rows[0] > 0) {
      stretches.add(new Stretch(fromNanos, bounds[1], this));
    }
    return stretches;
  }

  /** Appends the last write to each time, in order of time. */
  @Override
  public boolean read(long fromNanos, long toNanos, int weightMax, Column into) {
    if (into.weight() > weightMax) {
      return false;
    }
    Winners found = new Winners(weightMax);
    boolean complete = forEachWithin(fromNanos, toNanos, found::add);
    found.resolve();
    guard.admitPoints(into.weight() + found.count);
    int first = into.extend(found.count);
    for (int index = 0; index < found.count; index++) {
      if (into.weight() - found.count > weightMax) {
        into.truncate(first + index);
        return false;
      }
      Run run = runs.get((int) (found.places[index] >>> Integer.SIZE));
      into.times()[first + index] = found.times[index];
      run.rows.readValue((int) found.places[index], run.field, into, first + index);
      if (into.tags()[first + index] == Values.STRING) {
        guard.admitPoints(into.weight());
      }
    }
    return complete;
  }

  @Override
  public int[] lastWrites(long[] times) {
    return writes(times, 0, Math::max);
  }

  @Override
  public int[] firstWrites(long[] times) {
    return writes(times, Integer.MAX_VALUE, Math::min);
  }

  private int[] writes(long[] times, int ofNone, IntBinaryOperator choice) {
    int[] orders = new int[times.length];
    Arrays.fill(orders, ofNone);
    forEachWithin(
        times[0],
        times[times.length - 1],
        (run, row, nanos) -> {
          int place = Arrays.binarySearch(times, nanos);
          if (place >= 0) {
            orders[place] = choice.applyAsInt(orders[place], runs.get(run).rows.order(row));
          }
          return true;
        });
    return orders;
  }

  /** The rows that a read has found so far. */
  private final class Winners {
    private final int countMax;
    private final LastWrites lastWrites = new LastWrites();
    long[] times = new long[16];

    /** Each is a run above a row. */
    long[] places = new long[16];

    int count;

    Winners(int countMax) {
      this.countMax = countMax;
    }

    /** Returns false once there are too many times. */
    boolean add(int run, int row, long nanos) {
      if (count == times.length) {
        resolve();
        if (count > countMax) {
          return false;
        } else if (count > times.length / 2) {
          guard.admitPoints(count);
          times = Arrays.copyOf(times, 2 * times.length);
          places = Arrays.copyOf(places, times.length);
        }
      }
      times[count] = nanos;
      places[count++] = (long) run << Integer.SIZE | row;
      return true;
    }

    void resolve() {
      if (LastWrites.strictlyAscending(times, count)) {
        return;
      } else if (streams > 1) {
        keep(inOrderOfWrites(), count);
      }
      int kept = lastWrites.choose(times, count);
      keep(lastWrites.winners(), kept);
    }

    private int[] inOrderOfWrites() {
      long[] orders = new long[count];
      for (int index = 0; index < count; index++) {
        SortedRows rows = runs.get((int) (places[index] >>> Integer.SIZE)).rows;
        orders[index] = (long) rows.order((int) places[index]) << Integer.SIZE | index;
      }
      Arrays.sort(orders);
      int[] indexes = new int[count];
      Arrays.setAll(indexes, at -> (int) orders[at]);
      return indexes;
    }

    private void keep(int[] indexes, int kept) {
      long[] keptTimes = new long[times.length];
      long[] keptPlaces = new long[times.length];
      for (int at = 0; at < kept; at++) {
        keptTimes[at] = times[indexes[at]];
        keptPlaces[at] = places[indexes[at]];
      }
      times = keptTimes;
      places = keptPlaces;
      count = kept;
    }
  }
}
