package io.skerry.lsm.rollup;

import io.skerry.series.Bucket;
import io.skerry.series.Points;
import io.skerry.series.Sums;

/** Sums up the points and finer buckets of one bucket, which come in order of time. */
final class OpenBucket {
  /** Seven columns take more bytes than so many points, and would all but give them away. */
  private static final int POINTS_KEPT_MAX = 4;

  /** Its points, while they are few. */
  private final Points few = new Points();

  private long count;
  private long firstNanos;
  private long lastNanos;
  private double first;
  private double last;
  private double sum;
  private double roundedOff;
  private double min;
  private double max;
  private double falls;

  /** Of stale markers, only one that ends the bucket bears on the value in force at its end. */
  private boolean endsStale;

  private long staleNanos;

  void add(Points points, int at) {
    long nanos = points.timestamps()[at];
    if (points.isStaleMarker(at)) {
      endsStale = true;
      staleNanos = nanos;
    } else if (points.kinds()[at] != Points.STRING) {
      if (count < POINTS_KEPT_MAX) {
        few.addFrom(points, at);
      }
      double value = points.number(at);
      add(new Bucket(0, nanos, nanos, 1, value, value, value, value, value, 0));
    }
  }

  void add(Bucket next) {
    if (count == 0) {
      firstNanos = next.firstNanos();
      first = next.first();
      sum = 0;
      roundedOff = 0;
      min = Double.NaN;
      max = Double.NaN;
      falls = 0;
    } else if (next.first() < last) {
      falls += last;
    }
    endsStale = false;
    count += next.count();
    lastNanos = next.lastNanos();
    last = next.last();
    roundedOff += Sums.roundingError(sum, next.sum());
    sum += next.sum();
    min = next.min() <= min || Double.isNaN(min) ? next.min() : min;
    max = next.max() >= max || Double.isNaN(max) ? next.max() : max;
    falls += next.falls();
  }

  /** Writes what it holds, if anything, and starts afresh. */
  void close(long resolutionMillis, RollupColumns into) {
    if (few.size() == count) {
      for (int at = 0; at < count; at++) {
        into.addPoint(resolutionMillis, few.timestamps()[at], few.kinds()[at], few.values()[at]);
      }
    } else {
      into.addBucket(
          new Bucket(
              resolutionMillis,
              firstNanos,
              lastNanos,
              count,
              first,
              last,
              sum + roundedOff,
              min,
              max,
              falls));
    }
    if (endsStale) {
      into.addPoint(resolutionMillis, staleNanos, Points.FLOAT, Points.STALE_BITS);
    }
    few.clear();
    count = 0;
    endsStale = false;
  }
}
