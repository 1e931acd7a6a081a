package io.skerry.log.store;

import io.skerry.base.bytes.Slice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * The index of an extent whose entries lie together in a {@link RunFile}: for each chunk of them,
 * their number, their size and one checksum. It is small enough to stay in memory.
 */
final class Chunks {
  private static final int INTS = 3;

  private Chunks() {}

  /** Cuts and joins blocks into chunks of at most a size, or of one entry. */
  static int[] of(long first, List<Block> uncut, int maxBytes) {
    List<Block> blocks = new ArrayList<>();
    for (Block block : uncut) {
      if (block.bytes().length() > maxBytes) {
        blocks.addAll(Block.cut(block.bytes(), maxBytes));
      } else {
        blocks.add(block);
      }
    }
    int[] chunks = new int[INTS * blocks.size()];
    CRC32C crc = new CRC32C();
    long chunkFirst = first;
    int chunk = 0;
    for (Block block : blocks) {
      Slice bytes = block.bytes();
      if (count(chunks, chunk) > 0 && length(chunks, chunk) + bytes.length() > maxBytes) {
        chunkFirst += count(chunks, chunk++);
        crc.reset();
      }
      crc.update(bytes.array(), bytes.offset(), bytes.length());
      chunks[INTS * chunk] += block.count();
      chunks[INTS * chunk + 1] += bytes.length();
      chunks[INTS * chunk + 2] = Slots.mix(crc, chunkFirst);
    }
    return Arrays.copyOf(chunks, INTS * (chunk + 1));
  }

  static int size(int[] chunks) {
    return chunks.length / INTS;
  }

  static int entries(int[] chunks) {
    return IntStream.range(0, size(chunks)).map(chunk -> count(chunks, chunk)).sum();
  }

  static long bytes(int[] chunks) {
    return IntStream.range(0, size(chunks)).mapToLong(chunk -> length(chunks, chunk)).sum();
  }

  static int count(int[] chunks, int chunk) {
    return chunks[INTS * chunk];
  }

  static int length(int[] chunks, int chunk) {
    return chunks[INTS * chunk + 1];
  }

  static boolean matches(int[] chunks, int chunk, long first, byte[] array) {
    CRC32C crc = new CRC32C();
    crc.update(array, 0, length(chunks, chunk));
    return chunks[INTS * chunk + 2] == Slots.mix(crc, first);
  }
}
