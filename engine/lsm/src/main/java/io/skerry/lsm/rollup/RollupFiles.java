package io.skerry.lsm.rollup;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.bytes.Slice;
import io.skerry.lsm.coding.ChunkEncoder;
import io.skerry.lsm.coding.Column;
import io.skerry.lsm.file.ColumnWriter;
import io.skerry.lsm.file.FileImage;
import io.skerry.lsm.file.FileWriter;
import io.skerry.lsm.scan.StoredSeries;
import io.skerry.series.RollupMark.Readers;
import io.skerry.series.Selection;
import io.skerry.series.retention.Rollup;
import io.skerry.series.retention.RollupRange;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Rolls up every series that is due, into as many files as a limit of heap takes. */
public final class RollupFiles {
  /** In arrays that grow by doubling. */
  private static final int POINT_HEAP_BYTES = 34;

  private static final int COLUMN_HEAP_BYTES = 768;

  private final StoredSeries series;
  private final RollupRange range;
  private final long pairReachNanos;
  private final BitSet sources = new BitSet();

  /** By metric, and then by key. */
  private final Map<Slice, Map<Slice, Column>> held = new TreeMap<>(Slice::compare);

  private long heldBytes;
  private boolean done;

  public RollupFiles(StoredSeries series, RollupRange range, long pairReachNanos) {
    this.series = series;
    this.range = range;
    this.pairReachNanos = pairReachNanos;
  }

  public boolean isDone() {
    return done;
  }

  /** The numbers of the sources with points that the files so far replace. */
  public IntStream replacedSources() {
    return sources.stream();
  }

  /** The next file, or none if no point was left. Blocks. */
  public Optional<FileImage> next(long heapBytes) {
    while (!done && heldBytes < heapBytes) {
      done = !series.next();
      if (!done && range.endNanos(series.key()) > range.minNanos()) {
        rollUp();
      }
    }
    return held.isEmpty() ? Optional.empty() : Optional.of(write());
  }

  private void rollUp() {
    long lastNanos = range.endNanos(series.key()) - 1;
    series.noteSources(
        range.minNanos(),
        Math.min(range.maxNanos(), Rollup.bucketEnd(lastNanos, series.coarsestMillis())),
        sources);
    RollupColumns usual = SeriesRollup.of(series, range, Selection.Use.SUMS, pairReachNanos);
    if (series.dependsOnUse()) {
      RollupColumns ofCounter =
          SeriesRollup.of(series, range, Selection.Use.COUNTERS, pairReachNanos);
      if (!ofCounter.areSameAs(usual)) {
        hold(usual, Readers.OTHERS);
        hold(ofCounter, Readers.OF_COUNTERS);
        return;
      }
    }
    hold(usual, Readers.ALL);
  }

  private void hold(RollupColumns columns, Readers readers) {
    Slice metric = Slice.of(series.key().metric().getBytes(UTF_8));
    columns
        .markedFor(readers)
        .forEach(
            (mark, column) -> {
              Slice key = Slice.of(mark.after(series.key()));
              held.computeIfAbsent(metric, _ -> new TreeMap<>(Slice::compare)).put(key, column);
              heldBytes +=
                  COLUMN_HEAP_BYTES + key.length() + (long) POINT_HEAP_BYTES * column.size();
            });
  }

  private FileImage write() {
    List<Slice> keys =
        held.values().stream()
            .flatMap(byKey -> byKey.keySet().stream())
            .distinct()
            .sorted(Slice::compare)
            .toList();
    FileWriter file = FileWriter.of(keys, ChunkEncoder.dense());
    held.forEach(
        (metric, byKey) -> {
          ColumnWriter chunks = new ColumnWriter();
          byKey.forEach(
              (key, points) ->
                  file.addPoints(
                      chunks, Collections.binarySearch(keys, key, Slice::compare), points));
          file.endColumn(metric, chunks);
        });
    held.clear();
    heldBytes = 0;
    return file.finish();
  }
}
