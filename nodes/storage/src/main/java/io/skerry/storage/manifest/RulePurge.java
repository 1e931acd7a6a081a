package io.skerry.storage.manifest;

import io.skerry.base.format.Since;
import io.skerry.lsm.CompactionPlanner;
import io.skerry.lsm.FileInfo;
import io.skerry.series.retention.Cutoffs;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Purges one region's points that expire under a rule before the rest of their file does. A file is
 * searched when a cutoff passes its end and that of any bucket there, so once for each period. One
 * that a few far later points stretch is also searched when a cutoff is two days past its median.
 */
public final class RulePurge {
  /**
   * Every file has been searched that was due at this time, under these policies.
   *
   * @param policies their {@link Cutoffs#fingerprint}
   * @param settledBefore files of this serial or a higher one were still recent. Those that
   *     settling has since cut from them may be long due, and count as unsearched.
   * @param rollups how far the rollups are
   */
  public record Progress(
      long policies,
      long clockMillis,
      @Since(4) int settledBefore,
      @Since(4) Optional<RollupProgress> rollups) {
    public static final Progress NONE = new Progress(0, 0, 0, Optional.empty());

    Progress with(Optional<RollupProgress> others) {
      return new Progress(policies, clockMillis, settledBefore, others);
    }

    boolean includes(FileInfo file) {
      return !file.isSettled() || file.serial() < settledBefore;
    }
  }

  /** For each file that this epoch searched, how many times it had come due by then. */
  private final Map<String, Long> searchedAt = new HashMap<>();

  private long policies;

  /**
   * The cutoffs stand still until every file that they make due is searched. A file waits for older
   * ones to lose their expired points, and under advancing cutoffs those would always have more.
   */
  private @Nullable Cutoffs pass;

  /**
   * The next step, if any file is due.
   *
   * @param flushAge how late old points may still reach a file
   */
  public Optional<Purge> plan(FileSet set, Cutoffs now, Duration day, Duration flushAge) {
    if (pass != null
        && pass.fingerprint() == now.fingerprint()
        && pass.clockMillis() <= now.clockMillis()) {
      Optional<Purge> unfinished = planAt(set, pass, day, flushAge);
      if (unfinished.isPresent()) {
        return unfinished;
      }
    }
    Optional<Purge> first = planAt(set, now, day, flushAge);
    pass = first.isPresent() ? now : null;
    return first;
  }

  private Optional<Purge> planAt(FileSet set, Cutoffs now, Duration day, Duration flushAge) {
    if (now.latestNanos() == now.earliestNanos()) {
      return Optional.empty();
    } else if (policies != now.fingerprint()) {
      policies = now.fingerprint();
      searchedAt.clear();
    }
    long[] cutoffs = now.all().map(now::fromBucket).toArray();
    long[] earlier =
        set.rules().policies == policies
            ? now.allAt(set.rules().clockMillis).map(now::fromBucket).toArray()
            : new long[0];
    Map<String, Long> stillListed = new HashMap<>();
    set.files()
        .forEach(
            file ->
                stillListed.put(
                    file.name(), set.rules().includes(file) ? timesDue(file, earlier, day) : 0));
    searchedAt.keySet().retainAll(stillListed.keySet());
    searchedAt.forEach((name, times) -> stillListed.merge(name, times, Math::max));
    List<List<FileInfo>> due =
        CompactionPlanner.unitsOf(set.files())
            .filter(
                group ->
                    group.stream()
                        .anyMatch(
                            file ->
                                timesDue(file, cutoffs, day)
                                    > stillListed.getOrDefault(file.name(), 0L)))
            .toList();
    int settledBefore =
        set.files().stream()
            .filter(FileInfo::isSettled)
            .mapToInt(file -> file.serial() + 1)
            .max()
            .orElse(0);
    Progress whenDone =
        new Progress(
            policies,
            now.clockMillis() - 2 * flushAge.toMillis(),
            settledBefore,
            set.rules().rollups);
    return due.isEmpty() ? Optional.empty() : Optional.of(new Step(due, now, day, whenDone));
  }

  private static long timesDue(FileInfo file, long[] cutoffs, Duration day) {
    long times = 0;
    for (long cutoff : cutoffs) {
      boolean ended = file.maxNanos() < cutoff;
      boolean mostlyEnded = file.medianNanos() / day.toNanos() + 2 < cutoff / day.toNanos();
      times += ended ? 2 : mostlyEnded ? 1 : 0;
    }
    return times;
  }

  /** A step of a pass. */
  public final class Step implements Purge {
    private final List<List<FileInfo>> due;
    private final Cutoffs cutoffs;
    private final Duration day;
    private final Progress whenDone;

    Step(List<List<FileInfo>> due, Cutoffs cutoffs, Duration day, Progress whenDone) {
      this.due = due;
      this.cutoffs = cutoffs;
      this.day = day;
      this.whenDone = whenDone;
    }

    /** Those of the pass. */
    public Cutoffs cutoffs() {
      return cutoffs;
    }

    @Override
    public List<List<FileInfo>> candidates() {
      return due.subList(0, Math.min(due.size(), CANDIDATES_PER_STEP));
    }

    @Override
    public FileSet finish(FileSet set, int searched, List<FileInfo> outputs) {
      due.subList(0, searched).forEach(this::markSearched);
      markSearched(outputs);
      return searched == due.size() ? set.with(whenDone) : set;
    }

    private void markSearched(List<FileInfo> files) {
      long[] times = cutoffs.all().map(cutoffs::fromBucket).toArray();
      files.forEach(file -> searchedAt.put(file.name(), timesDue(file, times, day)));
    }
  }
}
