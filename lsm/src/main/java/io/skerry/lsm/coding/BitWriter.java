package io.skerry.lsm.coding;

import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;
import java.util.Arrays;

/** A growing, reusable stream of bits, lowest first. {@link BitReader} reads what it writes. */
public final class BitWriter {
  /** The most bits that one 8-byte access covers at any bit position. */
  static final int STEP_BITS = 56;

  private byte[] array = new byte[32];
  private int wholeBytes;

  /** The bits of the unfinished byte, which the array also holds. */
  private long pending;

  private int pendingBits;

  public long bitCount() {
    return 8L * wholeBytes + pendingBits;
  }

  public int byteCount() {
    return wholeBytes + (pendingBits == 0 ? 0 : 1);
  }

  /** What is written so far, padded to a whole byte. Valid until the next write. */
  public Slice slice() {
    return new Slice(array, 0, byteCount());
  }

  public void reset() {
    wholeBytes = 0;
    pending = 0;
    pendingBits = 0;
  }

  /** Writes a value that fits in {@code width} bits, at most {@link #STEP_BITS}. */
  public void write(long value, int width) {
    reserve(0);
    long bits = pending | value << pendingBits;
    int count = pendingBits + width;
    Bytes.putLong(array, wholeBytes, bits);
    wholeBytes += count >>> 3;
    pending = bits >>> (count & ~7);
    pendingBits = count & 7;
  }

  /** Writes a value that fits in {@code width} bits, up to 64. */
  void writeWide(long value, int width) {
    if (width > STEP_BITS) {
      write(value & 0xFFFF_FFFFL, Integer.SIZE);
      write(value >>> Integer.SIZE, width - Integer.SIZE);
    } else {
      write(value, width);
    }
  }

  /** Writes any unsigned value in Elias's delta code: zero takes one bit, 4,095 takes 18. */
  public void writeNumber(long value) {
    int length = width(value);
    int zeros = width(length + 1) - 1;
    long prefix = (((length + 1L) ^ (1L << zeros)) << 1 | 1) << zeros;
    int prefixBits = 2 * zeros + 1;
    long rest = value ^ Long.highestOneBit(value);
    int restBits = Math.max(0, length - 1);
    if (prefixBits + restBits <= STEP_BITS) {
      write(prefix | rest << prefixBits, prefixBits + restBits);
    } else {
      write(prefix, prefixBits);
      writeWide(rest, restBits);
    }
  }

  public void writeSigned(long value) {
    writeNumber(Bytes.zigzag(value));
  }

  /** Writes the length, then the bytes. */
  public void writeBytes(byte[] source, int offset, int length) {
    writeNumber(length);
    for (int index = 0; index < length; index++) {
      write(source[offset + index] & 0xFF, Byte.SIZE);
    }
  }

  /** Writes each value less {@code base}, in {@code width} bits. */
  void writePacked(long[] values, int from, int to, long base, int width) {
    if (width > STEP_BITS) {
      for (int index = from; index < to; index++) {
        writeWide(values[index] - base, width);
      }
    } else if (width > 0) {
      reserve((to - from) * Long.BYTES);
      byte[] target = array;
      int position = wholeBytes;
      long bits = pending;
      int count = pendingBits;
      for (int index = from; index < to; index++) {
        bits |= (values[index] - base) << count;
        count += width;
        Bytes.putLong(target, position, bits);
        position += count >>> 3;
        bits >>>= count & ~7;
        count &= 7;
      }
      wholeBytes = position;
      pending = bits;
      pendingBits = count;
    }
  }

  /** The bits needed for an unsigned value. */
  static int width(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }

  /** The bits that {@link #writeNumber} takes. */
  static int numberBits(long value) {
    int length = width(value);
    return 2 * width(length + 1) - 1 + Math.max(0, length - 1);
  }

  private void reserve(int bytes) {
    if (array.length - wholeBytes < bytes + Long.BYTES) {
      array = Arrays.copyOf(array, Math.max(2 * array.length, wholeBytes + bytes + Long.BYTES));
    }
  }
}
