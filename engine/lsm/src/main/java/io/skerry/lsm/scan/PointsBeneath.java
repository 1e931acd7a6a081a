package io.skerry.lsm.scan;

import io.skerry.base.bytes.Slice;
import io.skerry.lsm.coding.Column;
import io.skerry.rows.ReplicaMarks;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesKey;
import io.skerry.series.retention.Deletion;
import io.skerry.series.retention.TakenPoints;
import io.skerry.series.retention.TimeRanges;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * What the points of a delete by replica have {@linkplain Overwritten overwritten} in the copies
 * that it spares. Left in place, such a value would show again, and a void would keep its series'
 * labels stored. Of any other delete, these are the {@link Twins}, and the rest of its {@link
 * CutBuckets}.
 */
public final class PointsBeneath implements TakenPoints {
  private static final int HEAP_PER_COPY = 200;

  private final List<Selection> deleted;
  private final Map<Overwritten.Copy, List<long[]>> runs = new HashMap<>();
  private final BitSet holders = new BitSet();
  private long heapBytesLeft;

  /** Searches sources that come oldest first. Blocks. */
  public PointsBeneath(
      Deletion deletion, List<Supplier<Source>> sources, DeleteReach reach, long heapBytes) {
    heapBytesLeft = heapBytes;
    deleted = deletion.compile();
    for (Selection each : deleted) {
      if (!each.namesReplica()) {
        reach.endsOf(deletion).forEach(end -> search(deletion, end, each, sources, reach));
        continue;
      }
      var points =
          new Selection(
              each.matchers(), deletion.minNanos(), deletion.maxNanos(), Selection.Need.ALL_POINTS);
      Overwritten.forEachMixed(
          sources,
          CopiesApart.ofAllCopies(points),
          (series, copies, sourceOf) -> {
            search(series, copies);
            return noteHolders(series, copies, sourceOf);
          });
    }
  }

  private void search(
      Deletion deletion,
      DeleteReach.End end,
      Selection series,
      List<Supplier<Source>> sources,
      DeleteReach reach) {
    var twins = new Twins(deletion, end.isStart(), reach.pairNanos());
    Overwritten.forEach(
        sources,
        new Selection(series.matchers(), end.minNanos(), end.maxNanos(), Selection.Need.ALL_POINTS),
        reach.pairNanos(),
        marks -> marks.size() > 1 || reach.coarsestMillis() > 0,
        cursor ->
            (key, copies, sourceOf) -> {
              var cut = new CutBuckets(deletion, end.isStart(), key, copies);
              cut.left().forEach((mark, bounds) -> add(keyOf(key, mark), bounds));
              if (reach.pairNanos() > 0) {
                ObjLongConsumer<Slice> sink =
                    (mark, nanos) -> add(keyOf(key, mark), new long[] {nanos, nanos});
                twins.find(cursor, copies, sink);
                for (long nanos : cut.hiddenNanos().tailSet(deletion.maxNanos(), false)) {
                  Twins.ofBucket(cursor, copies, nanos, reach.pairNanos(), sink);
                }
              }
              return noteHolders(key, copies, sourceOf);
            });
  }

  private void add(SeriesKey stored, long[] bounds) {
    Overwritten.Copy copy = Overwritten.Copy.of(stored);
    runs.put(
        copy,
        Stream.concat(runs.getOrDefault(copy, List.of()).stream(), Stream.of(bounds)).toList());
    heapBytesLeft -= HEAP_PER_COPY + stored.length();
  }

  /** Returns whether the search may go on. */
  private boolean noteHolders(
      SeriesKey series, Copies copies, ToIntFunction<Copies.Piece> sourceOf) {
    copies
        .piecesAndRollups()
        .filter(piece -> mayHoldAny(series, piece))
        .mapToInt(sourceOf)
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
    for (long[] bounds : runs.getOrDefault(Overwritten.Copy.of(stored), List.of())) {
      more = more.with(bounds);
    }
    return more;
  }

