package io.skerry.lsm.buffer;

import static io.skerry.lsm.buffer.Streams.CHAINS;

import io.skerry.series.Reservation;
import io.skerry.series.ScanGuard;
import java.util.Arrays;

/**
 * Walks back through several streams side by side, each in a <em>lane</em>. Nearly every row is a
 * cache miss, and only a row tells where the next of its chain is. So each round first touches the
 * next rows of all lanes, and their misses overlap.
 *
 * <p>Only the first lane is sure to be walked to its end. The others are given up if their rows
 * take too much memory.
 */
final class StreamWalks {
  /** The rows of so many are still in the cache when their values are read. */
  private static final int LANES = 16;

  /** The same where most lanes end at their first row. */
  private static final int LANES_FOR_LATEST = 128;

  /** The further lanes' memory is repaid only if each is used this often. */
  private static final int STREAMS_PER_LANE_MIN = 8;

  /** A row that was found is its address, and the place of the one that its lane found before. */
  private static final int ROW_STRIDE = 2;

  /** With the array that it is copied from as it grows. */
  private static final int HEAP_PER_ROW = 3 * ROW_STRIDE * Integer.BYTES;

  private final BufferContents contents;
  private final byte[][] pages;
  private final ScanGuard guard;
  private final Reservation memory;
  private final int rowsAheadMax;

  /** For each lane, the next row of each chain. They are sorted so that chains take turns. */
  private final int[] heads;

  private final int[] streams;
  private final int[] fields;
  private final int[] counts;
  private final int[] lastPlaces;
  private final int[] unfinished;
  private int[] rows;
  private int size;
  private int lanes;
  private int lanesMax;

  private long fromNanos;
  private long toNanos;

  /** A peak at or before this time is the last row that is needed. */
  private long instantNanos;

  /** Keeps the touching reads from being dropped. */
  @SuppressWarnings("unused")
  private int touched;

  StreamWalks(BufferContents contents, int streamCount, boolean forLatest, ScanGuard guard) {
    int wanted =
        Math.clamp(streamCount / STREAMS_PER_LANE_MIN, LANES, forLatest ? LANES_FOR_LATEST : LANES);
    int laneCount = Math.min(streamCount, wanted);
    heads = new int[laneCount * CHAINS];
    streams = new int[laneCount];
    fields = new int[laneCount];
    counts = new int[laneCount];
    lastPlaces = new int[laneCount];
    unfinished = new int[laneCount];
    rows = new int[CHAINS * laneCount * ROW_STRIDE];
    lanesMax = laneCount;
    this.contents = contents;
    this.guard = guard;
    pages = contents.rows.pages();
    memory = new Reservation(guard);
    rowsAheadMax = guard.batchBytes() / HEAP_PER_ROW;
  }

  /** Starts a group. Of the rows up to the instant, all but the latest may be left out. */
  void start(long minNanos, long maxNanos, long firstInstantNanos) {
    fromNanos = minNanos;
    toNanos = maxNanos;
    instantNanos = Math.min(firstInstantNanos, maxNanos);
    lanes = 0;
    size = 0;
  }

  int laneCount() {
    return streams.length;
  }

  boolean hasRoom() {
    return lanes < lanesMax;
  }

  void add(int stream, int field) {
    streams[lanes] = stream;
    fields[lanes] = field;
    counts[lanes] = 0;
    unfinished[lanes] = lanes;
    lanes++;
  }

  /** Returns how many lanes it has walked. A lane may stop once it has over {@code rowsMax}. */
  int walk(int rowsMax) {
    for (int lane = 0; lane < lanes; lane++) {
      findHeads(streams[lane], lane * CHAINS);
    }
    int rowsEach = instantNanos == toNanos ? 1 : CHAINS;
    for (int step = 0, left = lanes; left > 0; step += rowsEach) {
      if (lanes > 1 && size / ROW_STRIDE > rowsAheadMax) {
        lanes = 1;
        left = unfinished[0] == 0 ? 1 : 0;
      }
      if (size + left * rowsEach * ROW_STRIDE > rows.length) {
        grow();
      }
      touched += touch(left, step, rowsEach);
      int kept = 0;
      for (int index = 0; index < left; index++) {
        int lane = unfinished[index];
        if (advance(lane, step, rowsEach) && counts[lane] <= rowsMax) {
          unfinished[kept++] = lane;
        }
      }
      left = kept;
    }
    lanesMax = Math.clamp(rowsAheadMax / (counts[0] + counts[0] / 8 + 1L), 1, streams.length);
    return lanes;
  }

