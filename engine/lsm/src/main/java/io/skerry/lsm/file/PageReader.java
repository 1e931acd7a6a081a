package io.skerry.lsm.file;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.Slice;
import io.skerry.lsm.coding.BitReader;

/**
 * Finds bit positions of a file in its pages, and holds on to the last page it used. Of an
 * {@linkplain FileIndex#isOversized oversized} page it holds only a range.
 */
public final class PageReader {
  /** Several times what a block's headers take, or a chunk's values without their text. */
  private static final int LOOKAHEAD_BYTES = 32 << 10;

  private final FileIndex index;
  private final PageSource source;
  private final BitReader reader = new BitReader();
  private Slice page = Slice.EMPTY;
  private long pageStartBit;

  /** Reading may start before this. */
  private long pageEndBit;

  private boolean oversized;

  PageReader(FileIndex index, PageSource source) {
    this.index = index;
    this.source = source;
  }

  BitReader reader() {
    return reader;
  }

  /** Moves this object's one {@link #reader} to a bit of the file. */
  public BitReader at(long bit) {
    return at(bit, 0);
  }

  /** The same, for a reader that is to get through this much text. */
  public BitReader at(long bit, int textBytes) {
    turnTo(bit, textBytes);
    reader.reset(page.array(), 8L * page.offset() + bit - pageStartBit);
    return reader;
  }

  /** The bit of the file that the {@link #reader} is at. */
  public long position() {
    return reader.position() - 8L * page.offset() + pageStartBit;
  }

  boolean isOversizedAt(long bit) {
    turnTo(bit, 0);
    return oversized;
  }

  /** Points a reader at the rest of the page from an offset of the file. */
  void bytesAt(int offset, ByteReader into) {
    turnTo(8L * offset, 0);
    int skipped = offset - (int) (pageStartBit >>> 3);
    into.reset(page.array(), page.offset() + skipped, page.length() - skipped);
  }

  private void turnTo(long bit, int textBytes) {
    if (bit < pageStartBit || bit + 8L * textBytes >= pageEndBit) {
      load(bit >> 3, textBytes);
    }
  }

  private void load(long offset, int textBytes) {
    int number = index.pageAt(offset);
    int start = index.pageOffset(number);
    int usable = index.pageLength(number);
    boolean inRanges = index.isOversized(number);
    if (inRanges) {
      int skipped = (int) offset - start;
      int left = usable - skipped;
      page = source.range(number, skipped, (int) Math.min(left, textBytes + 2L * LOOKAHEAD_BYTES));
      start += skipped;
      usable = page.length() == left ? left : page.length() - LOOKAHEAD_BYTES;
    } else {
      page = source.page(number);
    }
    oversized = inRanges;
    pageStartBit = 8L * start;
    pageEndBit = pageStartBit + 8L * usable;
  }
}
