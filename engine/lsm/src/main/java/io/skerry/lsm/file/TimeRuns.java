package io.skerry.lsm.file;

import io.skerry.lsm.coding.BitReader;
import io.skerry.lsm.coding.IntegerCodec;

/**
 * One thread's cursor over a file's timestamp runs. A <em>run</em> is the times of one chunk, and
 * is stored once however many chunks have it: the fields of a row, and all devices that report on
 * the clock. Records have a fixed width. Only a run that is not evenly spaced has a body.
 *
 * <pre>
 * record = (count - 1):u8 first span bodyDistance    how far before the records it is, or zero
 * body   = unit:u2 integers                          each time's distance from the first
 * </pre>
 */
public final class TimeRuns {
  static final int UNIT_BITS = 2;
  static final int COUNT_BITS = 8;

  private static final long[] UNITS = {1, 1_000, 1_000_000, 1_000_000_000};

  private final StoredIndex.Runs stored;
  private final PageReader records;
  private final PageReader bodies;
  private int run = -1;
  private int count;
  private long minNanos;
  private long maxNanos;
  private long bodyDistance;

  TimeRuns(FileIndex index, PageSource pages) {
    stored = index.runs();
    records = new PageReader(index, pages);
    bodies = new PageReader(index, pages);
  }

  static boolean isValid(StoredIndex.Runs runs) {
    return (runs.firstBits() | runs.spanBits() | runs.bodyBits() | runs.unit()) >= 0
        && Math.max(runs.firstBits(), runs.spanBits()) <= Long.SIZE
        && runs.bodyBits() < Integer.SIZE
        && runs.unit() < UNITS.length;
  }

  TimeRuns at(int wanted) {
    if (wanted != run) {
      long width = COUNT_BITS + (long) stored.firstBits() + stored.spanBits() + stored.bodyBits();
      BitReader in = records.at(8L * stored.offset() + wanted * width);
      long unit = UNITS[stored.unit()];
      count = (int) in.read(COUNT_BITS) + 1;
      minNanos = (stored.base() + in.readWide(stored.firstBits())) * unit;
      maxNanos = minNanos + in.readWide(stored.spanBits()) * unit;
      bodyDistance = in.read(stored.bodyBits());
      run = wanted;
    }
    return this;
  }

  public long minNanos() {
    return minNanos;
  }

  public long maxNanos() {
    return maxNanos;
  }

  public int count() {
    return count;
  }

  public void read(long[] times, int from) {
    long first = minNanos;
    if (bodyDistance == 0) {
      long step = count == 1 ? 0 : Long.divideUnsigned(maxNanos - first, count - 1);
      times[from] = first;
      IntegerCodec.continueBy(step, times, from + 1, from + count);
    } else {
      BitReader in = bodies.at(Byte.SIZE * (stored.offset() - bodyDistance));
      long unit = UNITS[(int) in.read(UNIT_BITS)];
      IntegerCodec.read(in, times, from, count);
      for (int index = from; index < from + count; index++) {
        times[index] = first + times[index] * unit;
      }
    }
  }
}
