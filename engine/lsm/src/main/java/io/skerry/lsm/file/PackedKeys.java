package io.skerry.lsm.file;

import io.skerry.series.ByteKeyTable;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/**
 * Byte strings, end to end.
 *
 * @param starts string {@code n} is {@code bytes[starts[n]..starts[n + 1])}
 */
public record PackedKeys(byte[] bytes, int[] starts) {
  /** Says how many of a digit's bytes the string has, so that a shorter one sorts first. */
  private static final int LENGTH_BITS = 3;

  /** The most that {@link #sort} allocates for each string. */
  public static final int SORT_HEAP_PER_STRING = 32;

  /** Strings at these places of an order, which agree in their first {@code depth} bytes. */
  private record Tie(int from, int to, int depth) {}

  static PackedKeys of(ByteKeyTable table) {
    int[] starts = new int[table.size() + 1];
    Arrays.setAll(starts, table::start);
    return new PackedKeys(table.arena(), starts);
  }

  int size() {
    return starts.length - 1;
  }

  /** The strings' numbers in bytewise order. */
  public int[] sortedOrder() {
    int[] order = new int[size()];
    Arrays.setAll(order, number -> number);
    sort(order);
    return order;
  }

  /**
   * Puts some strings' numbers in bytewise order. Comparing strings would miss the cache at each
   * step, so it packs a few bytes of each with its number into a long, sorts those, and repeats on
   * the ties.
   */
  public void sort(int[] order) {
    int numberBits = Integer.SIZE - Integer.numberOfLeadingZeros(size());
    int digitBytes = (Long.SIZE - 1 - LENGTH_BITS - numberBits) / Byte.SIZE;
    long[] words = new long[order.length];
    Deque<Tie> ties = new ArrayDeque<>();
    addTie(ties, 0, order.length, 0);
    while (!ties.isEmpty()) {
      Tie tie = ties.pop();
      int from = tie.from;
      int to = tie.to;
      int depth = sharedLength(order, from, to, tie.depth);
      for (int at = from; at < to; at++) {
        words[at] = digit(order[at], depth, digitBytes) << numberBits | order[at];
      }
      Arrays.sort(words, from, to);
      for (int at = from, first = from; at < to; at++) {
        order[at] = (int) (words[at] & ((1L << numberBits) - 1));
        if (at + 1 == to || words[at + 1] >>> numberBits != words[at] >>> numberBits) {
          // Strings that end within the digit are equal.
          if (((words[at] >>> numberBits) & ((1 << LENGTH_BITS) - 1)) == digitBytes) {
            addTie(ties, first, at + 1, depth + digitBytes);
          }
          first = at + 1;
        }
      }
    }
  }

  private static void addTie(Deque<Tie> ties, int from, int to, int depth) {
    if (to - from > 1) {
      ties.push(new Tie(from, to, depth));
    }
  }

  /**
   * The length of the start that some strings share, which is known to be at least {@code depth}.
   */
  private int sharedLength(int[] order, int from, int to, int depth) {
    int first = starts[order[from]] + depth;
    int shared = starts[order[from] + 1] - first;
    for (int at = from + 1; at < to && shared > 0; at++) {
      int start = starts[order[at]] + depth;
      int limit = Math.min(shared, starts[order[at] + 1] - start);
      int differs = Arrays.mismatch(bytes, first, first + limit, bytes, start, start + limit);
      shared = differs < 0 ? limit : differs;
    }
    return depth + shared;
  }

  private long digit(int number, int depth, int digitBytes) {
    int start = starts[number] + depth;
    int length = Math.min(digitBytes, starts[number + 1] - start);
    long digit = 0;
    for (int index = 0; index < digitBytes; index++) {
      digit = digit << Byte.SIZE | (index < length ? bytes[start + index] & 0xFF : 0);
    }
    return digit << LENGTH_BITS | length;
  }
}
