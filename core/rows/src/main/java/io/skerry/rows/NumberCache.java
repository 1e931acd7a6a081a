package io.skerry.rows;

import io.skerry.base.Invariant;
import java.util.Arrays;

/**
 * What a gateway knows of texts that it has sent before, by 96 bits of a secret hash: each one's
 * <i>home</i>, which decides its region, and an <i>entry</i> with its length and its number there.
 * It may forget anything.
 *
 * <p>One thread writes, and any may read with no lock. A slot holds the low half of its hash only
 * in the exclusive or of all its words, so one that is half written matches nothing.
 *
 * <p>It grows in segments, each at its own time, so that the writer is never held up for long.
 */
public final class NumberCache {
  /** Tells the entries that are still of use. */
  @FunctionalInterface
  public interface Currency {
    boolean isCurrent(int home, long entry);
  }

  /** The entry of a text that is not known. Its stamp is 0. */
  public static final long UNKNOWN = 0;

  public static final int NUMBER_BITS = 22;
  public static final int STAMP_MAX = (1 << (Long.SIZE - NUMBER_BITS - Rows.KEY_BITS)) - 1;

  // The words of a slot. The second is the top of the hash, above the home.
  private static final int CHECK = 0;
  private static final int TOP = 1;
  private static final int ENTRY = 2;
  private static final int SLOT_WORDS = 3;
  private static final int SLOT_BYTES = SLOT_WORDS * Long.BYTES;

  private static final int SEGMENTS = 64;
  private static final int SLOTS_MIN = 4;
  private static final int SLOTS_MAX = 1 << 26;
  private static final double GROWTH = 1.5;
  private static final double LOAD_MAX = 0.7;
  private static final double LOAD_AFTER_REBUILD_MAX = 0.6;

  /** A segment that may not grow makes room by forgetting one entry in so many. */
  private static final int EVICTED_ONE_IN = 8;

  /** Every segment that has no entry. Nothing is added to it. */
  private static final long[] EMPTY = new long[SLOT_WORDS];

  private final Currency currency;
  private final long[][] segments = new long[SEGMENTS][];
  private final int[] counts = new int[SEGMENTS];

  /** For a segment that may not grow: how many newcomers it refuses once it is full. */
  private final int[] refusalsLeft = new int[SEGMENTS];

  private long heapBytes;
  private long limitBytes = Long.MAX_VALUE;
  private int nextToDrop;
  private int rebuilds;

  public NumberCache(Currency currency) {
    this.currency = currency;
    Arrays.fill(segments, EMPTY);
  }

  /**
   * Makes an entry.
   *
   * @param stamp from 1. It tells the region's numbering from its earlier and later ones
   */
  public static long entry(int stamp, int number, int keyLength) {
    Invariant.check(
        stamp > 0 && stamp <= STAMP_MAX && number >>> NUMBER_BITS == 0, "an entry's fields fit");
    return ((long) stamp << NUMBER_BITS | number) << Rows.KEY_BITS | keyLength;
  }

  public static int stamp(long entry) {
    return (int) (entry >>> (NUMBER_BITS + Rows.KEY_BITS));
  }

  public static int number(long entry) {
    return (int) (entry >>> Rows.KEY_BITS) & ((1 << NUMBER_BITS) - 1);
  }

  public static int keyLength(long entry) {
    return (int) entry & Rows.MAX_KEY_BYTES;
  }

  /** Pulls a text's slot and the next two into the processor's cache, if the result is kept. */
  public long warm(long low) {
    long[] slots = segments[segmentOf(low)];
    int at = firstSlot(low, slots);
    return slots[at] + slots[Math.min(at + 3 * SLOT_WORDS - 1, slots.length - 1)];
  }

  /** The entry of a text that has this home, or {@link #UNKNOWN}. */
  public long find(long low, long high, int home) {
    long[] slots = segments[segmentOf(low)];
    long top = top(high, home);
    for (int at = firstSlot(low, slots); ; at = next(at, slots)) {
      long entry = slots[at + ENTRY];
      if (entry == UNKNOWN
          || ((slots[at + CHECK] ^ top ^ entry) == low && slots[at + TOP] == top)) {
        return entry;
      }
    }
  }

  /** Says whether it knows the key with a hash, and if so fills in the rest of its digest. */
  public boolean find(long low, long high, KeyDigest key) {
    long[] slots = segments[segmentOf(low)];
    for (int at = firstSlot(low, slots); ; at = next(at, slots)) {
      long entry = slots[at + ENTRY];
      long top = slots[at + TOP];
      if ((slots[at + CHECK] ^ top ^ entry) == low && (top ^ high) >>> Integer.SIZE == 0) {
        key.setHash(low, high, keyLength(entry));
        key.partition = (int) top;
        key.entry = entry;
        return entry != UNKNOWN;
      } else if (entry == UNKNOWN) {
        return false;
      }
    }
  }

