package io.skerry.log.store;

import io.skerry.base.bytes.Slice;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * The memory of a node's {@link MemoryExtent}s. It is handed out in blocks, and all that one image
 * took comes back at once when that image is durable. Slabs are reused, since the collector would
 * otherwise copy every byte of the log.
 */
final class RunMemory {
  private static final int MAX_SLAB_BYTES = 128 << 10;
  private static final int FIRST_BLOCK_BYTES = 256;

  /**
   * What the extents of one image hold.
   *
   * @param bytes the size of their blocks
   */
  record Lease(List<byte[]> slabs, long bytes) {}

  private final int slabBytes;
  private final int blockBytes;
  private final int maxFreeSlabs;
  private final ArrayDeque<byte[]> free = new ArrayDeque<>();
  private List<byte[]> slabs = new ArrayList<>();
  private int usedInSlab;
  private long openBytes;
  private long leasedBytes;

  RunMemory(LogSettings settings) {
    slabBytes = Math.min(MAX_SLAB_BYTES, settings.segmentBytes());
    blockBytes = settings.chunkBytes() / 16;
    maxFreeSlabs = settings.segmentBytes() / slabBytes * 5 / 4;
    usedInSlab = slabBytes;
  }

  /**
   * A block for an extent that holds so much already. One for a few bytes has room for more, since
   * each block costs an object. A quiet region's stay small.
   */
  Slice allocate(int leastBytes, long usedBytes) {
    int usual = (int) Math.min(blockBytes, Math.max(FIRST_BLOCK_BYTES, usedBytes));
    int size = leastBytes > blockBytes / 4 ? leastBytes : Math.max(leastBytes, usual);
    openBytes += size;
    if (size > slabBytes / 4) {
      return Slice.of(new byte[size]);
    }
    if (usedInSlab + size > slabBytes) {
      slabs.add(free.isEmpty() ? new byte[slabBytes] : free.removeLast());
      usedInSlab = 0;
    }
    usedInSlab += size;
    return new Slice(slabs.getLast(), usedInSlab - size, size);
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
    free.addAll(lease.slabs);
    while (free.size() > Math.min(maxFreeSlabs, lease.slabs.size() * 5 / 4)) {
      free.removeFirst();
    }
  }
}
