package io.skerry.rows;

import io.skerry.base.Invariant;
import java.util.Arrays;

/**
 * What a gateway knows of texts that it has sent before, by 96 bits of a secret hash: each one's
 * <i>home</i>, which decides its region, and an <i>entry</i> with its length and its number there.
 * It may forget anything.
 *
 * <p>One thread at a time writes, and any may read with no lock. A slot holds the low half of its
 * hash only in the exclusive or of all its words, so one that is half written matches nothing.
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

  /** Says besides that a search has just failed, so that none need follow. Its stamp is 0 too. */
  public static final long NOT_FOUND = 1;

  public static final int NUMBER_BITS = 22;

  /**
   * A table's numbers that gateways can use are below this. A leader's own have 24 bits, which
   * leaves room for the texts of the largest part.
   */
  public static final int NUMBER_LIMIT = 1 << NUMBER_BITS;

  public static final int STAMP_MAX = (1 << (Long.SIZE - NUMBER_BITS - Rows.KEY_BITS)) - 1;

  // The words of a slot. The second is the top of the hash, above the home.
  private static final int CHECK = 0;
  private static final int TOP = 1;
  private static final int ENTRY = 2;
  private static final int SLOT_WORDS = 3;
  private static final int SLOT_BYTES = SLOT_WORDS * Long.BYTES;

  private static final int LINE_WORDS = 8;

  private static final int SEGMENTS = 64;
  private static final int SLOTS_MIN = 4;
  private static final int SLOTS_MAX = 1 << 26;
  private static final double GROWTH = 1.5;
  private static final double LOAD_MAX = 0.7;
  private static final double LOAD_AFTER_REBUILD_MAX = 0.6;

  /** A segment that may not grow makes room by forgetting one entry in so many. */
  private static final int EVICTED_ONE_IN = 8;

  /**
   * Its size is kept beside its array. Large arrays all start at like addresses, so their lengths
   * push each other out of the processor's cache.
   */
  private static final class Segment {
    /** Nothing is added to it. */
    static final Segment EMPTY = new Segment(1);

    /**
     * A cache line follows the last slot, so that any may be warmed with those after it. It must
     * not look free, since a search goes on from the first slot.
     */
    final long[] words;

    final int slots;

    Segment(int slots) {
      this.slots = slots;
      words = new long[SLOT_WORDS * slots + LINE_WORDS];
      Arrays.fill(words, SLOT_WORDS * slots, words.length, -1);
    }

    int first(long low) {
      return firstSlot(low, slots);
    }

    int next(int at) {
      return at + SLOT_WORDS == SLOT_WORDS * slots ? 0 : at + SLOT_WORDS;
    }

    /** The slot that has a text under any home, or else the free one that ends the search. */
    int slotOf(long low, long top) {
      int at = first(low);
      while (words[at + ENTRY] != UNKNOWN
          && (lowAt(at) != low || (words[at + TOP] ^ top) >>> Integer.SIZE != 0)) {
        at = next(at);
      }
      return at;
    }

    long lowAt(int at) {
      return words[at + CHECK] ^ words[at + TOP] ^ words[at + ENTRY];
    }

    long bytes() {
      return slots < SLOTS_MIN ? 0 : (long) SLOT_BYTES * slots;
    }
  }

  /** The segments as searches begin in them, with one pointer fewer to follow. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Tables(long[][] words, int[] slots) {
    static Tables of(Segment[] segments) {
      var tables = new Tables(new long[SEGMENTS][], new int[SEGMENTS]);
      Arrays.setAll(tables.words, index -> segments[index].words);
      Arrays.setAll(tables.slots, index -> segments[index].slots);
      return tables;
    }
  }

  /** Calls of {@link #put} that are gathered for {@link #putAll}. */
  public static final class Puts {
    /** As in a slot, but with the plain low half of the hash. */
    private long[] words = {};

    private int count;

    public void add(long low, long high, int home, long entry) {
      int at = SLOT_WORDS * count++;
      words = at < words.length ? words : Arrays.copyOf(words, 2 * at + 16 * SLOT_WORDS);
      words[at + CHECK] = low;
      words[at + TOP] = top(high, home);
      words[at + ENTRY] = entry;
    }

    public int count() {
      return count;
    }
  }

  private final Currency currency;
  private final Segment[] segments = new Segment[SEGMENTS];
  private final int[] counts = new int[SEGMENTS];

  /** For a segment that may not grow: how many newcomers it refuses once it is full. */
  private final int[] refusalsLeft = new int[SEGMENTS];

  private final Searches nextPuts = new Searches();
  private volatile Tables tables;
  private long heapBytes;
  private long limitBytes = Long.MAX_VALUE;
  private int nextToDrop;
  private int rebuilds;

  public NumberCache(Currency currency) {
    this.currency = currency;
    Arrays.fill(segments, Segment.EMPTY);
    tables = Tables.of(segments);
  }

  /**
   * Makes an entry.
   *
   * @param stamp from 1. It tells the region's numbering from its earlier and later ones
   */
  public static long entry(int stamp, int number, int keyLength) {
    Invariant.check(
        stamp > 0 && stamp <= STAMP_MAX && holds(number, keyLength), "an entry's fields fit");
    return ((long) stamp << NUMBER_BITS | number) << Rows.KEY_BITS | keyLength;
  }

  /** Whether an {@link #entry} is wide enough for these. */
  public static boolean holds(int number, int keyLength) {
    return number >>> NUMBER_BITS == 0 && keyLength >>> Rows.KEY_BITS == 0;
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

  /**
   * Fetches what {@link #find} reads first, and must come just before it. The fewer instructions
   * lie between two of these reads, the more of them overlap.
   */
  public void warm(Searches searches) {
    Tables now = tables;
    long[][] words = now.words;
    long[] lows = searches.lows;
    int[] firstSlots = searches.firstSlots;
    int count = searches.count;
    for (int search = 0; search < count; search++) {
      firstSlots[search] = firstSlot(lows[search], now.slots[segmentOf(lows[search])]);
    }
    long sum = 0;
    for (int search = 0; search < count; search++) {
      long[] table = words[segmentOf(lows[search])];
      sum += table[firstSlots[search]] + table[firstSlots[search] + LINE_WORDS];
    }
    searches.tables = words;
    searches.warmed = sum;
  }

  /**
   * Gives each search its entry and home. Most end within three slots, at their text or at a free
   * one. The top of the hash picks one of those with no branch, and only that is compared in full.
   * The others then fetch their next slots together.
   */
  public void find(Searches searches) {
    long[][] tables = searches.tables;
    int longer = 0;
    for (int search = 0, count = searches.count; search < count; search++) {
      long low = searches.lows[search];
      long high = searches.highs[search];
      long[] words = tables[segmentOf(low)];
      int at = searches.firstSlots[search];
      int passesFirst = passes(words[at + TOP], high);
      int passesSecond = passesFirst & passes(words[at + SLOT_WORDS + TOP], high);
      at += SLOT_WORDS * (passesFirst + passesSecond);
      long entry = words[at + ENTRY];
      long top = words[at + TOP];
      long isSame = same(words[at + CHECK], top, entry, low, high);
      searches.entries[search] = entry & isSame;
      searches.homes[search] = (int) (top & isSame);
      searches.longer[longer] = search;
      longer += ~isZero(entry) & (int) ~isSame & 1;
    }
    long sum = 0;
    for (int index = 0; index < longer; index++) {
      long[] words = searches.tables[segmentOf(searches.lows[searches.longer[index]])];
      int at = searches.firstSlots[searches.longer[index]];
      sum += words[Math.min(at + 2 * LINE_WORDS, words.length - 1)];
    }
    searches.warmed = sum;
    for (int index = 0; index < longer; index++) {
      findInAnySlot(searches, searches.longer[index]);
    }
    searches.forgetTables();
  }

  /** One unless a slot looks free, or has the top of this hash. */
  private static int passes(long top, long high) {
    return (isZero(top) | isZero((top ^ high) >>> Integer.SIZE)) ^ 1;
  }

  private static int isZero(long word) {
    return Long.numberOfLeadingZeros(word) >>> 6;
  }

  private void findInAnySlot(Searches searches, int search) {
    long low = searches.lows[search];
    Segment segment = segments[segmentOf(low)];
    long[] words = segment.words;
    for (int at = segment.first(low); ; at = segment.next(at)) {
      long entry = words[at + ENTRY];
      long top = words[at + TOP];
      if (entry == UNKNOWN) {
        return;
      } else if (same(words[at + CHECK], top, entry, low, searches.highs[search]) != 0) {
        searches.entries[search] = entry;
        searches.homes[search] = (int) top;
        return;
      }
    }
  }

  /** All ones if a slot's words are whole and are of the text with this hash, and otherwise 0. */
  private static long same(long check, long top, long entry, long low, long high) {
    long difference = (check ^ top ^ entry ^ low) | (top ^ high) >>> Integer.SIZE;
    return (~difference & (difference - 1)) >> (Long.SIZE - 1);
  }

  /**
   * Adds or replaces a text's entry. A full segment refuses most newcomers. Senders go round their
   * series in order, so if it took each, a fleet that is too large would never be found.
   */
  public void put(long low, long high, int home, long entry) {
    int index = segmentOf(low);
    long top = top(high, home);
    int at = segments[index].slotOf(low, top);
    if (segments[index].words[at + ENTRY] == UNKNOWN) {
      if (isFull(index) && --refusalsLeft[index] < 0) {
        rebuild(index);
        at = segments[index].slotOf(low, top);
      }
      if (isFull(index)) {
        return;
      }
      counts[index]++;
    }
    long[] words = segments[index].words;
    words[at + CHECK] = low ^ top ^ entry;
    words[at + TOP] = top;
    words[at + ENTRY] = entry;
  }

  /** Their cache misses overlap. */
  public void putAll(Puts puts) {
    long[] words = puts.words;
    int end = SLOT_WORDS * puts.count;
    for (int from = 0, to; from < end; from = to) {
      to = Math.min(end, from + SLOT_WORDS * Searches.COUNT_MAX);
      nextPuts.clear();
      for (int at = from; at < to; at += SLOT_WORDS) {
        nextPuts.add(words[at + CHECK], words[at + TOP]);
      }
      warm(nextPuts);
      nextPuts.forgetTables();
      for (int at = from; at < to; at += SLOT_WORDS) {
        put(words[at + CHECK], words[at + TOP], (int) words[at + TOP], words[at + ENTRY]);
      }
    }
  }

  public long heapBytes() {
    return heapBytes;
  }

  /** Forgets as much as it must to fit, and grows no further until the next call. */
  public void fitInto(long bytes) {
    limitBytes = bytes;
    for (; heapBytes > Math.max(0, bytes); nextToDrop = (nextToDrop + 1) % SEGMENTS) {
      replace(nextToDrop, Segment.EMPTY, 0);
    }
  }

  private boolean isFull(int index) {
    return counts[index] + 1 > LOAD_MAX * segments[index].slots;
  }

  /** Leaves out the entries that are of no use, and makes room if the limit allows. */
  private void rebuild(int index) {
    Segment old = segments[index];
    int count = 0;
    for (int slot = 0; slot < old.slots; slot++) {
      count += isCurrent(old, SLOT_WORDS * slot) ? 1 : 0;
    }
    int slots = slotsFor(index, count);
    if (slots < SLOTS_MIN) {
      return;
    }
    boolean evicts = count > LOAD_AFTER_REBUILD_MAX * slots;
    int evicted = evicts ? Math.floorMod(rebuilds++, EVICTED_ONE_IN) : -1;
    var segment = new Segment(slots);
    count = 0;
    for (int slot = 0, at = 0; slot < old.slots; slot++, at += SLOT_WORDS) {
      if (isCurrent(old, at) && slot % EVICTED_ONE_IN != evicted) {
        int to = segment.slotOf(old.lowAt(at), old.words[at + TOP]);
        System.arraycopy(old.words, at, segment.words, to, SLOT_WORDS);
        count++;
      }
    }
    replace(index, segment, count);
    refusalsLeft[index] = evicts ? slots / 2 : 0;
  }

  /** Each segment has sizes of its own, or all would grow in the same moment. */
  private int slotsFor(int index, int count) {
    double wanted = SLOTS_MIN * StrictMath.pow(GROWTH, (double) index / SEGMENTS);
    while (count + 1 > LOAD_AFTER_REBUILD_MAX * wanted) {
      wanted *= GROWTH;
    }
    Segment present = segments[index];
    long allowed = Math.min(limitBytes / SEGMENTS, limitBytes - heapBytes + present.bytes());
    return (int) Math.min(wanted, Math.clamp(allowed / SLOT_BYTES, present.slots, SLOTS_MAX));
  }

  private void replace(int index, Segment segment, int count) {
    heapBytes += segment.bytes() - segments[index].bytes();
    segments[index] = segment;
    tables = Tables.of(segments);
    counts[index] = count;
    refusalsLeft[index] = 0;
  }

  private boolean isCurrent(Segment segment, int at) {
    long entry = segment.words[at + ENTRY];
    return entry != UNKNOWN && currency.isCurrent((int) segment.words[at + TOP], entry);
  }

  private static long top(long high, int home) {
    return high >>> Integer.SIZE << Integer.SIZE | Integer.toUnsignedLong(home);
  }

  private static int firstSlot(long low, int slots) {
    return SLOT_WORDS * (int) (((low >>> Integer.SIZE) * slots) >>> Integer.SIZE);
  }

  private static int segmentOf(long low) {
    return (int) low & (SEGMENTS - 1);
  }
}
