package io.skerry.lsm;

import io.skerry.lsm.Compaction.Coding;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Chooses what to merge and drop, from a region's files, oldest first. Pure functions.
 *
 * <p>A file belongs to the window of its median time, so late data does not move it. Only
 * neighbours are merged, which keeps corrections on top whatever their timestamps.
 */
public final class CompactionPlanner {
  private static final int GROUPS_MAX = 32;

  /** A merge makes one file of up to this fraction of the heap limit. */
  private static final int ONE_FILE_DIVISOR = 4;

  /** Files of different windows are merged up to this fraction of the heap limit. */
  private static final int ACROSS_WINDOWS_DIVISOR = 48;

  /** With fewer points than this a series in each file, keys and headers are much of its size. */
  private static final int SHORT_SERIES_POINTS = 64;

  /** That is not so with this many bytes a series, as with long strings. */
  private static final int SHORT_SERIES_BYTES = 4 << 10;

  /** Short series are merged up to this multiple of the heap limit, which bounds a merge's time. */
  private static final int SHORT_SERIES_FACTOR = 12;

  /** A decoded index takes about six times its stored size, and those open get half the heap. */
  private static final int INDEXES_DIVISOR = 12;

  /**
   * The files that one flush or merge wrote, which are merged again together or not at all.
   *
   * @param indexBytes the largest index, since a merge has the files open in turn
   * @param window that of the file with the most points
   */
  private record Group(
      int first,
      int end,
      long bytes,
      long indexBytes,
      long points,
      long series,
      long window,
      boolean provisional,
      int lapsesBefore) {

    static Group of(List<FileInfo> files, int first, int end, LsmSettings settings) {
      List<FileInfo> parts = files.subList(first, end);
      FileInfo largest = Collections.max(parts, Comparator.comparingLong(FileInfo::points));
      return new Group(
          first,
          end,
          parts.stream().mapToLong(FileInfo::bytes).sum(),
          parts.stream().mapToLong(FileInfo::indexBytes).max().orElseThrow(),
          parts.stream().mapToLong(FileInfo::points).sum(),
          parts.stream().mapToLong(FileInfo::series).sum(),
          Math.floorDiv(largest.medianNanos(), settings.window().toNanos()),
          largest.provisional(),
          largest.lapsesBefore());
    }
  }

  private CompactionPlanner() {}

  /**
   * The files with no point at or after {@code retainFromNanos}, but for those that must
   * {@linkplain ExpiryOrder wait} for an older file.
   */
  public static List<FileInfo> expired(List<FileInfo> files, long retainFromNanos) {
    List<FileInfo> kept = new ArrayList<>();
    List<FileInfo> expired = new ArrayList<>();
    for (FileInfo file : files) {
      boolean goes =
          file.maxNanos() < retainFromNanos
              && ExpiryOrder.firstSharedNanos(kept, List.of(file)) >= retainFromNanos;
      (goes ? expired : kept).add(file);
    }
    return expired;
  }

  /**
   * The worthwhile merge of the most groups, or else a file to rid of expired points. It is to be
   * carried out within {@link ExpiryOrder#limit}.
   */
  public static Optional<Compaction> plan(
      List<FileInfo> files, long retainFromNanos, LsmSettings settings) {
    List<Group> groups = groups(files, settings);
    List<Group> best = List.of();
    Coding coding = Coding.QUICK;
    for (int first = 0; first < groups.size(); first++) {
      int count = worthwhileCount(groups, first, settings);
      if (count > best.size()) {
        best = groups.subList(first, first + count);
        coding = coding(groups, first, first + count, settings);
      }
    }
    if (!best.isEmpty()) {
      List<FileInfo> inputs = files.subList(best.getFirst().first, best.getLast().end);
      return Optional.of(new Compaction(inputs, retainFromNanos, coding));
    }
    return IntStream.range(0, files.size())
        .filter(position -> files.get(position).medianNanos() < retainFromNanos)
        .mapToObj(position -> toRidOfExpired(files, position, retainFromNanos, settings))
        .flatMap(Optional::stream)
        .findFirst()
        .map(inputs -> new Compaction(inputs, retainFromNanos, Coding.THRIFTY));
  }

  /**
   * What to rewrite for the sake of a file that has mostly expired: itself, or an older file that
   * holds it up. That one is given two windows to expire by itself, so that the late data of one
   * day does not have the day's large file rewritten again and again.
   */
  private static Optional<List<FileInfo>> toRidOfExpired(
      List<FileInfo> files, int position, long retainFromNanos, LsmSettings settings) {
    FileInfo file = files.get(position);
    if (file.maxNanos() >= retainFromNanos
        && !isPinnedByOutliers(file, retainFromNanos, settings)) {
      return Optional.empty();
    }
    long sharedNanos = ExpiryOrder.firstSharedNanos(files.subList(0, position), List.of(file));
    if (isPinnedByOutliers(file, Math.min(retainFromNanos, sharedNanos), settings)) {
      return Optional.of(List.of(file));
    }
    long waitNanos = 2 * settings.window().toNanos();
    long overdueNanos = Math.max(retainFromNanos, Long.MIN_VALUE + waitNanos) - waitNanos;
    return ExpiryOrder.firstInTheWay(List.of(file), files, overdueNanos, _ -> true);
  }

