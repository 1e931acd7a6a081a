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
    for (int i = 0; i < count; i++) {
      beginValue();
      switch (kind) {
        case Points.INTEGER -> out.integer(bits[i]);
        case Points.UNSIGNED -> out.raw(Long.toUnsignedString(bits[i]));
        default -> writeFloat(Double.longBitsToDouble(bits[i]));
      }
    }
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
      timestampText.reset();
      byte[] array = timestampText.reserve(count * Digits.ROOM);
      int position = 0;
      for (int i = 0; i < count; i++) {
        position = Digits.putInteger(array, position, inNanos ? nanos[i] : Grid.toMillis(nanos[i]));
        array[position++] = ',';
      }
      timestampText.setSize(position - 1);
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
