package io.skerry.api.read;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.skerry.base.bytes.Bytes;
import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Writes numbers as decimal text, looking up three digits at a time. Each method returns where its
 * text ends, and may scribble beyond that, within {@link #ROOM} bytes of where it began.
 */
final class Digits {
  static final int ROOM = 32;

  /** From {@link #putShortDecimal}. */
  static final int NOT_SHORT = -1;

  private static final int THOUSAND = 1000;
  private static final int MILLION = 1_000_000;

  /** Each entry is up to four characters, the first in the lowest byte. */
  private static final int[] UNPADDED = table(Integer::toString);

  private static final int[] PADDED = table(Digits::padded);

  /** A point and the digits up to the last that is not zero, or nothing at all. */
  private static final int[] FRACTIONS = table(Digits::fraction);

  private Digits() {}

  private static int[] table(IntFunction<String> text) {
    return IntStream.range(0, THOUSAND)
        .map(n -> Bytes.getInt(Arrays.copyOf(text.apply(n).getBytes(US_ASCII), Integer.BYTES), 0))
        .toArray();
  }

  private static String padded(int number) {
    return Integer.toString(THOUSAND + number).substring(1);
  }

  private static String fraction(int thousandths) {
    int digits = thousandths % 100 == 0 ? 1 : thousandths % 10 == 0 ? 2 : 3;
    return thousandths == 0 ? "" : "." + padded(thousandths).substring(0, digits);
  }

  static int putInteger(byte[] array, int position, long value) {
    if (value >= 0) {
      return putWhole(array, position, value);
    }
    array[position] = '-';
    // In two steps, since the lowest value has no opposite.
    return value > -THOUSAND
        ? putWhole(array, position + 1, -value)
        : putThree(array, putWhole(array, position + 1, -(value / THOUSAND)), -(value % THOUSAND));
  }

  /** Writes each number with a comma after it. Fastest when neighbours differ only at the end. */
  static int putIntegers(byte[] array, int position, long[] values, int count) {
    int end = position;
    long base = 0;
    long prefix = 0;
    long prefixRest = 0;
    int prefixLength = 0;
    for (int i = 0; i < count; i++) {
      long value = values[i];
      if (base > 0 && value >= base && value - base < MILLION) {
        int low = (int) (value - base);
        Bytes.putLong(array, end, prefix);
        Bytes.putLong(array, end + Long.BYTES, prefixRest);
        long six = PADDED[low / THOUSAND] | (long) PADDED[low % THOUSAND] << 24;
        Bytes.putLong(array, end + prefixLength, six | (long) ',' << 48);
        end += prefixLength + 7;
      } else {
        int start = end;
        end = putInteger(array, start, value);
        base = value - value % MILLION;
        prefix = Bytes.getLong(array, start);
        prefixRest = Bytes.getLong(array, start + Long.BYTES);
        prefixLength = end - start - 6;
        array[end++] = ',';
      }
    }
    return end;
  }

  /** Writes a value of up to six decimal places, or returns {@link #NOT_SHORT}. */
  static int putShortDecimal(byte[] array, int position, double value) {
    double size = Math.abs(value);
    array[position] = '-';
    int start = position + (int) (Double.doubleToRawLongBits(value) >>> 63);
    double thousandths = Math.rint(size * 1e3);
    if (thousandths < 1e15 && thousandths / 1e3 == size) {
      return putUnsignedThousandths(array, start, (long) thousandths);
    }
    double millionths = Math.rint(size * 1e6);
    if (millionths < 1e15 && millionths / 1e6 == size) {
      return putSixPlaces(array, start, (long) millionths);
    }
    return NOT_SHORT;
  }

  /** The value must not be the lowest that a long has. */
  static int putMillionths(byte[] array, int position, long millionths) {
    if (millionths % THOUSAND == 0) {
      return putThousandths(array, position, millionths / THOUSAND);
    }
    array[position] = '-';
    return putSixPlaces(array, millionths < 0 ? position + 1 : position, Math.abs(millionths));
  }

  /** The last three digits are not all zero. */
  private static int putSixPlaces(byte[] array, int position, long millionths) {
    int point = putWhole(array, position, millionths / MILLION);
    int fraction = (int) (millionths % MILLION);
    array[point] = '.';
    int end = putThree(array, point + 1, fraction / THOUSAND);
    return putText(array, end, FRACTIONS[fraction % THOUSAND] >>> Byte.SIZE);
  }

  static int putThousandths(byte[] array, int position, long thousandths) {
    array[position] = '-';
    return putUnsignedThousandths(
        array, thousandths < 0 ? position + 1 : position, Math.abs(thousandths));
  }

  private static int putUnsignedThousandths(byte[] array, int position, long thousandths) {
    long whole = thousandths / THOUSAND;
    return putText(
        array, putWhole(array, position, whole), FRACTIONS[(int) (thousandths - whole * THOUSAND)]);
  }

  private static int putWhole(byte[] array, int position, long value) {
    return value < THOUSAND
        ? putText(array, position, UNPADDED[(int) value])
        : putLarge(array, position, value);
  }

  private static int putLarge(byte[] array, int position, long value) {
    long high = value / THOUSAND;
    return putThree(array, putWhole(array, position, high), value - high * THOUSAND);
  }

  private static int putThree(byte[] array, int position, long value) {
    Bytes.putInt(array, position, PADDED[(int) value]);
    return position + 3;
  }

  private static int putText(byte[] array, int position, int text) {
    Bytes.putInt(array, position, text);
    return position + Integer.BYTES - (Integer.numberOfLeadingZeros(text) >>> 3);
  }
}
