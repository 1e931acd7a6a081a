package io.skerry.storage.data;

import io.skerry.base.bytes.Slice;
import io.skerry.lsm.FileInfo;
import io.skerry.lsm.Tombstones;
import io.skerry.rows.DeltaRows;
import io.skerry.series.ChangeLog;
import io.skerry.series.ChangedTimes;
import io.skerry.series.retention.Cutoffs;
import io.skerry.series.retention.Lapses;
import io.skerry.series.retention.Rollup;
import io.skerry.storage.manifest.Manifest;
import io.skerry.storage.manifest.RollupProgress;
import io.skerry.storage.services.LocalFile;
import io.skerry.storage.services.Removals;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Turns everything that changes what a region shows into the times that it touches, for the result
 * cache. A flush or a merge changes nothing, unless it rolls points up.
 */
public final class RegionChanges {
  /** Rows that are no more than a second or two apart count as one change. */
  private static final int GRAIN_BITS = 30;

  private final ChangeLog log = new ChangeLog();
  private final Removals removals;
  private Cutoffs cutoffs;
  private Lapses lapses;

  RegionChanges(Removals removals) {
    this.removals = removals;
    cutoffs = removals.visible();
    lapses = removals.lapses().lapses();
  }

  ChangeLog.Version now() {
    return log.now(removals.pairInterval().plusMillis(removals.coarsestMillis()).toNanos());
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

  void onRows(Slice deltaRows) {
    log.record(
        times -> {
          var rows = new DeltaRows();
          rows.reset(deltaRows.array(), deltaRows.offset(), deltaRows.length());
          // Nearly every part lies within a grain or two, and is then added as one range.
          long min = Long.MAX_VALUE;
          long max = Long.MIN_VALUE;
          while (rows.next()) {
            long nanos = rows.nanos();
            if (nanos >> GRAIN_BITS < (min >> GRAIN_BITS) - 1
                || nanos >> GRAIN_BITS > (max >> GRAIN_BITS) + 1) {
              times.add(min, max);
              min = nanos;
              max = nanos;
            }
            min = Math.min(min, nanos);
            max = Math.max(max, nanos);
          }
          times.add(min, max);
        });
  }

  /** These go, and no file is known to have just their rows. */
  void onDropped(List<Buffer> buffers, List<LocalFile> files) {
    if (!files.isEmpty()) {
      log.record(
          times ->
              files.stream()
                  .flatMap(file -> file.info().spans().stream())
                  .forEach(span -> times.add(span.minNanos(), span.maxNanos())));
    }
    log.record(times -> buffers.forEach(buffer -> buffer.snapshot().addTimesTo(times)));
  }

  /**
   * Takes in a manifest's deletes, and any entries in it that this copy never applied.
   *
   * @param consecutive whether no manifest came between, in which a file or tombstone came and went
   */
  void onManifest(Manifest before, Manifest next, boolean skipsEntries, boolean consecutive) {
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
    if (skipsEntries) {
      log.record(
          times -> {
            Set<FileInfo> known = new HashSet<>(before.files());
            next.files().stream()
                .filter(file -> !known.contains(file))
                .flatMap(file -> file.spans().stream())
                .forEach(span -> times.add(span.minNanos(), span.maxNanos()));
          });
    }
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
