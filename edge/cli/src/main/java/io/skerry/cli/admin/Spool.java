package io.skerry.cli.admin;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A list of JSON values as text, written once and then read. What outgrows a block goes to a
 * temporary file, since a series' first timestamp comes only after its last value.
 */
final class Spool implements Closeable {
  private static final byte END = '\n';

  private final int blockBytes;
  private final ByteWriter block = new ByteWriter();
  private final List<Integer> spilledSizes = new ArrayList<>();
  private @Nullable FileChannel file;
  private long count;
  private int position;
  private int blocksRead;

  Spool(int blockBytes) {
    this.blockBytes = blockBytes;
  }

  void clear() throws IOException {
    if (file != null) {
      file.truncate(0);
    }
    spilledSizes.clear();
    block.reset();
    count = 0;
  }

  /** Where to write the next value, which {@link #endValue} must follow. */
  ByteWriter out() {
    return block;
  }

  void endValue() throws IOException {
    block.writeByte(END);
    count++;
    if (block.size() >= blockBytes) {
      spill();
    }
  }

  long count() {
    return count;
  }

  void startReading() throws IOException {
    if (!spilledSizes.isEmpty()) {
      spill();
    }
    rewind();
  }

  /** Has the reading start again. */
  void rewind() throws IOException {
    if (!spilledSizes.isEmpty()) {
      block.reset();
      file().position(0);
    }
    blocksRead = 0;
    position = 0;
  }

  /** Appends the next value to a writer. */
  void copyNext(ByteWriter out) throws IOException {
    out.write(next());
  }

  /** The next value, which holds until the one after it is read. */
  Slice next() throws IOException {
    if (position == block.size()) {
      int size = spilledSizes.get(blocksRead++);
      block.reset();
      block.setSize(Channels.newInputStream(file()).readNBytes(block.reserve(size), 0, size));
      position = 0;
    }
    int end = position;
    while (block.array()[end] != END) {
      end++;
    }
    Slice value = new Slice(block.array(), position, end - position);
    position = end + 1;
    return value;
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }

  private void spill() throws IOException {
    Channels.newOutputStream(file()).write(block.array(), 0, block.size());
    spilledSizes.add(block.size());
    block.reset();
  }

  private FileChannel file() throws IOException {
    if (file == null) {
      file =
          FileChannel.open(Files.createTempFile("skerry-import", ""), READ, WRITE, DELETE_ON_CLOSE);
    }
    return file;
  }
}
