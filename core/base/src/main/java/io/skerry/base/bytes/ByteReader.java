package io.skerry.base.bytes;

import java.nio.charset.StandardCharsets;

/** A cursor over bytes. Reading past the end throws {@link MalformedException}. */
public final class ByteReader {
  private byte[] array;
  private int position;
  private int end;

  public ByteReader(Slice source) {
    array = source.array();
    position = source.offset();
    end = source.end();
  }

  /** Points this reader at other bytes. */
  public void reset(byte[] source, int offset, int length) {
    array = source;
    position = offset;
    end = offset + length;
  }

  public byte[] array() {
    return array;
  }

  /** The offset in {@link #array} of the next byte. */
  public int position() {
    return position;
  }

  public int remaining() {
    return end - position;
  }

  public boolean hasRemaining() {
    return position < end;
  }

  /** Steps over {@code count} bytes and returns the offset of the first. */
  public int skip(int count) {
    int start = position;
    if ((count | (end - start - count)) < 0) {
      throw tooFewFor(count);
    }
    position = start + count;
    return start;
  }

  private MalformedException tooFewFor(int count) {
    return new MalformedException("need " + count + " bytes but " + remaining() + " are left");
  }

  /** The next byte, from 0 to 255. */
  public int readByte() {
    return array[skip(1)] & 0xFF;
  }

  public long readLong() {
    return Bytes.getLong(array, skip(Long.BYTES));
  }

  public int readVarInt() {
    long value = readVarLong();
    if (value >>> 32 != 0) {
      throw new MalformedException("varint is over 32 bits");
    }
    return (int) value;
  }

  public long readVarLong() {
    long value = 0;
    int at = position;
    for (int shift = 0; shift < 64 && at < end; shift += 7) {
      byte next = array[at++];
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        position = at;
        return value;
      }
    }
    throw new MalformedException("a varint is cut short, or is over 64 bits");
  }

  public long readSignedVarLong() {
    return Bytes.unzigzag(readVarLong());
  }

  /** A count of things that take a byte or more each, so it is safe to allocate for. */
  public int readCount() {
    int count = readVarInt();
    if (count < 0 || count > remaining()) {
      throw new MalformedException(
          "count " + count + " is over the " + remaining() + " bytes left");
    }
    return count;
  }

  /** The next bytes, without a copy. */
  public Slice read(int length) {
    return new Slice(array, skip(length), length);
  }

  public Slice readSized() {
    return read(readVarInt());
  }

  public String readString() {
    int length = readVarInt();
    return new String(array, skip(length), length, StandardCharsets.UTF_8);
  }
}
