package io.skerry.base.bytes;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A growing, reusable array. {@link ByteReader} reads what it writes. */
public final class ByteWriter {
  private byte[] array;
  private int size;

  public ByteWriter() {
    this(64);
  }

  public ByteWriter(int capacity) {
    array = new byte[capacity];
  }

  /** The backing array, which the next write may replace. */
  public byte[] array() {
    return array;
  }

  public int size() {
    return size;
  }

  /** Cuts back, or takes in bytes put straight into the array that {@link #reserve} returned. */
  public void setSize(int newSize) {
    size = newSize;
  }

  public void reset() {
    size = 0;
  }

  /** Makes room for {@code count} more bytes and returns the backing array. */
  public byte[] reserve(int count) {
    return count > array.length - size ? grow(count) : array;
  }

  /** Apart from {@link #reserve}, so that the compiler finds that small enough to inline. */
  private byte[] grow(int count) {
    // The few bytes that follow a large value must not double the array.
    int wanted = Math.addExact(size, Math.addExact(count, count >> 16));
    array = Arrays.copyOf(array, Math.max(wanted, array.length * 2));
    return array;
  }

  public void writeByte(int value) {
    reserve(1)[size++] = (byte) value;
  }

  public void writeInt(int value) {
    Bytes.putInt(reserve(Integer.BYTES), size, value);
    size += Integer.BYTES;
  }

  public void writeLong(long value) {
    Bytes.putLong(reserve(Long.BYTES), size, value);
    size += Long.BYTES;
  }

  /** Unsigned: a negative value takes five bytes. */
  public void writeVarInt(int value) {
    writeVarLong(Integer.toUnsignedLong(value));
  }

  /** Unsigned: a negative value takes ten bytes. */
  public void writeVarLong(long value) {
    size = Bytes.putVarLong(reserve(10), size, value);
  }

  public void writeSignedVarLong(long value) {
    writeVarLong(Bytes.zigzag(value));
  }

  public void write(byte[] source, int offset, int length) {
    System.arraycopy(source, offset, reserve(length), size, length);
    size += length;
  }

  public void write(Slice source) {
    write(source.array(), source.offset(), source.length());
  }

  /** Writes the length, then the bytes. */
  public void writeSized(Slice source) {
    writeVarInt(source.length());
    write(source);
  }

  public void writeSized(ByteWriter source) {
    writeVarInt(source.size);
    if (source.size > 0) {
      write(source.array, 0, source.size);
    }
  }

  public void writeString(String value) {
    writeSized(Slice.of(value.getBytes(StandardCharsets.UTF_8)));
  }

  /** What is written so far, without a copy: valid until this writer is reset. */
  public Slice slice() {
    return new Slice(array, 0, size);
  }

  public byte[] toArray() {
    return Arrays.copyOf(array, size);
  }
}
