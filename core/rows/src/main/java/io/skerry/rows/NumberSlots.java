package io.skerry.rows;

import io.skerry.base.Invariant;

/**
 * A hash table from texts to their numbers, in a bare array, which saves each look-up a cache miss.
 * It knows a text by the 104 bits of its hash by {@link Digests}, and keeps none of its bytes.
 *
 * <p>A slot has two words: the low half of the hash, and the top of its high half above the number
 * plus one. Each word is zero until it is written once. So while one thread adds, others may look
 * up with no lock: at worst they miss a text that has just been added.
 */
public final class NumberSlots {
  public static final int ABSENT = -1;

  private static final int SLOTS_MIN = 8;
  private static final long NUMBER_MASK = ~Digests.HASH_MASK;

  private NumberSlots() {}

  /** An empty table, with room for so many texts and about as many again. */
  public static long[] withRoomFor(int texts) {
    return new long[2 * Math.max(SLOTS_MIN, Integer.highestOneBit(5 * texts))];
  }

  /** Whether a table that holds so many texts must be {@linkplain #copy copied} to a larger one. */
  public static boolean isCrowded(long[] slots, int texts) {
    return 3L * texts > slots.length;
  }

  /**
   * Pulls a text's slot and the next two into the processor's cache, if the caller keeps the
   * result.
   */
  public static long touch(long[] slots, long low) {
    int at = (int) low & (slots.length - 2);
    return slots[at] + slots[(at + 5) & (slots.length - 1)];
  }

  /** A text's number, or {@link #ABSENT}. */
  public static int find(long[] slots, long low, long high) {
    int mask = slots.length - 2;
    for (int at = (int) low & mask; ; at = (at + 2) & mask) {
      long second = slots[at + 1];
      if (second == 0 || (slots[at] == low && (second & Digests.HASH_MASK) == high)) {
        return (int) (second & NUMBER_MASK) - 1;
      }
    }
  }

  /** Adds a text that is absent. */
  public static void add(long[] slots, long low, long high, int number) {
    Invariant.check(number + 1 < NUMBER_MASK, "a full numbering takes no more rows");
    put(slots, low, high | (number + 1));
  }

  /** Adds to {@code target} the texts from a number on, and returns it. */
  public static long[] copy(long[] slots, int firstNumber, long[] target) {
    for (int at = 0; at < slots.length; at += 2) {
      if ((slots[at + 1] & NUMBER_MASK) > firstNumber) {
        put(target, slots[at], slots[at + 1]);
      }
    }
    return target;
  }

  private static void put(long[] slots, long first, long second) {
    int mask = slots.length - 2;
    int at = (int) first & mask;
    while (slots[at + 1] != 0) {
      at = (at + 2) & mask;
    }
    slots[at] = first;
    slots[at + 1] = second;
  }
}
