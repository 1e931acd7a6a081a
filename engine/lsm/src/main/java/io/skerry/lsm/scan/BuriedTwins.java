package io.skerry.lsm.scan;

import io.skerry.base.bytes.Slice;
import io.skerry.series.Points;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesKey;
import io.skerry.series.retention.TimeRanges;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Function;

/**
 * What one file has of the {@link Twins} that deletes took: their voids, and the samples beneath.
 * They lie outside the deletes' ranges, so a purge must look for them. A void may leave its file
 * only when no earlier file has the sample.
 */
public final class BuriedTwins {
  public static final BuriedTwins NONE = new BuriedTwins();

  private record Copy(String metric, Slice key) {}

  private final Map<Copy, Set<Long>> times = new HashMap<>();

  private BuriedTwins() {}

  /**
   * Those beside the ends of deletes, for each file that has any, by its name. Blocks.
   *
   * @param files gives those that a selection needs, oldest first and with nothing erased
   */
  public static Map<String, BuriedTwins> beside(
      List<Selection> deletes, Function<Selection, SequencedMap<String, Source>> files) {
    Map<String, BuriedTwins> found = new HashMap<>();
    for (Selection deleted : deletes) {
      for (long edge : List.of(deleted.minNanos(), deleted.maxNanos())) {
        Selection around = Twins.around(deleted, edge);
        List<String> names = new ArrayList<>();
        List<SourceScan> scans = new ArrayList<>();
        files
            .apply(around)
            .forEach(
                (name, file) ->
                    file.scan(around, ScanGuard.NONE)
                        .ifPresent(
                            scan -> {
                              names.add(name);
                              scans.add(scan);
                            }));
        MergingCursor.forEachPair(
            scans,
            around,
            false,
            (series, copies) ->
                find(
                    series,
                    copies,
                    edge,
                    piece ->
                        found.computeIfAbsent(names.get(piece.source()), _ -> new BuriedTwins())));
      }
    }
    return found;
  }

  private static void find(
      SeriesKey series, Copies copies, long edge, Function<Copies.Piece, BuriedTwins> ofFile) {
    for (Map.Entry<Slice, Points> copy : copies.around(edge).entrySet()) {
      Slice mark = copy.getKey();
      Points points = copy.getValue();
      for (int at = 0; at < points.size(); at++) {
        long nanos = points.timestamps()[at];
        // A void with an unmarked point at its time is a correction's.
        if (ReplicaChoice.isVoid(points, at) && copies.holding(Slice.EMPTY, nanos).isEmpty()) {
          bury(series, copies, mark, nanos, ofFile);
        }
      }
    }
    for (Map.Entry<Slice, long[]> claims : copies.withdrawnAround(edge).entrySet()) {
      for (long nanos : claims.getValue()) {
        bury(series, copies, Slice.EMPTY, nanos, ofFile);
        bury(series, copies, claims.getKey(), nanos, ofFile);
      }
    }
  }

  private static void bury(
      SeriesKey series,
      Copies copies,
      Slice mark,
      long nanos,
      Function<Copies.Piece, BuriedTwins> ofFile) {
    Copy key = new Copy(series.metric(), Copies.keyOf(series, mark));
    for (Copies.Piece piece : copies.holding(mark, nanos)) {
      ofFile.apply(piece).times.computeIfAbsent(key, _ -> new HashSet<>()).add(nanos);
    }
  }

  public boolean isEmpty() {
    return times.isEmpty();
  }

  /** Adds the times of those that are stored under a key. */
  public TimeRanges addTo(TimeRanges gone, SeriesKey stored) {
    TimeRanges more = gone;
    Slice key = new Slice(stored.bytes(), stored.offset(), stored.length());
    for (long nanos : times.getOrDefault(new Copy(stored.metric(), key), Set.of())) {
      more = more.with(nanos, nanos);
    }
    return more;
  }
}
