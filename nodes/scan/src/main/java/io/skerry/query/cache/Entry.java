package io.skerry.query.cache;

import io.skerry.promql.pipeline.Partial;
import io.skerry.series.ChangeLog;
import io.skerry.series.ChangedTimes;
import java.util.List;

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
  final long heapBytes;

  Entry(
      int region,
      Question question,
      ChangeLog.Version version,
      boolean joinsCopies,
      List<Partial> partials) {
    this.region = region;
    this.question = question;
    this.version = version;
    this.joinsCopies = joinsCopies;
    this.partials = partials;
    long bytes = FIXED_BYTES + question.heapBytes;
    for (Partial partial : partials) {
      bytes += partial.heapBytes();
    }
    heapBytes = bytes;
  }
}
