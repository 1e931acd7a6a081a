package io.skerry.lsm;

import io.skerry.lsm.buffer.BufferContents;
import io.skerry.lsm.scan.ErasingSource;
import io.skerry.lsm.scan.MergingCursor;
import io.skerry.lsm.scan.Source;
import io.skerry.series.LabelSink;
import io.skerry.series.Labels;
import io.skerry.series.ScanGuard;
import io.skerry.series.ScanScope;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import io.skerry.series.SeriesKey;
import io.skerry.series.SeriesSnapshot;
import io.skerry.series.retention.Cutoffs;
import io.skerry.series.retention.Erasure;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/** A region's files and buffers, each oldest first, read as one. */
record RegionView(
    OpenFiles opener,
    List<FileInfo> files,
    List<BufferSnapshot> buffers,
    long retainFromNanos,
    long pairReachNanos,
    Erasures erasures,
    Runnable onClose)
    implements SeriesSnapshot {

  /**
   * A file or buffer that a read needs.
   *
   * @param stored with its expired and deleted points
   * @param shown without those, but for the ones before {@code retainFromNanos}
   * @param beginsBefore whether it may have a point before a time
   * @param lapsed see {@link Erasure#lapsed}
   */
  private record Part(
      Source stored, Source shown, LongPredicate beginsBefore, List<Cutoffs> lapsed) {}

  @Override
  public SeriesCursor open(Selection asked, ScanGuard guard) {
    return MergingCursor.open(
        selection -> parts(selection).stream().map(Part::shown).toList(),
        retained(asked),
        retainFromNanos,
        pairReachNanos,
        guard);
  }

  private Selection retained(Selection asked) {
    return asked.minNanos() >= retainFromNanos ? asked : asked.from(retainFromNanos);
  }

  @Override
  public void labelNames(Selection selection, ScanGuard guard, LabelSink names) {
    if (!selection.matchers().isEmpty()) {
      SeriesSnapshot.super.labelNames(selection, guard, names);
      return;
    }
    listAll(
        selection,
        guard,
        (index, scope) -> {
          // Deletes may have left it no series.
          index.metrics(
              scope,
              (_, _, _) -> {
                names.accept(Labels.METRIC_NAME);
                return false;
              });
          // An index lists a replica's mark as a label with no name.
          index.labelNames(scope, (bytes, from, to) -> from == to || names.accept(bytes, from, to));
        },
        (series, scope) -> series.labelNames(selection, scope, names));
  }

  @Override
  public void labelValues(String name, Selection selection, ScanGuard guard, LabelSink values) {
    if (name.isEmpty()) {
      // Only a replica's mark has no name.
      return;
    } else if (!selection.matchers().isEmpty()) {
      SeriesSnapshot.super.labelValues(name, selection, guard, values);
      return;
    }
    listAll(
        selection,
        guard,
        (index, scope) -> {
          if (name.equals(Labels.METRIC_NAME)) {
            index.metrics(scope, values);
          } else {
            index.labelValues(name.getBytes(StandardCharsets.UTF_8), scope, values);
          }
        },
        (series, scope) -> series.labelValues(name, selection, scope, values));
  }

  /**
   * With no matchers, labels come from the indexes, and time is judged a file at a time. A file or
   * buffer that holds expired points is scanned instead, since its index still lists their series.
   */
  private void listAll(
      Selection selection,
      ScanGuard guard,
      BiConsumer<Source, ScanGuard> byIndex,
      BiConsumer<SeriesSnapshot, ScanGuard> byScan) {
    ExpiredSeries expired = new ExpiredSeries(erasures.cutoffs());
    for (Part part : parts(selection.withNeed(Selection.Need.LABELS))) {
      guard.check();
      try (ScanScope scope = new ScanScope(guard)) {
        if (part.beginsBefore.test(retainFromNanos)
            || (part.beginsBefore.test(erasures.cutoffs().latestNanos())
                && expired.anyIn(part.stored, guard))
            || part.lapsed.stream()
                .anyMatch(each -> new ExpiredSeries(each).anyIn(part.stored, guard))) {
          byScan.accept(only(part.shown), scope);
        } else {
          byIndex.accept(part.shown, scope);
        }
      }
    }
  }

  private SeriesSnapshot only(Source source) {
    return new SeriesSnapshot() {
      @Override
      public SeriesCursor open(Selection selection, ScanGuard guard) {
        return MergingCursor.open(List.of(source), retained(selection), guard);
      }

      @Override
      public void close() {}
    };
  }

  /** Those that may have a retained point in the selection's time range, oldest first. */
  private List<Part> parts(Selection selection) {
    long from = Math.max(selection.minNanos(), retainFromNanos);
    long to = selection.maxNanos();
    // Labels may be listed on the strength of points outside the range, unless those are gone too.
    boolean listsLabels = selection.need() == Selection.Need.LABELS;
    long erasedFrom = listsLabels ? retainFromNanos : from;
    long erasedTo = listsLabels ? Long.MAX_VALUE : to;
    List<Part> parts = new ArrayList<>();
    if (from <= to) {
      for (FileInfo file : files) {
        if (file.overlaps(from, to)) {
          Source stored = opener.source(file);
          Erasure erasure = erasures.of(file, erasedFrom, erasedTo);
          parts.add(
              new Part(
                  stored,
                  ErasingSource.of(stored, erasure),
                  nanos -> file.spans().getFirst().minNanos() < nanos,
                  erasure.lapsed()));
        }
      }
      for (BufferSnapshot buffer : buffers) {
        BufferContents stored = buffer.contents();
        if (stored.overlaps(from, to)) {
          Erasure erasure = erasures.of(buffer, erasedFrom);
          parts.add(
              new Part(
                  stored,
                  ErasingSource.of(stored, erasure),
                  nanos -> nanos > Long.MIN_VALUE && stored.overlaps(Long.MIN_VALUE, nanos - 1),
                  erasure.lapsed()));
        }
      }
    }
    return parts;
  }

  @Override
  public Extent seriesBeyond(Extent earlier, long sinceNanos, Consumer<SeriesKey> found) {
    return RegionExtent.advance(earlier, this, sinceNanos, found);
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
