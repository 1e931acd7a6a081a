package io.skerry.lsm.file;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;
import io.skerry.lsm.coding.BitWriter;
import io.skerry.lsm.coding.Column;
import io.skerry.lsm.coding.IntegerCodec;
import io.skerry.lsm.coding.StableOrder;
import io.skerry.series.ByteKeyTable;
import java.util.Arrays;

/** Collects a file's distinct {@link TimeRuns}. */
final class TimeRunsWriter {
  private static final int BODY_OFFSET = 2 * Long.BYTES + Integer.BYTES;

  /** A multiple of 8, so that blocks need no padding and the records are one array of bits. */
  private static final int RECORDS_PER_BLOCK = 64;

  /** A run's identity: first time, last time, count, and its body if it has one. */
  private final ByteKeyTable runs = new ByteKeyTable();

  private final ByteWriter identity = new ByteWriter();
  private final BitWriter body = new BitWriter();
  private final IntegerCodec integers = new IntegerCodec();
  private final long[] scaled = new long[Column.CHUNK_POINTS];
  private final long[] previousTimes = new long[Column.CHUNK_POINTS];
  private int previousCount;
  private int previousRun;
  private long[] pointsOfRun = new long[8];

  /** The number of the run with these ascending times. */
  int add(long[] times, int from, int count) {
    if (Arrays.equals(times, from, from + count, previousTimes, 0, previousCount)) {
      return previousRun;
    }
    System.arraycopy(times, from, previousTimes, 0, count);
    previousCount = count;
    identity.reset();
    identity.writeLong(times[from]);
    identity.writeLong(times[from + count - 1]);
    identity.writeInt(count);
    if (!evenlySpaced(times, from, count)) {
      writeBody(times, from, count);
    }
    previousRun = runs.intern(identity.array(), 0, identity.size());
    if (previousRun == pointsOfRun.length) {
      pointsOfRun = Arrays.copyOf(pointsOfRun, 2 * previousRun);
    }
    return previousRun;
  }

  void countPoints(int run, int points) {
    pointsOfRun[run] += points;
  }

  private static boolean evenlySpaced(long[] times, int from, int count) {
    for (int index = from + 2; index < from + count; index++) {
      if (times[index] - times[index - 1] != times[from + 1] - times[from]) {
        return false;
      }
    }
    return true;
  }

  private void writeBody(long[] times, int from, int count) {
    for (int index = 0; index < count; index++) {
      scaled[index] = times[from + index] - times[from];
    }
    int unit = divideByUnit(scaled, count);
    body.reset();
    body.write(unit, TimeRuns.UNIT_BITS);
    integers.write(scaled, 0, count, body);
    identity.write(body.slice());
  }

  /** Divides by the largest of 1, 10^3, 10^6 and 10^9 that leaves no remainder, and names it. */
  private static int divideByUnit(long[] values, int count) {
    int unit = 0;
    if (areMultiples(values, count, 1_000_000)) {
      divide(values, count, 1_000_000);
      unit = 2;
    }
    if (areMultiples(values, count, 1000)) {
      divide(values, count, 1000);
      unit++;
    }
    return unit;
  }

  private static boolean areMultiples(long[] values, int count, int divisor) {
    for (int index = 0; index < count; index++) {
      if (values[index] % divisor != 0) {
        return false;
      }
    }
    return true;
  }

  private static void divide(long[] values, int count, int divisor) {
    for (int index = 0; index < count; index++) {
      values[index] /= divisor;
    }
  }

  /** Adds the bodies and then the records to the pages. */
  StoredIndex.Runs finish(PageWriter pages) {
    int count = runs.size();
    int firstBody = pages.offset();
    int[] bodyOffsets = new int[count];
    long[] bounds = new long[2 * count];
    long earliestEnd = Long.MAX_VALUE;
    for (int run = 0; run < count; run++) {
      bounds[2 * run] = first(run);
      bounds[2 * run + 1] = last(run);
      earliestEnd = Math.min(earliestEnd, last(run));
      int start = runs.start(run) + BODY_OFFSET;
      if (start < runs.end(run)) {
        bodyOffsets[run] = pages.add(new Slice(runs.arena(), start, runs.end(run) - start));
      }
    }
    int unit = divideByUnit(bounds, bounds.length);
    long base = Arrays.stream(bounds).min().orElse(0);
    long firsts = 0;
    long spans = 0;
    for (int run = 0; run < count; run++) {
      firsts |= bounds[2 * run] - base;
      spans |= bounds[2 * run + 1] - bounds[2 * run];
    }
    int offset = pages.offset();
    StoredIndex.Runs table =
        new StoredIndex.Runs(
            count,
            offset,
            unit,
            base,
            BitWriter.width(firsts),
            BitWriter.width(spans),
            BitWriter.width(offset - firstBody),
            earliestEnd);
    BitWriter out = new BitWriter();
    for (int run = 0; run < count; run++) {
      out.write(
          Bytes.getInt(runs.arena(), runs.start(run) + 2 * Long.BYTES) - 1, TimeRuns.COUNT_BITS);
      out.writeWide(bounds[2 * run] - base, table.firstBits());
      out.writeWide(bounds[2 * run + 1] - bounds[2 * run], table.spanBits());
      out.write(bodyOffsets[run] == 0 ? 0 : offset - bodyOffsets[run], table.bodyBits());
      if ((run + 1) % RECORDS_PER_BLOCK == 0 || run + 1 == count) {
        pages.add(out.slice());
        out.reset();
      }
    }
    return table;
  }

  /** About the most that the runs can take in the file. */
  int bytesBound() {
    return runs.start(runs.size());
  }

  /** About the most heap that it takes, with its copy in the file and the arrays that make that. */
  long heapBytes() {
    return 3L * bytesBound() + 80L * runs.size();
  }

  long points() {
    return Arrays.stream(pointsOfRun).sum();
  }

  long[] spans() {
    long[] starts = new long[runs.size()];
    long[] ends = new long[runs.size()];
    Arrays.setAll(starts, this::first);
    Arrays.setAll(ends, this::last);
    Arrays.sort(starts);
    Arrays.sort(ends);
    return TimeSpans.cover(starts, ends);
  }

  /** The median over points of the middle of their run. */
  long medianNanos() {
    long[] middles = new long[runs.size()];
    Arrays.setAll(middles, run -> first(run) + ((last(run) - first(run)) >>> 1));
    int[] order =
        new StableOrder().sort(middles.length, (a, b) -> Long.compare(middles[a], middles[b]));
    long left = points() / 2;
    for (int index = 0; index < middles.length; index++) {
      left -= pointsOfRun[order[index]];
      if (left < 0) {
        return middles[order[index]];
      }
    }
    return 0;
  }

  private long first(int run) {
    return Bytes.getLong(runs.arena(), runs.start(run));
  }

  private long last(int run) {
    return Bytes.getLong(runs.arena(), runs.start(run) + Long.BYTES);
  }
}
