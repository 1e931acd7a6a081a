package io.skerry.lsm.scan;

import io.skerry.series.Bucket;
import io.skerry.series.retention.Rollup;
import org.jspecify.annotations.Nullable;

/** Of each bucket's pieces, gives the last that has a value, and then any stale marker after it. */
final class LastOfBuckets implements StoredRollups.Walk {
  private final StoredRollups.Walk pieces;
  private @Nullable Bucket ahead;
  private @Nullable Bucket marker;

  LastOfBuckets(StoredRollups.Walk pieces) {
    this.pieces = pieces;
    ahead = pieces.next();
  }

  @Override
  public @Nullable Bucket next() {
    Bucket last = null;
    if (marker == null && ahead != null) {
      long endNanos = Rollup.bucketEnd(ahead.lastNanos(), ahead.resolutionMillis());
      for (; ahead != null && ahead.lastNanos() <= endNanos; ahead = pieces.next()) {
        marker = ahead.isStaleMarker() ? ahead : null;
        last = marker == null ? ahead : last;
      }
    }
    if (last == null) {
      last = marker;
      marker = null;
    }
    return last;
  }
}
