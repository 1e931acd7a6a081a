package io.skerry.lsm.file;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;
import io.skerry.lsm.coding.IntList;

/** Packs blocks into pages, the unit of checksums and caching. No block spans two pages. */
final class PageWriter {
  private static final int PAGE_BYTES = 16 * 1024;

  private final ByteWriter out;
  private final IntList lengths = new IntList();
  private final IntList checksums = new IntList();
  private int pageStart;

  PageWriter(ByteWriter out) {
    this.out = out;
    pageStart = out.size();
  }

  /** Where the next block goes in the file. */
  int offset() {
    return out.size();
  }

  /** Returns the block's offset. */
  int add(Slice block) {
    int offset = out.size();
    out.write(block);
    if (out.size() - pageStart >= PAGE_BYTES) {
      endPage();
    }
    return offset;
  }

  void endPage() {
    int length = out.size() - pageStart;
    if (length > 0) {
      lengths.add(length);
      checksums.add(Bytes.crc32c(out.array(), pageStart, length));
      pageStart = out.size();
    }
  }

  int[] lengths() {
    return lengths.toArray();
  }

  int[] checksums() {
    return checksums.toArray();
  }
}
