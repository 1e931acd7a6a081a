package io.skerry.lsm.rollup;

import io.skerry.series.Bucket;
import io.skerry.series.Sums;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sums up the points and finer buckets of one bucket, which come in order of time.
 *
 * <p>A summary shows only its first and last value, and a bill turns on two others. So a bucket is
 * written in pieces that part after its first NaN, and at a restart that is its only fall. Gauges
 * fall more often, and stay whole.
 */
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

  /** The pieces up to its first NaN, once a point has followed that. */
  private final List<Bucket> throughNan = new ArrayList<>();

  /** The same points in two parts, while their only fall is a restart. */
  private List<Bucket> beforeRestart = List.of();

  private @Nullable OpenBucket afterRestart;

  void add(Bucket next) {
    if (count > 0 && !next.isStaleMarker()) {
      partBefore(next);
    }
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

  private void partBefore(Bucket next) {
    boolean hidesNan = Double.isNaN(last) || (next.count() > 1 && Double.isNaN(next.first()));
    if (hidesNan && throughNan.isEmpty() && !Double.isNaN(first)) {
      throughNan.addAll(pieces());
      empty();
    } else if (next.falls() != 0 || next.first() < last) {
      boolean isOnlyFall = falls == 0 && next.falls() == 0;
      afterRestart = null;
      if (isOnlyFall && next.first() >= 0 && next.first() <= last / 2) {
        beforeRestart = pieces();
        afterRestart = new OpenBucket();
      }
    }
    if (afterRestart != null) {
      afterRestart.add(next);
    }
  }

  /** Writes what it holds, if anything, and starts afresh. */
  void close(long resolutionMillis, RollupColumns into) {
    throughNan.forEach(piece -> into.add(resolutionMillis, piece));
    pieces().forEach(piece -> into.add(resolutionMillis, piece));
    if (marker != null) {
      into.add(resolutionMillis, marker);
    }
    throughNan.clear();
    marker = null;
    empty();
  }

  private void empty() {
    few.clear();
    count = 0;
    afterRestart = null;
  }

  private List<Bucket> pieces() {
    if (afterRestart != null) {
      return Stream.of(beforeRestart, afterRestart.throughNan, afterRestart.pieces())
          .flatMap(List::stream)
          .toList();
    }
    return count <= POINTS_KEPT_MAX
        ? List.copyOf(few)
        : List.of(
            new Bucket(
                0,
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
}
