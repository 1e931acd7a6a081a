package io.skerry.lsm.file;

import io.skerry.lsm.scan.KeyTable;
import io.skerry.lsm.scan.RankedSet;
import java.util.Arrays;

/**
 * Which keys of a table have one metric in a file, and where the file has them, and the {@link
 * MetricSeries} of the few that readers still need. Once newer sources have a later point of nearly
 * every series, that is all that a read of latest values wants of a file. Immutable.
 *
 * @param table see {@link KeyTable#identity}
 * @param textsNeeded the table can list the series from this count on. It never can if they are too
 *     many, or it lacks a key
 * @param words those words of a set of the keys that are not zero
 * @param fileKeys the file's own number for each of the keys, in their order: the low halves of
 *     all, and then the high halves, unless those are zero
 */
@SuppressWarnings("ArrayRecordComponent")
record MetricOutline(
    Object table,
    int count,
    int textsNeeded,
    long maxNanos,
    int[] wordNumbers,
    long[] words,
    char[] fileKeys,
    MetricSeries remnant) {
  private static final int OBJECT_BYTES = 96;

  static MetricOutline unlisted(KeyTable table) {
    return new MetricOutline(
        table.identity(),
        0,
        Integer.MAX_VALUE,
        Long.MIN_VALUE,
        new int[0],
        new long[0],
        new char[0],
        MetricSeries.none(table.identity()));
  }

  static MetricOutline of(MetricSeries all, RankedSet keys, int[] fileKeys, int fileKeyCount) {
    char[] halves = new char[(fileKeyCount > Character.MAX_VALUE ? 2 : 1) * all.count];
    for (int at = 0; at < halves.length; at++) {
      halves[at] =
          (char) (at < all.count ? fileKeys[at] : fileKeys[at - all.count] >>> Character.SIZE);
    }
    long[] words = keys.words().clone();
    int[] numbers = new int[words.length];
    int size = 0;
    for (int word = 0; word < words.length; word++) {
      if (words[word] != 0) {
        numbers[size] = word;
        words[size++] = words[word];
      }
    }
    return new MetricOutline(
        all.table(),
        all.count,
        all.count == 0 ? 0 : Math.max(all.keys[all.count - 1] + 1, fileKeyCount),
        all.maxNanos,
        Arrays.copyOf(numbers, size),
        Arrays.copyOf(words, size),
        halves,
        MetricSeries.none(all.table()));
  }

  MetricOutline with(MetricSeries other) {
    return new MetricOutline(
        table, count, textsNeeded, maxNanos, wordNumbers, words, fileKeys, other);
  }

  long heapBytes() {
    return OBJECT_BYTES
        + (long) (Integer.BYTES + Long.BYTES) * words.length
        + (long) Character.BYTES * fileKeys.length
        + remnant.heapBytes();
  }

  boolean isListedIn(KeyTable moment) {
    return textsNeeded <= moment.count();
  }

  /** How many of its keys a set lacks. */
  int countOpen(long[] closed) {
    int open = 0;
    for (int at = 0; at < words.length; at++) {
      open += Long.bitCount(words[at] & ~closed[wordNumbers[at]]);
    }
    return open;
  }

  /** Lists those keys. For each, {@code inFile} gets the file's number above its index. */
  void listOpen(long[] closed, int[] keys, long[] inFile) {
    int size = 0;
    for (int at = 0, rank = 0; at < words.length; rank += Long.bitCount(words[at++])) {
      for (long left = words[at] & ~closed[wordNumbers[at]]; left != 0; left &= left - 1) {
        int bit = Long.numberOfTrailingZeros(left);
        long fileKey = fileKeyAt(rank + Long.bitCount(words[at] & ~(-1L << bit)));
        inFile[size] = fileKey << Integer.SIZE | size;
        keys[size++] = Long.SIZE * wordNumbers[at] + bit;
      }
    }
  }

  private int fileKeyAt(int rank) {
    return fileKeys[rank]
        | (fileKeys.length > count ? fileKeys[count + rank] << Character.SIZE : 0);
  }

  void addKeysTo(long[] set, long[] unwanted) {
    for (int at = 0; at < words.length; at++) {
      set[wordNumbers[at]] |= words[at] & ~unwanted[wordNumbers[at]];
    }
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
