package io.skerry.log.store;

import io.skerry.base.bytes.Slice;
import java.util.ArrayList;
import java.util.List;

/**
 * An extent whose entries are gathered in memory as they are applied, until the next image puts
 * them in a {@link RunFile}. Its segment is what a start would get them from meanwhile.
 */
final class MemoryExtent extends Extent {
  private static final byte[] NO_BLOCK = {};

  private final List<Block> full = new ArrayList<>();
  private boolean growing = true;

  // The block that is being filled.
  private byte[] array = NO_BLOCK;
  private int start;
  private int at;
  private int end;
  private int countBefore;

  MemoryExtent(RegionIndex region, StoredFile segment, long first) {
    super(region, segment, first);
  }

  boolean takes(long sequence) {
    return growing && sequence == first + count;
  }

  /** Takes in so many entries, and returns the room that the caller must fill with them at once. */
  Slice grow(int entries, int size, RunMemory memory) {
    if (at + size > end) {
      beginBlock(memory.allocate(size, bytes));
    }
    at += size;
    bytes += size;
    count += entries;
    return new Slice(array, at - size, size);
  }

  private void beginBlock(Slice block) {
    if (count > countBefore) {
      full.add(lastBlock());
    }
    array = block.array();
    start = block.offset();
    at = start;
    end = block.end();
    countBefore = count;
  }

  private Block lastBlock() {
    return new Block(new Slice(array, start, at - start), count - countBefore);
  }

  /** Takes no more entries, and returns those that it has. */
  RunFile.Content close() {
    growing = false;
    List<Block> blocks = new ArrayList<>(full);
    blocks.add(lastBlock());
    return new RunFile.Content(region.topic(), region.region(), first, blocks);
  }

  /** Adds entries from one sequence up to another while they fit, and returns how many. */
  int copyTo(PageBuilder page, long from, long until) {
    long sequence = from;
    int place = full.size();
    long blockFirst = first + countBefore;
    while (blockFirst > from) {
      blockFirst -= full.get(--place).count();
    }
    for (; place <= full.size() && sequence >= blockFirst; place++) {
      Block block = place < full.size() ? full.get(place) : lastBlock();
      sequence += page.add(block, (int) (sequence - blockFirst), until - sequence + 1);
      blockFirst += block.count();
    }
    return (int) (sequence - from);
  }

  @Override
  void release() {
    growing = false;
    super.release();
  }
}
