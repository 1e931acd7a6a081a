package io.skerry.series;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reusable columns of one series' points: timestamps strictly ascending, the last write already
 * chosen.
 *
 * <p>A store fills them with {@link #add}, or in bulk: {@link #reserve}, write into the three
 * arrays, {@link #setSize}.
 */
public final class Points {
  /** The value is the raw bits of a double. */
  public static final byte FLOAT = 0;

  /** The value is a signed 64-bit integer. */
  public static final byte INTEGER = 1;

  /** The value is an unsigned 64-bit integer. */
  public static final byte UNSIGNED = 2;

  /** The value is {@link #string}. */
  public static final byte STRING = 3;

  /** The bits of the NaN with which Prometheus marks the end of a series. */
  public static final long STALE_BITS = 0x7ff0000000000002L;

  private long[] timestamps = new long[16];
  private long[] values = new long[16];
  private byte[] kinds = new byte[16];
  private @Nullable String[] strings = new String[0];
  private int size;

  public int size() {
    return size;
  }

  /** Nanoseconds. The array is replaced when it grows, like the other two. */
  public long[] timestamps() {
    return timestamps;
  }

  /** Each value's 64 bits, to be read according to its kind. */
  public long[] values() {
    return values;
  }

  public byte[] kinds() {
    return kinds;
  }

  /** The value of a point that is not a string, as the nearest double. */
  public double number(int index) {
    return number(kinds[index], values[index]);
  }

  static double number(byte kind, long bits) {
    if (kind == FLOAT) {
      return Double.longBitsToDouble(bits);
    }
    return kind == INTEGER || bits >= 0
        ? (double) bits
        : 2.0 * (double) ((bits >>> 1) | (bits & 1));
  }

  public boolean isStaleMarker(int index) {
    return values[index] == STALE_BITS && kinds[index] == FLOAT;
  }

  public String string(int index) {
    return Objects.requireNonNull(strings[index]);
  }

  public void clear() {
    size = 0;
  }

  /** Makes room for this many points in all, keeping what the arrays hold. */
  public void reserve(int capacity) {
    if (capacity > timestamps.length) {
      int grown = Math.max(capacity, 2 * timestamps.length);
      timestamps = Arrays.copyOf(timestamps, grown);
      values = Arrays.copyOf(values, grown);
      kinds = Arrays.copyOf(kinds, grown);
    }
  }

  public void setSize(int newSize) {
    size = newSize;
  }

  public void add(long nanos, byte kind, long bits) {
    reserve(size + 1);
    timestamps[size] = nanos;
    kinds[size] = kind;
    values[size++] = bits;
  }

  public void addFloat(long nanos, double value) {
    add(nanos, FLOAT, Double.doubleToRawLongBits(value));
  }

  public void addString(long nanos, String value) {
    add(nanos, STRING, 0);
    setString(size - 1, value);
  }

  /** Makes the point at a reserved index a string. */
  public void setString(int index, String value) {
    if (index >= strings.length) {
      strings = Arrays.copyOf(strings, timestamps.length);
    }
    kinds[index] = STRING;
    strings[index] = value;
  }

  /** Appends one of another series' points. */
  public void addFrom(Points other, int index) {
    if (other.kinds[index] == STRING) {
      addString(other.timestamps[index], other.string(index));
    } else {
      add(other.timestamps[index], other.kinds[index], other.values[index]);
    }
  }

  /** Appends all of another series' points. */
  public void addAll(Points other) {
    reserve(size + other.size);
    System.arraycopy(other.timestamps, 0, timestamps, size, other.size);
    System.arraycopy(other.values, 0, values, size, other.size);
    System.arraycopy(other.kinds, 0, kinds, size, other.size);
    for (int index = 0; index < Math.min(other.size, other.strings.length); index++) {
      if (other.kinds[index] == STRING) {
        setString(size + index, other.string(index));
      }
    }
    size += other.size;
  }
}
