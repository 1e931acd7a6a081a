package io.skerry.runtime.store;

import io.skerry.base.env.DiskFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;

/** An open file on the real disk. */
final class LocalFile implements DiskFile {
  /** The JDK copies each call through a native buffer of the same size, which a thread keeps. */
  private static final int MAX_CALL_BYTES = 512 << 10;

  private final Path path;
  private final FileChannel channel;
  private final boolean writable;

  LocalFile(Path path, OpenOption... options) throws IOException {
    this.path = path;
    this.channel = FileChannel.open(path, options);
    writable = List.of(options).contains(StandardOpenOption.WRITE);
  }

  /** Makes a directory's creates, renames and deletes durable. */
  static void syncDirectory(Path directory) throws IOException {
    try (FileChannel entries = FileChannel.open(directory, StandardOpenOption.READ)) {
      entries.force(true);
    }
  }

  @Override
  public long size() throws IOException {
    return channel.size();
  }

  @Override
  public void read(long position, byte[] into, int offset, int length) throws IOException {
    for (int done = 0; done < length; ) {
      int count = channel.read(part(into, offset + done, length - done), position + done);
      if (count < 0) {
        throw new EOFException(path + " ends before byte " + (position + length));
      }
      done += count;
    }
  }

  @Override
  public void write(long position, byte[] from, int offset, int length) throws IOException {
    for (int done = 0; done < length; ) {
      done += channel.write(part(from, offset + done, length - done), position + done);
    }
  }

  @Override
  public void truncate(long size) throws IOException {
    channel.truncate(size);
  }

  @Override
  public void sync() throws IOException {
    if (writable) {
      channel.force(false);
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private static ByteBuffer part(byte[] array, int offset, int length) {
    return ByteBuffer.wrap(array, offset, Math.min(length, MAX_CALL_BYTES));
  }
}
