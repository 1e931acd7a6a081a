package io.skerry.lsm;

import io.skerry.lsm.Compaction.Coding;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Chooses what to merge and drop, from a region's files, oldest first. Pure functions.
 *
 * <p>A file belongs to the day of its median time, so late data does not move it. Only neighbours
 * are merged, which keeps corrections on top whatever their timestamps.
 */
public final class CompactionPlanner {
  private static final int GROUPS_MAX = 32;

  /** A merge makes one file of up to this fraction of the heap limit. */
  private static final int ONE_FILE_DIVISOR = 4;

  /** Files of different days are merged up to this fraction of the heap limit. */
  private static final int ACROSS_DAYS_DIVISOR = 48;

  /** With fewer points than this a series in each file, keys and headers are much of its size. */
  private static final int SHORT_SERIES_POINTS = 64;

  /** That is not so with this many bytes a series, as with long strings. */
  private static final int SHORT_SERIES_BYTES = 4 << 10;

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
    List<Group> groups = Group.allOf(files, settings);
    List<Group> best = mostWorthMerging(groups, settings, true);
    if (best.isEmpty()) {
      return planExpiry(files, retainFromNanos, settings.day().toNanos());
    }
    int first = groups.indexOf(best.getFirst());
    return Optional.of(
        new Compaction(
            Group.filesOf(best),
            retainFromNanos,
            coding(groups, first, first + best.size(), settings)));
  }

  /** As {@link #plan}, for files that {@link Settling} will rewrite when their day has ended. */
  public static Optional<Compaction> planBeforeSettling(
      List<FileInfo> files, long retainFromNanos, LsmSettings settings) {
    return Optional.of(mostWorthMerging(Group.allOf(files, settings), settings, false))
        .filter(best -> !best.isEmpty())
        .map(best -> new Compaction(Group.filesOf(best), retainFromNanos, Coding.QUICK));
  }

  /** The longest run of groups that is worth merging, which may be empty. */
  static List<Group> mostWorthMerging(
      List<Group> groups, LsmSettings settings, boolean atEndOfDay) {
    List<Group> best = List.of();
    for (int first = 0; first < groups.size(); first++) {
      int count = worthwhileCount(groups, first, settings, atEndOfDay);
      if (count > best.size()) {
        best = groups.subList(first, first + count);
      }
    }
    return best;
  }

  static Optional<Compaction> planExpiry(
      List<FileInfo> files, long retainFromNanos, long dayNanos) {
    return IntStream.range(0, files.size())
        .filter(position -> files.get(position).medianNanos() < retainFromNanos)
        .mapToObj(position -> toRidOfExpired(files, position, retainFromNanos, dayNanos))
        .flatMap(Optional::stream)
        .findFirst()
        .map(inputs -> new Compaction(inputs, retainFromNanos, Coding.THRIFTY));
  }

  /**
   * What to rewrite for the sake of a file that has mostly expired: itself, or an older file that
   * holds it up. That one is given two days to expire by itself, so that the late data of one day
   * does not have the day's large file rewritten again and again.
   */
  private static Optional<List<FileInfo>> toRidOfExpired(
      List<FileInfo> files, int position, long retainFromNanos, long dayNanos) {
    FileInfo file = files.get(position);
    if (file.maxNanos() >= retainFromNanos
        && !isPinnedByOutliers(file, retainFromNanos, dayNanos)) {
      return Optional.empty();
    }
    long sharedNanos = ExpiryOrder.firstSharedNanos(files.subList(0, position), List.of(file));
    if (isPinnedByOutliers(file, Math.min(retainFromNanos, sharedNanos), dayNanos)) {
      return Optional.of(List.of(file));
    }
    long waitNanos = 2 * dayNanos;
    long overdueNanos = Math.max(retainFromNanos, Long.MIN_VALUE + waitNanos) - waitNanos;
    return ExpiryOrder.firstInTheWay(List.of(file), files, overdueNanos, _ -> true);
  }

  /** Cuts a list of files into those that each flush or merge wrote into one window or none. */
  public static List<List<FileInfo>> groupsOf(List<FileInfo> files) {
    return cut(files, CompactionPlanner::areOfOneGroup);
  }

  /**
   * Cuts files into those that are rewritten together. A settled file lists only its own keys, so
   * it stands alone. The parts of a merge by 0.5.0 or earlier may list each other's.
   */
  public static Stream<List<FileInfo>> unitsOf(List<FileInfo> files) {
    return groupsOf(files).stream()
        .flatMap(
            group ->
                group.getFirst().isSettled() ? group.stream().map(List::of) : Stream.of(group));
  }

  /** Below format level 4 every file has a serial of its own, and only the parts tell. */
  private static boolean areOfOneGroup(FileInfo file, FileInfo next) {
    return file.window().equals(next.window())
        && file.lapsesBefore() == next.lapsesBefore()
        && (file.serial() == next.serial() || (!file.isSettled() && file.part() < next.part()));
  }

  /** Cuts a list between any neighbours that do not belong together. */
  static List<List<FileInfo>> cut(List<FileInfo> files, BiPredicate<FileInfo, FileInfo> together) {
    List<List<FileInfo>> pieces = new ArrayList<>();
    for (int first = 0, end = 1; end <= files.size(); end++) {
      if (end == files.size() || !together.test(files.get(end - 1), files.get(end))) {
        pieces.add(files.subList(first, end));
        first = end;
      }
    }
    return pieces;
  }

  /** The most groups from {@code first} on that are worth merging, or zero. */
  private static int worthwhileCount(
      List<Group> groups, int first, LsmSettings settings, boolean atEndOfDay) {
    long heap = settings.mergeHeapBytes();
    long day = groups.get(first).day();
    boolean oneDay = true;
    long bytes = 0;
    long indexBytes = 0;
    long points = 0;
    long series = 0;
    long largest = 0;
    long longProvisional = 0;
    int best = 0;
    for (int count = 1; count <= Math.min(GROUPS_MAX, groups.size() - first); count++) {
      Group group = groups.get(first + count - 1);
      if (group.lapsesBefore() != groups.get(first).lapsesBefore()) {
        // A lapse hides points in the older files that it must spare in the newer.
        break;
      }
      oneDay &= group.day() == day;
      bytes += group.bytes();
      indexBytes += group.indexBytes();
      points += group.points();
      series += group.series();
      largest = Math.max(largest, group.points());
      longProvisional +=
          group.provisional() && !isShort(group.points(), group.bytes(), group.series())
              ? group.points()
              : 0;
      if (!Group.fit(bytes, indexBytes, heap) || (!oneDay && bytes > heap / ACROSS_DAYS_DIVISOR)) {
        break;
      }
      Group next = first + count < groups.size() ? groups.get(first + count) : null;
      // Long series hardly shrink, so their merge is worth its cost only if it makes one file.
      boolean shrinks = isShort(points, bytes, series);
      // Each merge multiplies the size of a point's group, so a point is rewritten few times.
      boolean alike =
          count >= settings.mergeFiles() && 4 * points >= 3 * largest * settings.mergeFiles();
      // A smaller file will be merged with those of other days, and can be recoded then.
      boolean recode =
          2 * longProvisional > points
              && bytes * settings.mergeFiles() > heap / ACROSS_DAYS_DIVISOR;
      boolean dayEnded =
          atEndOfDay
              && oneDay
              && next != null
              && next.day() > day
              && (7 * points >= 8 * largest || recode);
      boolean allThatFit =
          shrinks
              && next != null
              && !Group.fit(bytes + next.bytes(), indexBytes + next.indexBytes(), heap)
              && 2 * points >= 3 * largest;
      if ((count > 1 || recode)
          && (shrinks || bytes <= heap / ONE_FILE_DIVISOR)
          && (alike || dayEnded || allThatFit)) {
        best = count;
      }
    }
    return best;
  }

  /** An output stays if its day has ended, or it is too large and long to merge with its like. */
  private static Coding coding(List<Group> groups, int first, int end, LsmSettings settings) {
    if (end < groups.size() && groups.get(end).day() > groups.get(end - 1).day()) {
      return Coding.DENSE;
    }
    List<Group> inputs = groups.subList(first, end);
    long bytes = inputs.stream().mapToLong(Group::bytes).sum();
    long points = inputs.stream().mapToLong(Group::points).sum();
    long series = inputs.stream().mapToLong(Group::series).max().orElseThrow();
    boolean oneDay = inputs.stream().allMatch(group -> group.day() == groups.get(first).day());
    long limit = settings.mergeHeapBytes() / (oneDay ? ONE_FILE_DIVISOR : ACROSS_DAYS_DIVISOR);
    return bytes * settings.mergeFiles() > limit && !isShort(points, bytes, series)
        ? Coding.THRIFTY
        : Coding.QUICK;
  }

  private static boolean isShort(long points, long bytes, long series) {
    return points < SHORT_SERIES_POINTS * series && bytes < SHORT_SERIES_BYTES * series;
  }

  /** Whether most of the file has expired, and points far later would keep it for long. */
  private static boolean isPinnedByOutliers(FileInfo file, long retainFromNanos, long dayNanos) {
    return file.medianNanos() < retainFromNanos
        && file.maxNanos() / dayNanos - 2 > retainFromNanos / dayNanos;
  }
}
