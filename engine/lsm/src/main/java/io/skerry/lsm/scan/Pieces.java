package io.skerry.lsm.scan;

import io.skerry.lsm.coding.IntList;
import io.skerry.series.Reservation;
import io.skerry.series.ScanGuard;
import java.util.Arrays;

/** The pieces of one metric from all sources, grouped by series and kept in order of arrival. */
final class Pieces {
  /** Ends a chain. Pieces are numbered from 1. */
  static final int NONE = 0;

  private static final int STRIDE = 3;

  private final IntList series = new IntList();
  private final Reservation seriesMemory;
  private final Reservation recordMemory;
  private int[] newestOfSeries = new int[0];

  /** For each piece: its handle, its latest time, and its source above the piece before it. */
  private long[] records = new long[8 * STRIDE];

  private int count;

  Pieces(ScanGuard guard) {
    seriesMemory = new Reservation(guard);
    recordMemory = new Reservation(guard);
  }

  /** Forgets all pieces, and makes room for series numbered below a count and for some pieces. */
  void clear(int seriesCount, int pieceCount) {

    for (int index = 0; index < series.size(); index++) {
      newestOfSeries[series.get(index)] = NONE;
    }
    count = 0;
    if (seriesCount > newestOfSeries.length) {
      seriesMemory.growTo(
          (long) Integer.BYTES * seriesCount + IntList.heapBytesToHold(seriesCount));
      newestOfSeries = new int[seriesCount];
    }
    series.clearFor(seriesCount);
    if ((pieceCount + 1L) * STRIDE > records.length) {
      recordMemory.growTo((pieceCount + 1L) * STRIDE * Long.BYTES);
      records = new long[(pieceCount + 1) * STRIDE];
    }
  }

  void add(int seriesNumber, int source, long handle, long maxNanos) {
    int at = ++count * STRIDE;
    if (at == records.length) {
      recordMemory.growTo(3L * Long.BYTES * at);
      records = Arrays.copyOf(records, 2 * at);
    }
    int earlier = newestOfSeries[seriesNumber];
    if (earlier == NONE) {
      series.add(seriesNumber);
    }
    newestOfSeries[seriesNumber] = count;
    records[at] = handle;
    records[at + 1] = maxNanos;
    records[at + 2] = (long) source << Integer.SIZE | earlier;
  }

  /** The series that have a piece. */
  IntList series() {
    return series;
  }

  int newest(int seriesNumber) {
    return newestOfSeries[seriesNumber];
  }

  int earlier(int piece) {
    return (int) records[piece * STRIDE + 2];
  }

  int source(int piece) {
    return (int) (records[piece * STRIDE + 2] >>> Integer.SIZE);
  }

  long handle(int piece) {
    return records[piece * STRIDE];
  }

  long maxNanos(int piece) {
    return records[piece * STRIDE + 1];
  }
}
