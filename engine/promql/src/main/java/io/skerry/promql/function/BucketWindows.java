package io.skerry.promql.function;

import io.skerry.promql.model.Grid;
import io.skerry.promql.model.Row;
import io.skerry.series.Bucket;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import java.util.Arrays;
import java.util.List;

/**
 * Evaluates the steps of a {@link RangeCall} whose windows meet rollups.
 *
 * <p>A window that cuts a bucket gets a share of it, as if its points were evenly spaced. So short
 * windows draw a graph of the usual height, and the sums of neighbouring windows still add up.
 */
public final class BucketWindows {
  /** Points that a window may hold before each step checks for cancellation. */
  private static final int LARGE_WINDOW = 256;

  /** The window's raw points, and one or two for each bucket. */
  private long[] nanos = new long[8];

  private double[] values = new double[8];
  private int size;

  /** How many points those stand for. */
  private long points;

  /** What a counter has gained besides what they show. */
  private double unseenRise;

  private final Window window = new Window();

  /** Whether a call gives what raw points would, if those before a time are rolled up. */
  public static boolean areExact(RangeCall call, long resolutionMillis, long untilNanos) {
    boolean exact =
        switch (call.function()) {
          case LATEST,
              LATEST_TIMESTAMP,
              RATE,
              INCREASE,
              DELTA,
              CONSUMPTION,
              SUM_OVER_TIME,
              AVG_OVER_TIME,
              MIN_OVER_TIME,
              MAX_OVER_TIME,
              COUNT_OVER_TIME,
              PRESENT_OVER_TIME,
              FIRST_OVER_TIME,
              LAST_OVER_TIME,
              TS_OF_FIRST_OVER_TIME,
              TS_OF_LAST_OVER_TIME ->
              true;
          default -> false;
        };
    boolean isSmoothedSelector = call.aheadMillis() > 0 && call.anchorMillis() == 0;
    boolean startMatters = !call.function().seesStaleMarkers() && !isSmoothedSelector;
    for (int step = 0; exact && step < call.ends().count(); step++) {
      long end = call.ends().at(step);
      exact =
          !cuts(end, resolutionMillis, untilNanos)
              && !(startMatters && cuts(end - call.rangeMillis(), resolutionMillis, untilNanos));
    }
    return exact;
  }

  private static boolean cuts(long edgeMillis, long resolutionMillis, long untilNanos) {
    return edgeMillis % resolutionMillis != 0 && Grid.lastNano(edgeMillis) < untilNanos;
  }

  /**
   * Replaces those results of {@link RangeCall#evaluate} that lack a bucket.
   *
   * @param tally hears of the work
   */
  public void evaluate(
      RangeCall call,
      Samples raw,
      List<Bucket> buckets,
      double[] out,
      Window tally,
      ScanGuard guard) {
    call.prepare(window);
    boolean mindsFalls = window.doubtsFalls || call.function() == RangeFunction.CONSUMPTION;
    int from = 0;
    int to = 0;
    for (int step = 0; step < out.length && from < buckets.size(); step++) {
      long end = call.ends().at(step);
      long lastIncluded = Grid.lastNano(end);
      long lastExcluded = Grid.lastNano(end - call.rangeMillis());
      long beforeAnchor = call.beforeAnchorNanos(end);
      if (window.anchored) {
        // Only the last raw point and the last bucket before the window can hold its anchor.
        int rawAnchor = firstAfter(raw, lastExcluded) - 1;
        beforeAnchor =
            Math.max(beforeAnchor, rawAnchor < 0 ? Long.MIN_VALUE : raw.nanos[rawAnchor] - 1);
        while (from + 1 < buckets.size() && buckets.get(from + 1).firstNanos() <= lastExcluded) {
          from++;
        }
      }
      while (to < buckets.size() && buckets.get(to).firstNanos() <= lastIncluded) {
        to++;
      }
      while (from < to && buckets.get(from).lastNanos() <= beforeAnchor) {
        from++;
      }
      boolean smoothed = call.aheadMillis() > 0;
      if (smoothed) {
        findNext(call.function(), raw, buckets, to, lastIncluded);
      }
      if (from == to && !(smoothed && to < buckets.size())) {
        continue;
      }
      size = 0;
      if (window.anchored) {
        gather(call.function(), raw, buckets.subList(from, to), beforeAnchor, lastExcluded);
        keepLast();
      }
      gather(call.function(), raw, buckets.subList(from, to), lastExcluded, lastIncluded);
      out[step] = points == 0 && !smoothed ? Row.ABSENT : apply(call, step);
      for (int at = from; mindsFalls && at < to; at++) {
        Bucket bucket = buckets.get(at);
        boolean inWindow = bucket.lastNanos() > lastExcluded;
        if (inWindow && window.doubtsFalls) {
          DoubtfulFall.check(bucket);
        } else if (inWindow && points > 0 && (bucket.falls() != 0 || Double.isNaN(bucket.sum()))) {
          out[step] = Double.NaN;
        }
      }
      tally.work += size;
      if (size > LARGE_WINDOW) {
        guard.check();
      }
    }
  }

