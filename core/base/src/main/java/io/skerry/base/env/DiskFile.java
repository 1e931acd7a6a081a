package io.skerry.base.env;

import java.io.Closeable;
import java.io.IOException;

/** An open file. A crash may lose or tear any write since the last {@link #sync}. */
public interface DiskFile extends Closeable {
  long size() throws IOException;

  /** Fills the range, or throws {@link java.io.EOFException}. */
  void read(long position, byte[] into, int offset, int length) throws IOException;

  /** Writes the whole range. If it throws, as on a full disk, any part may be written. */
  void write(long position, byte[] from, int offset, int length) throws IOException;

  void truncate(long size) throws IOException;

  /** Makes the content and size durable. */
  void sync() throws IOException;
}
