package io.skerry.lsm.file;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.Slice;
import io.skerry.lsm.coding.BitReader;

/** Finds bit positions of a file in its pages, and holds on to the last page it used. */
final class PageReader {
  private final FileIndex index;
  private final PageSource source;
  private final BitReader reader = new BitReader();
  private Slice page = Slice.EMPTY;
  private long pageStartBit;

  PageReader(FileIndex index, PageSource source) {
    this.index = index;
    this.source = source;
  }

  BitReader reader() {
    return reader;
  }

  /** Moves this object's one {@link #reader} to a bit of the file. */
  BitReader at(long bit) {
    turnTo(bit);
    reader.reset(page.array(), 8L * page.offset() + bit - pageStartBit);
    return reader;
  }

  /** Points a reader at the rest of the page from an offset of the file. */
  void bytesAt(int offset, ByteReader into) {
    turnTo(8L * offset);
    int skipped = offset - (int) (pageStartBit >>> 3);
    into.reset(page.array(), page.offset() + skipped, page.length() - skipped);
  }

  private void turnTo(long bit) {
    if (bit < pageStartBit || bit >= pageStartBit + 8L * page.length()) {
      int number = index.pageAt(bit >> 3);
      page = source.page(number);
      pageStartBit = 8L * index.pageOffset(number);
    }
  }
}
