package io.skerry.lsm.scan;

import static java.util.Objects.requireNonNull;

import io.skerry.base.bytes.Slice;
import io.skerry.lsm.coding.IntList;
import io.skerry.rows.ReplicaMarks;
import io.skerry.series.ByteKeyTable;
import io.skerry.series.Reservation;
import io.skerry.series.ScanGuard;
import io.skerry.series.SeriesKey;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Goes through the keys of a scan's sources one range at a time, and gives each distinct key of the
 * batch a number. So the scan's tables follow the size of a batch, and not that of the region. The
 * copies of a series are in one batch, and share the number of its unmarked key.
 */
final class KeyBatches {

  private static final int BYTES_PER_KEY = 64;

  /** What each source adds for a key that is known by its number. */
  private static final int BYTES_PER_NUMBER = 24;

  private final List<SourceScan> scans;
  private final ScanGuard guard;
  private final Reservation keyMemory;
  private final Reservation numberMemory;
  private final Reservation markMemory;
  private final SeriesKey key = new SeriesKey();

  /** Unused when a source is {@link #alone}, and its own order then gives the numbers. */
  private final ByteKeyTable keys = new ByteKeyTable();

  /** The number of each key that a source has in the batch, source after source. */
  private final IntList numbers = new IntList();

  /** For each source: its range of keys in the batch, and where they start in {@link #numbers}. */
  private final int[] from;

  private final int[] to;
  private final int[] firstNumber;

  /** A source's share of a batch: judged by one key, and lowered where others are longer. */
  private final int keysPerSourceMax;

  private final int batchBytes;
  private int keysPerSource;
  private boolean sorted;
  private boolean begun;

  /** Stands in for {@link #keys} and {@link #numbers} where it can. */
  private @Nullable NumberedKeys numbered;

  /** Whether there is one source, and none of its keys has a mark. */
  private final boolean alone;

  private final int @Nullable [] tableNumbersAlone;
  private final boolean hasCopies;

  /** The marks in the batch, and the number among them for each of {@link #numbers}. */
  private final ByteKeyTable marks = new ByteKeyTable();

  private final IntList markNumbers = new IntList();

  /** The length of the mark that follows {@link #key}. */
  private int markLength;

  KeyBatches(List<SourceScan> scans, boolean hasCopies, ScanGuard guard) {
    this.hasCopies = hasCopies;
    alone = scans.size() == 1 && !hasCopies;
    KeyTable table = scans.getLast().table();
    tableNumbersAlone = alone && table != null ? scans.getLast().numbersIn(table) : null;
    this.scans = scans;
    this.guard = guard;
    keyMemory = new Reservation(guard);
    numberMemory = new Reservation(guard);
    markMemory = new Reservation(guard);
    from = new int[scans.size()];
    to = new int[scans.size()];
    firstNumber = new int[scans.size()];
    int keyBytes = BYTES_PER_KEY + keyOf(0, 0).length();
    batchBytes = guard.batchBytes();
    keysPerSourceMax = Math.max(1, batchBytes / keyBytes / scans.size());
    keysPerSource = keysPerSourceMax;
  }

  /** Starts the next batch in every source, or returns false at the end. */
  boolean next() {
    System.arraycopy(to, 0, from, 0, to.length);
    if (alone) {
      to[0] = Math.min(scans.getFirst().keyCount(), from[0] + keysPerSource);
    } else {
      while (!numberKeys()) {
        keysPerSource /= 2;
      }
      if (2 * keyBytes() < batchBytes) {
        keysPerSource = Math.min(keysPerSourceMax, 2 * keysPerSource);
      }
    }
    for (int source = 0; source < scans.size(); source++) {
      scans.get(source).startBatch(from[source], to[source]);
    }
    return size() > 0;
  }

  /** Gathers a batch, or returns false if its keys prove too long for so many. */
  private boolean numberKeys() {
    if (!begun && !hasCopies) {
      begun = true;
      numbered = NumberedKeys.of(scans, guard);
      if (numbered != null && gatherAll(numbered)) {
        return true;
      }
    }
    if (!sorted && !isRestInOneBatch()) {
      scans.forEach(SourceScan::sortKeys);
      sorted = true;
    }
    if (numbered != null) {
      gather(numbered);
      return true;
    }
    keys.clear();
    numbers.clear();
    marks.clear();
    markNumbers.clear();
    byte[] last = lastKey();
    for (int source = 0; source < scans.size(); source++) {
      if (!numberKeys(source, last)) {
        return false;
      }
    }
    return true;
  }

  /** Numbers take less room than keys, and if all fit in one batch they need no order. */
  private boolean gatherAll(NumberedKeys into) {
    long bytes = 0;
    for (SourceScan scan : scans) {
      bytes += (long) BYTES_PER_NUMBER * scan.keyCount();
    }
    if (bytes > batchBytes) {
      return false;
    }
    for (int source = 0; source < scans.size(); source++) {
      to[source] = scans.get(source).keyCount();
      into.add(source, 0, to[source]);
    }
    return (long) BYTES_PER_KEY * into.size() <= batchBytes;
  }

  private void gather(NumberedKeys into) {
    guard.check();
    into.clear();
    byte[] last = lastKey();
    for (int source = 0; source < scans.size(); source++) {
      to[source] = endOf(source, last);
      into.add(source, from[source], to[source]);
    }
  }

