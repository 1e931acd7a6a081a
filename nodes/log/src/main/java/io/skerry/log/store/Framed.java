package io.skerry.log.store;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;
import io.skerry.base.codec.StoredFormat;
import io.skerry.base.env.Disk;
import io.skerry.base.env.DiskFile;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** A {@link StoredFormat} value behind its length, at the start of a file. */
final class Framed {
  static final String UNFINISHED = ".tmp";

  private static final int WRITE_BYTES = 256 << 10;

  /** The journal's syncs share the disk, and must not queue behind a whole segment's worth. */
  private static final int SYNC_BYTES = 2 << 20;

  private Framed() {}

  static ByteWriter of(Slice encoded) {
    ByteWriter out = new ByteWriter();
    out.writeInt(encoded.length());
    out.write(encoded);
    return out;
  }

  /** Mixes a file's generation into a value's checksum, so that it is damage in any other file. */
  static void bind(Slice encoded, long generation) {
    int at = encoded.end() - Integer.BYTES;
    Bytes.putInt(encoded.array(), at, Bytes.getInt(encoded.array(), at) ^ (int) generation);
  }

  static long sizeOf(Slice encoded) {
    return (long) Integer.BYTES + encoded.length();
  }

  /** Writes a file that is, after any crash, whole or absent, and returns its size. Blocks. */
  static long write(Disk disk, String name, Slice encoded, List<Slice> body) throws IOException {
    return write(disk, name + UNFINISHED, name, encoded, body);
  }

  /** The same, with the name that the file has until it is whole. One of that name is reused. */
  static long write(Disk disk, String draft, String name, Slice encoded, List<Slice> body)
      throws IOException {
    ByteWriter out = new ByteWriter();
    out.writeInt(encoded.length());
    long size = 0;
    long syncedBytes = 0;
    try (DiskFile file = disk.open(draft)) {
      for (Slice part : Stream.concat(Stream.of(encoded), body.stream()).toList()) {
        if (out.size() >= WRITE_BYTES || part.length() > SYNC_BYTES) {
          size += drain(out, file, size);
        }
        if (size - syncedBytes >= SYNC_BYTES) {
          file.sync();
          syncedBytes = size;
        }
        if (part.length() > SYNC_BYTES) {
          file.write(size, part.array(), part.offset(), part.length());
          size += part.length();
        } else {
          out.write(part);
        }
      }
      size += drain(out, file, size);
      if (file.size() > size) {
        file.truncate(size);
      }
      file.sync();
      disk.rename(draft, name);
    } catch (IOException e) {
      disk.delete(draft);
      throw e;
    }
    disk.syncDirectory();
    return size;
  }

  private static int drain(ByteWriter out, DiskFile file, long position) throws IOException {
    int length = out.size();
    file.write(position, out.array(), 0, length);
    out.reset();
    return length;
  }

  /**
   * The encoded value, unless it is damaged or belongs in another kind of file. Its version is left
   * for the decoder to refuse, since to take an unknown one for damage would discard data that
   * another release can read.
   */
  static Optional<byte[]> read(DiskFile file, List<StoredFormat<?>> formats) throws IOException {
    return read(file, formats, 0);
  }

  /** The same for a value that may be {@linkplain #bind bound} to this generation. */
  static Optional<byte[]> read(DiskFile file, List<StoredFormat<?>> formats, long generation)
      throws IOException {
    return readFrom(false, file, formats, generation);
  }

  /** The same for a value that ends the file, and has its length behind it. */
  static Optional<byte[]> readAtEnd(DiskFile file, StoredFormat<?> format, long generation)
      throws IOException {
    return readFrom(true, file, List.of(format), generation);
  }

  private static Optional<byte[]> readFrom(
      boolean end, DiskFile file, List<StoredFormat<?>> formats, long generation)
      throws IOException {
    byte[] prefix = new byte[Integer.BYTES];
    if (file.size() < prefix.length) {
      return Optional.empty();
    }
    file.read(end ? file.size() - prefix.length : 0, prefix, 0, prefix.length);
    int length = Bytes.getInt(prefix, 0);
    if (length <= Integer.BYTES || length > file.size() - prefix.length) {
      return Optional.empty();
    }
    byte[] encoded = new byte[length];
    file.read(end ? file.size() - prefix.length - length : prefix.length, encoded, 0, length);
    int checked = length - Integer.BYTES;
    int checksum = Bytes.crc32c(encoded, 0, checked);
    int difference = checksum ^ Bytes.getInt(encoded, checked);
    if (difference != 0 && difference != (int) generation) {
      return Optional.empty();
    }
    Bytes.putInt(encoded, checked, checksum);
    String name = new ByteReader(Slice.of(encoded)).readString();
    boolean expected = formats.stream().anyMatch(format -> format.name().equals(name));
    return expected ? Optional.of(encoded) : Optional.empty();
  }
}
