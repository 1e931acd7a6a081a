package io.skerry.lsm.buffer;

import io.skerry.base.Invariant;
import io.skerry.base.bytes.Bytes;
import java.util.Arrays;

/**
 * The pages that hold a buffer's rows, without their keys. Each stream has a chain of chunks of its
 * own, so reading a series is mostly sequential. Pages never move, and an <em>address</em> is a
 * page and an offset.
 *
 * <pre>
 * chunk = previousChunk:u32 previousUsed:u32 maxNanosBefore:i64 row*
 * row   = see DeltaRows
 * </pre>
 *
 * <p>Rows are numbered in order of arrival over the whole buffer. {@code maxNanosBefore} is the
 * latest time in the stream's earlier chunks, which tells a walk back when it can stop.
 */
final class RowChunks {
  /** The link of a stream's first chunk. */
  static final int NO_CHUNK = Integer.MAX_VALUE;

  static final int CHUNK_HEADER_BYTES = 16;
  static final int OFFSET_BITS = 19;
  static final int ROWS_MAX = 1 << 25;

  private static final int PAGES_MAX = (1 << (31 - OFFSET_BITS)) - 1;
  private static final int PAGE_BYTES_MIN = 128;
  private static final int PAGE_BYTES_MAX = 128 * 1024 - 32;

  /** Lets a value be read with one 8-byte load wherever it lies. */
  private static final int PAGE_PADDING = Long.BYTES;

  private volatile byte[][] pages = new byte[4][];
  private int pageCount;
  private int used;
  private int usable;
  private long heapBytes;

  /** Starts a chunk of {@code capacity} bytes, header included, and returns its address. */
  int addChunk(int capacity, int previous, int previousUsed, long maxNanosBefore) {
    if (usable - used < capacity) {
      addPage(capacity);
    }
    byte[] page = pages[pageCount - 1];
    int offset = used;
    used += capacity;
    Bytes.putInt(page, offset, previous);
    Bytes.putInt(page, offset + Integer.BYTES, previousUsed);
    Bytes.putLong(page, offset + Long.BYTES, maxNanosBefore);
    return (pageCount - 1) << OFFSET_BITS | offset;
  }

  private void addPage(int bytesNeeded) {
    Invariant.check(pageCount < PAGES_MAX, "a full write buffer takes no more rows");
    usable = Math.max(bytesNeeded, Math.clamp(heapBytes / 4, PAGE_BYTES_MIN, PAGE_BYTES_MAX));
    byte[][] table = pageCount < pages.length ? pages : Arrays.copyOf(pages, 2 * pageCount);
    table[pageCount++] = new byte[usable + PAGE_PADDING];
    pages = table;
    used = 0;
    heapBytes += usable + 32;
  }

  void putRow(int address, byte[] row, int length) {
    System.arraycopy(row, 0, pages[page(address)], offset(address), length);
  }

  long heapBytes() {
    return heapBytes;
  }

  /** The pages of every chunk whose address the calling thread has seen. */
  byte[][] pages() {
    return pages;
  }

  static int page(int address) {
    return address >>> OFFSET_BITS;
  }

  static int offset(int address) {
    return address & ((1 << OFFSET_BITS) - 1);
  }

  static int previousChunk(byte[] page, int chunk) {
    return Bytes.getInt(page, chunk);
  }

  static int previousUsed(byte[] page, int chunk) {
    return Bytes.getInt(page, chunk + Integer.BYTES);
  }

  static long maxNanosBefore(byte[] page, int chunk) {
    return Bytes.getLong(page, chunk + Long.BYTES);
  }
}
