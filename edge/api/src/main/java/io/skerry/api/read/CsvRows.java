package io.skerry.api.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.rows.Values;
import io.skerry.series.Points;
import io.skerry.series.SeriesKey;
import java.io.IOException;

/** An export as CSV (RFC 4180). Labels are one JSON object, so that the header is known at once. */
final class CsvRows extends ExportRows {
  static final String CONTENT_TYPE = "text/csv; charset=utf-8";

  /** A spreadsheet runs a cell that starts with one of these as a formula. */
  private static final String FORMULA_STARTS = "=+-@\t\r";

  private final JsonResponse out;
  private final JsonWriter labels = new JsonWriter();
  private final SeriesKey withoutMetric = new SeriesKey();

  /** The cells that all rows of the current series start with. */
  private final ByteWriter start = new ByteWriter();

  CsvRows(JsonResponse out, boolean inNanos) {
    super(inNanos);
    this.out = out;
    out.raw("metric,labels,timestamp,value,text\n");
  }

  @Override
  public void begin(SeriesKey key) {
    labels.bytes().reset();
    labels.labels(withoutMetric.set("", key.bytes(), key.offset(), key.length()));
    start.reset();
    writeCell(Slice.of(key.metric().getBytes(UTF_8)), start);
    start.writeByte(',');
    writeCell(labels.bytes().slice(), start);
    start.writeByte(',');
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
    out.integer(time).raw(',');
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
