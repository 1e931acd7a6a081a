package io.skerry.api.read;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.promql.model.Grid;
import io.skerry.query.protocol.SeriesStreamReader;
import io.skerry.series.Points;
import io.skerry.series.SeriesKey;

/** Writes an export's lines as their pieces arrive. */
final class ExportLines implements SeriesStreamReader.Listener {
  private static final Slice BEFORE_LABELS = ascii("{\"metric\":");
  private static final Slice BEFORE_VALUES = ascii(",\"values\":[");
  private static final Slice BEFORE_TIMESTAMPS = ascii("],\"timestamps\":[");
  private static final Slice LINE_END = ascii("]}\n");

  private final JsonWriter out;
  private final boolean inNanos;

  /** The text of the latest timestamps, which the next series may well share. */
  private final ByteWriter timestampText = new ByteWriter();

  private long[] shown = new long[0];
  private boolean hasValues;
  private boolean hasTimestamps;

  ExportLines(JsonWriter out, boolean inNanos) {
    this.out = out;
    this.inNanos = inNanos;
  }

  private static Slice ascii(String text) {
    return Slice.of(text.getBytes(US_ASCII));
  }

  @Override
  public void begin(SeriesKey key) {
    out.bytes().write(BEFORE_LABELS);
    out.labels(key).bytes().write(BEFORE_VALUES);
    hasValues = false;
    hasTimestamps = false;
  }

  @Override
  public void numbers(byte kind, long[] bits, int count) {
    beginValue();
    ByteWriter bytes = out.bytes();
    for (int i = putShortNumbers(kind, bits, 0, count);
        i < count;
        i = putShortNumbers(kind, bits, i + 1, count)) {
      if (kind == Points.UNSIGNED) {
        out.raw(Long.toUnsignedString(bits[i]));
      } else {
        writeFloat(Double.longBitsToDouble(bits[i]));
      }
      out.raw(',');
    }
    bytes.setSize(bytes.size() - 1);
  }

  /** Writes numbers, each with a comma after it, and returns the first that needs a slower way. */
  private int putShortNumbers(byte kind, long[] bits, int from, int to) {
    ByteWriter bytes = out.bytes();
    byte[] array = bytes.reserve((to - from) * Digits.ROOM);
    int position = bytes.size();
    int index = from;
    for (; index < to && kind != Points.UNSIGNED; index++) {
      int end =
          kind == Points.INTEGER
              ? Digits.putInteger(array, position, bits[index])
              : Digits.putShortDecimal(array, position, Double.longBitsToDouble(bits[index]));
      if (end == Digits.NOT_SHORT) {
        break;
      }
      array[end] = ',';
      position = end + 1;
    }
    bytes.setSize(position);
    return index;
  }

  private void writeFloat(double value) {
    if (Double.isFinite(value)) {
      out.number(value);
    } else {
      out.raw(Double.isNaN(value) ? "null" : value > 0 ? "\"Infinity\"" : "\"-Infinity\"");
    }
  }

  @Override
  public void text(Slice utf8) {
    beginValue();
    out.string(utf8.array(), utf8.offset(), utf8.end());
  }

  private void beginValue() {
    if (hasValues) {
      out.raw(',');
    }
    hasValues = true;
  }

  @Override
  public void timestamps(long[] nanos, int count, boolean repeated) {
    if (!repeated) {
      shown = shown.length < count ? new long[nanos.length] : shown;
      for (int i = 0; i < count; i++) {
        shown[i] = inNanos ? nanos[i] : Grid.toMillis(nanos[i]);
      }
      timestampText.reset();
      timestampText.setSize(
          Digits.putIntegers(timestampText.reserve(count * Digits.ROOM), 0, shown, count) - 1);
    }
    if (hasTimestamps) {
      out.raw(',');
    } else {
      out.bytes().write(BEFORE_TIMESTAMPS);
    }
    hasTimestamps = true;
    out.bytes().write(timestampText.array(), 0, timestampText.size());
  }

  @Override
  public void end() {
    out.bytes().write(LINE_END);
  }
}
