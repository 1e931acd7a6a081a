package io.skerry.ingest.lines;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import ch.randelshofer.fastdoubleparser.JavaDoubleParser;
import io.skerry.base.bytes.Bytes;
import io.skerry.ingest.body.Words;
import io.skerry.ingest.output.Output;
import io.skerry.ingest.request.Limits;
import io.skerry.ingest.request.Precision;
import io.skerry.rows.Values;
import java.util.Arrays;

/** Reads the values and timestamps of line protocol. A method that fails returns {@link #BAD}. */
final class FieldParser {
  static final int BAD = -1;

  static final String NOT_A_VALUE = "the value is not a number, boolean or quoted string";
  private static final int MAX_NUMBER_LENGTH = 1100;

  /** Any this many digits are under {@link Values#MANTISSA_LIMIT}. */
  private static final int EXACT_DIGITS = 15;

  private static final long[] POWERS_OF_TEN = {
    1, 10, 100, 1_000, 10_000, 100_000, 1_000_000, 10_000_000, 100_000_000
  };
  private static final byte[][] TRUE = spellings("t", "T", "true", "True", "TRUE");
  private static final byte[][] FALSE = spellings("f", "F", "false", "False", "FALSE");

  /** After a value is read: where the next one goes. */
  int written;

  /** After {@link #readDigits}: what they spell, as an unsigned number, unless it overflowed. */
  private long number;

  private boolean overflowed;

  /** After a timestamp is read. */
  long timestamp;

  /** Whether nanoseconds are only the default, and not what the sender has said. */
  boolean presumesUnit;

  /** After a failure. */
  String cause = "";

  /**
   * Converts the value at a position and returns the position after it, which the caller checks. A
   * decimal of up to eight characters is read from one word, with no branch on its length or sign.
   *
   * @param outLimit where a string must end by
   */
  int readValue(byte[] text, int position, int end, byte[] out, int at, int outLimit) {
    long word = Bytes.getLong(text, position);
    int length = Words.firstMarked(Words.markBelow(word, ',' + 1));
    int negative = ((((int) word & 0xFF) ^ '-') - 1) >>> 31;
    // A minus sign becomes a leading zero.
    word += (long) negative * ('0' - '-');
    int point = Words.countDigits(word);
    if (point < length - 1 && text[position + point] == '.' && text[position + length] <= ',') {
      long before = (1L << (point << 3)) - 1;
      long digits = (word & before) | ((word >>> 8) & ~before);
      long mantissa = Words.parseDigits(digits, length - 1);
      // Negative zero is no decimal, hence the second test.
      if (Words.countDigits(digits) >= length - 1 && mantissa >= negative) {
        written = Values.putDecimal(out, at, (mantissa ^ -negative) + negative, length - 1 - point);
        return position + length;
      }
    }
    return readLonger(text, position, end, out, at, outLimit, negative);
  }

  /** Takes up to eight digits before the point, and seven after or all of a float's. */
  private int readLonger(
      byte[] text, int position, int end, byte[] out, int at, int outLimit, int negative) {
    int next = position + negative;
    long word = Bytes.getLong(text, next);
    int digits = Words.countDigits(word);
    if (digits > 0) {
      long mantissa = Words.parseDigits(word, digits);
      next += digits;
      int after = text[next];
      if (after == '.') {
        word = Bytes.getLong(text, next + 1);
        int scale = Words.countDigits(word);
        next += 1 + scale;
        mantissa = mantissa * POWERS_OF_TEN[scale] + Words.parseDigits(word, scale);
        if (scale > 0 && scale < Long.BYTES && text[next] <= ',' && mantissa >= negative) {
          written = Values.putDecimal(out, at, (mantissa ^ -negative) + negative, scale);
          return next;
        } else if (scale == Long.BYTES) {
          int last = readDigits(text, next, mantissa);
          int places = scale + last - next;
          if (digits + places > EXACT_DIGITS
              && places <= LongDecimals.PLACES_MAX
              && text[last] <= ',') {
            double size = overflowed ? Double.NaN : LongDecimals.nearest(number, places);
            if (Double.isNaN(size)) {
              return readFloat(text, position, last, out, at);
            }
            written = Values.putDouble(out, at, size * (1 - 2 * negative));
            return last;
          }
        }
      } else if (after == 'i') {
        written = Values.putInteger(out, at, (mantissa ^ -negative) + negative);
        return next + 1;
      } else if (after <= ',' && mantissa >= negative) {
        written = Values.putDecimal(out, at, (mantissa ^ -negative) + negative, 0);
        return next;
      }
    }
    return text[position] == '"'
        ? readString(text, position + 1, end, out, at, outLimit)
        : readOther(text, position, out, at);
  }

  /** Reads today's 19 digits of nanoseconds as three words at once, or leaves it to the other. */
  int readTimestamp(byte[] text, int position, long unitNanos) {
    long high = Bytes.getLong(text, position);
    long middle = Bytes.getLong(text, position + 8);
    long low = Bytes.getLong(text, position + 16);
    if (unitNanos == 1
        && Words.countDigits(high) + Words.countDigits(middle) == 16
        && Words.countDigits(low) == 3
        && text[position] < '9'
        && LineText.endsValue(text[position + 19])) {
      timestamp =
          Words.parseDigits(high, 8) * 100_000_000_000L
              + Words.parseDigits(middle, 8) * 1000
              + Words.parseDigits(low, 3);
      return position + 19;
    }
    return readAnyTimestamp(text, position, unitNanos);
  }

