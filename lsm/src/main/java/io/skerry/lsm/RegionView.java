package io.skerry.lsm;

import io.skerry.lsm.scan.MergingCursor;
import io.skerry.lsm.scan.Source;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import io.skerry.series.SeriesSnapshot;
import java.util.ArrayList;
import java.util.List;

/** A region's files and buffers, each oldest first, read as one. */
record RegionView(
    OpenFiles opener,
    List<FileInfo> files,
    List<BufferSnapshot> buffers,
    long retainFromNanos,
    Runnable onClose)
    implements SeriesSnapshot {

  @Override
  public SeriesCursor open(Selection asked, ScanGuard guard) {
    Selection selection =
        asked.minNanos() >= retainFromNanos
            ? asked
            : new Selection(asked.matchers(), retainFromNanos, asked.maxNanos(), asked.need());
    List<Source> sources = new ArrayList<>();
    if (selection.minNanos() <= selection.maxNanos()) {
      for (FileInfo file : files) {
        if (file.overlaps(selection.minNanos(), selection.maxNanos())) {
          sources.add(opener.source(file, guard));
        }
      }
      for (BufferSnapshot buffer : buffers) {
        sources.add(buffer.contents());
      }
    }
    return MergingCursor.open(sources, selection, guard);
  }

  @Override
  public void close() {
    onClose.run();
  }
}