  private static List<Group> groups(List<FileInfo> files, LsmSettings settings) {
    List<Group> groups = new ArrayList<>();
    int first = 0;
    for (List<FileInfo> parts : groupsOf(files)) {
      groups.add(Group.of(files, first, first + parts.size(), settings));
      first += parts.size();
    }
    return groups;
  }

  /** Cuts a list of files into those that each flush or merge wrote. */
  public static List<List<FileInfo>> groupsOf(List<FileInfo> files) {
    List<List<FileInfo>> groups = new ArrayList<>();
    for (int first = 0, end = 1; end <= files.size(); end++) {
      if (end == files.size()
          || files.get(end).part() <= files.get(end - 1).part()
          || files.get(end).lapsesBefore() != files.get(first).lapsesBefore()) {
        groups.add(files.subList(first, end));
        first = end;
      }
    }
    return groups;
  }

  /** The most groups from {@code first} on that are worth merging, or zero. */
  private static int worthwhileCount(List<Group> groups, int first, LsmSettings settings) {
    long heap = settings.mergeHeapBytes();
    long window = groups.get(first).window;
    boolean oneWindow = true;
    long bytes = 0;
    long indexBytes = 0;
    long points = 0;
    long series = 0;
    long largest = 0;
    long longProvisional = 0;
    int best = 0;
    for (int count = 1; count <= Math.min(GROUPS_MAX, groups.size() - first); count++) {
      Group group = groups.get(first + count - 1);
      if (group.lapsesBefore != groups.get(first).lapsesBefore) {
        // A lapse hides points in the older files that it must spare in the newer.
        break;
      }
      oneWindow &= group.window == window;
      bytes += group.bytes;
      indexBytes += group.indexBytes;
      points += group.points;
      series += group.series;
      largest = Math.max(largest, group.points);
      longProvisional +=
          group.provisional && !isShort(group.points, group.bytes, group.series) ? group.points : 0;
      if (!fits(bytes, indexBytes, heap) || (!oneWindow && bytes > heap / ACROSS_WINDOWS_DIVISOR)) {
        break;
      }
      Group next = first + count < groups.size() ? groups.get(first + count) : null;
      // Long series hardly shrink, so their merge is worth its cost only if it makes one file.
      boolean shrinks = isShort(points, bytes, series);
      // Each merge multiplies the size of a point's group, so a point is rewritten few times.
      boolean alike =
          count >= settings.mergeFiles() && 4 * points >= 3 * largest * settings.mergeFiles();
      // A smaller file will be merged with those of other windows, and can be recoded then.
      boolean recode =
          2 * longProvisional > points
              && bytes * settings.mergeFiles() > heap / ACROSS_WINDOWS_DIVISOR;
      boolean windowEnded =
          oneWindow
              && next != null
              && next.window > window
              && (7 * points >= 8 * largest || recode);
      boolean allThatFit =
          shrinks
              && next != null
              && !fits(bytes + next.bytes, indexBytes + next.indexBytes, heap)
              && 2 * points >= 3 * largest;
      if ((count > 1 || recode)
          && (shrinks || bytes <= heap / ONE_FILE_DIVISOR)
          && (alike || windowEnded || allThatFit)) {
        best = count;
      }
    }
    return best;
  }

  /**
   * An output stays if its window has ended, or it is too large and long to merge with its like.
   */
  private static Coding coding(List<Group> groups, int first, int end, LsmSettings settings) {
    if (end < groups.size() && groups.get(end).window > groups.get(end - 1).window) {
      return Coding.DENSE;
    }
    List<Group> inputs = groups.subList(first, end);
    long bytes = inputs.stream().mapToLong(Group::bytes).sum();
    long points = inputs.stream().mapToLong(Group::points).sum();
    long series = inputs.stream().mapToLong(Group::series).max().orElseThrow();
    boolean oneWindow = inputs.stream().allMatch(group -> group.window == groups.get(first).window);
    long limit =
        settings.mergeHeapBytes() / (oneWindow ? ONE_FILE_DIVISOR : ACROSS_WINDOWS_DIVISOR);
    return bytes * settings.mergeFiles() > limit && !isShort(points, bytes, series)
        ? Coding.THRIFTY
        : Coding.QUICK;
  }

  private static boolean isShort(long points, long bytes, long series) {
    return points < SHORT_SERIES_POINTS * series && bytes < SHORT_SERIES_BYTES * series;
  }

  private static boolean fits(long bytes, long indexBytes, long heapBytes) {
    return bytes / SHORT_SERIES_FACTOR <= heapBytes && indexBytes <= heapBytes / INDEXES_DIVISOR;
  }

  /** Whether most of the file has expired, and points far later would keep it for long. */
  private static boolean isPinnedByOutliers(
      FileInfo file, long retainFromNanos, LsmSettings settings) {
    long windowNanos = settings.window().toNanos();
    return file.medianNanos() < retainFromNanos
        && file.maxNanos() / windowNanos - 2 > retainFromNanos / windowNanos;
  }
}
