package io.skerry.lsm.buffer;

import io.skerry.base.Invariant;
import io.skerry.base.bytes.Bytes;
import java.util.Arrays;

/**
 * Rows in order of arrival, without their keys, in pages that never move. One thread appends. A
 * row's <em>address</em> is its page and offset, so a later row has a higher address.
 *
 * <pre>
 * row = link:u32 (stream + 1):u23 room:u9 timestamp:i64 values padding
 * </pre>
 *
 * <p>The link is the address of the previous row in its {@link Streams chain}. Its top bit marks a
 * <em>peak</em>: a row that is no older than any before it in its stream, so a walk back in search
 * of later rows can stop there.
 *
 * <p>The room for the values is their length rounded up to six significant bits, and is stored as a
 * tiny float. So a row of any size can be stepped over without being read, for at most 3% in
 * padding.
 */
final class RowLog {
  /** Ends a chain. Below every address, since pages are numbered from 1. */
  static final int NO_ROW = 0;

  static final int HEADER_BYTES = 16;

  static final int STREAMS_MAX = (1 << 23) - 1;

  private static final int ROOM_BITS = 9;
  private static final int MANTISSA_BITS = 5;
  private static final int OFFSET_BITS = 19;
  private static final int PAGES_MAX = (1 << (31 - OFFSET_BITS)) - 1;
  private static final int PAGE_BYTES_MIN = 128;

  /** Eight pages and their array headers fill the collector's smallest region. */
  private static final int PAGE_BYTES_MAX = 128 * 1024 - 32;

  private volatile byte[][] pages = new byte[4][];
  private byte[] current = new byte[0];
  private int pageCount = 1;
  private int used;
  private long allocatedBytes;

  /** Appends a row and returns its address. */
  int append(
      int stream, int previous, boolean peak, long nanos, byte[] source, int values, int length) {
    int roomCode = roomCode(length);
    int rowBytes = HEADER_BYTES + room(roomCode);
    // The slack lets any value be read with one 8-byte load.
    if (current.length - used < rowBytes + Long.BYTES) {
      addPage(rowBytes + Long.BYTES);
    }
    int offset = used;
    long link = Integer.toUnsignedLong(peak ? previous | Integer.MIN_VALUE : previous);
    long framing = (stream + 1L) << ROOM_BITS | roomCode;
    Bytes.putLong(current, offset, framing << Integer.SIZE | link);
    Bytes.putLong(current, offset + Long.BYTES, nanos);
    System.arraycopy(source, values, current, offset + HEADER_BYTES, length);
    used = offset + rowBytes;
    return address(pageCount - 1, offset);
  }

  private void addPage(int bytesNeeded) {
    Invariant.check(pageCount < PAGES_MAX, "a full write buffer takes no more rows");
    int size = Math.clamp(allocatedBytes / 4, PAGE_BYTES_MIN, PAGE_BYTES_MAX);
    current = new byte[Math.max(size, bytesNeeded)];
    byte[][] table = pageCount < pages.length ? pages : Arrays.copyOf(pages, 2 * pageCount);
    table[pageCount++] = current;
    pages = table;
    used = 0;
    allocatedBytes += current.length + 24;
  }

  /** The address above all rows so far and at or below all later ones. */
  int limit() {
    return address(pageCount - 1, used);
  }

  long heapBytes() {
    return allocatedBytes;
  }

  /** The part of that which the next rows will fill. */
  int spareBytes() {
    return current.length - used;
  }

  /** The pages of every row whose address the calling thread has seen. */
  byte[][] pages() {
    return pages;
  }

  static int address(int page, int offset) {
    return page << OFFSET_BITS | offset;
  }

  static int page(int address) {
    return address >>> OFFSET_BITS;
  }

  static int offset(int address) {
    return address & ((1 << OFFSET_BITS) - 1);
  }

  static int previous(byte[] page, int offset) {
    return Bytes.getInt(page, offset) & Integer.MAX_VALUE;
  }

  static boolean isPeak(byte[] page, int offset) {
    return Bytes.getInt(page, offset) < 0;
  }

  /** The row's stream, or -1 if the page's rows end before this offset. */
  static int stream(byte[] page, int offset) {
    return offset > page.length - HEADER_BYTES
        ? -1
        : (Bytes.getInt(page, offset + Integer.BYTES) >>> ROOM_BITS) - 1;
  }

  /** The distance to the next row. */
  static int rowBytes(byte[] page, int offset) {
    return HEADER_BYTES + room(Bytes.getInt(page, offset + Integer.BYTES) & ((1 << ROOM_BITS) - 1));
  }

  private static int roomCode(int length) {
    int shift = Math.max(0, 31 - MANTISSA_BITS - Integer.numberOfLeadingZeros(length));
    return (shift << MANTISSA_BITS) + ((length + (1 << shift) - 1) >> shift);
  }

  private static int room(int code) {
    int shift = Math.max(0, (code >> MANTISSA_BITS) - 1);
    return (code - (shift << MANTISSA_BITS)) << shift;
  }

  static long timestamp(byte[] page, int offset) {
    return Bytes.getLong(page, offset + Long.BYTES);
  }
}
