package io.skerry.storage.backup;

import io.skerry.base.bytes.MalformedException;
import io.skerry.base.cluster.RegionLayout;
import io.skerry.base.env.ObjectStore;
import io.skerry.logclient.Checkpoint;
import io.skerry.logclient.ManifestKey;
import io.skerry.logclient.Origin;
import io.skerry.lsm.Erasures;
import io.skerry.lsm.FileStore;
import io.skerry.series.Labels;
import io.skerry.series.Matcher;
import io.skerry.series.Points;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import io.skerry.series.SeriesKey;
import io.skerry.series.SeriesSnapshot;
import io.skerry.series.retention.AuditLine;
import io.skerry.series.retention.AuditLog;
import io.skerry.series.retention.Cutoffs;
import io.skerry.series.retention.Deletes;
import io.skerry.series.retention.TimeRanges;
import io.skerry.series.retention.Unmasker;
import io.skerry.storage.manifest.StoredManifest;
import io.skerry.storage.manifest.StoredRegion;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the points of a log whose import would undo something that the store has: another value at
 * their time, or a delete that the log's checkpoint lacks.
 *
 * <p>It goes by content. Two histories use the same epochs and sequences, so those cannot tell
 * which of two writes came later. Calls block.
 */
public final class FlushedChanges {
  private static final Logger LOG = LoggerFactory.getLogger(FlushedChanges.class);
  private static final ScanGuard IN_PARTS = ScanGuard.inParts(4096);

  /**
   * One stored key's points in order of time, and the indexes of those that would undo a change.
   */
  public record Series(SeriesKey key, Points points, BitSet doubtful) {
    public static Series copyOf(SeriesCursor cursor) {
      Labels labels = labelsOf(cursor.key());
      Points points = new Points();
      points.addAll(cursor.points());
      var key = new SeriesKey().set(labels.metric(), labels.key(), 0, labels.key().length);
      return new Series(key, points, new BitSet());
    }

    public Points those(boolean inDoubt) {
      Points chosen = new Points();
      for (int at = 0; at < points.size(); at++) {
        if (doubtful.get(at) == inDoubt) {
          chosen.addFrom(points, at);
        }
      }
      return chosen;
    }
  }

  private final ObjectStore store;
  private final RegionLayout layout;
  private final int region;
  private final long deletedThrough;
  private final FileStore files;

  /** For the entries that follow this checkpoint. */
  public FlushedChanges(ObjectStore store, RegionLayout layout, int region, Checkpoint checkpoint) {
    this.store = store;
    this.layout = layout;
    this.region = region;
    deletedThrough = checkpoint.origin().map(Origin::deletedThrough).orElse(0L);
    files = FileStore.forOneJob(store);
  }

  /** Marks the batch's doubtful points, which are all of them if the store cannot be read. */
  public void mark(List<Series> batch) {
    try {
      markDeleted(batch);
      for (ManifestKey manifest : manifests()) {
        markReplaced(batch, StoredManifest.load(store, manifest));
      }
    } catch (IOException | UncheckedIOException | MalformedException failure) {
      LOG.warn("region {}: cannot compare with the store: {}", region, failure.toString());
      batch.forEach(series -> series.doubtful.set(0, series.points.size()));
    }
  }

  private void markDeleted(List<Series> batch) throws IOException {
    List<AuditLine> later =
        AuditLog.load(store, deletedThrough).stream()
            .filter(line -> !line.isPurge() && line.id() > deletedThrough)
            .toList();
    Unmasker unmasker = new Unmasker(later);
    batch.forEach(series -> UndoneDeletes.offerLabels(series.key, unmasker));
    for (Deletes.Delete delete : unmasker.deletes()) {
      for (Selection selection : delete.deletion().compile()) {
        for (Series series : batch) {
          if (selection.matches(series.key)) {
            TimeRanges gone = delete.deletion().addTo(TimeRanges.NONE, series.key);
            for (int at = 0; at < series.points.size(); at++) {
              if (gone.contains(series.points.timestamps()[at])) {
                series.doubtful.set(at);
              }
            }
          }
        }
      }
    }
  }

  /** The region may have been split since, and a child without a manifest has its ancestor's. */
  private Set<ManifestKey> manifests() throws IOException {
    Set<ManifestKey> found = new LinkedHashSet<>();
    for (int leaf : layout.leavesUnder(region).toArray()) {
      for (int id : layout.lineage(leaf).boxed().sorted(Comparator.reverseOrder()).toList()) {
        Optional<ManifestKey> newest = StoredRegion.of(layout.cluster(), id).newest(store);
        if (newest.isPresent()) {
          found.add(newest.get());
          break;
        }
      }
    }
    return found;
  }

  private void markReplaced(List<Series> batch, StoredManifest manifest) {
    Map<Labels, List<Series>> byKey = new HashMap<>();
    long minNanos = Long.MAX_VALUE;
    long maxNanos = Long.MIN_VALUE;
    for (Series series : batch) {
      byKey.computeIfAbsent(labelsOf(series.key), _ -> new ArrayList<>()).add(series);
      minNanos = Math.min(minNanos, series.points.timestamps()[0]);
      maxNanos = Math.max(maxNanos, series.points.timestamps()[series.points.size() - 1]);
    }
    var erasures = new Erasures(Cutoffs.NONE, manifest.tombstones());
    Selection all = Selection.of(Matcher.COPIES_AS_STORED).between(minNanos, maxNanos);
    try (SeriesSnapshot view =
            files.view(manifest.files(), List.of(), Long.MIN_VALUE, erasures, () -> {});
        SeriesCursor stored = view.open(all, IN_PARTS)) {
      while (stored.next()) {
        List<Series> logged = byKey.getOrDefault(labelsOf(stored.key()), List.of());
        for (boolean more = !logged.isEmpty(); more; more = stored.nextPart()) {
          logged.forEach(series -> compare(series, stored.points()));
        }
      }
    }
  }

  private static void compare(Series series, Points stored) {
    Points logged = series.points;
    for (int index = 0; index < stored.size(); index++) {
      int at =
          Arrays.binarySearch(logged.timestamps(), 0, logged.size(), stored.timestamps()[index]);
      if (at >= 0 && !isSame(logged, at, stored, index)) {
        series.doubtful.set(at);
      }
    }
  }

  private static boolean isSame(Points one, int at, Points other, int index) {
    return one.kinds()[at] == other.kinds()[index]
        && (one.kinds()[at] == Points.STRING
            ? one.string(at).equals(other.string(index))
            : one.values()[at] == other.values()[index]);
  }

  private static Labels labelsOf(SeriesKey key) {
    return Labels.wrap(
        key.metric(), Arrays.copyOfRange(key.bytes(), key.offset(), key.offset() + key.length()));
  }
}
