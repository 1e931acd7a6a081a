package io.skerry.lsm;

import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import io.skerry.base.env.ObjectStore;
import io.skerry.lsm.file.FileIndex;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.stream.Stream;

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

  /**
   * Whether a read has failed since its file is damaged or missing, and not for a passing cause.
   */
  public static boolean isDamage(Exception failure) {
    return Stream.<Throwable>iterate(failure, cause -> cause != null, Throwable::getCause)
        .anyMatch(
            cause ->
                cause instanceof MalformedException
                    || cause instanceof NoSuchFileException
                    || cause instanceof EOFException);
  }

  /**
   * Whether an object is some other file than this one, with a sound index of its own. Damage never
   * makes one.
   */
  public static boolean isAnother(byte[] object, FileInfo file) {
    int checksumOffset = object.length - Integer.BYTES;
    int indexOffset = checksumOffset < 0 ? 0 : Bytes.getInt(object, 0);
    if (indexOffset <= 0 || indexOffset >= checksumOffset) {
      return false;
    }
    int checksum = Bytes.getInt(object, checksumOffset);
    return checksum != file.indexChecksum()
        && checksum == Bytes.crc32c(object, indexOffset, checksumOffset - indexOffset);
  }
}
