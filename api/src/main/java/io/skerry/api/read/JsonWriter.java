package io.skerry.api.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import io.skerry.promql.model.Numbers;
import io.skerry.series.LabelKeys;
import io.skerry.series.Labels;
import io.skerry.series.SeriesKey;
import java.util.Collection;

/** Appends JSON to a byte buffer. Short decimals, the usual readings, allocate nothing. */
class JsonWriter {
  private static final long MILLION = 1_000_000;
  private static final long EIGHT_DIGITS = 100_000_000;
  private static final long ASCII_ZEROS = 0x3030303030303030L;

  private final ByteWriter out = new ByteWriter();

  final ByteWriter bytes() {
    return out;
  }

  final JsonWriter raw(char ascii) {
    out.writeByte(ascii);
    return this;
  }

  final JsonWriter raw(String ascii) {
    byte[] array = out.reserve(ascii.length());
    int size = out.size();
    for (int i = 0; i < ascii.length(); i++) {
      array[size + i] = (byte) ascii.charAt(i);
    }
    out.setSize(size + ascii.length());
    return this;
  }

  /** Writes the comma that goes before every element but the first. */
  final JsonWriter comma(int index) {
    return index == 0 ? this : raw(',');
  }

  final JsonWriter string(String text) {
    byte[] utf8 = text.getBytes(UTF_8);
    return string(utf8, 0, utf8.length);
  }

  final JsonWriter string(byte[] utf8, int from, int to) {
    byte[] array = out.reserve(6 * (to - from) + 2);
    int size = out.size();
    array[size++] = '"';
    for (int i = from; i < to; i++) {
      byte next = utf8[i];
      if (next >= 0 && next < ' ') {
        byte[] escape = "\\u%04x".formatted(next).getBytes(UTF_8);
        System.arraycopy(escape, 0, array, size, escape.length);
        size += escape.length;
        continue;
      }
      if (next == '"' || next == '\\') {
        array[size++] = '\\';
      }
      array[size++] = next;
    }
    array[size++] = '"';
    out.setSize(size);
    return this;
  }

  final JsonWriter strings(Collection<String> texts) {
    raw('[');
    int index = 0;
    for (String text : texts) {
      comma(index++).string(text);
    }
    return raw(']');
  }

  final JsonWriter labels(Labels labels) {
    return labels(labels.metric(), labels.key(), 0, labels.key().length);
  }

  final JsonWriter labels(SeriesKey key) {
    return labels(key.metric(), key.bytes(), key.offset(), key.offset() + key.length());
  }

  private JsonWriter labels(String metric, byte[] key, int from, int to) {
    raw('{');
    int count = 0;
    if (!metric.isEmpty()) {
      comma(count++).raw("\"__name__\":").string(metric);
    }
    for (int position = from; position < to; ) {
      long name = LabelKeys.spanAt(key, position);
      long value = LabelKeys.spanAt(key, LabelKeys.end(name));
      position = LabelKeys.end(value);
      comma(count++).string(key, LabelKeys.start(name), LabelKeys.end(name));
      raw(':').string(key, LabelKeys.start(value), position);
    }
    return raw('}');
  }

  final JsonWriter integer(long value) {
    if (value == Long.MIN_VALUE) {
      return raw(Long.toString(value));
    }
    return (value < 0 ? raw('-') : this).magnitude(Math.abs(value));
  }

  /** The shortest text that reads back as this value. NaN and infinities are not valid JSON. */
  final JsonWriter number(double value) {
    double millionths = Math.rint(value * 1e6);
    if (Math.abs(millionths) < 1e15 && millionths / 1e6 == value && value != 0) {
      long exact = (long) Math.abs(millionths);
      return decimal(value < 0, exact / MILLION, exact % MILLION * (EIGHT_DIGITS / MILLION));
    }
    return raw(Numbers.format(value));
  }

  final JsonWriter seconds(long millis) {
    return decimal(
        millis < 0, Math.abs(millis / 1000), Math.abs(millis % 1000) * (EIGHT_DIGITS / 1000));
  }

  /** The fraction has eight digits, of which trailing zeros are left out. */
  private JsonWriter decimal(boolean negative, long whole, long fraction) {
    (negative ? raw('-') : this).magnitude(whole);
    if (fraction == 0) {
      return this;
    }
    long digits = eightDigits(fraction);
    return raw('.').digits(digits, Long.BYTES - Long.numberOfLeadingZeros(digits) / Byte.SIZE);
  }

  private JsonWriter magnitude(long value) {
    if (value >= EIGHT_DIGITS) {
      return magnitude(value / EIGHT_DIGITS).digits(eightDigits(value % EIGHT_DIGITS), Long.BYTES);
    }
    long digits = eightDigits(value);
    int leadingZeros = Math.min(Long.BYTES - 1, Long.numberOfTrailingZeros(digits) / Byte.SIZE);
    return digits(digits >>> (Byte.SIZE * leadingZeros), Long.BYTES - leadingZeros);
  }

  private JsonWriter digits(long digits, int count) {
    Bytes.putLong(out.reserve(Long.BYTES), out.size(), digits | ASCII_ZEROS);
    out.setSize(out.size() + count);
    return this;
  }

  /**
   * A digit in each byte, the first in the lowest. It splits the number into fours, pairs and
   * single digits, dividing all the parts at once by multiplying with reciprocals.
   */
  private static long eightDigits(long value) {
    long fours = value / 10_000 | (value % 10_000) << 32;
    long highPairs = ((fours * 10_486) >>> 20) & 0x0000007f0000007fL;
    long pairs = highPairs | (fours - 100 * highPairs) << 16;
    long tens = ((pairs * 103) >>> 10) & 0x000f000f000f000fL;
    return tens | (pairs - 10 * tens) << 8;
  }
}