  /** Adds a lane's rows, newest write first. */
  void addTo(FoundRows found, int lane) {
    int first = found.extend(counts[lane]);
    int place = lastPlaces[lane];
    for (int index = first + counts[lane] - 1; index >= first; index--) {
      found.set(index, RowWalk.row(rows[place], fields[lane]));
      place = rows[place + 1];
    }
  }

  /** The address of the last write to a lane's latest time, or {@link RowLog#NO_ROW}. */
  int latestRow(int lane) {
    int latest = RowLog.NO_ROW;
    long latestNanos = Long.MIN_VALUE;
    for (int left = counts[lane], at = lastPlaces[lane]; left > 0; left--, at = rows[at + 1]) {
      long nanos = RowLog.timestamp(pages[RowLog.page(rows[at])], RowLog.offset(rows[at]));
      if (nanos >= latestNanos) {
        latest = rows[at];
        latestNanos = nanos;
      }
    }
    return latest;
  }

  /** The first lane's rows are paid for as the points of the series at hand. */
  private void grow() {
    guard.admitPoints(counts[0]);
    memory.growTo((long) HEAP_PER_ROW * (size / ROW_STRIDE - counts[0]));
    rows = Arrays.copyOf(rows, 2 * rows.length);
  }

  private int touch(int left, int firstStep, int rowsEach) {
    int sum = 0;
    for (int index = 0; index < left; index++) {
      int lane = unfinished[index];
      for (int step = firstStep; step < firstStep + rowsEach; step++) {
        int address = heads[lane * CHAINS + (step & (CHAINS - 1))];
        sum += address == RowLog.NO_ROW ? 0 : FoundRows.touch(pages, address, fields[lane]);
      }
    }
    return sum;
  }

  /** Notes a lane's next rows, and says whether it needs more. */
  private boolean advance(int lane, int firstStep, int rowsEach) {
    for (int step = firstStep; step < firstStep + rowsEach; step++) {
      int chain = lane * CHAINS + (step & (CHAINS - 1));
      int address = heads[chain];
      if (address == RowLog.NO_ROW) {
        return false;
      }
      byte[] page = pages[RowLog.page(address)];
      int offset = RowLog.offset(address);
      heads[chain] = RowLog.previous(page, offset);
      long nanos = RowLog.timestamp(page, offset);
      if (nanos >= fromNanos && nanos <= toNanos) {
        rows[size] = address;
        rows[size + 1] = lastPlaces[lane];
        lastPlaces[lane] = size;
        size += ROW_STRIDE;
        counts[lane]++;
      }
      if ((nanos < fromNanos || nanos <= instantNanos) && RowLog.isPeak(page, offset)) {
        return false;
      }
    }
    return true;
  }

  /** Sorts the four chains' newest rows, newest first, with no branch to mispredict. */
  private void findHeads(int stream, int first) {
    int a = contents.head(stream, 0);
    int b = contents.head(stream, 1);
    int c = contents.head(stream, 2);
    int d = contents.head(stream, 3);
    int lowerOfHighs = Math.min(Math.max(a, b), Math.max(c, d));
    int higherOfLows = Math.max(Math.min(a, b), Math.min(c, d));
    heads[first] = Math.max(Math.max(a, b), Math.max(c, d));
    heads[first + 1] = Math.max(lowerOfHighs, higherOfLows);
    heads[first + 2] = Math.min(lowerOfHighs, higherOfLows);
    heads[first + 3] = Math.min(Math.min(a, b), Math.min(c, d));
  }
}
