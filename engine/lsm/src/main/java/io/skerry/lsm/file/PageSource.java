package io.skerry.lsm.file;

import io.skerry.base.bytes.Slice;

/** Where one file's pages come from. */
@FunctionalInterface
public interface PageSource {
  /** A page that has passed {@link FileIndex#checkPage}. Throws if there is none to be had. */
  Slice page(int number);

  /** Hears that most pages from one up to another are about to be read, in any order. */
  default void willRead(int from, int to) {}

  /** Checked bytes from within a page that is {@linkplain FileIndex#isOversized oversized}. */
  default Slice range(int number, int offset, int length) {
    return page(number).slice(offset, length);
  }
}
