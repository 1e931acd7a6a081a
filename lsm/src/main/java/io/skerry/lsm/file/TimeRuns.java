package io.skerry.lsm.file;

import io.skerry.base.bytes.Slice;
import io.skerry.lsm.coding.BitReader;
import io.skerry.lsm.coding.Column;
import io.skerry.lsm.coding.IntegerCodec;

/**
 * A file's table of timestamp runs. A <em>run</em> is the times of one chunk, and is stored once
 * however many chunks have it: the fields of a row, and all devices that report on the clock. An
 * evenly spaced run is only its bounds and count. The others have bodies, with which the file's
 * pages begin.
 */
final class TimeRuns {
  static final int UNIT_BITS = 2;

  private static final long[] UNITS = {1, 1_000, 1_000_000, 1_000_000_000};
  private static final int STRIDE = 3;
  private static final long NO_BODY = -1;

  /** For each run: its first time, its last, and its body's offset above its count. */
  private final long[] records;

  private final int bodyBytes;

  TimeRuns(Slice table, int firstBodyOffset) {
    BitReader in = new BitReader(table);
    records = new long[Math.multiplyExact(in.readCount(), STRIDE)];
    long unit = UNITS[(int) in.read(UNIT_BITS)];
    long first = 0;
    int offset = firstBodyOffset;
    for (int at = 0; at < records.length; at += STRIDE) {
      int count = in.readAtMost(Column.CHUNK_POINTS - 1) + 1;
      first += in.readSigned();
      records[at] = first * unit;
      records[at + 1] = (first + in.readNumber()) * unit;
      int length = in.readAtMost(Integer.MAX_VALUE - offset);
      records[at + 2] = (length == 0 ? NO_BODY : offset) << Integer.SIZE | count;
      offset += length;
    }
    bodyBytes = offset - firstBodyOffset;
  }

  int size() {
    return records.length / STRIDE;
  }

  int bodyBytes() {
    return bodyBytes;
  }

  long heapBytes() {
    return (long) Long.BYTES * records.length;
  }

  long minNanos(int run) {
    return records[run * STRIDE];
  }

  long maxNanos(int run) {
    return records[run * STRIDE + 1];
  }

  /** The earliest time at which a run ends. */
  long earliestEnd() {
    long earliest = Long.MAX_VALUE;
    for (int at = 0; at < records.length; at += STRIDE) {
      earliest = Math.min(earliest, records[at + 1]);
    }
    return earliest;
  }

  int count(int run) {
    return (int) records[run * STRIDE + 2];
  }

  void read(int run, PageReader pages, long[] times, int from) {
    long first = minNanos(run);
    int count = count(run);
    long body = records[run * STRIDE + 2] >> Integer.SIZE;
    if (body == NO_BODY) {
      long step = count == 1 ? 0 : Long.divideUnsigned(maxNanos(run) - first, count - 1);
      for (int index = 0; index < count; index++) {
        times[from + index] = first + index * step;
      }
    } else {
      BitReader in = pages.at(body * Byte.SIZE);
      long unit = UNITS[(int) in.read(UNIT_BITS)];
      IntegerCodec.read(in, times, from, count);
      for (int index = from; index < from + count; index++) {
        times[index] = first + times[index] * unit;
      }
    }
  }
}
