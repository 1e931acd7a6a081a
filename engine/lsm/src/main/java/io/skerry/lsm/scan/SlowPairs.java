package io.skerry.lsm.scan;

import io.skerry.base.bytes.Slice;
import io.skerry.series.Points;
import io.skerry.series.Reservation;
import io.skerry.series.ScanGuard;
import io.skerry.series.SeriesCursor;
import io.skerry.series.SeriesKey;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Function;

/**
 * A scan of pairs in two rounds. The first looks only so far beyond the range, and puts off the
 * series whose samples are too far apart for that. So only a read that meets one opens the files
 * that lie further out.
 */
final class SlowPairs implements SeriesCursor {
  private static final int HEAP_PER_SERIES = 128;

  private record Series(String metric, Slice key) {
    static Series of(SeriesKey key) {
      return new Series(key.metric(), Copies.keyOf(key, Slice.EMPTY));
    }
  }

  private final Set<Series> putOff = new HashSet<>();
  private final Function<SlowPairs, SeriesCursor> secondRound;
  private final Reservation memory;
  private SeriesCursor round;
  private boolean inFirstRound = true;
  private long heapBytes;

  SlowPairs(
      SeriesCursor firstRound, Function<SlowPairs, SeriesCursor> secondRound, ScanGuard guard) {
    round = firstRound;
    this.secondRound = secondRound;
    memory = new Reservation(guard);
  }

  void add(SeriesKey key) {
    heapBytes += HEAP_PER_SERIES + key.length();
    memory.growTo(heapBytes);
    putOff.add(Series.of(key));
  }

  boolean has(SeriesKey key) {
    return putOff.contains(Series.of(key));
  }

  @Override
  public boolean next() {
    if (round.next()) {
      return true;
    } else if (!inFirstRound || putOff.isEmpty()) {
      return false;
    }
    inFirstRound = false;
    round = secondRound.apply(this);
    return round.next();
  }

  @Override
  public SeriesKey key() {
    return round.key();
  }

  @Override
  public Points points() {
    return round.points();
  }

  @Override
  public boolean nextPart() {
    return round.nextPart();
  }

  @Override
  public void rewind() {
    round.rewind();
  }
}
