package io.skerry.lsm.scan;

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
import java.util.stream.IntStream;

/**
 * The series that read as nothing but {@link Voids}. A delete by 0.6.0 wrote those just outside its
 * range, where they keep the labels and the samples beneath them stored. A delete by replica can
 * leave those of a point that its samples had replaced.
 */
public final class VoidSeries implements TakenPoints {
  private static final int HEAP_PER_COPY = 200;

  private final Set<StoredKey> found = new HashSet<>();
  private final BitSet holders = new BitSet();
  private long heapBytesLeft;

  /** Searches sources that come oldest first, until its heap is used up. Blocks. */
  public VoidSeries(List<Selector> selectors, List<Supplier<Source>> sources, long heapBytes) {
    heapBytesLeft = heapBytes;
    for (Selector selector : selectors) {
      CopiesWalk.forEach(
          sources, CopiesApart.ofAllCopies(selector.compile()), _ -> true, this::add);
    }
  }

  private boolean add(SeriesKey series, Copies copies) {
    if (copies.piecesAndRollups().count() == copies.pieces().size() && areAllVoids(copies)) {
      for (Copies.Piece piece : copies.pieces()) {
        StoredKey copy = StoredKey.of(series, piece.mark());
        found.add(copy);
        holders.set(piece.source());
        heapBytesLeft -= HEAP_PER_COPY + copy.key().length();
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
        if (!IntStream.range(0, column.size()).allMatch(at -> Voids.isAt(column, at))) {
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
    return found.contains(StoredKey.of(stored)) ? gone.with(Long.MIN_VALUE, Long.MAX_VALUE) : gone;
  }
}