  private boolean mayHoldAny(SeriesKey series, Copies.Piece piece) {
    TimeRanges times = addTo(TimeRanges.NONE, keyOf(series, piece.mark()));
    return piece.stretches().stream()
        .anyMatch(stretch -> times.overlaps(stretch.minNanos(), stretch.maxNanos()));
  }

  private void search(SeriesKey series, Copies copies) {
    List<Walk> all = new ArrayList<>();
    copies
        .stored()
        .forEach(
            (mark, stretches) -> {
              if (!ReplicaMarks.isClaim(mark)) {
                all.add(new Walk(keyOf(series, mark), mark.length() > 0, stretches));
              }
            });
    List<Walk> here = new ArrayList<>();
    while (areAll() && gatherEarliest(all, here)) {
      boolean takesAny = false;
      boolean takesUnmarked = false;
      boolean leavesPoint = false;
      boolean leavesVoid = false;
      for (Walk copy : here) {
        takesAny |= copy.isDeleted;
        takesUnmarked |= copy.isDeleted && !copy.isMarked;
        leavesVoid |= !copy.isDeleted && copy.isAtVoid();
        leavesPoint |= !copy.isDeleted && !copy.isAtVoid();
      }
      // Only an unmarked point overwrites a replica's, but any replica's an unmarked one.
      boolean takesVoids = takesUnmarked || (takesAny && !leavesPoint);
      // A late sample reads as a void, but would show without the correction or what it corrected.
      boolean isCorrected = !here.getFirst().isMarked && !here.getFirst().isAtVoid();
      boolean takesLate = isCorrected && (takesUnmarked || !leavesVoid);
      for (Walk copy : here) {
        copy.pass(!copy.isDeleted && (copy.isAtVoid() ? takesVoids : takesLate && copy.isMarked));
      }
    }
    for (Walk copy : all) {
      long[] bounds = copy.finish();
      if (bounds.length > 0) {
        add(copy.key, bounds);
      }
    }
  }

  /** Returns false once no copy has a point left. */
  private static boolean gatherEarliest(List<Walk> all, List<Walk> into) {
    into.clear();
    for (Walk copy : all) {
      if (copy.hasPoint() && (into.isEmpty() || copy.nanos() <= into.getFirst().nanos())) {
        into.removeIf(other -> other.nanos() > copy.nanos());
        into.add(copy);
      }
    }
    return !into.isEmpty();
  }

  private static SeriesKey keyOf(SeriesKey series, Slice mark) {
    Slice key = Copies.keyOf(series, mark);
    return new SeriesKey().set(series.metric(), key.array(), key.offset(), key.length());
  }

  /** Goes through one copy, in which all that is overwritten reads as voids. */
  private final class Walk {
    final SeriesKey key;
    final boolean isMarked;
    final boolean isDeleted;
    private final Windows windows;
    private final Column column = new Column();
    private final LongStream.Builder bounds = LongStream.builder();
    private int at;
    private boolean inRun;
    private long lastNanos;

    Walk(SeriesKey key, boolean isMarked, List<Stretch> stretches) {
      this.key = key;
      this.isMarked = isMarked;
      isDeleted = deleted.stream().anyMatch(each -> each.matches(key));
      windows = new Windows(stretches, Copies.WINDOW_POINTS, ScanGuard.NONE);
      windows.next(column);
    }

    boolean hasPoint() {
      return at < column.size();
    }

    long nanos() {
      return column.times()[at];
    }

    boolean isAtVoid() {
      return Overwritten.isVoid(column, at);
    }

    void pass(boolean taken) {
      if (taken != inRun) {
        bounds.add(taken ? nanos() : lastNanos);
        heapBytesLeft -= Long.BYTES;
      }
      inRun = taken;
      lastNanos = nanos();
      if (++at == column.size()) {
        at = 0;
        windows.next(column);
      }
    }

    long[] finish() {
      return (inRun ? bounds.add(lastNanos) : bounds).build().toArray();
    }
  }
}
