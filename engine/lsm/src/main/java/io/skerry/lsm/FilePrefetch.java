package io.skerry.lsm;

import io.skerry.lsm.scan.SeriesCursors;
import io.skerry.lsm.scan.Source;
import io.skerry.lsm.scan.SourceScan;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import io.skerry.series.SeriesKey;
import io.skerry.series.SeriesSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Opens one file for some scans, and names the ranges that they will read. Where those cannot be
 * known, it reads a few series itself and drops them, so that their pages are cached.
 */
record FilePrefetch(OpenFiles opener, FileInfo file, List<Selection> selections)
    implements SeriesSnapshot.Prefetch {
  private static final int KEYS_MAX = 1024;
  private static final int POINTS_MAX = 1 << 18;

  /** One job for each file that is not all on the local disk and that a selection's times touch. */
  static List<SeriesSnapshot.Prefetch> of(
      OpenFiles opener, List<FileInfo> files, List<Selection> selections) {
    return files.stream()
        .filter(file -> selections.stream().anyMatch(selection -> touches(selection, file)))
        .filter(file -> !opener.isLocal(file))
        .map(
            file ->
                opener
                    .whole(file)
                    .filter(_ -> !opener.isOpen(file))
                    .orElseGet(() -> new FilePrefetch(opener, file, selections)))
        .toList();
  }

  private static boolean touches(Selection selection, FileInfo file) {
    return file.overlaps(selection.minNanos(), selection.maxNanos());
  }

  @Override
  public List<SeriesSnapshot.Prefetch> run(ScanGuard guard) {
    Source source = opener.source(file);
    List<SeriesSnapshot.Prefetch> ranges = new ArrayList<>();
    for (Selection selection : selections) {
      SourceScan scan =
          touches(selection, file) ? source.scan(selection, guard).orElse(null) : null;
      if (scan != null
          && selection.need() == Selection.Need.LABELS
          && selection.matchers().isEmpty()) {
        // Such a look-up reads only the labels, which follow the keys.
        scan.key(scan.keyCount() - 1, "", new SeriesKey());
      } else if (scan != null && !opener.isLocal(file)) {
        Optional<List<SeriesSnapshot.Prefetch>> known =
            opener.rangesOf(file, scan, selection, guard);
        known.ifPresent(ranges::addAll);
        if (known.isEmpty() && scan.keyCount() <= KEYS_MAX) {
          readSome(source, selection, guard);
        }
      }
    }
    return ranges;
  }

  private static void readSome(Source source, Selection selection, ScanGuard guard) {
    try (SeriesCursor cursor = SeriesCursors.open(List.of(source), selection, guard)) {
      for (int points = 0; points < POINTS_MAX && cursor.next(); ) {
        points += 1 + cursor.pointCount();
      }
    }
  }
}
