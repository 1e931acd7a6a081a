package io.skerry.lsm;

import io.skerry.lsm.scan.ErasingSource;
import io.skerry.lsm.scan.MergingCursor;
import io.skerry.lsm.scan.Source;
import io.skerry.series.LabelSink;
import io.skerry.series.Labels;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import io.skerry.series.SeriesSnapshot;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** A region's files and buffers, each oldest first, read as one. */
record RegionView(
    OpenFiles opener,
    List<FileInfo> files,
    List<BufferSnapshot> buffers,
    long retainFromNanos,
    Erasures erasures,
    Runnable onClose)
    implements SeriesSnapshot {

  @Override
  public SeriesCursor open(Selection asked, ScanGuard guard) {
    Selection selection =
        asked.minNanos() >= retainFromNanos
            ? asked
            : new Selection(asked.matchers(), retainFromNanos, asked.maxNanos(), asked.need());
    return MergingCursor.open(sources(selection), selection, guard);
  }

  /** With no matchers, names come from the indexes, and time is judged a file at a time. */
  @Override
  public void labelNames(Selection selection, ScanGuard guard, LabelSink names) {
    if (!selection.matchers().isEmpty()) {
      SeriesSnapshot.super.labelNames(selection, guard, names);
      return;
    }
    for (Source source : sources(selection)) {
      guard.check();
      names.accept(Labels.METRIC_NAME);
      source.labelNames(guard, names);
    }
  }

  @Override
  public void labelValues(String name, Selection selection, ScanGuard guard, LabelSink values) {
    if (!selection.matchers().isEmpty()) {
      SeriesSnapshot.super.labelValues(name, selection, guard, values);
      return;
    }
    for (Source source : sources(selection)) {
      guard.check();
      if (name.equals(Labels.METRIC_NAME)) {
        source.metrics(guard, values);
      } else {
        source.labelValues(name.getBytes(StandardCharsets.UTF_8), guard, values);
      }
    }
  }

  /** Those that may have a retained point in the selection's time range, oldest first. */
  private List<Source> sources(Selection selection) {
    long from = Math.max(selection.minNanos(), retainFromNanos);
    long to = selection.maxNanos();
    List<Source> sources = new ArrayList<>();
    if (from <= to) {
      for (int position = 0; position < files.size(); position++) {
        FileInfo file = files.get(position);
        if (file.overlaps(from, to)) {
          sources.add(ErasingSource.of(opener.source(file), erasures.of(file, position, from, to)));
        }
      }
      for (BufferSnapshot buffer : buffers) {
        if (buffer.contents().overlaps(from, to)) {
          sources.add(ErasingSource.of(buffer.contents(), erasures.of(buffer, from)));
        }
      }
    }
    return sources;
  }

  @Override
  public List<Prefetch> prefetches(List<Selection> selections) {
    return FilePrefetch.of(opener, files, selections);
  }

  @Override
  public void close() {
    onClose.run();
  }
}
