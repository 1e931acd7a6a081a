package io.skerry.lsm.rollup;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.bytes.Slice;
import io.skerry.lsm.coding.ChunkEncoder;
import io.skerry.lsm.coding.Column;
import io.skerry.lsm.file.ColumnWriter;
import io.skerry.lsm.file.FileImage;
import io.skerry.lsm.file.FileWriter;
import io.skerry.lsm.scan.SpellingSearch;
import io.skerry.lsm.scan.SpellingSearch.Wanted;
import io.skerry.lsm.scan.StoredSeries;
import io.skerry.series.RollupMark.Readers;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.retention.RollupRange;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Rolls up every series that is due, into as many files as a limit of heap takes. */
public final class RollupFiles {
  private static final int COLUMN_HEAP_BYTES = 768;

  private final StoredSeries series;
  private final RollupRange range;
  private final long pairReachNanos;
  private final boolean notesShown;

  private final BitSet sources = new BitSet();

  /** By metric, and then by key. */
  private final Map<Slice, Map<Slice, Column>> held = new TreeMap<>(Slice::compare);

  private long heldBytes;
  private boolean done;

  /** The series at hand: for most readers, and then for those of counters if they may differ. */
  private List<SeriesRollup> unfinished = List.of();

  public RollupFiles(
      StoredSeries series, RollupRange range, long pairReachNanos, boolean notesShown) {
    this.notesShown = notesShown;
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
    do {
      if (unfinished.isEmpty()) {
        done = !series.next();
        if (!done && range.endNanos(series.key()) > range.minNanos()) {
          begin();
        }
      }
      if (!unfinished.isEmpty()) {
        holdMore(heapBytes);
      }
    } while (!done && unfinished.isEmpty() && heldBytes < heapBytes);
    return held.isEmpty() ? Optional.empty() : Optional.of(write());
  }

  private void begin() {
    long lastNanos = range.endNanos(series.key()) - 1;
    series.noteSources(
        range.minNanos(), Math.min(range.maxNanos(), series.throughBucket(lastNanos)), sources);
    unfinished =
        Stream.of(Selection.Use.INSTANTS, Selection.Use.COUNTERS)
            .limit(series.dependsOnUse() ? 2 : 1)
            .map(use -> new SeriesRollup(series, range, use, pairReachNanos, notesShown))
            .toList();
  }

  /** Holds the rest of the series at hand, or as much as fits. */
  private void holdMore(long heapBytes) {
    List<RollupColumns> columns =
        unfinished.stream().map(each -> each.next(heapBytes / unfinished.size())).toList();
    if (columns.size() == 1 || columns.getFirst().areSameAs(columns.getLast())) {
      hold(columns.getFirst(), Readers.ALL);
    } else {
      hold(columns.getFirst(), Readers.OTHERS);
      hold(columns.getLast(), Readers.OF_COUNTERS);
    }
    if (unfinished.stream().allMatch(SeriesRollup::isDone)) {
      unfinished = List.of();
    }
  }

  private void hold(RollupColumns columns, Readers readers) {
    Slice metric = Slice.of(series.key().metric().getBytes(UTF_8));
    heldBytes += columns.heapBytes();
    columns
        .markedFor(readers)
        .forEach(
            (mark, column) -> {
              Slice key = Slice.of(mark.after(series.key()));
              held.computeIfAbsent(metric, _ -> new TreeMap<>(Slice::compare)).put(key, column);
              heldBytes += COLUMN_HEAP_BYTES + key.length();
            });
  }

  /** One for each column that is held, in their order. */
  private List<Wanted> findSpellings() {
    var search = new SpellingSearch(ScanGuard.NONE);
    List<Wanted> all = new ArrayList<>();
    held.forEach(
        (metric, byKey) -> {
          String name = new String(metric.toArray(), UTF_8);
          byKey.keySet().forEach(key -> all.add(search.add(name, key)));
        });
    series.offerTo(search);
    return all;
  }

  private FileImage write() {
    List<Slice> keys =
        held.values().stream()
            .flatMap(byKey -> byKey.keySet().stream())
            .distinct()
            .sorted(Slice::compare)
            .toList();
    FileWriter file = FileWriter.of(keys, ChunkEncoder.dense());
    Iterator<Wanted> spellings = findSpellings().iterator();
    held.forEach(
        (metric, byKey) -> {
          ColumnWriter chunks = new ColumnWriter();
          byKey.forEach(
              (key, points) -> {
                int rank = Collections.binarySearch(keys, key, Slice::compare);
                chunks.spell(rank, spellings.next().spelling());
                file.addPoints(chunks, rank, points);
              });
          file.endColumn(metric, chunks);
        });
    held.clear();
    heldBytes = 0;
    return file.finish();
  }
}
