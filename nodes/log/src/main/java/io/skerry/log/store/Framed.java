package io.skerry.log.store;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;
import io.skerry.base.codec.StoredFormat;
import io.skerry.base.env.DiskFile;
import java.io.IOException;
import java.util.Optional;

/** A {@link StoredFormat} value behind its length, at the start of a file. */
final class Framed {
  private Framed() {}

  static ByteWriter of(Slice encoded) {
    ByteWriter out = new ByteWriter();
    out.writeInt(encoded.length());
    out.write(encoded);
    return out;
  }

  /**
   * The encoded value, unless it is damaged. Its version is left for the decoder to refuse, since
   * to take an unknown one for damage would discard data that another release can read.
   */
  static Optional<byte[]> read(DiskFile file) throws IOException {
    byte[] prefix = new byte[Integer.BYTES];
    if (file.size() < prefix.length) {
      return Optional.empty();
    }
    file.read(0, prefix, 0, prefix.length);
    int length = Bytes.getInt(prefix, 0);
    if (length <= Integer.BYTES || length > file.size() - prefix.length) {
      return Optional.empty();
    }
    byte[] encoded = new byte[length];
    file.read(prefix.length, encoded, 0, length);
    int checked = length - Integer.BYTES;
    boolean sound = Bytes.crc32c(encoded, 0, checked) == Bytes.getInt(encoded, checked);
    return sound ? Optional.of(encoded) : Optional.empty();
  }
}
