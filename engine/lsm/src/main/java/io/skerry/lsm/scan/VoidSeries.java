package io.skerry.lsm.scan;

import io.skerry.base.bytes.Slice;
import io.skerry.lsm.coding.Column;
import io.skerry.series.ScanGuard;
import io.skerry.series.SeriesKey;
import io.skerry.series.retention.Selector;
import io.skerry.series.retention.TakenPoints;
import io.skerry.series.retention.TimeRanges;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/**
 * The series that read as nothing but {@linkplain Overwritten voids}. A delete by 0.6.0 wrote those
 * just outside its range, where they keep the labels and the samples beneath them stored.
 */
public final class VoidSeries implements TakenPoints {
  private static final int HEAP_PER_COPY = 200;

  private final Set<Overwritten.Copy> found = new HashSet<>();
  private final BitSet holders = new BitSet();
  private long heapBytesLeft;

  /** Searches sources that come oldest first, until its heap is used up. Blocks. */
  public VoidSeries(List<Selector> selectors, List<Supplier<Source>> sources, long heapBytes) {
    heapBytesLeft = heapBytes;
    for (Selector selector : selectors) {
      Overwritten.forEach(sources, selector.compile(), 0, _ -> true, _ -> this::add);
    }
  }

  private boolean add(SeriesKey series, Copies copies, ToIntFunction<Copies.Piece> sourceOf) {
    if (copies.piecesAndRollups().count() == copies.pieces().size() && areAllVoids(copies)) {
      for (Copies.Piece piece : copies.pieces()) {
        Slice key = Slice.of(Copies.keyOf(series, piece.mark()).toArray());
        found.add(new Overwritten.Copy(series.metric(), key));
        holders.set(sourceOf.applyAsInt(piece));
        heapBytesLeft -= HEAP_PER_COPY + key.length();
      }
    }
    return heapBytesLeft >= 0;
  }

  private static boolean areAllVoids(Copies copies) {
    boolean any = false;
    Column column = new Column();
    for (List<Stretch> copy : copies.stored().values()) {
      Windows windows = new Windows(copy, Copies.WINDOW_POINTS, ScanGuard.NONE);
      while (windows.next(column)) {
        if (!IntStream.range(0, column.size()).allMatch(at -> Overwritten.isVoid(column, at))) {
          return false;
        }
        any = true;
      }
    }
    return any;
  }

  public boolean isEmpty() {
    return found.isEmpty();
  }

  public boolean areIn(int source) {
    return holders.get(source);
  }

  @Override
  public TimeRanges addTo(TimeRanges gone, SeriesKey stored) {
    return found.contains(Overwritten.Copy.of(stored))
        ? gone.with(Long.MIN_VALUE, Long.MAX_VALUE)
        : gone;
  }
}
