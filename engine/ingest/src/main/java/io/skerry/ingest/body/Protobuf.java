package io.skerry.ingest.body;

import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;
import io.skerry.ingest.request.BodyException;

/**
 * A cursor over protocol buffer fields in an {@link Input}. A number may be read from the slack
 * past a message's end; {@link #hasField} then notices.
 */
public final class Protobuf {
  public static final int VARINT = 0;
  public static final int FIXED_64 = 1;
  public static final int SIZED = 2;
  private static final int FIXED_32 = 5;

  private byte[] array = Slice.EMPTY.array();
  public int position;

  public void reset(byte[] source) {
    array = source;
    position = 0;
  }

  /** Whether another field starts before a message's end. */
  public boolean hasField(int end) {
    if (position > end) {
      throw malformed();
    }
    return position < end;
  }

  /** The field number times eight, plus the wire type. */
  public int readTag() {
    long tag = readVarint();
    if (tag < 8 || tag > Integer.MAX_VALUE) {
      throw malformed();
    }
    return (int) tag;
  }

  public long readVarint() {
    int first = array[position];
    if (first >= 0) {
      position++;
      return first;
    }
    return readLongVarint();
  }

  public long readFixed64() {
    position += Long.BYTES;
    return Bytes.getLong(array, position - Long.BYTES);
  }

  /** Reads a length and returns where that many bytes end, which must be within the parent. */
  public int readEnd(int parentEnd) {
    long length = readVarint();
    if (length < 0 || length > parentEnd - position) {
      throw malformed();
    }
    return position + (int) length;
  }

  public Slice readSlice(int parentEnd) {
    int end = readEnd(parentEnd);
    Slice slice = new Slice(array, position, end - position);
    position = end;
    return slice;
  }

  /** Skips to the content of the next field with a tag, and says whether there is one. */
  public boolean seek(int wanted, int end) {
    while (hasField(end)) {
      int tag = readTag();
      if (tag == wanted) {
        return true;
      }
      skip(tag, end);
    }
    return false;
  }

  /** The content of a message's last field with a tag, or nothing. The cursor stays. */
  public Slice find(int tag, int start, int end) {
    int before = position;
    Slice found = Slice.EMPTY;
    for (position = start; seek(tag, end); ) {
      found = readSlice(end);
    }
    position = before;
    return found;
  }

  /** The number in the last field with a tag from here on, or 0. The cursor stays. */
  public long findVarint(int tag, int end) {
    int before = position;
    long found = 0;
    while (seek(tag, end)) {
      found = readVarint();
    }
    position = before;
    return found;
  }

  public void skip(int tag, int parentEnd) {
    switch (tag & 7) {
      case VARINT -> readVarint();
      case FIXED_64 -> position += Long.BYTES;
      case SIZED -> position = readEnd(parentEnd);
      case FIXED_32 -> position += Integer.BYTES;
      default -> throw malformed();
    }
  }

  private long readLongVarint() {
    long word = Bytes.getLong(array, position);
    int length = Words.firstMarked(~word & Words.HIGH_BITS) + 1;
    if (length <= Long.BYTES) {
      position += length;
      return Long.compress(word & Words.mask(length), ~Words.HIGH_BITS);
    }
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int next = array[position++];
      value |= (long) (next & 0x7F) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw malformed();
  }

  private BodyException malformed() {
    return BodyException.undecodable("the protobuf message is broken near byte " + position);
  }
}
