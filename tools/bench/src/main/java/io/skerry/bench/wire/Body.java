package io.skerry.bench.wire;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.stream.LongStream;

/** A reusable request body. Callers {@link #reserve} room for a line, then append unchecked. */
public final class Body {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int EIGHT_DIGITS = 100_000_000;
  private static final long ASCII_ZEROS = 0x3030303030303030L;
  private static final int[] FOUR_DIGITS = new int[10_000];

  private static final long[] POWERS_OF_TEN =
      LongStream.iterate(1, power -> 10 * power).limit(19).toArray();

  static {
    for (int n = 0; n < FOUR_DIGITS.length; n++) {
      FOUR_DIGITS[n] = n / 1000 | (n / 100 % 10) << 8 | (n / 10 % 10) << 16 | (n % 10) << 24;
    }
  }

  private byte[] bytes = new byte[1024];
  private int length;

  public byte[] array() {
    return bytes;
  }

  public int length() {
    return length;
  }

  void setLength(int length) {
    this.length = length;
  }

  /** Makes room for {@code more} bytes, and for the eight-byte stores that overshoot them. */
  void reserve(int more) {
    int needed = length + more + Long.BYTES;
    if (needed > bytes.length) {
      bytes = Arrays.copyOf(bytes, needed + needed / 2);
    }
  }

  void put(int oneByte) {
    bytes[length++] = (byte) oneByte;
  }

  void put(byte[] source) {
    put(source, 0, source.length);
  }

  void put(byte[] source, int offset, int count) {
    System.arraycopy(source, offset, bytes, length, count);
    length += count;
  }

  void putFixed64(long value) {
    LONGS.set(bytes, length, value);
    length += Long.BYTES;
  }

  void putVarint(long value) {
    long rest = value;
    for (; rest >>> 7 != 0; rest >>>= 7) {
      put((int) rest | 0x80);
    }
    put((int) rest);
  }

  /** Appends a number that is not negative, with at least {@code minimum} digits. */
  void putDigits(long value, int minimum) {
    if (value >= EIGHT_DIGITS || minimum > 8) {
      putDigits(value / EIGHT_DIGITS, Math.max(1, minimum - 8));
      putDigits(value % EIGHT_DIGITS, 8);
      return;
    }
    long digits =
        FOUR_DIGITS[(int) value / 10_000] | (long) FOUR_DIGITS[(int) value % 10_000] << 32;
    int leadingZeros = Math.min(Long.numberOfTrailingZeros(digits) >>> 3, 8 - minimum);
    LONGS.set(bytes, length, (digits | ASCII_ZEROS) >>> (leadingZeros * 8));
    length += 8 - leadingZeros;
  }

  /** Appends {@code scaled} with a point before its last {@code decimals} digits. */
  void putDecimal(long scaled, int decimals) {
    if (scaled < 0) {
      put('-');
    }
    long whole = Math.abs(scaled) / POWERS_OF_TEN[decimals];
    putDigits(whole, 1);
    if (decimals > 0) {
      put('.');
      putDigits(Math.abs(scaled) - whole * POWERS_OF_TEN[decimals], decimals);
    }
  }
}
