package io.skerry.api.read;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.model.QueryException;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A temporary file that takes a query's entries in any order, and gives them back by bin. The file
 * is made when it is first needed, and has no name, so no crash leaves it behind.
 */
final class Spool implements AutoCloseable {
  static final int BLOCK_BYTES = 32 << 10;

  private static final String FULL =
      " MiB of temporary space: select fewer series, aggregate, use a larger step, or raise"
          + " --query-memory";

  private record Block(int bin, long position, int length) {}

  private final QueryBudget disk;
  private final Map<Integer, ByteWriter> unwritten = new HashMap<>();
  private final List<Block> blocks = new ArrayList<>();
  private @Nullable FileChannel file;

  /** It closes the budget, which counts the bytes of the file. */
  Spool(QueryBudget disk) {
    this.disk = disk;
  }

  void add(int bin, Slice entry) {
    reserve(entry);
    ByteWriter pending = unwritten.computeIfAbsent(bin, _ -> new ByteWriter());
    pending.write(entry);
    if (pending.size() >= BLOCK_BYTES) {
      blocks.add(write(bin, pending.slice()));
      unwritten.remove(bin);
    }
  }

  /** Stores an entry outside any bin, and returns the way to read it back. */
  Supplier<Slice> keep(Slice entry) {
    reserve(entry);
    Block block = write(0, entry);
    return () -> readBlock(block);
  }

  private void reserve(Slice entry) {
    if (disk.reservedBytes() + entry.length() > disk.bytesMax()) {
      throw QueryException.execution(
          "the query needs more than its memory and " + (disk.bytesMax() >> 20) + FULL);
    }
    disk.reserve(entry.length());
  }

  static boolean wasFull(QueryException failure) {
    return failure.getMessage().endsWith(FULL);
  }

  /** How many blocks of a bin are written. */
  long blocks(int bin) {
    return blocks.stream().filter(block -> block.bin == bin).count();
  }

  /** A bin's entries, in runs that are read as the stream is consumed. */
  Stream<Slice> read(int bin) {
    return Stream.concat(
        blocks.stream().filter(block -> block.bin == bin).map(this::readBlock),
        Stream.ofNullable(unwritten.get(bin)).map(ByteWriter::slice));
  }

  private Block write(int bin, Slice entries) {
    try {
      var block = new Block(bin, file().size(), entries.length());
      Channels.newOutputStream(file().position(block.position))
          .write(entries.array(), entries.offset(), entries.length());
      return block;
    } catch (IOException e) {
      throw unusable(e);
    }
  }

  private Slice readBlock(Block block) {
    try {
      byte[] bytes = new byte[block.length];
      new DataInputStream(Channels.newInputStream(file().position(block.position)))
          .readFully(bytes);
      return Slice.of(bytes);
    } catch (IOException e) {
      throw unusable(e);
    }
  }

  private FileChannel file() throws IOException {
    if (file == null) {
      file =
          FileChannel.open(Files.createTempFile("skerry-query", ""), READ, WRITE, DELETE_ON_CLOSE);
    }
    return file;
  }

  private static QueryException unusable(IOException cause) {
    return QueryException.execution(
        "the query needs more than its memory, and the gateway cannot use its temporary directory: "
            + cause);
  }

  @Override
  public void close() throws IOException {
    disk.close();
    if (file != null) {
      file.close();
    }
  }
}
