package io.skerry.lsm.buffer;

import io.skerry.lsm.coding.Column;
import io.skerry.lsm.coding.IntList;
import io.skerry.lsm.file.FileWriter;
import io.skerry.rows.ValueReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Flushes the keys whose streams share a metric, as when a correction has only some of the fields.
 * It sorts a key's points by metric with a counting sort, and each metric's by order of arrival.
 */
final class InterleavedFlush {
  /**
   * A key with more points than this is sorted in about {@link #ROUNDS} rounds, to bound the heap.
   */
  private static final int ROUND_POINTS_MIN = 1 << 18;

  private static final int ROUNDS = 8;

  /** A stream's metrics, and the range of its rows in the flush's addresses. */
  private record Stream(int[] metrics, int from, int to) {}

  private final byte[][] pages;
  private final int[] addresses;
  private final FlushPass pass;
  private final List<Stream> streams = new ArrayList<>();

  /** The key's metrics. */
  private final IntList metrics = new IntList();

  /** For each metric of the pass, the key's count of points, and then where the next one goes. */
  private final int[] slots;

  private long points;

  InterleavedFlush(byte[][] pages, int[] addresses, FlushPass pass) {
    this.pages = pages;
    this.addresses = addresses;
    this.pass = pass;
    slots = new int[pass.size()];
  }

  void addStream(int[] streamMetrics, int from, int to) {
    streams.add(new Stream(streamMetrics, from, to));
    for (int metric : streamMetrics) {
      if (pass.has(metric)) {
        if (slots[slotOf(metric)] == 0) {
          metrics.add(metric);
        }
        slots[slotOf(metric)] += to - from;
        points += to - from;
      }
    }
  }

  /** Writes the streams that were added since the last call. */
  void write(FileWriter file, int keyRank, Column column) {
    int[] sorted = metrics.toArray();
    Arrays.sort(sorted);
    long roundPoints = Math.max(ROUND_POINTS_MIN, points / ROUNDS);
    for (int first = 0, end = 0; first < sorted.length; first = end) {
      int count = 0;
      for (; end < sorted.length && count < roundPoints; end++) {
        int start = count;
        count += slots[slotOf(sorted[end])];
        slots[slotOf(sorted[end])] = start;
      }
      long[] writes = gather(sorted[first], sorted[end - 1], count);
      for (int index = first, from = 0; index < end; index++) {
        int to = slots[slotOf(sorted[index])];
        slots[slotOf(sorted[index])] = 0;
        read(writes, from, to, column);
        file.addPoints(pass.column(sorted[index]), keyRank, column);
        from = to;
      }
    }
    streams.clear();
    metrics.clear();
    points = 0;
  }

  private int slotOf(int metric) {
    return metric - pass.firstMetric();
  }

  /** The points of an inclusive range of metrics: each its row's address above its own offset. */
  private long[] gather(int lowest, int highest, int count) {
    long[] writes = new long[count];
    ValueReader values = new ValueReader();
    for (Stream stream : streams) {
      for (int row = stream.from; row < stream.to; row++) {
        int address = addresses[row];
        values.reset(pages[RowLog.page(address)], RowLog.offset(address) + RowLog.HEADER_BYTES);
        for (int metric : stream.metrics) {
          if (metric >= lowest && metric <= highest) {
            writes[slots[slotOf(metric)]++] = (long) address << Integer.SIZE | values.position();
          }
          values.next();
        }
      }
    }
    return writes;
  }

  private void read(long[] writes, int from, int to, Column column) {
    Arrays.sort(writes, from, to);
    column.clear();
    column.extend(to - from);
    for (int index = 0; index < to - from; index++) {
      int row = (int) (writes[from + index] >>> Integer.SIZE);
      byte[] page = pages[RowLog.page(row)];
      column.times()[index] = RowLog.timestamp(page, RowLog.offset(row));
      column.setValue(index, page, (int) writes[from + index], 0);
    }
    column.resolve();
  }
}
