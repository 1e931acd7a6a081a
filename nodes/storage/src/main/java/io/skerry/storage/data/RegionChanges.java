package io.skerry.storage.data;

import io.skerry.base.bytes.Slice;
import io.skerry.logclient.Checkpoint;
import io.skerry.lsm.FileInfo;
import io.skerry.lsm.Tombstones;
import io.skerry.query.cache.StoredResults;
import io.skerry.rows.DeltaRows;
import io.skerry.series.ChangeLog;
import io.skerry.series.ChangedTimes;
import io.skerry.series.retention.Cutoffs;
import io.skerry.series.retention.Lapses;
import io.skerry.series.retention.Rollup;
import io.skerry.storage.manifest.Manifest;
import io.skerry.storage.manifest.RollupProgress;
import io.skerry.storage.services.Removals;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Turns everything that changes what a region shows into the times that it touches, for the result
 * cache. A flush or a merge changes nothing, unless it rolls points up.
 */
public final class RegionChanges {
  /** Rows that are no more than a second or two apart count as one change. */
  private static final int GRAIN_BITS = 30;

  private final ChangeLog log = new ChangeLog();
  private final Removals removals;

  /** The times of the rows that no checkpoint has yet, by the last entry of each frozen run. */
  private final NavigableMap<Long, ChangedTimes> frozenTimes = new TreeMap<>();

  private ChangedTimes liveTimes = new ChangedTimes();

  // The latest rows' times, which are not noted elsewhere yet. Most further rows fall among them.
  private long runMinNanos = Long.MAX_VALUE;
  private long runMaxNanos = Long.MIN_VALUE;

  // The run before, which is not noted either, since late rows come among live ones.
  private long otherMinNanos = Long.MAX_VALUE;
  private long otherMaxNanos = Long.MIN_VALUE;

  private Cutoffs cutoffs;
  private Lapses lapses;

  RegionChanges(Removals removals) {
    this.removals = removals;
    cutoffs = removals.visible();
    lapses = removals.lapses().lapses();
  }

  ChangeLog.Version now() {
    endRuns();
    return log.now(reachNanos());
  }

  private long reachNanos() {
    return removals.pairInterval().plusMillis(removals.coarsestMillis()).toNanos();
  }

  /** Takes in the node's new settings. */
  public void onSettings() {
    Cutoffs before = cutoffs;
    cutoffs = removals.visible();
    if (cutoffs.followFrom(before)) {
      long[] from = before.all().toArray();
      long[] to = cutoffs.all().toArray();
      for (int rule = 0; rule < from.length; rule++) {
        changedUntil(from[rule], to[rule]);
      }
    } else if (removals.coarsestMillis() > 0) {
      // An import may have brought buckets before this node heard of their rule.
      onRowsBetween(Long.MIN_VALUE, Long.MAX_VALUE);
    } else {
      changedUntil(
          Math.min(before.earliestNanos(), cutoffs.earliestNanos()),
          Math.max(before.latestNanos(), cutoffs.latestNanos()));
    }
    if (!lapses.equals(removals.lapses().lapses())) {
      lapses = removals.lapses().lapses();
      onUnknownChange();
    }
  }

  /**
   * Lends the copy as it is now to some work on stored results. Empty while a lapse of retention
   * hides points, since no checkpoint tells which.
   */
  public <T> Optional<T> withCopy(
      int region, Checkpoint checkpoint, Function<StoredResults.Copy, T> work) {
    if (!lapses.list().isEmpty()) {
      return Optional.empty();
    }
    endRuns();
    var unflushed = new ChangedTimes();
    frozenTimes.values().forEach(times -> unflushed.addAll(times, 0));
    unflushed.addAll(liveTimes, 0);
    ChangeLog.Version version = now();
    try {
      return Optional.of(
          work.apply(
              new StoredResults.Copy(
                  region, checkpoint.manifest(), version, unflushed, cutoffs, reachNanos())));
    } finally {
      version.release();
    }
  }

  void onRows(Slice deltaRows) {
    var rows = new DeltaRows();
    rows.reset(deltaRows.array(), deltaRows.offset(), deltaRows.length());
    while (rows.next()) {
      long nanos = rows.nanos();
      if (nanos < runMinNanos || nanos > runMaxNanos) {
        extendRun(nanos);
      }
    }
  }

  private void extendRun(long nanos) {
    if (!isNearRun(nanos)) {
      swapRuns();
      if (!isNearRun(nanos)) {
        endRun();
      }
    }
    runMinNanos = Math.min(runMinNanos, nanos);
    runMaxNanos = Math.max(runMaxNanos, nanos);
  }

