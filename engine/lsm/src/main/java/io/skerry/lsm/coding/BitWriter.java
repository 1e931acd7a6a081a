package io.skerry.lsm.coding;

import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;
import java.util.Arrays;

/** A growing, reusable stream of bits, lowest first. {@link BitReader} reads what it writes. */
public final class BitWriter {
  /** The most bits that one 8-byte access covers at any bit position. */
  static final int STEP_BITS = 56;

  /** For each width of a number, the bits that announce it, above their count. */
  private static final int[] PREFIXES = new int[Long.SIZE + 1];

  static {
    for (int length = 0; length <= Long.SIZE; length++) {
      int zeros = width(length + 1) - 1;
      int prefix = (((length + 1) ^ (1 << zeros)) << 1 | 1) << zeros;
      PREFIXES[length] = prefix << Byte.SIZE | (2 * zeros + 1);
    }
  }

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

  /** Drops all but the first bits. */
  void truncate(long bits) {
    wholeBytes = (int) (bits >>> 3);
    pendingBits = (int) (bits & 7);
    pending = array[wholeBytes] & BitReader.mask(pendingBits);
    array[wholeBytes] = (byte) pending;
  }

  /** Replaces what follows the first {@code mark} bits with another's bits, if those are fewer. */
  void keepShorter(long mark, BitWriter other) {
    if (other.bitCount() < bitCount() - mark) {
      truncate(mark);
      copy(new BitReader(other.slice()), other.bitCount());
    }
  }

  /** Writes a reader's next bits. */
  public void copy(BitReader in, long bits) {
    for (long left = bits; left > 0; left -= STEP_BITS) {
      int width = (int) Math.min(left, STEP_BITS);
      write(in.read(width), width);
    }
  }

  /** Writes a value that fits in {@code width} bits, at most {@link #STEP_BITS}. */
  public void write(long value, int width) {
    reserve(0);
    put(value, width);
  }

  private void put(long value, int width) {
    long bits = pending | value << pendingBits;
    int count = pendingBits + width;
    Bytes.putLong(array, wholeBytes, bits);
    wholeBytes += count >>> 3;
    pending = bits >>> (count & ~7);
    pendingBits = count & 7;
  }

  /** Writes a value that fits in {@code width} bits, up to 64. */
  public void writeWide(long value, int width) {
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
    long prefix = (long) PREFIXES[length] >>> Byte.SIZE;
    int prefixBits = PREFIXES[length] & 0xFF;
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

  /** Writes values that each fit in {@code width} bits. */
  void writePacked(long[] values, int count, int width) {
    if (width > STEP_BITS) {
      for (int index = 0; index < count; index++) {
        writeWide(values[index], width);
      }
    } else if (width > 0) {
      reserve(count * Long.BYTES);
      int index = 0;
      for (; 4 * width <= STEP_BITS && index + 4 <= count; index += 4) {
        long low = values[index] | values[index + 1] << width;
        long high = values[index + 2] | values[index + 3] << width;
        put(low | high << (2 * width), 4 * width);
      }
      for (; index < count; index++) {
        put(values[index], width);
      }
    }
  }

  /** Writes values that each fit in their own width, at most {@link #STEP_BITS}. */
  void writeCodes(long[] codes, byte[] widths, int from, int to) {
    reserve((to - from) * Long.BYTES);
    long gathered = 0;
    int gatheredBits = 0;
    for (int index = from; index < to; index++) {
      if (gatheredBits + widths[index] > STEP_BITS) {
        put(gathered, gatheredBits);
        gathered = 0;
        gatheredBits = 0;
      }
      gathered |= codes[index] << gatheredBits;
      gatheredBits += widths[index];
    }
    put(gathered, gatheredBits);
  }

  /** The bits needed for an unsigned value. */
  public static int width(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }

  /** The bits that {@link #writeNumber} takes. */
  public static int numberBits(long value) {
    int length = width(value);
    return (PREFIXES[length] & 0xFF) + Math.max(0, length - 1);
  }

  private void reserve(int bytes) {
    if (array.length - wholeBytes < bytes + Long.BYTES) {
      array = Arrays.copyOf(array, Math.max(2 * array.length, wholeBytes + bytes + Long.BYTES));
    }
  }
}
