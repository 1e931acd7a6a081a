package io.skerry.lsm.file;

import static io.skerry.lsm.file.StoredIndex.Table.BLOCK_ENTRIES;

import io.skerry.base.bytes.MalformedException;
import io.skerry.lsm.coding.BitReader;
import io.skerry.lsm.coding.IntList;
import io.skerry.lsm.file.StoredIndex.Table;

/** Reads in place what {@link PostingsWriter} writes. */
final class PostingsCursor {
  private final Table table;
  private final int keyCount;
  private final PageReader pages;
  private final BitReader in;
  private int term = -1;
  private long firstKey;
  private int keys;

  /** The current entry's body, while it is unread. */
  private int bodyBits;

  private boolean bodyRead;

  PostingsCursor(Table table, int keyCount, PageReader pages) {
    this.table = table;
    this.keyCount = keyCount;
    this.pages = pages;
    in = pages.reader();
  }

  int count(int wanted) {
    moveTo(wanted);
    return keys;
  }

  void addKeys(int wanted, IntList into) {
    moveTo(wanted);
    bodyRead = true;
    bodyBits = 0;
    long key = firstKey;
    for (int left = keys; left > 0; ) {
      int length = keys == 1 ? 1 : in.readAtMost(left - 1) + 1;
      if (key < 0 || key + length > keyCount || length > keyCount - into.size()) {
        throw new MalformedException("a label lists a key that it cannot have");
      }
      for (long end = key + length; key < end; key++) {
        into.add((int) key);
      }
      left -= length;
      key += left > 0 ? in.readAtMost(keyCount) : 0;
    }
  }

  private void moveTo(int wanted) {
    boolean passed = wanted < term || (wanted == term && bodyRead);
    if (passed || term < 0 || wanted / BLOCK_ENTRIES != term / BLOCK_ENTRIES) {
      pages.at(8L * table.offsets()[wanted / BLOCK_ENTRIES]);
      term = wanted - wanted % BLOCK_ENTRIES - 1;
      firstKey = 0;
      bodyBits = 0;
    }
    for (; term < wanted; term++) {
      in.skip(bodyBits);
      firstKey += in.readSigned();
      keys = in.readAtMost(keyCount - 1) + 1;
      bodyBits = keys == 1 ? 0 : in.readAtMost(Integer.MAX_VALUE);
      bodyRead = false;
    }
  }
}
