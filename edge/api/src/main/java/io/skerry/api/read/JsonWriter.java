package io.skerry.api.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.promql.model.Numbers;
import io.skerry.series.LabelKeys;
import io.skerry.series.Labels;
import io.skerry.series.SeriesKey;
import java.util.Collection;

/** Appends JSON to a byte buffer. Short decimals, the usual readings, allocate nothing. */
class JsonWriter {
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
    out.setSize(Digits.putInteger(out.reserve(Digits.ROOM), out.size(), value));
    return this;
  }

  /** The shortest text that reads back as this value. NaN and infinities are not valid JSON. */
  final JsonWriter number(double value) {
    int end = Digits.putShortDecimal(out.reserve(Digits.ROOM), out.size(), value);
    if (end == Digits.NOT_SHORT) {
      return raw(Numbers.format(value));
    }
    out.setSize(end);
    return this;
  }

  /**
   * A finite {@link #number} that has a decimal point, so that no reader takes it for an integer.
   */
  final JsonWriter decimal(double value) {
    number(value);
    return value == Math.rint(value) ? raw(".0") : this;
  }

  final JsonWriter seconds(long millis) {
    out.setSize(Digits.putThousandths(out.reserve(Digits.ROOM), out.size(), millis));
    return this;
  }
}
