package io.skerry.storage.manifest;

import io.skerry.lsm.FileInfo.Span;
import io.skerry.series.retention.RollupCutoffs;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * A region has rolled up all that was due at this time, under these rules.
 *
 * @param rules their fingerprint
 * @param rewrites counts the rewrites that have rolled something up, and so changed what reads show
 */
public record RollupProgress(long rules, long clockMillis, long rewrites) {
  public static final RollupProgress NONE = new RollupProgress(0, 0, 0);

  public static RollupProgress of(RulePurge.Progress stored) {
    return stored.rollups().orElse(NONE);
  }

  public FileSet noteIn(FileSet set) {
    return set.with(set.rules().with(Optional.of(this)));
  }

  public RollupProgress afterRewrite() {
    return new RollupProgress(rules, clockMillis, rewrites + 1);
  }

  /** The times that have come due since. No write can have reached the earlier ones. */
  public List<Span> timesLeft(long fingerprint, RollupCutoffs cutoffs) {
    if (fingerprint != rules) {
      return List.of(new Span(Long.MIN_VALUE, cutoffs.latestNanos() - 1));
    }
    long[] from = cutoffs.allDueAt(clockMillis);
    long[] to = cutoffs.allDueAt(cutoffs.expiry().clockMillis());
    return IntStream.range(0, from.length)
        .filter(at -> from[at] < to[at])
        .mapToObj(at -> new Span(from[at], to[at] - 1))
        .toList();
  }
}
