package io.skerry.lsm;

import io.skerry.lsm.Compaction.Coding;
import io.skerry.lsm.FileInfo.Span;
import io.skerry.series.retention.Cutoffs;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Plans a region's history at one moment. The recent files of ended days are <i>settled</i>: one
 * merge splits their points by {@linkplain Months window}, and adds a <i>layer</i> of files to each
 * window that they touch. The layers of a window that has ended are merged with each other.
 *
 * <p>Windows share no point, so order matters only inside one. The clock decides only when a merge
 * is worth its cost, and never what it keeps.
 *
 * @param settings as {@linkplain LsmSettings#forRetention fitted} to the retention
 * @param retention the default period
 */
public record Settling(
    LsmSettings settings, Months months, Duration retention, Cutoffs cutoffs, long nowNanos) {
  /** A month of days fits, with some late ones. */
  private static final int GROUPS_MAX = 48;

  /** During a back-fill, recent groups wait until they are this many times {@code mergeFiles}. */
  private static final int MERGES_AWAITED = 4;

  /** A day's last points are taken to have been flushed after this fraction of the next. */
  private static final int DAY_MARGIN_DIVISOR = 24;

  /**
   * A file is kept to this fraction of the retention, since it stays until its last point expires.
   */
  private static final int RETENTION_DIVISOR = 8;

  /** Fewer days than this are not worth another write. */
  private static final int DAYS_JOINED_MIN = 7;

  /** Layers within this fraction of the heap limit cost less to merge than to read apart. */
  private static final int SMALL_DIVISOR = 512;

  /** Whether most of a file's points are of a day that has ended by the clock. */
  public boolean isBackFill(FileInfo file) {
    return Math.floorDiv(file.medianNanos(), dayNanos()) < today();
  }

  /**
   * The settling of the oldest of a region's recent files, if it is due. A day has also ended if
   * the newest file is of a later one.
   *
   * @param backFilling whether more files of ended days are expected soon
   */
  public Optional<Compaction> planRecent(List<FileInfo> recent, boolean backFilling) {
    List<Group> groups = Group.allOf(recent, settings);
    int ended = groups.size();
    while (ended > 0 && groups.get(ended - 1).day() >= Math.max(today(), groups.getLast().day())) {
      ended--;
    }
    return ended < (backFilling ? MERGES_AWAITED * settings.mergeFiles() : 1)
        ? Optional.empty()
        : Optional.of(settleOldest(Group.filesOf(groups.subList(0, ended))));
  }

  /** The settling of as many of a region's oldest recent files as one merge takes. */
  public Compaction settleOldest(List<FileInfo> recent) {
    List<Group> groups = Group.allOf(recent, settings);
    int count = fitting(groups);
    // If whole months are taken, they need no second merge.
    int wholeMonths = count;
    while (wholeMonths > 0
        && wholeMonths < groups.size()
        && windowOf(groups.get(wholeMonths - 1)).equals(windowOf(groups.get(wholeMonths)))) {
      wholeMonths--;
    }
    return mergeOf(groups.subList(0, wholeMonths > 0 ? wholeMonths : count)).settlingInto(months);
  }

  /** Cuts a region's files into those of each window, and then the recent ones. */
  public static List<List<FileInfo>> byWindow(List<FileInfo> files) {
    return CompactionPlanner.cut(files, (file, next) -> file.window().equals(next.window()));
  }

  /**
   * A worthwhile merge of some neighbouring layers of one window, or else a file to rid of expired
   * points. It is to be carried out within {@link ExpiryOrder#limit}.
   */
  public Optional<Compaction> planWindow(
      List<FileInfo> files, long retainFromNanos, boolean backFilling) {
    List<Group> layers = Group.allOf(files, settings);
    boolean complete = !backFilling && isComplete(files.getFirst().window().orElseThrow());
    List<Group> chosen =
        complete || layers.size() >= GROUPS_MAX ? mostWorthMerging(layers) : List.of();
    if (chosen.isEmpty()) {
      chosen = CompactionPlanner.mostWorthMerging(layers, settings, true);
    }
    return chosen.isEmpty()
        ? CompactionPlanner.planExpiry(
            files, retainFromNanos, Math.max(dayNanos(), longestNanos() / 2))
        : Optional.of(mergeOf(chosen));
  }

  /** While a cutoff passes through a window, its days lose their points more cheaply one by one. */
  private boolean isComplete(Span window) {
    return Math.floorDiv(window.maxNanos(), dayNanos()) < today()
        && cutoffs
            .all()
            .noneMatch(cutoff -> window.minNanos() < cutoff && cutoff <= window.maxNanos());
  }

  /**
   * A layer is rewritten only for an eighth more points. So corrections gather in a few small
   * layers, however often they come. A larger layer on top takes in those below, which happens
   * once.
   */
  private List<Group> mostWorthMerging(List<Group> layers) {
    List<Group> best = List.of();
    for (int first = 0; first + best.size() < layers.size(); first++) {
      List<Group> rest = layers.subList(first, layers.size());
      int fitting = fitting(rest);
      long bytes = 0;
      long points = 0;
      long largest = 0;
      for (int count = 1; count <= fitting; count++) {
        Group layer = rest.get(count - 1);
        bytes += layer.bytes();
        points += layer.points();
        largest = Math.max(largest, layer.points());
        if (count > Math.max(1, best.size())
            && (7 * points >= 8 * largest
                || largest > rest.getFirst().points()
                || bytes <= settings.mergeHeapBytes() / SMALL_DIVISOR)) {
          best = rest.subList(0, count);
        }
      }
    }
    return best;
  }

  /** How many of the first groups one merge may take. At least one. */
  private int fitting(List<Group> groups) {
    long daysMax =
        longestNanos() < months.longestNanos() ? longestNanos() / dayNanos() : Long.MAX_VALUE;
    long bytes = 0;
    long indexBytes = 0;
    long firstDay = Long.MAX_VALUE;
    long lastDay = Long.MIN_VALUE;
    int count = 0;
    for (Group group : groups.subList(0, Math.min(groups.size(), GROUPS_MAX))) {
      bytes += group.bytes();
      indexBytes += group.indexBytes();
      firstDay = Math.min(firstDay, group.day());
      lastDay = Math.max(lastDay, group.day());
      if (!Group.fit(bytes, indexBytes, settings.mergeHeapBytes())
          || lastDay - firstDay >= daysMax) {
        break;
      }
      count++;
    }
    return Math.max(1, count);
  }

  private Compaction mergeOf(List<Group> groups) {
    return new Compaction(Group.filesOf(groups), cutoffs.earliestNanos(), Coding.THRIFTY);
  }

  /** The most time that days are joined into. */
  private long longestNanos() {
    Duration share = retention.dividedBy(RETENTION_DIVISOR);
    if (share.compareTo(Duration.ofNanos(months.longestNanos())) >= 0) {
      return months.longestNanos();
    }
    return share.toNanos() < DAYS_JOINED_MIN * dayNanos() ? dayNanos() : share.toNanos();
  }

  private Span windowOf(Group group) {
    return months.windowOf(group.medianNanos());
  }

  private long today() {
    return Math.floorDiv(nowNanos - dayNanos() / DAY_MARGIN_DIVISOR, dayNanos());
  }

  private long dayNanos() {
    return settings.day().toNanos();
  }
}
