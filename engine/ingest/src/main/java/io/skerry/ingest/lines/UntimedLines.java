package io.skerry.ingest.lines;

import io.skerry.ingest.request.Parsed;
import io.skerry.rows.RoutedRows;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntToLongFunction;

/**
 * Gives times to a request's lines that have none. With one time for all, the last line of a series
 * would replace the others. So a line's <i>turn</i> comes after that of each earlier line with
 * which it shares a series, and each turn has a time of its own.
 *
 * <pre>
 * door,id=1 open=1    turn 0
 * door,id=2 open=1    turn 0
 * door,id=1 lock=1    turn 0
 * door,id=1 open=0    turn 1
 * </pre>
 *
 * <p>Series are compared by hashes. Two that are taken for one only get a later turn than needed.
 */
final class UntimedLines {
  private static final int NAME_SLOTS = 1 << 14;
  private static final int NONE = -1;

  private final BitSet rows = new BitSet();

  /** By a name's hash, its next turn under the current key, plus {@link #keyBase}. */
  private long[] nextTurns = {};

  /** Over all that earlier keys have left in {@link #nextTurns}, which then needs no clearing. */
  private long keyBase;

  private long lastNanos;

  void reset() {
    rows.clear();
    lastNanos = Parsed.NO_TIME_GIVEN;
  }

  void mark(int row, boolean untimed) {
    rows.set(row, untimed);
  }

  /** The latest time that {@link #timed} gave. */
  long lastNanos() {
    return lastNanos;
  }

  RoutedRows timed(RoutedRows parsed, LineClock clock) {
    if (rows.isEmpty()) {
      return parsed;
    }
    int[] turns = new int[parsed.count()];
    int count = assignTurns(parsed, turns);
    IntToLongFunction times = clock.reserve(count);
    lastNanos = times.applyAsLong(count - 1);
    return parsed.withNanos(rows, row -> times.applyAsLong(turns[row]));
  }

  /** Returns how many turns there are. Names are looked at only under a key that comes twice. */
  private int assignTurns(RoutedRows parsed, int[] turns) {
    int[] next = new int[parsed.count()];
    char[][] names = new char[parsed.schemas().length][];
    int count = 1;
    for (int first : chainByKey(parsed, next)) {
      if (first != NONE && next[first] != NONE) {
        for (int row = first; row != NONE; row = next[row]) {
          int schema = parsed.schemaIndexes()[row];
          if (names[schema] == null) {
            names[schema] = slotsOf(parsed.schema(row).names());
          }
          turns[row] = takeTurn(names[schema]);
          count = Math.max(count, turns[row] + 1);
        }
        keyBase += count;
      }
    }
    return count;
  }

  /** Links each row to the next of its key, and returns a table that has each key's first. */
  private int[] chainByKey(RoutedRows parsed, int[] next) {
    int[] firsts = new int[4 * Integer.highestOneBit(rows.cardinality())];
    Arrays.fill(firsts, NONE);
    int mask = firsts.length - 1;
    for (int row = rows.length(); (row = rows.previousSetBit(row - 1)) != NONE; ) {
      long key = parsed.keyHashLow(row);
      int slot = (int) key & mask;
      while (firsts[slot] != NONE && parsed.keyHashLow(firsts[slot]) != key) {
        slot = (slot + 1) & mask;
      }
      next[row] = firsts[slot];
      firsts[slot] = row;
    }
    return firsts;
  }

  private int takeTurn(char[] slots) {
    if (nextTurns.length == 0) {
      nextTurns = new long[NAME_SLOTS];
    }
    long turn = keyBase;
    for (char slot : slots) {
      turn = Math.max(turn, nextTurns[slot]);
    }
    for (char slot : slots) {
      nextTurns[slot] = turn + 1;
    }
    return (int) (turn - keyBase);
  }

  private static char[] slotsOf(List<String> names) {
    char[] slots = new char[names.size()];
    for (int index = 0; index < slots.length; index++) {
      slots[index] = (char) (names.get(index).hashCode() & (NAME_SLOTS - 1));
    }
    return slots;
  }
}
