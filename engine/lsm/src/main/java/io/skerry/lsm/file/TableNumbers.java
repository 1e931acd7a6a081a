package io.skerry.lsm.file;

import static io.skerry.lsm.file.StoredIndex.Table.BLOCK_ENTRIES;

import io.skerry.base.bytes.Slice;
import io.skerry.lsm.scan.KeyTable;
import io.skerry.rows.NumberedTexts;

/** Finds a file's keys in a region's table. Scans share what they have found. */
final class TableNumbers {
  private static final int UNKNOWN_BEFORE_RUN = 4;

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
    int[] hashes = new int[BLOCK_ENTRIES];
    int unknown = 0;
    for (int at = 0; at < count; at++) {
      int number = numbers[at];
      if (known[number] == 0 && ++unknown == UNKNOWN_BEFORE_RUN) {
        int[] blocks = file.index().keys().keys().offsets();
        file.willRead(blocks[0], blocks[blocks.length - 1] + 1);
      }
      if (known[number] == 0 && hasAll) {
        findBlock(number - number % BLOCK_ENTRIES, keys, table.texts(), hashes, known);
      }
      int found = known[number] - 1;
      if (found < 0) {
        StringCursor key = keys.key(number);
        found = table.texts().tryFind(new Slice(key.bytes(), 0, key.length()));
        known[number] = found + 1;
      }
      if (found < 0 || found >= table.count()) {
        return false;
      }
      numbers[at] = found;
    }
    return true;
  }

  /**
   * For a table that has all the keys, so that texts need be compared only where hashes collide.
   * Reaching one key decodes those before it in its block, which other metrics will need.
   */
  private static void findBlock(
      int first, KeyIndex keys, NumberedTexts texts, int[] hashes, int[] known) {
    int count = Math.min(BLOCK_ENTRIES, known.length - first);
    for (int at = 0; at < count; at++) {
      hashes[at] = texts.hashOf(keys.uncheckedKey(first + at));
    }
    for (int at = 0; at < count; at++) {
      int found = texts.onlyWith(hashes[at]);
      if (found >= 0) {
        known[first + at] = found + 1;
      }
    }
  }
}
