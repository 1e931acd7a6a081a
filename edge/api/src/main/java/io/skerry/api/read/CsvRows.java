package io.skerry.api.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.rows.Values;
import io.skerry.series.Points;
import io.skerry.series.SeriesKey;
import java.io.IOException;
import java.time.ZoneId;
import org.jspecify.annotations.Nullable;

/** An export as CSV (RFC 4180). Labels are one JSON object, unless they have columns. */
final class CsvRows extends ExportRows {
  static final String CONTENT_TYPE = "text/csv; charset=utf-8";

  /** A spreadsheet runs a cell that starts with one of these as a formula. */
  private static final String FORMULA_STARTS = "=+-@\t\r";

  private final JsonResponse out;
  private final @Nullable LabelColumns columns;
  private final @Nullable ReadableTimes readable;
  private final JsonWriter labels = new JsonWriter();
  private final SeriesKey withoutMetric = new SeriesKey();

  /** The cells that all rows of the current series start with. */
  private final ByteWriter start = new ByteWriter();

  /** With a zone, times are written as RFC 3339 has them. */
  CsvRows(
      JsonResponse out, boolean inNanos, @Nullable LabelColumns columns, @Nullable ZoneId zone) {
    super(inNanos);
    this.out = out;
    this.columns = columns;
    readable = zone == null ? null : new ReadableTimes(zone, inNanos);
    out.raw("metric,");
    if (columns == null) {
      out.raw("labels,");
    } else {
      for (String heading : columns.headings()) {
        writeCell(Slice.of(heading.getBytes(UTF_8)), out.bytes());
        out.raw(',');
      }
    }
    out.raw("timestamp,value,text\n");
  }

  @Override
  public void begin(SeriesKey key) {
    start.reset();
    writeCell(Slice.of(key.metric().getBytes(UTF_8)), start);
    start.writeByte(',');
    if (columns == null) {
      labels.bytes().reset();
      labels.labels(withoutMetric.set("", key.bytes(), key.offset(), key.length()));
      writeCell(labels.bytes().slice(), start);
      start.writeByte(',');
      return;
    }
    for (Slice value : columns.valuesOf(key)) {
      if (value.length() > 0) {
        writeCell(value, start);
      }
      start.writeByte(',');
    }
  }

  @Override
  void numberRows(long[] times, int firstTime, byte kind, long[] bits, int count)
      throws IOException {
    for (int index = 0; index < count; index++) {
      numberRow(times[firstTime + index], kind, bits[index]);
    }
  }

  private void numberRow(long time, byte kind, long bits) throws IOException {
    beginRow(time);
    if (kind == Points.INTEGER) {
      // A reader infers one type for the column from its first rows, and would round floats that
      // follow integers. An integer that no float holds is left for readers that keep its digits.
      out.integer(bits).raw(Math.abs((double) bits) < Values.MANTISSA_LIMIT ? ".0" : "");
    } else if (kind == Points.UNSIGNED) {
      out.raw(Long.toUnsignedString(bits));
    } else if (bits != Points.STALE_BITS) {
      double value = Double.longBitsToDouble(bits);
      if (value == Double.POSITIVE_INFINITY) {
        out.raw("Inf");
      } else if (Double.isFinite(value)) {
        out.decimal(value);
      } else {
        out.number(value);
      }
    }
    out.raw(",\n");
  }

  @Override
  void textRow(long time, Slice utf8) throws IOException {
    beginRow(time);
    writeCell(utf8, out.raw(',').bytes());
    out.raw('\n');
  }

  private void beginRow(long time) throws IOException {
    out.sendIfFull();
    out.bytes().write(start.array(), 0, start.size());
    (readable == null ? out.integer(time) : out.raw(readable.of(time))).raw(',');
  }

  private static void writeCell(Slice utf8, ByteWriter cell) {
    cell.writeByte('"');
    if (utf8.length() > 0 && FORMULA_STARTS.indexOf(utf8.array()[utf8.offset()]) >= 0) {
      cell.writeByte('\'');
    }
    for (int index = utf8.offset(); index < utf8.end(); index++) {
      byte next = utf8.array()[index];
      if (next == '"') {
        cell.writeByte(next);
      }
      cell.writeByte(next);
    }
    cell.writeByte('"');
  }
}
