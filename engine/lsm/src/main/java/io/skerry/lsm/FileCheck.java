package io.skerry.lsm;

import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import io.skerry.base.env.ObjectStore;
import io.skerry.lsm.file.FileIndex;
import java.io.IOException;

/** Tells whether a stored file is the one that a manifest describes, for those who copy it. */
public final class FileCheck {
  private FileCheck() {}

  /** Blocks. Reads a whole file, and throws {@link MalformedException} if any checksum fails. */
  public static Slice readVerified(ObjectStore store, FileInfo file) throws IOException {
    Slice content = Slice.of(store.getRange(file.name(), 0, Math.toIntExact(file.bytes())));
    int indexOffset = content.length() - file.indexBytes();
    try {
      FileIndex index = OpenFiles.index(file, content.slice(indexOffset, file.indexBytes()));
      for (int page = 0; page < index.pageCount(); page++) {
        index.checkPage(page, content.slice(index.pageOffset(page), index.pageLength(page)));
      }
    } catch (MalformedException damage) {
      throw new MalformedException(file.name() + " is damaged: " + damage.getMessage());
    }
    return content;
  }

  /** Blocks. Reads only the checksum that ends the file, which covers all the rest. */
  public static boolean hasChecksum(ObjectStore store, FileInfo file) throws IOException {
    byte[] end = store.getRange(file.name(), file.bytes() - Integer.BYTES, Integer.BYTES);
    return Bytes.getInt(end, 0) == file.indexChecksum();
  }
}
