package io.skerry.lsm.scan;

import io.skerry.series.ByteKeyTable;
import io.skerry.series.LabelSink;
import io.skerry.series.Labels;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import io.skerry.series.SeriesKey;
import io.skerry.series.SeriesSnapshot;
import io.skerry.series.retention.Cutoffs;
import io.skerry.series.retention.DeletedPoints;
import io.skerry.series.retention.Erasure;
import io.skerry.series.retention.TimeRanges;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A source without the points that have expired under a rule, or were deleted. */
public record ErasingSource(Source source, Erasure erasure) implements Source {
  private static final Selection ALL_SERIES = Selection.of().withNeed(Selection.Need.LABELS);

  public static Source of(Source source, Erasure erasure) {
    return erasure.isEmpty() ? source : new ErasingSource(source, erasure);
  }

  @Override
  public Optional<SourceScan> scan(Selection selection, ScanGuard guard) {
    return source
        .scan(selection, guard)
        .map(scan -> new ErasingScan(scan, erasure, selection, guard));
  }

  @Override
  public void metrics(ScanGuard guard, LabelSink names) {
    LabelSink filter = withoutVanished(Labels.METRIC_NAME, guard, names);
    if (filter == null) {
      remaining().labelValues(Labels.METRIC_NAME, ALL_SERIES, guard, names);
    } else {
      source.metrics(guard, filter);
    }
  }

  @Override
  public void labelNames(ScanGuard guard, LabelSink names) {
    LabelSink filter = withoutVanished(VanishedLabels.NAMES, guard, names);
    if (filter == null) {
      remaining().labelNames(ALL_SERIES, guard, names);
    } else {
      source.labelNames(guard, filter);
    }
  }

  @Override
  public void labelValues(byte[] name, ScanGuard guard, LabelSink values) {
    String label = new String(name, StandardCharsets.UTF_8);
    LabelSink filter = withoutVanished(label, guard, values);
    if (filter == null) {
      remaining().labelValues(label, ALL_SERIES, guard, values);
    } else {
      source.labelValues(name, guard, filter);
    }
  }

  /** Corrects what the source's index lists. Null if so much is gone that only a scan can tell. */
  private @Nullable LabelSink withoutVanished(String label, ScanGuard guard, LabelSink sink) {
    DeletedPoints deleted = erasure.deleted();
    if (erasure.foreign() != null || deleted == null) {
      return erasure.foreign() == null ? sink : null;
    }
    ByteKeyTable vanished = VanishedLabels.find(source, deleted, label, guard);
    return vanished == null
        ? null
        : (bytes, from, to) -> vanished.find(bytes, from, to) >= 0 || sink.accept(bytes, from, to);
  }

  /** Whether any chunk overlaps a delete of its series. It reads no points. */
  public boolean holdsDeleted(ScanGuard guard) {
    DeletedPoints deleted = erasure.deleted();
    return deleted != null
        && deleted
            .selections()
            .anyMatch(
                selection ->
                    holdsAny(
                        CopiesApart.ofAllCopies(selection),
                        key -> deleted.addTo(TimeRanges.NONE, key),
                        guard));
  }

  /** Whether the index lists a key that a delete names, with or without chunks. */
  public boolean listsDeletedKey(ScanGuard guard) {
    DeletedPoints deleted = erasure.deleted();
    return deleted != null
        && deleted
            .selections()
            .map(selection -> selection.matchers().stream().filter(m -> !m.onMetricName()).toList())
            .filter(onKeys -> !onKeys.isEmpty())
            .flatMap(onKeys -> source.scan(ALL_SERIES.withMatchers(onKeys), guard).stream())
            .anyMatch(scan -> scan.keyCount() > 0);
  }

  /** Whether any chunk begins before its series' cutoff. It reads no points. */
  public boolean holdsExpired(ScanGuard guard) {
    long latest = erasure.latestCutoffNanos();
    return latest != Cutoffs.NEVER
        && holdsAny(ALL_SERIES.between(Long.MIN_VALUE, latest - 1), erasure::expired, guard);
  }

  /** Whether a selected chunk overlaps the times that are gone under its stored key. */
  private boolean holdsAny(
      Selection selection, Function<SeriesKey, TimeRanges> goneOf, ScanGuard guard) {
    var series = new CopiesWalk(OpenScans.of(List.of(source), selection, guard), guard);
    while (series.next()) {
      for (Copies.Piece piece : series.copies().piecesAndRollups().toList()) {
        TimeRanges gone = goneOf.apply(StoredKey.of(series.key(), piece.mark()).asSeries());
        if (piece.stretches().stream()
            .anyMatch(each -> gone.overlaps(each.minNanos(), each.maxNanos()))) {
          return true;
        }
      }
    }
    return false;
  }

  /** The series that are left, for look-ups that the indexes cannot answer. */
  private SeriesSnapshot remaining() {
    return new SeriesSnapshot() {
      @Override
      public SeriesCursor open(Selection selection, ScanGuard guard) {
        return SeriesCursors.open(List.of(ErasingSource.this), selection, guard);
      }

      @Override
      public void close() {}
    };
  }
}
