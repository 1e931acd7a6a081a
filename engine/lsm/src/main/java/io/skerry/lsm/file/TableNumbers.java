package io.skerry.lsm.file;

import io.skerry.base.bytes.Slice;
import io.skerry.lsm.scan.KeyTable;

/** Finds a file's keys in a region's table. Scans share what they have found. */
final class TableNumbers {
  private static final int UNKNOWN_BEFORE_RUN = 64;

  private TableNumbers() {}

  /**
   * Replaces the file's numbers of some keys with the table's, or returns false if it lacks one.
   */
  static boolean translate(
      int[] numbers, int count, FileScan.Opened file, KeyIndex keys, KeyTable table) {
    int[] known = file.tableNumbers().apply(table);
    if (known == null) {
      return false;
    }
    boolean hasAll = table.id() != 0 && table.id() == file.table();
    int unknown = 0;
    for (int at = 0; at < count; at++) {
      int found = known[numbers[at]] - 1;
      if (found < 0) {
        if (++unknown == UNKNOWN_BEFORE_RUN) {
          int[] blocks = file.index().keys().keys().offsets();
          file.willRead(blocks[0], blocks[blocks.length - 1] + 1);
        }
        StringCursor key = keys.key(numbers[at]);
        var text = new Slice(key.bytes(), 0, key.length());
        found = hasAll ? table.texts().findPresent(text) : table.texts().tryFind(text);
        known[numbers[at]] = found + 1;
      }
      if (found < 0 || found >= table.count()) {
        return false;
      }
      numbers[at] = found;
    }
    return true;
  }
}