  /** Finds the first point after a window: a raw one, or one of the buckets around its end. */
  private void findNext(
      RangeFunction function, Samples raw, List<Bucket> buckets, int to, long lastIncluded) {
    window.setNext(raw, firstAfter(raw, lastIncluded));
    for (Bucket bucket : buckets.subList(Math.max(0, to - 1), Math.min(to + 1, buckets.size()))) {
      long place = pointsThrough(bucket, lastIncluded);
      if (place < bucket.count() && nanosOf(bucket, place) < window.nextNanos) {
        window.nextNanos = nanosOf(bucket, place);
        window.nextValue = valueOf(function, bucket, place);
      }
    }
  }

  private void keepLast() {
    if (size > 0) {
      nanos[0] = nanos[size - 1];
      values[0] = values[size - 1];
      size = 1;
    }
  }

  private double apply(RangeCall call, int step) {
    window.nanos = nanos;
    window.values = values;
    window.to = size;
    window.unseenPoints = points - size;
    window.unseenRise = unseenRise;
    call.describe(step, window);
    if (call.aheadMillis() > 0) {
      return Smoothing.apply(call, window);
    }
    return switch (call.function()) {
      case COUNT_OVER_TIME -> (double) points;
      case AVG_OVER_TIME -> Statistics.mean(values, 0, size, points);
      default -> call.function().apply(window);
    };
  }

  private void gather(
      RangeFunction function,
      Samples raw,
      List<Bucket> buckets,
      long lastExcluded,
      long lastIncluded) {
    points = 0;
    unseenRise = 0;
    int next = firstAfter(raw, lastExcluded);
    for (int at = 0; at < buckets.size(); at++) {
      Bucket bucket = buckets.get(at);
      next = addRaw(raw, next, Math.min(bucket.firstNanos(), lastIncluded));
      long skipped = pointsThrough(bucket, lastExcluded);
      long reached = pointsThrough(bucket, lastIncluded);
      if (skipped < reached) {
        points += reached - skipped;
        addShare(function, bucket, skipped, reached - 1);
      }
    }
    addRaw(raw, next, lastIncluded);
  }

  private static int firstAfter(Samples raw, long nanos) {
    int found = Arrays.binarySearch(raw.nanos, 0, raw.size, nanos);
    return found >= 0 ? found + 1 : ~found;
  }

  private int addRaw(Samples raw, int from, long throughNanos) {
    int next = from;
    for (; next < raw.size && raw.nanos[next] <= throughNanos; next++) {
      add(raw.nanos[next], raw.values[next]);
    }
    points += next - from;
    return next;
  }

  private static long pointsThrough(Bucket bucket, long nanos) {
    if (nanos < bucket.firstNanos() || nanos >= bucket.lastNanos()) {
      return nanos < bucket.firstNanos() ? 0 : bucket.count();
    }
    double gaps =
        (double) (nanos - bucket.firstNanos())
            * (bucket.count() - 1)
            / (bucket.lastNanos() - bucket.firstNanos());
    return Math.min(bucket.count() - 1, 1 + (long) gaps);
  }

  /** Adds what stands for a bucket's points from one place through another. */
  private void addShare(RangeFunction function, Bucket bucket, long first, long last) {
    switch (function.use()) {
      case SUMS -> add(bucket.lastNanos(), bucket.sum() * ((last - first + 1.0) / bucket.count()));
      case MINIMA -> add(nanosOf(bucket, last), bucket.min());
      case MAXIMA -> add(nanosOf(bucket, last), bucket.max());
      case POINTS,
          REMOVAL,
          RESTORE,
          REMOTE_READ,
          REMOTE_COUNTERS,
          INSTANTS,
          COUNTER_INSTANTS,
          COUNTER_WINDOWS,
          COUNTERS,
          TRENDS ->
          addEnds(function, bucket, first, last);
    }
  }

  private void addEnds(RangeFunction function, Bucket bucket, long first, long last) {
    double from = valueOf(function, bucket, first);
    add(nanosOf(bucket, first), from);
    if (first < last) {
      double to = valueOf(function, bucket, last);
      add(nanosOf(bucket, last), to);
      if (function.use() == Selection.Use.COUNTERS) {
        double share = fraction(bucket, last - first);
        double falls = share == 1 ? bucket.falls() : share * riseOf(bucket) - (to - from);
        unseenRise += falls - (to < from ? from : 0);
      }
    }
  }

  private static double fraction(Bucket bucket, long gaps) {
    return (double) gaps / (bucket.count() - 1);
  }

  private static double riseOf(Bucket bucket) {
    return bucket.last() - bucket.first() + bucket.falls();
  }

  private static long nanosOf(Bucket bucket, long place) {
    return bucket.firstNanos()
        + Math.round(fraction(bucket, place) * (bucket.lastNanos() - bucket.firstNanos()));
  }

  /** Only a function of the slope gets values that nobody wrote. */
  private static double valueOf(RangeFunction function, Bucket bucket, long place) {
    if (place == 0 || place == bucket.count() - 1) {
      return place == 0 ? bucket.first() : bucket.last();
    }
    return switch (function) {
      case RATE, INCREASE, IRATE -> bucket.first() + fraction(bucket, place) * riseOf(bucket);
      case DELTA, CONSUMPTION, IDELTA, DERIV, PREDICT_LINEAR ->
          bucket.first() + fraction(bucket, place) * (bucket.last() - bucket.first());
      default -> bucket.first();
    };
  }

  private void add(long time, double value) {
    if (size == nanos.length) {
      nanos = Arrays.copyOf(nanos, 2 * size);
      values = Arrays.copyOf(values, 2 * size);
    }
    nanos[size] = time;
    values[size++] = value;
  }
}
