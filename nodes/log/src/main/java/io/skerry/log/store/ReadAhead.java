package io.skerry.log.store;

import io.skerry.base.env.DiskFile;
import java.io.IOException;

/**
 * Reads a finished file in large pieces, for a caller that takes many small ones in order. It keeps
 * nothing open between calls.
 */
final class ReadAhead implements DiskFile {
  private final DiskRead.Opener disk;
  private final String name;
  private final int windowBytes;
  private byte[] window = new byte[0];
  private long windowStart;
  private long windowEnd;
  private long bytesRead;

  /** Once a large read has failed, only what is asked for is read, which may be sound. */
  private boolean failed;

  ReadAhead(DiskRead.Opener disk, String name, int windowBytes) {
    this.disk = disk;
    this.name = name;
    this.windowBytes = windowBytes;
  }

  long bytesRead() {
    return bytesRead;
  }

  @Override
  public void read(long position, byte[] into, int offset, int length) throws IOException {
    if (position < windowStart || position + length > windowEnd) {
      try (DiskFile file = disk.open(name)) {
        int ahead = (int) Math.min(windowBytes, file.size() - position);
        if (failed || ahead <= length || !fill(file, position, ahead)) {
          bytesRead += length;
          file.read(position, into, offset, length);
          return;
        }
      }
    }
    System.arraycopy(window, (int) (position - windowStart), into, offset, length);
  }

  private boolean fill(DiskFile file, long position, int length) {
    window = window.length < length ? new byte[length] : window;
    bytesRead += length;
    try {
      file.read(position, window, 0, length);
    } catch (IOException unreadable) {
      failed = true;
    }
    windowStart = position;
    windowEnd = failed ? position : position + length;
    return !failed;
  }

  @Override
  public long size() throws IOException {
    try (DiskFile file = disk.open(name)) {
      return file.size();
    }
  }

  @Override
  public void write(long position, byte[] from, int offset, int length) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void truncate(long size) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void sync() {}

  @Override
  public void close() {}
}
