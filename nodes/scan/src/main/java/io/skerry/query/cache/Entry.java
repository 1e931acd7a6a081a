package io.skerry.query.cache;

import io.skerry.promql.pipeline.Partial;
import io.skerry.series.ChangeLog;
import io.skerry.series.ChangedTimes;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One region's answer to a question, at one version. Nothing in it is ever changed. */
final class Entry {
  /** Its objects, its places in the cache's tables, and its version. */
  private static final int FIXED_BYTES = 320 + ChangedTimes.BYTES_MAX;

  final int region;
  final Question question;
  final ChangeLog.Version version;

  /** See {@link io.skerry.series.SeriesCursor#joinsCopies}. */
  final boolean joinsCopies;

  final List<Partial> partials;
  final long madeNanos;
  final long heapBytes;

  /** What a step took to compute, in points. Zero for one that came from another node. */
  final long stepPoints;

  /** For one that came from the store: the times at which it does not hold even at its version. */
  private final @Nullable ChangedTimes stale;

  Entry(
      int region,
      Question question,
      ChangeLog.Version version,
      boolean joinsCopies,
      List<Partial> partials,
      long madeNanos,
      long stepPoints,
      @Nullable ChangedTimes stale) {
    this.region = region;
    this.question = question;
    this.version = version;
    this.joinsCopies = joinsCopies;
    this.partials = partials;
    this.madeNanos = madeNanos;
    this.stepPoints = stepPoints;
    this.stale = stale;
    long bytes = FIXED_BYTES + question.heapBytes + (stale == null ? 0 : ChangedTimes.BYTES_MAX);
    for (Partial partial : partials) {
      bytes += partial.heapBytes();
    }
    heapBytes = bytes;
  }

  /** About what its partials would take with another number of steps. */
  long bytesAt(int steps) {
    long bytes = 0;
    for (Partial partial : partials) {
      long length = partial.values().length;
      bytes +=
          partial.heapBytes() + Double.BYTES * (length / question.times.count() * steps - length);
    }
    return bytes;
  }

  /** The times at which it may not hold for a version. Empty if that is not known. */
  Optional<ChangedTimes> staleAt(ChangeLog.Version other) {
    return other.differenceFrom(version, joinsCopies).map(this::staleAfter);
  }

  /** The same, from the difference of the two versions. */
  ChangedTimes staleAfter(ChangedTimes changed) {
    ChangedTimes all = changed.copy();
    if (stale != null) {
      all.addAll(stale, 0);
    }
    return all;
  }
}
