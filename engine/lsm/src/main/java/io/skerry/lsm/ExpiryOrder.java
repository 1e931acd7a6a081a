package io.skerry.lsm;

import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Expired points leave a region's files oldest file first. A newer file may hold the correction of
 * an older one's value. If only the correction were dropped, a longer period of retention would
 * later show the value that it had replaced.
 */
public final class ExpiryOrder {
  private ExpiryOrder() {}

  /**
   * The planned merge with its erasures, dropping only those expired points that cannot be
   * corrections of an older file's. Spans say nothing of series, so rules apply only if none of the
   * time that they reach is shared.
   */
  public static Compaction limit(Compaction plan, List<FileInfo> files, Erasures erasures) {
    long sharedNanos = firstSharedNanos(before(plan.inputs(), files), plan.inputs());
    boolean rulesAreSafe = sharedNanos >= erasures.cutoffs().latestNanos();
    return plan.retainingFrom(sharedNanos)
        .erasing(rulesAreSafe ? erasures : erasures.withoutRules());
  }

  /** The cutoff by which to plan for some neighbours alone, when the older files must stay. */
  public static long cutoffWithin(List<FileInfo> run, List<FileInfo> files, long retainFromNanos) {
    return run.isEmpty()
        ? retainFromNanos
        : Math.min(retainFromNanos, firstSharedNanos(before(run, files), run));
  }

  /**
   * The older files that must lose their expired points before these may. None is in their own way.
   *
   * @param cutoffNanos no later point is to be dropped
   * @param holdsExpired asked only of groups that share an earlier time
   */
  public static Optional<List<FileInfo>> firstInTheWay(
      List<FileInfo> wanted,
      List<FileInfo> files,
      long cutoffNanos,
      Predicate<List<FileInfo>> holdsExpired) {
    Optional<List<FileInfo>> first = Optional.empty();
    for (List<FileInfo> older : CompactionPlanner.groupsOf(before(wanted, files)).reversed()) {
      if (firstSharedNanos(older, first.orElse(wanted)) < cutoffNanos && holdsExpired.test(older)) {
        first = Optional.of(older);
      }
    }
    return first;
  }

  /** The earliest time that a span of each list covers; {@link Long#MAX_VALUE} if there is none. */
  static long firstSharedNanos(List<FileInfo> older, List<FileInfo> newer) {
    long first = Long.MAX_VALUE;
    for (FileInfo late : newer) {
      for (FileInfo.Span mine : late.spans()) {
        for (FileInfo early : older) {
          for (FileInfo.Span theirs : early.spans()) {
            long from = Math.max(mine.minNanos(), theirs.minNanos());
            if (from <= Math.min(mine.maxNanos(), theirs.maxNanos())) {
              first = Math.min(first, from);
            }
          }
        }
      }
    }
    return first;
  }

  private static List<FileInfo> before(List<FileInfo> neighbours, List<FileInfo> files) {
    return files.subList(0, files.indexOf(neighbours.getFirst()));
  }
}
