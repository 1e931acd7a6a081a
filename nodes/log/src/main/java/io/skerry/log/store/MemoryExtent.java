package io.skerry.log.store;

import io.skerry.base.Invariant;
import io.skerry.base.bytes.Slice;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * An extent whose entries are gathered in memory as they are applied, until the next image puts
 * them in a {@link RunFile}. Its segment is what a start would get them from meanwhile.
 *
 * <p>Its blocks are chained within their slabs, since every object that outlives a collection
 * lengthens a pause. Before each lie the slab, start, length and count of the block before.
 */
final class MemoryExtent extends Extent {
  private final List<byte[]> slabs;
  private boolean closed;

  // The block that is being filled.
  private int slab;
  private int start;
  private int at;
  private int end;
  private int countBefore;

  /** It must be closed before the memory's present lease is. */
  MemoryExtent(RegionIndex region, StoredFile segment, long first, RunMemory memory) {
    super(region, segment, first);
    slabs = memory.slabs();
  }

  boolean takes(long sequence) {
    return !closed && !released() && sequence == first + count;
  }

  /** Takes in so many entries, and returns the room that the caller must fill with them at once. */
  Slice grow(int entries, int size, RunMemory memory) {
    if (at + size > end) {
      beginBlock(memory.allocate(size, bytes));
    }
    at += size;
    bytes += size;
    count += entries;
    recount();
    return new Slice(slabs.get(slab), at - size, size);
  }

  private void beginBlock(RunMemory.Room room) {
    ByteBuffer.wrap(
            slabs.get(room.slab()), room.start() - RunMemory.LINK_BYTES, RunMemory.LINK_BYTES)
        .putInt(slab)
        .putInt(start)
        .putInt(at - start)
        .putInt(count - countBefore);
    slab = room.slab();
    start = room.start();
    at = start;
    end = start + room.length();
    countBefore = count;
  }

  /** The blocks from the one that holds this sequence on. */
  private List<Block> blocksFrom(long sequence) {
    List<Block> blocks = new ArrayList<>();
    Block block = new Block(new Slice(slabs.get(slab), start, at - start), count - countBefore);
    blocks.add(block);
    for (long blockFirst = first + countBefore;
        blockFirst > sequence;
        blockFirst -= block.count()) {
      ByteBuffer link =
          ByteBuffer.wrap(
              block.bytes().array(),
              block.bytes().offset() - RunMemory.LINK_BYTES,
              RunMemory.LINK_BYTES);
      block =
          new Block(
              new Slice(slabs.get(link.getInt()), link.getInt(), link.getInt()), link.getInt());
      blocks.add(block);
    }
    return blocks.reversed();
  }

  /** Takes no more entries. */
  void close() {
    closed = true;
  }

  /** Its entries, for any thread. */
  RunFile.Content content() {
    Invariant.check(closed, "only a closed extent is written");
    return new RunFile.Content(region.topic(), region.region(), first, blocksFrom(first));
  }

  /** Adds entries from one sequence up to another while they fit, and returns how many. */
  int copyTo(PageBuilder page, long from, long until) {
    List<Block> blocks = blocksFrom(from);
    long blockFirst = first + count - blocks.stream().mapToLong(Block::count).sum();
    long sequence = from;
    for (int place = 0; place < blocks.size() && sequence >= blockFirst; place++) {
      sequence += page.add(blocks.get(place), (int) (sequence - blockFirst), until - sequence + 1);
      blockFirst += blocks.get(place).count();
    }
    return (int) (sequence - from);
  }
}
