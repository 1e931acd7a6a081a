package io.skerry.lsm.file;

import io.skerry.base.bytes.Slice;

/** Where one file's pages come from. */
@FunctionalInterface
public interface PageSource {
  /** A page that has passed {@link FileIndex#checkPage}. Throws if there is none to be had. */
  Slice page(int number);

  /** Checked bytes from within a page that is {@linkplain FileIndex#isOversized oversized}. */
  default Slice range(int number, int offset, int length) {
    return page(number).slice(offset, length);
  }
}
