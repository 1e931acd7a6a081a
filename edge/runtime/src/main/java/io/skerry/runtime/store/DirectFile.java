package io.skerry.runtime.store;

import io.skerry.base.env.DiskFile;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.NonWritableChannelException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * A file that one thread reads past the page cache, in whole blocks. It reads no block that it was
 * not asked for, which might fail, and keeps the last ones for small reads that follow each other.
 */
final class DirectFile implements DiskFile {
  private static final int MAX_CALL_BYTES = 256 << 10;
  private static final OpenOption DIRECT = directOption();

  private final Path path;
  private final int blockBytes;
  private final FileChannel channel;
  private final Arena memory;
  private ByteBuffer blocks = ByteBuffer.allocate(0);
  private long blocksStart;

  @SuppressWarnings("MustBeClosedChecker") // The arena is closed with the file.
  DirectFile(Path path, int blockBytes) throws IOException {
    this.path = path;
    this.blockBytes = blockBytes;
    channel = FileChannel.open(path, StandardOpenOption.READ, DIRECT);
    memory = Arena.ofConfined();
  }

  /** The JDK exports it, but naming it draws a warning from javac that cannot be suppressed. */
  private static OpenOption directOption() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException missing) {
      throw new LinkageError("the JDK lacks its module jdk.unsupported", missing);
    }
  }

  @Override
  public long size() throws IOException {
    return channel.size();
  }

  @Override
  public void read(long position, byte[] into, int offset, int length) throws IOException {
    for (int done = 0; done < length; ) {
      long next = position + done;
      if (next < blocksStart || next >= blocksStart + blocks.limit()) {
        load(next, Math.min(length - done, MAX_CALL_BYTES));
      }
      int skipped = (int) (next - blocksStart);
      int count = Math.min(length - done, blocks.limit() - skipped);
      if (count <= 0) {
        throw new EOFException(path + " ends before byte " + (position + length));
      }
      blocks.get(skipped, into, offset + done, count);
      done += count;
    }
  }

  private void load(long position, int length) throws IOException {
    blocksStart = position - position % blockBytes;
    int bytes = Math.ceilDiv((int) (position - blocksStart) + length, blockBytes) * blockBytes;
    if (blocks.capacity() < bytes) {
      blocks = memory.allocate(Math.max(bytes, 2L * blocks.capacity()), blockBytes).asByteBuffer();
    }
    try {
      channel.read(blocks.clear().limit(bytes), blocksStart);
    } finally {
      blocks.flip();
    }
  }

  @Override
  public void write(long position, byte[] from, int offset, int length) {
    throw new NonWritableChannelException();
  }

  @Override
  public void truncate(long size) {
    throw new NonWritableChannelException();
  }

  @Override
  public void sync() {}

  @Override
  public void close() throws IOException {
    memory.close();
    channel.close();
  }
}
