package io.skerry.lsm.scan;

import io.skerry.base.bytes.Slice;
import io.skerry.lsm.migration.ReplacedPoints;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesKey;
import io.skerry.series.retention.Deletion;
import io.skerry.series.retention.TakenPoints;
import io.skerry.series.retention.TimeRanges;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * What a delete must take though its tombstone does not cover it: the {@link Twins} at the ends of
 * its range, and the rest of its {@link CutBuckets}. A delete by replica has only the {@link
 * ReplacedPoints} of earlier format levels.
 */
public final class PointsBeneath implements TakenPoints {
  private static final int HEAP_PER_COPY = 200;

  private final Map<StoredKey, List<long[]>> runs = new HashMap<>();
  private final BitSet holders = new BitSet();
  private long heapBytesLeft;

  /** Searches sources that come oldest first. Blocks. */
  public PointsBeneath(
      Deletion deletion, List<Supplier<Source>> sources, DeleteReach reach, long heapBytes) {
    heapBytesLeft = heapBytes;
    for (Selection each : deletion.compile()) {
      if (each.namesReplica()) {
        ReplacedPoints.find(deletion, each, sources, this);
      } else {
        reach.endsOf(deletion).forEach(end -> search(deletion, end, each, sources, reach));
      }
    }
  }

  private void search(
      Deletion deletion,
      DeleteReach.End end,
      Selection series,
      List<Supplier<Source>> sources,
      DeleteReach reach) {
    var twins = new Twins(deletion, end.isStart(), reach.pairNanos());
    var join = new CopyJoin(reach.pairNanos(), ScanGuard.NONE);
    CopiesWalk.forEach(
        sources,
        new Selection(series.matchers(), end.minNanos(), end.maxNanos(), Selection.Need.ALL_POINTS),
        marks -> marks.size() > 1 || reach.coarsestMillis() > 0,
        (key, copies) -> {
          var cut = new CutBuckets(deletion, end.isStart(), key, copies);
          cut.left().forEach((mark, bounds) -> add(StoredKey.of(key, mark), bounds));
          if (reach.pairNanos() > 0) {
            ObjLongConsumer<Slice> sink =
                (mark, nanos) -> add(StoredKey.of(key, mark), new long[] {nanos, nanos});
            twins.find(join, copies, sink);
            for (long nanos : cut.hiddenNanos().tailSet(deletion.maxNanos(), false)) {
              Twins.ofBucket(join, copies, nanos, reach.pairNanos(), sink);
            }
          }
          return noteHolders(key, copies);
        });
  }

  /** Takes the first and last time of each of some runs of points. */
  public void add(StoredKey copy, long[] bounds) {
    runs.put(
        copy,
        Stream.concat(runs.getOrDefault(copy, List.of()).stream(), Stream.of(bounds)).toList());
    charge(HEAP_PER_COPY + copy.key().length());
  }

  public void charge(long heapBytes) {
    heapBytesLeft -= heapBytes;
  }

  /** To be called once a series is searched. Returns whether the search may go on. */
  public boolean noteHolders(SeriesKey series, Copies copies) {
    copies
        .piecesAndRollups()
        .filter(piece -> mayHoldAny(series, piece))
        .mapToInt(Copies.Piece::source)
        .forEach(holders::set);
    return areAll();
  }

  /** False if the search ran out of its heap. Once these are gone, another finds more. */
  public boolean areAll() {
    return heapBytesLeft >= 0;
  }

  public boolean mayBeIn(int source) {
    return holders.get(source);
  }

  @Override
  public TimeRanges addTo(TimeRanges gone, SeriesKey stored) {
    TimeRanges more = gone;
    for (long[] bounds : runs.getOrDefault(StoredKey.of(stored), List.of())) {
      more = more.with(bounds);
    }
    return more;
  }

  private boolean mayHoldAny(SeriesKey series, Copies.Piece piece) {
    TimeRanges times = addTo(TimeRanges.NONE, StoredKey.of(series, piece.mark()).asSeries());
    return piece.stretches().stream()
        .anyMatch(stretch -> times.overlaps(stretch.minNanos(), stretch.maxNanos()));
  }
}
