package io.skerry.lsm.rollup;

import io.skerry.series.Bucket;
import io.skerry.series.Sums;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sums up the points and finer buckets of one bucket, which come in order of time. */
final class OpenBucket {
  /** A summary has its first and last point, so one of no more would only be larger. */
  private static final int POINTS_KEPT_MAX = 2;

  /** What it was given, while that is few points. */
  private final List<Bucket> few = new ArrayList<>();

  private long count;
  private long firstNanos;
  private long lastNanos;
  private double first;
  private double last;
  private byte lastKind;
  private long lastBits;
  private double sum;
  private double roundedOff;
  private double min;
  private double max;
  private double falls;

  /** Of stale markers, only one that ends the bucket bears on the value in force at its end. */
  private @Nullable Bucket marker;

  void add(Bucket next) {
    marker = next.isStaleMarker() ? next : null;
    if (marker != null) {
      return;
    } else if (count == 0) {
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
    count += next.count();
    if (count <= POINTS_KEPT_MAX) {
      few.add(next);
    }
    lastNanos = next.lastNanos();
    last = next.last();
    lastKind = next.lastKind();
    lastBits = next.lastBits();
    roundedOff += Sums.roundingError(sum, next.sum());
    sum += next.sum();
    min = next.min() <= min || Double.isNaN(min) ? next.min() : min;
    max = next.max() >= max || Double.isNaN(max) ? next.max() : max;
    falls += next.falls();
  }

  /** Writes what it holds, if anything, and starts afresh. */
  void close(long resolutionMillis, RollupColumns into) {
    if (count <= POINTS_KEPT_MAX) {
      few.forEach(piece -> into.add(resolutionMillis, piece));
    } else {
      into.add(
          resolutionMillis,
          new Bucket(
              resolutionMillis,
              firstNanos,
              lastNanos,
              count,
              first,
              lastKind,
              lastBits,
              sum + roundedOff,
              min,
              max,
              falls));
    }
    if (marker != null) {
      into.add(resolutionMillis, marker);
    }
    few.clear();
    count = 0;
    marker = null;
  }
}
