package io.skerry.gateway;

import io.skerry.base.Invariant;
import io.skerry.base.env.Loop;
import io.skerry.rows.NumberSlots;
import io.skerry.write.WriteMessage;
import java.util.Arrays;
import java.util.function.LongSupplier;

/**
 * Each region's numbers for keys and schemas, so that its leader is sent a text once and not with
 * every row. The numbers mean something only between this process and that leader, and either may
 * forget them at any time: the leader then drops the part, and a resend stands alone.
 *
 * <p>Only the loop gives and forgets numbers. Any thread may look them up in {@link #tables}.
 */
final class KeyNumbers {
  private static final int MAX_DEFINED_BYTES = 64 << 20;

  /** By then the leader has long forgotten, even if it was held up. */
  private static final long ALONE_NANOS = WriteMessage.Renumber.NOTICE.toNanos() * 10;

  /** The table of every region that has no numbering. Nothing is added to it. */
  private static final long[] NONE = NumberSlots.withRoomFor(0);

  private final Loop loop;
  private final LongSupplier limitBytes;

  private volatile long[][] tables = {};
  private volatile long lastCut;

  // By region: its numbering's texts, their size, and the cut that began it.
  private int[] counts = {};
  private int[] definedBytes = {};
  private long[] firstCuts = {};

  /** By region, until when each part must stand alone. */
  private long[] aloneUntilNanos = {};

  private long heapBytes;
  private int nextToForget;

  KeyNumbers(Loop loop, LongSupplier limitBytes) {
    this.loop = loop;
    this.limitBytes = limitBytes;
  }

  /** By region, its {@link NumberSlots}. Safe to read from any thread. */
  long[][] tables() {
    return tables;
  }

  /**
   * The last cut that has been sent. A thread reads it before it looks numbers up, so that the loop
   * can tell whether they are {@linkplain #isUnchangedSince still good}.
   */
  long lastCut() {
    return lastCut;
  }

  /** Whether the numbering that the region's part continues is the one that it had after a cut. */
  boolean isUnchangedSince(int region, long cut) {
    return firstCuts[region] <= cut;
  }

  void resize(int regions) {
    int known = counts.length;
    long[][] more = Arrays.copyOf(tables, regions);
    Arrays.fill(more, known, regions, NONE);
    tables = more;
    counts = Arrays.copyOf(counts, regions);
    definedBytes = Arrays.copyOf(definedBytes, regions);
    firstCuts = Arrays.copyOf(firstCuts, regions);
    aloneUntilNanos = Arrays.copyOf(aloneUntilNanos, regions);
    Arrays.fill(aloneUntilNanos, known, regions, loop.nowNanos());
  }

  long heapBytes() {
    return heapBytes;
  }

  /** The region's next part begins a new numbering. */
  void forget(int region) {
    if (counts[region] > 0) {
      heapBytes -= (long) Long.BYTES * tables[region].length;
      tables[region] = NONE;
      counts[region] = 0;
      definedBytes[region] = 0;
    }
  }

  /** See {@link WriteMessage.Renumber}. */
  void renumber(int region) {
    forget(region);
    aloneUntilNanos[region] = loop.nowNanos() + ALONE_NANOS;
  }

  /** Readies a region's numbering for a part, and returns how many cuts ago it began. */
  int beginPart(int region, long cut) {
    if (counts[region] == 0 || cut - firstCuts[region] > Integer.MAX_VALUE) {
      forget(region);
      firstCuts[region] = cut;
    }
    return (int) (cut - firstCuts[region]);
  }

  /** Reads what every part of the region needs. See {@link Prefetcher}. */
  long touch(int region) {
    return counts[region] + firstCuts[region];
  }

  /** How many texts have a number. */
  int count(int region) {
    return counts[region];
  }

  /**
   * Takes in the texts that a new cut's part has defined.
   *
   * @param table the region's own with those added, or another that replaces it
   */
  void keep(int region, Cut cut, long[] table, int count, int textBytes) {
    Invariant.check(cut.number > lastCut, "only a new cut gives numbers that last");
    if (count >= NumberSlots.FULL_COUNT
        || textBytes >= MAX_DEFINED_BYTES - definedBytes[region]
        || cut.nanos - aloneUntilNanos[region] < 0) {
      forget(region);
      return;
    }
    int wordsBefore = counts[region] == 0 ? 0 : tables[region].length;
    if (table.length != wordsBefore) {
      heapBytes += (long) Long.BYTES * (table.length - wordsBefore);
      tables[region] = table;
    }
    counts[region] = count;
    definedBytes[region] += textBytes;
  }

  /** Ends a new cut, and lets go of as many numberings as the limit calls for. */
  void endCut(long cut) {
    long limit = limitBytes.getAsLong();
    for (; heapBytes > limit; nextToForget = (nextToForget + 1) % counts.length) {
      forget(nextToForget);
    }
    lastCut = cut;
  }
}
