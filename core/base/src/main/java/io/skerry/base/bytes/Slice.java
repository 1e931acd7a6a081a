package io.skerry.base.bytes;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A range of an array, compared by content. It shares the array and keeps all of it alive. */
public final class Slice {
  public static final Slice EMPTY = of(new byte[0]);

  private final byte[] array;
  private final int offset;
  private final int length;

  public Slice(byte[] array, int offset, int length) {
    Objects.checkFromIndexSize(offset, length, array.length);
    this.array = array;
    this.offset = offset;
    this.length = length;
  }

  public static Slice of(byte[] array) {
    return new Slice(array, 0, array.length);
  }

  public byte[] array() {
    return array;
  }

  public int offset() {
    return offset;
  }

  public int length() {
    return length;
  }

  /** The offset in {@link #array} just past the range. */
  public int end() {
    return offset + length;
  }

  public Slice slice(int from, int count) {
    Objects.checkFromIndexSize(from, count, length);
    return new Slice(array, offset + from, count);
  }

  public byte[] toArray() {
    return Arrays.copyOfRange(array, offset, end());
  }

  /** Orders slices by their unsigned bytes. */
  public static int compare(Slice a, Slice b) {
    return Arrays.compareUnsigned(a.array, a.offset, a.end(), b.array, b.offset, b.end());
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Slice that
        && Arrays.equals(array, offset, end(), that.array, that.offset, that.end());
  }

  @Override
  public int hashCode() {
    return Bytes.crc32c(array, offset, length);
  }

  @Override
  public String toString() {
    return length + " bytes";
  }
}
