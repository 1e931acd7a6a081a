package io.skerry.lsm.scan;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.series.ScanGuard;
import io.skerry.series.SeriesKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The distinct keys of a batch, where a {@link KeyTable} has those of all the scan's sources. */
final class NumberedKeys {
  /** It takes arrays as long as the table, which a scan of a smaller share does not repay. */
  private static final int TEXTS_PER_KEY_MAX = 16;

  /** Each source takes 4 bytes a key for the whole scan, and not just for a batch. */
  private static final int SOURCES_MAX = 16;

  private final KeyTable table;
  private final int[][] tableNumbers;

  /** By the table's number, one more than the batch's; and the other way round. */
  private final int[] inBatch;

  private final int[] inTable;
  private final ByteWriter spelled = new ByteWriter();
  private int size;

  /** Null if the keys are to be matched up by their bytes. */
  static @Nullable NumberedKeys of(List<SourceScan> scans, ScanGuard guard) {
    KeyTable table = scans.getLast().table();
    long keyCount = 0;
    for (SourceScan scan : scans) {
      keyCount += scan.keyCount();
    }
    if (table == null
        || scans.size() > SOURCES_MAX
        || table.count() > TEXTS_PER_KEY_MAX * keyCount) {
      return null;
    }
    int[][] tableNumbers = new int[scans.size()][];
    for (int source = 0; source < scans.size(); source++) {
      guard.check();
      int[] numbers = scans.get(source).numbersIn(table);
      if (numbers == null) {
        return null;
      }
      tableNumbers[source] = numbers;
    }
    int keysMax = (int) Math.min(keyCount, table.count());
    guard.reserve(Integer.BYTES * ((long) table.count() + keysMax));
    return new NumberedKeys(table, tableNumbers, keysMax);
  }

  private NumberedKeys(KeyTable table, int[][] tableNumbers, int keysMax) {
    this.table = table;
    this.tableNumbers = tableNumbers;
    inBatch = new int[table.count()];
    inTable = new int[keysMax];
  }

  void clear() {
    for (; size > 0; size--) {
      inBatch[inTable[size - 1]] = 0;
    }
  }

  int size() {
    return size;
  }

  /** Adds those of a source's keys that the batch lacks. */
  void add(int source, int from, int to) {
    int[] numbers = tableNumbers[source];
    for (int at = from; at < to; at++) {
      if (inBatch[numbers[at]] == 0) {
        inTable[size++] = numbers[at];
        inBatch[numbers[at]] = size;
      }
    }
  }

  int number(int source, int keyNumber) {
    return inBatch[tableNumbers[source][keyNumber]] - 1;
  }

  int tableNumber(int number) {
    return inTable[number];
  }

  void key(int number, String metric, SeriesKey into) {
    spelled.reset();
    table.texts().appendText(inTable[number], spelled);
    into.set(metric, spelled.array(), 0, spelled.size());
  }
}
