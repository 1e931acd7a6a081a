package io.skerry.lsm.file;

import io.skerry.base.bytes.Slice;

/** Where one file's pages come from. */
@FunctionalInterface
public interface PageSource {
  /** A page that has passed {@link FileIndex#checkPage}. Throws if there is none to be had. */
  Slice page(int number);
}