  private int readAnyTimestamp(byte[] text, int position, long unitNanos) {
    boolean negative = text[position] == '-';
    int from = negative ? position + 1 : position;
    int next = readDigits(text, from, 0);
    if (next == from || !LineText.endsValue(text[next])) {
      return fail("the timestamp is not a whole number");
    }
    if (unitNanos == 0) {
      unitNanos = Precision.guessNanos(number);
    } else if (presumesUnit && !negative && !overflowed) {
      String objection = Precision.objectionToNanos(number);
      if (objection != null) {
        return fail(objection);
      }
    }
    long nanos = number * unitNanos;
    if (overflowed
        || Math.multiplyHigh(number, unitNanos) != 0
        || nanos < 0
        || nanos == Limits.TIMESTAMP) {
      return fail(Output.TIME_OUT_OF_RANGE);
    }
    timestamp = negative ? -nanos : nanos;
    return next;
  }

  private int readDigits(byte[] text, int position, long sum) {
    boolean over = false;
    int count;
    do {
      long word = Bytes.getLong(text, position);
      count = Words.countDigits(word);
      if (count == 0) {
        break;
      }
      long shifted = sum * POWERS_OF_TEN[count];
      over |= Math.unsignedMultiplyHigh(sum, POWERS_OF_TEN[count]) != 0;
      sum = shifted + Words.parseDigits(word, count);
      over |= Long.compareUnsigned(sum, shifted) < 0;
      position += count;
    } while (count == Long.BYTES);
    number = sum;
    overflowed = over;
    return position;
  }

  private int readOther(byte[] text, int position, byte[] out, int at) {
    boolean negative = text[position] == '-';
    int from = negative || text[position] == '+' ? position + 1 : position;
    int next = readDigits(text, from, 0);
    int digits = next - from;
    if (digits > 0 && (text[next] == 'i' || text[next] == 'u')) {
      return putInteger(negative, text[next] == 'u', out, at) ? next + 1 : BAD;
    }
    int scale = 0;
    if (text[next] == '.') {
      int fraction = next + 1;
      next = readDigits(text, fraction, number);
      scale = next - fraction;
      digits += scale;
    }
    if (digits == 0) {
      return readBoolean(text, position, out, at);
    }
    if (text[next] == 'e' || text[next] == 'E') {
      int exponent = text[next + 1] == '-' || text[next + 1] == '+' ? next + 2 : next + 1;
      next = readDigits(text, exponent, 0);
      if (next == exponent) {
        return fail(NOT_A_VALUE);
      }
    } else if (digits <= EXACT_DIGITS && (number != 0 || !negative)) {
      written = Values.putDecimal(out, at, negative ? -number : number, scale);
      return next;
    }
    if (next - position > MAX_NUMBER_LENGTH) {
      return fail("the number is over " + MAX_NUMBER_LENGTH + " characters");
    }
    return readFloat(text, position, next, out, at);
  }

  /** Takes a number whose form has been checked. */
  private int readFloat(byte[] text, int position, int next, byte[] out, int at) {
    double value = JavaDoubleParser.parseDouble(text, position, next - position);
    if (Double.isInfinite(value)) {
      return fail(Output.NUMBER_TOO_LARGE);
    }
    written = Values.putDouble(out, at, value);
    return next;
  }

  private boolean putInteger(boolean negative, boolean unsigned, byte[] out, int at) {
    long largest = unsigned ? (negative ? 0 : -1) : (negative ? Long.MIN_VALUE : Long.MAX_VALUE);
    if (overflowed || Long.compareUnsigned(number, largest) > 0) {
      cause = "the integer is outside the 64-bit range of its type";
      return false;
    }
    written =
        unsigned
            ? Values.putUnsigned(out, at, number)
            : Values.putInteger(out, at, negative ? -number : number);
    return true;
  }

  private int readBoolean(byte[] text, int position, byte[] out, int at) {
    int next = position;
    while (!LineText.endsValue(text[next])) {
      next++;
    }
    boolean value = (text[position] | ' ') == 't';
    for (byte[] spelling : value ? TRUE : FALSE) {
      if (Arrays.equals(spelling, 0, spelling.length, text, position, next)) {
        written = Values.putInteger(out, at, value ? 1 : 0);
        return next;
      }
    }
    return fail(next == position ? "the field has no value" : NOT_A_VALUE);
  }

  private int readString(byte[] text, int from, int end, byte[] out, int at, int outLimit) {
    int to = LineText.closingQuote(text, from, end);
    if (to < 0) {
      return fail("the string has no closing quote, or an unescaped quote inside");
    }
    int length = 0;
    for (int index = from; index < to; index += LineText.stringEscape(text, index) != 0 ? 2 : 1) {
      length++;
    }
    if (length > outLimit - at) {
      return fail(Output.VALUES_TOO_LARGE);
    }
    if (!Words.isUtf8(text, from, to)) {
      return fail(Output.NOT_UTF8);
    }
    at = Values.putStringHead(out, at, length);
    while (from < to) {
      byte escaped = LineText.stringEscape(text, from);
      out[at++] = escaped != 0 ? escaped : text[from];
      from += escaped != 0 ? 2 : 1;
    }
    written = at;
    return to + 1;
  }

  private int fail(String why) {
    cause = why;
    return BAD;
  }

  private static byte[][] spellings(String... words) {
    return Arrays.stream(words).map(word -> word.getBytes(ISO_8859_1)).toArray(byte[][]::new);
  }
}
