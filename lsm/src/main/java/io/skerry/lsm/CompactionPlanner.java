package io.skerry.lsm;

import java.util.List;
import java.util.Optional;

/**
 * Chooses what to merge and drop, from a region's files, oldest first. Pure functions.
 *
 * <p>A file belongs to the window of its median time, so late data does not move it. Only
 * neighbours are merged, which keeps corrections on top whatever their timestamps.
 */
public final class CompactionPlanner {
  private static final int INPUTS_MAX = 32;

  /** Files of different windows are merged up to this fraction of the heap limit. */
  private static final int ACROSS_WINDOWS_DIVISOR = 48;

  /** A file whose merge takes this many times its size in heap is mostly keys. */
  private static final int MOSTLY_KEYS_FACTOR = 8;

  private CompactionPlanner() {}

  /** The files with no point at or after {@code retainFromNanos}. */
  public static List<FileInfo> expired(List<FileInfo> files, long retainFromNanos) {
    return files.stream().filter(file -> file.maxNanos() < retainFromNanos).toList();
  }

  /** The worthwhile merge that removes the most files, or else a file to rid of expired points. */
  public static Optional<Compaction> plan(
      List<FileInfo> files, long retainFromNanos, LsmSettings settings) {
    List<FileInfo> best = List.of();
    for (int first = 0; first < files.size(); first++) {
      int count = worthwhileCount(files, first, settings);
      if (count > best.size()) {
        best = files.subList(first, first + count);
      }
    }
    if (!best.isEmpty()) {
      return Optional.of(new Compaction(best, retainFromNanos));
    }
    return files.stream()
        .filter(file -> isPinnedByOutliers(file, retainFromNanos, settings))
        .findFirst()
        .map(file -> new Compaction(List.of(file), retainFromNanos));
  }

  /** The most files from {@code first} on that are worth merging, or zero. */
  private static int worthwhileCount(List<FileInfo> files, int first, LsmSettings settings) {
    long window = window(files.get(first), settings);
    boolean oneWindow = true;
    long bytes = 0;
    long heapBytes = 0;
    long points = 0;
    long largest = 0;
    int best = 0;
    for (int count = 1; count <= Math.min(INPUTS_MAX, files.size() - first); count++) {
      FileInfo file = files.get(first + count - 1);
      oneWindow &= window(file, settings) == window;
      bytes += file.bytes();
      heapBytes += file.mergeHeapBytes();
      points += file.points();
      largest = Math.max(largest, file.points());
      long limit = settings.mergeHeapBytes();
      if (heapBytes > limit || (!oneWindow && bytes > limit / ACROSS_WINDOWS_DIVISOR)) {
        break;
      }
      // Each merge multiplies the size of a point's file, so a point is rewritten few times.
      boolean alike =
          count >= settings.mergeFiles() && 4 * points >= 3 * largest * settings.mergeFiles();
      boolean windowEnded =
          oneWindow
              && first + count < files.size()
              && window(files.get(first + count), settings) > window
              && 7 * points >= 8 * largest;
      // Files that are mostly keys may never fit in the usual number, but shrink much when merged.
      boolean allThatFit =
          first + count < files.size()
              && heapBytes + files.get(first + count).mergeHeapBytes() > limit
              && heapBytes > MOSTLY_KEYS_FACTOR * bytes
              && 2 * points >= 3 * largest;
      if (count > 1 && (alike || windowEnded || allThatFit)) {
        best = count;
      }
    }
    return best;
  }

  /** Whether most of the file has expired, and points far later would keep it for long. */
  private static boolean isPinnedByOutliers(
      FileInfo file, long retainFromNanos, LsmSettings settings) {
    long windowNanos = settings.window().toNanos();
    return file.medianNanos() < retainFromNanos
        && file.maxNanos() / windowNanos - 2 > retainFromNanos / windowNanos;
  }

  private static long window(FileInfo file, LsmSettings settings) {
    return Math.floorDiv(file.medianNanos(), settings.window().toNanos());
  }
}
