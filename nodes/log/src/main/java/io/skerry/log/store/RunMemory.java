package io.skerry.log.store;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * The memory of a node's {@link MemoryExtent}s. It is handed out in blocks, and all that one image
 * took comes back at once when that image is durable. Slabs are reused, since the collector would
 * otherwise copy every byte of the log.
 */
final class RunMemory {
  /** What lies before each block, for its extent's use. */
  static final int LINK_BYTES = 4 * Integer.BYTES;

  private static final int MAX_SLAB_BYTES = 128 << 10;
  private static final int FIRST_BLOCK_BYTES = 256;

  /**
   * What the extents of one image hold.
   *
   * @param bytes the size of their blocks
   */
  record Lease(List<byte[]> slabs, long bytes) {}

  /** Where a block lies among the {@link #slabs}. */
  record Room(int slab, int start, int length) {}

  private final int slabBytes;
  private final int blockBytes;
  private final ArrayDeque<byte[]> free = new ArrayDeque<>();
  private List<byte[]> slabs = new ArrayList<>();
  private int sharedSlab;
  private int usedInSlab;
  private long openBytes;
  private long leasedBytes;

  RunMemory(LogSettings settings) {
    slabBytes = Math.min(MAX_SLAB_BYTES, settings.segmentBytes());
    blockBytes = settings.chunkBytes() / 16;
    usedInSlab = slabBytes;
  }

  /**
   * A block for an extent that holds so much already. One for a few bytes has room for more, since
   * each block costs an object. A quiet region's stay small.
   */
  Room allocate(int leastBytes, long usedBytes) {
    int usual = (int) Math.min(blockBytes, Math.max(FIRST_BLOCK_BYTES, usedBytes));
    int size = leastBytes > blockBytes / 4 ? leastBytes : Math.max(leastBytes, usual);
    openBytes += size;
    if (size > slabBytes / 4) {
      slabs.add(new byte[LINK_BYTES + size]);
      return new Room(slabs.size() - 1, LINK_BYTES, size);
    }
    if (usedInSlab + LINK_BYTES + size > slabBytes) {
      sharedSlab = slabs.size();
      slabs.add(free.isEmpty() ? new byte[slabBytes] : free.removeLast());
      usedInSlab = 0;
    }
    usedInSlab += LINK_BYTES + size;
    return new Room(sharedSlab, usedInSlab - size, size);
  }

  /** A view of those of the present lease. A large block has one of its own. */
  List<byte[]> slabs() {
    return slabs;
  }

  /** About how much is held that is yet to be written to files. */
  long bytes() {
    return openBytes + leasedBytes;
  }

  /** Ends the blocks given out so far, which stay readable until they are given back. */
  Lease close() {
    Lease lease = new Lease(slabs, openBytes);
    slabs = new ArrayList<>();
    usedInSlab = slabBytes;
    leasedBytes += openBytes;
    openBytes = 0;
    return lease;
  }

  void giveBack(Lease lease) {
    leasedBytes -= lease.bytes;
    List<byte[]> usual = lease.slabs.stream().filter(slab -> slab.length == slabBytes).toList();
    free.addAll(usual);
    while (free.size() > usual.size() * 5 / 4) {
      free.removeFirst();
    }
  }
}
