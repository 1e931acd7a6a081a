package io.skerry.lsm.file;

import io.skerry.lsm.scan.KeyTable;
import java.util.Arrays;

/**
 * Which keys of a table have one metric in a file, at about a bit each, and the {@link
 * MetricSeries} of the few that readers still need. Once newer sources have a later point of nearly
 * every series, that is all that a read of latest values wants of a file. Immutable.
 *
 * @param table see {@link KeyTable#identity}
 * @param count or {@link MetricSeries#UNLISTED}
 * @param textsNeeded the table can list the series from this count on
 * @param words those words of a set of the keys that are not zero
 */
@SuppressWarnings("ArrayRecordComponent")
record MetricOutline(
    Object table,
    int count,
    int textsNeeded,
    long maxNanos,
    int[] wordNumbers,
    long[] words,
    MetricSeries remnant) {
  private static final int OBJECT_BYTES = 96;

  static MetricOutline of(MetricSeries all, KeyTable table, int fileKeyCount) {
    int limit = 0;
    for (int key : all.keys) {
      limit = Math.max(limit, key + 1);
    }
    long[] words = new long[Math.ceilDiv(limit, Long.SIZE)];
    for (int key : all.keys) {
      words[key >>> 6] |= 1L << key;
    }
    int[] numbers = new int[words.length];
    int size = 0;
    for (int word = 0; word < words.length; word++) {
      if (words[word] != 0) {
        numbers[size] = word;
        words[size++] = words[word];
      }
    }
    return new MetricOutline(
        table.identity(),
        all.count,
        all.count == 0 ? 0 : Math.max(limit, fileKeyCount),
        all.maxNanos,
        Arrays.copyOf(numbers, size),
        Arrays.copyOf(words, size),
        all.only(_ -> false));
  }

  MetricOutline with(MetricSeries other) {
    return new MetricOutline(table, count, textsNeeded, maxNanos, wordNumbers, words, other);
  }

  long heapBytes() {
    return OBJECT_BYTES + (long) (Integer.BYTES + Long.BYTES) * words.length + remnant.heapBytes();
  }

  boolean isListedIn(KeyTable moment) {
    return count != MetricSeries.UNLISTED && textsNeeded <= moment.count();
  }

  /** How many of its keys a set lacks. */
  int countOpen(long[] closed) {
    int open = 0;
    for (int at = 0; at < words.length; at++) {
      open += Long.bitCount(words[at] & ~closed[wordNumbers[at]]);
    }
    return open;
  }

  int[] keys() {
    int[] keys = new int[count];
    int size = 0;
    for (int at = 0; at < words.length; at++) {
      for (long left = words[at]; left != 0; left &= left - 1) {
        keys[size++] = Long.SIZE * wordNumbers[at] + Long.numberOfTrailingZeros(left);
      }
    }
    return keys;
  }
}
