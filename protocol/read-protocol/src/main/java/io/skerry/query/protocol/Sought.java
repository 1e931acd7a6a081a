package io.skerry.query.protocol;

import io.skerry.series.RequiredLabels;
import io.skerry.series.retention.Rollup;
import java.util.ArrayList;
import java.util.List;

/**
 * What a region must have if one of a task's filters is to select anything in it. The gateway works
 * this out once, so a node with no match need not even decode the task.
 */
public record Sought(RequiredLabels labels, long minNanos, long maxNanos) {
  public static final long ALL_DESCRIBED = Long.MIN_VALUE;

  /** Each filter and each hash is tested for each region, on the loop that takes writes. */
  private static final int TESTS_MAX = 512;

  /** Whether a range reaches back to a summary's latest undescribed point, if it has one. */
  public static boolean reaches(long minNanos, long describedAfterNanos) {
    return minNanos <= describedAfterNanos && describedAfterNanos != ALL_DESCRIBED;
  }

  /** One for each filter, or none if there is too much to test: every region is then scanned. */
  public static List<Sought> by(ReadTask task) {
    List<Sought> sought = new ArrayList<>();
    int tests = 0;
    boolean forRemoval = task instanceof ReadTask.StreamPoints points && points.forRemoval();
    for (ReadTask.Filter filter : task.filters()) {
      RequiredLabels labels = RequiredLabels.of(filter.compile().matchers());
      tests += 1 + labels.hashCount();
      if (tests > TESTS_MAX) {
        return List.of();
      }
      // A bucket that the range cuts may be stored at any of its times.
      long minNanos = forRemoval ? Rollup.fromAnyBucket(filter.minNanos()) : filter.minNanos();
      sought.add(new Sought(labels, minNanos, Rollup.throughAnyBucket(filter.maxNanos())));
    }
    return sought;
  }
}