  private boolean isRestInOneBatch() {
    for (int source = 0; source < scans.size(); source++) {
      if (scans.get(source).keyCount() - from[source] > keysPerSource) {
        return false;
      }
    }
    return true;
  }

  private long keyBytes() {
    return keys.start(keys.size());
  }

  /** The highest key up to which no source has more than its share, or null if the rest fits. */
  private byte @Nullable [] lastKey() {
    byte[] last = null;
    for (int source = 0; source < scans.size(); source++) {
      if (scans.get(source).keyCount() - from[source] > keysPerSource) {
        keyOf(source, from[source] + keysPerSource - 1);
        if (!isAfter(key, last)) {
          last = Arrays.copyOfRange(key.bytes(), key.offset(), key.offset() + key.length());
        }
      }
    }
    return last;
  }

  private boolean numberKeys(int source, byte @Nullable [] last) {
    guard.check();
    to[source] = endOf(source, last);
    long listBytes = IntList.heapBytesToHold(numbers.size() + to[source] - from[source]);
    numberMemory.growTo(hasCopies ? 2 * listBytes : listBytes);
    firstNumber[source] = numbers.size();
    int number = -1;
    for (int at = from[source]; at < to[source]; at++) {
      keyOf(source, at);
      // Sources mostly have the same keys in the same order, and comparing is quicker than hashing.
      if (!isKey(++number)) {
        if (keysPerSource > 1 && keyBytes() > 2L * batchBytes) {
          return false;
        }
        keyMemory.growTo(keys.heapBytesToAdd(key.length()));
        number = keys.intern(key.bytes(), key.offset(), key.offset() + key.length());
      }
      numbers.add(number);
      if (hasCopies) {
        int mark = key.offset() + key.length();
        markMemory.growTo(marks.heapBytesToAdd(markLength));
        markNumbers.add(marks.intern(key.bytes(), mark, mark + markLength));
      }
    }
    return true;
  }

  private boolean isKey(int number) {
    return number < keys.size()
        && Arrays.equals(
            keys.arena(),
            keys.start(number),
            keys.end(number),
            key.bytes(),
            key.offset(),
            key.offset() + key.length());
  }

  /** The number of a source's first key after the batch. */
  private int endOf(int source, byte @Nullable [] last) {
    int low = from[source];
    int high = Math.min(scans.get(source).keyCount(), low + keysPerSource);
    if (low == high || last == null || !isAfter(keyOf(source, high - 1), last)) {
      // The last key's copies may run past a source's share.
      while (hasCopies
          && high < scans.get(source).keyCount()
          && !isAfter(keyOf(source, high), last)) {
        high++;
      }
      return high;
    }
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (isAfter(keyOf(source, middle), last)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  /** A source's key, without its mark. */
  private SeriesKey keyOf(int source, int number) {
    scans.get(source).key(number, "", key);
    if (hasCopies) {
      int length = ReplicaMarks.seriesLength(key.bytes(), key.offset(), key.length());
      markLength = key.length() - length;
      key.set("", key.bytes(), key.offset(), length);
    }
    return key;
  }

  private static boolean isAfter(SeriesKey key, byte @Nullable [] last) {
    int end = key.offset() + key.length();
    return last != null
        && Arrays.compareUnsigned(key.bytes(), key.offset(), end, last, 0, last.length) > 0;
  }

  /** The count of distinct keys in the batch. */
  int size() {
    return alone ? to[0] - from[0] : numbered != null ? numbered.size() : keys.size();
  }

  /** The same, with each key counted for every source that has it. */
  int sourceKeyCount() {
    int count = 0;
    for (int source = 0; source < from.length; source++) {
      count += to[source] - from[source];
    }
    return count;
  }

  /** The batch's number for one of a source's keys. */
  int number(int source, int keyNumber) {
    if (numbered != null) {
      return numbered.number(source, keyNumber);
    }
    int place = keyNumber - from[source];
    return alone ? place : numbers.get(firstNumber[source] + place);
  }

  /** The table that has all the keys, if they are known by its numbers. */
  @Nullable KeyTable table() {
    return tableNumbersAlone != null || numbered != null ? scans.getLast().table() : null;
  }

  /** The {@link #table}'s number for a key of the batch. */
  int tableNumber(int number) {
    return numbered != null
        ? numbered.tableNumber(number)
        : requireNonNull(tableNumbersAlone)[from[0] + number];
  }

  /** The batch's number for the mark of one of a source's keys, in a scan that has copies. */
  int markNumber(int source, int keyNumber) {
    return markNumbers.get(firstNumber[source] + keyNumber - from[source]);
  }

  /** A mark by its number. That of an unmarked key is empty. */
  Slice mark(int number) {
    return new Slice(marks.arena(), marks.start(number), marks.end(number) - marks.start(number));
  }

  /** Points {@code into} at a key of the batch, until the next call of any method. */
  void key(int number, String metric, SeriesKey into) {
    if (alone) {
      scans.getFirst().key(from[0] + number, metric, into);
    } else if (numbered != null) {
      numbered.key(number, metric, into);
    } else {
      into.set(metric, keys.arena(), keys.start(number), keys.end(number) - keys.start(number));
    }
  }
}
