package io.skerry.lsm.coding;

import static io.skerry.lsm.coding.BitWriter.STEP_BITS;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import java.util.Arrays;

/** A reusable cursor over bits. Reading past the array's end throws {@link MalformedException}. */
public final class BitReader {
  private byte[] array = Slice.EMPTY.array();
  private long position;

  public BitReader() {}

  public BitReader(Slice source) {
    reset(source.array(), 8L * source.offset());
  }

  public void reset(byte[] source, long bitPosition) {
    array = source;
    position = bitPosition;
  }

  /** In bits from the start of the array. */
  public long position() {
    return position;
  }

  /** Reads up to {@link BitWriter#STEP_BITS} bits. */
  public long read(int width) {
    long value = peek() & mask(width);
    position += width;
    return value;
  }

  public long readWide(int width) {
    return width > STEP_BITS
        ? read(Integer.SIZE) | read(width - Integer.SIZE) << Integer.SIZE
        : read(width);
  }

  public long readNumber() {
    long word = peek();
    int zeros = Long.numberOfTrailingZeros(word | 1 << 7);
    int length = (int) (1L << zeros | (word >>> (zeros + 1) & mask(zeros))) - 1;
    int prefixBits = 2 * zeros + 1;
    position += prefixBits;
    if (length == 0) {
      return 0;
    }
    if (prefixBits + length <= STEP_BITS) {
      position += length - 1;
      return 1L << (length - 1) | (word >>> prefixBits & mask(length - 1));
    }
    if (length > Long.SIZE) {
      throw new MalformedException("a number is over 64 bits");
    }
    return 1L << (length - 1) | readWide(length - 1);
  }

  /** What {@link #readNumber} will return. */
  public long peekNumber() {
    long start = position;
    long number = readNumber();
    position = start;
    return number;
  }

  public long readSigned() {
    return Bytes.unzigzag(readNumber());
  }

  /** Reads a number that must be from 0 to {@code max}. */
  public int readAtMost(int max) {
    long value = readNumber();
    if (value < 0 || value > max) {
      throw new MalformedException("found " + value + " where at most " + max + " fits");
    }
    return (int) value;
  }

  /** A count of things that take a bit or more each, so it is safe to allocate for. */
  private int readCount() {
    return readAtMost(Math.clamp(8L * array.length - position, 0, Integer.MAX_VALUE - 16));
  }

  /** Appends what {@link BitWriter#writeBytes} wrote, and returns its length. */
  public int readBytes(ByteWriter out) {
    int length = readCount();
    for (int index = 0; index < length; index++) {
      out.writeByte((int) read(Byte.SIZE));
    }
    return length;
  }

  /** Reads values of {@code width} bits and adds {@code base} to each. */
  void readPacked(long[] values, int from, int to, long base, int width) {
    long end = position + (long) (to - from) * width;
    if (width > STEP_BITS || (end >>> 3) > array.length - Long.BYTES) {
      for (int index = from; index < to; index++) {
        values[index] = base + readWide(width);
      }
      return;
    }
    int fours = 4 * width <= STEP_BITS ? (to - from) / 4 : 0;
    unpackFours(array, position, values, from, fours, base, width);
    byte[] source = array;
    long mask = mask(width);
    long at = position + 4L * fours * width;
    for (int index = from + 4 * fours; index < to; index++) {
      values[index] = base + (Bytes.getLong(source, (int) (at >>> 3)) >>> (at & 7) & mask);
      at += width;
    }
    position = end;
  }

  /** Takes four values from each word that it loads. */
  private static void unpackFours(
      byte[] source, long firstBit, long[] values, int from, int fours, long base, int width) {
    long mask = mask(width);
    long bit = firstBit;
    for (int four = 0; four < fours; four++) {
      long word = Bytes.getLong(source, (int) (bit >>> 3)) >>> (bit & 7);
      int index = from + 4 * four;
      values[index] = base + (word & mask);
      word >>>= width;
      values[index + 1] = base + (word & mask);
      word >>>= width;
      values[index + 2] = base + (word & mask);
      values[index + 3] = base + (word >>> width & mask);
      bit += 4L * width;
    }
  }

  /** The next {@link BitWriter#STEP_BITS} bits or more, with zeros for those past the end. */
  private long peek() {
    long bit = position;
    long index = bit >>> 3;
    long word = index <= array.length - Long.BYTES ? Bytes.getLong(array, (int) index) : tail(bit);
    return word >>> (bit & 7);
  }

  /** The bytes, for {@link #wordIn}. */
  byte[] words() {
    return array.length < Long.BYTES ? Arrays.copyOf(array, Long.BYTES) : array;
  }

  /**
   * The bits from any position, for a loop that keeps its own in a register. Past the end they mean
   * nothing, and {@link #moveTo} then throws.
   */
  static long wordIn(byte[] words, long bit) {
    int index = (int) (bit >>> 3);
    int last = words.length - Long.BYTES;
    return index <= last
        ? Bytes.getLong(words, index) >>> (bit & 7)
        : Bytes.getLong(words, last) >>> (bit - 8L * last);
  }

  void moveTo(long bit) {
    checkWithin(bit);
    position = bit;
  }

  private void checkWithin(long bit) {
    if (bit < 0 || bit > 8L * array.length) {
      throw new MalformedException("the bits end early");
    }
  }

  public void skip(int bits) {
    position += bits;
  }

  private long tail(long bit) {
    checkWithin(bit);
    long word = 0;
    for (int index = array.length - 1; index >= bit >>> 3; index--) {
      word = word << Byte.SIZE | (array[index] & 0xFF);
    }
    return word;
  }

  static long mask(int width) {
    return (1L << width) - 1;
  }
}