  private boolean isNearRun(long nanos) {
    return nanos >> GRAIN_BITS >= (runMinNanos >> GRAIN_BITS) - 1
        && nanos >> GRAIN_BITS <= (runMaxNanos >> GRAIN_BITS) + 1;
  }

  private void swapRuns() {
    long minNanos = runMinNanos;
    long maxNanos = runMaxNanos;
    runMinNanos = otherMinNanos;
    runMaxNanos = otherMaxNanos;
    otherMinNanos = minNanos;
    otherMaxNanos = maxNanos;
  }

  /** Must come before any look at the log or the live times. */
  private void endRuns() {
    endRun();
    swapRuns();
    endRun();
  }

  private void endRun() {
    if (runMinNanos <= runMaxNanos) {
      onRowsBetween(runMinNanos, runMaxNanos);
      runMinNanos = Long.MAX_VALUE;
      runMaxNanos = Long.MIN_VALUE;
    }
  }

  void onRowsBetween(long minNanos, long maxNanos) {
    addWritten(minNanos, maxNanos, liveTimes);
    log.record(times -> addWritten(minNanos, maxNanos, times));
  }

  /**
   * A row at a rolled-up time may be of a bucket. That bears on more than its own time, also for a
   * result whose scan met no rollup.
   */
  private void addWritten(long minNanos, long maxNanos, ChangedTimes times) {
    times.add(minNanos, maxNanos);
    if (minNanos < removals.rawFromNanos()) {
      times.add(minNanos, Math.min(maxNanos, removals.rawFromNanos()), reachNanos());
    }
  }

  /** The rows so far end with this entry, so a checkpoint may. */
  void onFrozen(long sequence) {
    endRuns();
    frozenTimes.put(sequence, liveTimes);
    liveTimes = new ChangedTimes();
  }

  /** The rows after the checkpoint go. */
  void onDropped() {
    endRuns();
    log.record(times -> frozenTimes.values().forEach(frozen -> times.addAll(frozen, 0)));
    log.record(times -> times.addAll(liveTimes, 0));
    frozenTimes.clear();
    liveTimes = new ChangedTimes();
  }

  /**
   * Takes in a manifest's deletes, and any entries in it that this copy never applied.
   *
   * @param consecutive whether no manifest came between, in which a file or tombstone came and went
   */
  void onManifest(Manifest before, Manifest next, boolean skipsEntries, boolean consecutive) {
    frozenTimes.headMap(next.sequence(), true).clear();
    long deletedThrough = before.tombstones().appliedThrough();
    boolean deletes = next.tombstones().appliedThrough() != deletedThrough;
    boolean rollsUp =
        RollupProgress.of(next.rules()).rewrites() != RollupProgress.of(before.rules()).rewrites();
    if (rollsUp || (!consecutive && (deletes || skipsEntries))) {
      onUnknownChange();
    }
    if (deletes) {
      log.record(
          times ->
              next.tombstones().list().stream()
                  .filter(stone -> stone.id() > deletedThrough)
                  .map(Tombstones.Tombstone::deletion)
                  .forEach(
                      deletion -> addRemoved(deletion.minNanos(), deletion.maxNanos(), times)));
    }
    log.record(
        times -> {
          List<FileInfo> added = filesOnlyIn(next, before);
          if (skipsEntries) {
            added.stream()
                .flatMap(file -> file.spans().stream())
                .forEach(span -> addWritten(span.minNanos(), span.maxNanos(), times));
          }
          // No merge explains these. The leader may know of cutoffs that this node does not.
          filesOnlyIn(before, next).stream()
              .filter(
                  gone ->
                      added.stream()
                          .noneMatch(file -> file.overlaps(gone.minNanos(), gone.maxNanos())))
              .forEach(gone -> addRemoved(gone.minNanos(), gone.maxNanos(), times));
        });
  }

  static List<FileInfo> filesOnlyIn(Manifest one, Manifest other) {
    Set<String> known = other.files().stream().map(FileInfo::name).collect(Collectors.toSet());
    return one.files().stream().filter(file -> !known.contains(file.name())).toList();
  }

  void onUnknownChange() {
    log.record(times -> times.add(Long.MIN_VALUE, Long.MAX_VALUE));
  }

  private void changedUntil(long fromNanos, long endNanos) {
    if (fromNanos < endNanos) {
      log.record(times -> addRemoved(fromNanos, endNanos - 1, times));
    }
  }

  /** A removal takes whole any bucket that it cuts. */
  private void addRemoved(long minNanos, long maxNanos, ChangedTimes times) {
    long resolution = removals.coarsestMillis();
    if (resolution == 0) {
      times.add(minNanos, maxNanos);
    } else {
      times.add(Rollup.bucketStart(minNanos, resolution), Rollup.bucketEnd(maxNanos, resolution));
    }
  }
}