  /**
   * Adds or replaces a text's entry. A full segment refuses most newcomers. Senders go round their
   * series in order, so if it took each, a fleet that is too large would never be found.
   */
  public void put(long low, long high, int home, long entry) {
    int segment = segmentOf(low);
    long top = top(high, home);
    long[] slots = segments[segment];
    int at = slotOf(low, top, slots);
    if (slots[at + ENTRY] == UNKNOWN) {
      if (isFull(segment) && --refusalsLeft[segment] < 0) {
        slots = rebuild(segment);
        at = slotOf(low, top, slots);
      }
      if (isFull(segment)) {
        return;
      }
      counts[segment]++;
    }
    slots[at + CHECK] = low ^ top ^ entry;
    slots[at + TOP] = top;
    slots[at + ENTRY] = entry;
  }

  public long heapBytes() {
    return heapBytes;
  }

  /** Forgets as much as it must to fit, and grows no further until the next call. */
  public void fitInto(long bytes) {
    limitBytes = bytes;
    for (; heapBytes > Math.max(0, bytes); nextToDrop = (nextToDrop + 1) % SEGMENTS) {
      replace(nextToDrop, EMPTY, 0);
    }
  }

  private boolean isFull(int segment) {
    return counts[segment] + 1 > LOAD_MAX * (segments[segment].length / SLOT_WORDS);
  }

  /** Leaves out the entries that are of no use, and makes room if the limit allows. */
  private long[] rebuild(int segment) {
    long[] old = segments[segment];
    int count = 0;
    for (int at = 0; at < old.length; at += SLOT_WORDS) {
      count += isCurrent(old, at) ? 1 : 0;
    }
    int size = slotsFor(segment, count);
    if (size < SLOTS_MIN) {
      return old;
    }
    boolean evicts = count > LOAD_AFTER_REBUILD_MAX * size;
    int evicted = evicts ? Math.floorMod(rebuilds++, EVICTED_ONE_IN) : -1;
    long[] slots = new long[size * SLOT_WORDS];
    count = 0;
    for (int at = 0; at < old.length; at += SLOT_WORDS) {
      if (isCurrent(old, at) && at / SLOT_WORDS % EVICTED_ONE_IN != evicted) {
        System.arraycopy(old, at, slots, slotOf(lowAt(old, at), old[at + TOP], slots), SLOT_WORDS);
        count++;
      }
    }
    replace(segment, slots, count);
    refusalsLeft[segment] = evicts ? size / 2 : 0;
    return slots;
  }

  /** Each segment has sizes of its own, or all would grow in the same moment. */
  private int slotsFor(int segment, int count) {
    double wanted = SLOTS_MIN * StrictMath.pow(GROWTH, (double) segment / SEGMENTS);
    while (count + 1 > LOAD_AFTER_REBUILD_MAX * wanted) {
      wanted *= GROWTH;
    }
    long present = segments[segment].length / SLOT_WORDS;
    long allowed = Math.min(limitBytes / SEGMENTS, limitBytes - heapBytes + bytesOf(segment));
    return (int) Math.min(wanted, Math.clamp(allowed / SLOT_BYTES, present, SLOTS_MAX));
  }

  private void replace(int segment, long[] slots, int count) {
    heapBytes -= bytesOf(segment);
    segments[segment] = slots;
    heapBytes += bytesOf(segment);
    counts[segment] = count;
    refusalsLeft[segment] = 0;
  }

  private long bytesOf(int segment) {
    return segments[segment].length == EMPTY.length
        ? 0
        : (long) Long.BYTES * segments[segment].length;
  }

  private boolean isCurrent(long[] slots, int at) {
    return slots[at + ENTRY] != UNKNOWN
        && currency.isCurrent((int) slots[at + TOP], slots[at + ENTRY]);
  }

  /** The slot that has a text under any home, or else the free one that ends the search. */
  private static int slotOf(long low, long top, long[] slots) {
    int at = firstSlot(low, slots);
    while (slots[at + ENTRY] != UNKNOWN
        && (lowAt(slots, at) != low || (slots[at + TOP] ^ top) >>> Integer.SIZE != 0)) {
      at = next(at, slots);
    }
    return at;
  }

  private static long lowAt(long[] slots, int at) {
    return slots[at + CHECK] ^ slots[at + TOP] ^ slots[at + ENTRY];
  }

  private static long top(long high, int home) {
    return high >>> Integer.SIZE << Integer.SIZE | Integer.toUnsignedLong(home);
  }

  private static int segmentOf(long low) {
    return (int) low & (SEGMENTS - 1);
  }

  private static int firstSlot(long low, long[] slots) {
    return SLOT_WORDS
        * (int) ((low >>> Integer.SIZE) * (slots.length / SLOT_WORDS) >>> Integer.SIZE);
  }

  private static int next(int at, long[] slots) {
    return at + SLOT_WORDS == slots.length ? 0 : at + SLOT_WORDS;
  }
}
