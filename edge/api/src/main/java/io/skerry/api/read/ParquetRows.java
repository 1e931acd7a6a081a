package io.skerry.api.read;

import io.skerry.base.bytes.Slice;
import io.skerry.promql.model.QueryBudget;
import io.skerry.rows.Keys;
import io.skerry.series.Points;
import io.skerry.series.SeriesKey;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.schema.MessageTypeParser;

/** An export as Parquet. */
final class ParquetRows extends ExportRows {
  static final String CONTENT_TYPE = "application/vnd.apache.parquet";

  /** Every number is in {@code value}. An integer is also, with all its bits, in its own column. */
  private static String schemaText(String timeUnit) {
    return """
    message points {
      required binary metric (STRING);
      required group labels (MAP) {
        repeated group key_value {
          required binary key (STRING);
          required binary value (STRING);
        }
      }
      required int64 timestamp (TIMESTAMP(%s,true));
      optional double value;
      optional int64 integer;
      optional int64 unsigned (INTEGER(64,false));
      optional binary text (STRING);
    }
    """
        .formatted(timeUnit);
  }

  private static final int PAGE_ROWS = 32 << 10;
  private static final int PAGE_LABELS = 128 << 10;
  private static final int PAGE_TEXT_BYTES = 128 << 10;
  private static final int ROW_GROUP_BYTES = 1 << 20;
  private static final int DICTIONARY_BYTES = 2 << 20;

  /** For the open pages, a copy to compress, and a row group with its dictionaries. */
  static final long WORKING_BYTES = 8 << 20;

  private final ParquetStream file;
  private final ParquetColumn.Names metrics;
  private final ParquetColumn.Names labelNames;
  private final ParquetColumn.Names labelValues;
  private final ParquetColumn.Times times;
  private final ParquetColumn.Values floats;
  private final ParquetColumn.Values integers;
  private final ParquetColumn.Values unsigned;
  private final ParquetColumn.Values texts;
  private final List<ParquetColumn> columns;
  private final ParquetLevels levels = new ParquetLevels();

  /** The floats that are nearest to some integers. */
  private long[] nearest = new long[0];

  private Slice metric = Slice.EMPTY;

  /** The current series' label names and values, in turn. */
  private final List<Slice> labels = new ArrayList<>();

  /** The rows in the open page, of which the first {@code namedRows} have their series' names. */
  private int rows;

  private int namedRows;

  /** The page is full at this many rows, if the current series goes on. */
  private int rowsMax;

  ParquetRows(JsonResponse out, boolean inNanos, QueryBudget budget) throws IOException {
    super(inNanos);
    budget.reserve(WORKING_BYTES);
    var schema = MessageTypeParser.parseMessageType(schemaText(inNanos ? "NANOS" : "MILLIS"));
    file = new ParquetStream(schema, out, budget);
    Iterator<ColumnDescriptor> next = schema.getColumns().iterator();
    metrics = new ParquetColumn.Names(next.next());
    labelNames = new ParquetColumn.Names(next.next());
    labelValues = new ParquetColumn.Names(next.next());
    times = new ParquetColumn.Times(next.next());
    floats = new ParquetColumn.Values(next.next());
    integers = new ParquetColumn.Values(next.next());
    unsigned = new ParquetColumn.Values(next.next());
    texts = new ParquetColumn.Values(next.next());
    columns = List.of(metrics, labelNames, labelValues, times, floats, integers, unsigned, texts);
  }

  @Override
  public void begin(SeriesKey key) {
    nameRows();
    metric = Slice.of(key.metric().getBytes(StandardCharsets.UTF_8));
    byte[] copy = Arrays.copyOfRange(key.bytes(), key.offset(), key.offset() + key.length());
    labels.clear();
    for (int text = 0; text < copy.length; text = Keys.textEnd(copy, text)) {
      int start = Keys.textStart(copy, text);
      labels.add(new Slice(copy, start, Keys.textEnd(copy, text) - start));
    }
    rowsMax = dictionariesAreFull() ? rows : rowsThatFit();
  }

  @Override
  void numberRows(long[] stamps, int firstTime, byte kind, long[] bits, int count)
      throws IOException {
    for (int from = 0, to; from < count; from = to) {
      if (rows >= rowsMax) {
        endPage();
      }
      to = Math.min(count, from + rowsMax - rows);
      times.add(stamps, firstTime + from, firstTime + to);
      addNumbers(kind, bits, from, to);
      rows += to - from;
    }
  }

  private void addNumbers(byte kind, long[] bits, int from, int to) {
    if (kind == Points.INTEGER || kind == Points.UNSIGNED) {
      nearest = nearest.length < to ? new long[bits.length] : nearest;
      for (int index = from; index < to; index++) {
        double value =
            kind == Points.INTEGER
                ? (double) bits[index]
                : new BigInteger(Long.toUnsignedString(bits[index])).doubleValue();
        nearest[index] = Double.doubleToRawLongBits(value);
      }
      floats.addFloats(rows, nearest, from, to);
      (kind == Points.INTEGER ? integers : unsigned).addIntegers(rows, bits, from, to);
      return;
    }
    for (int start = from, end = from; start < to; start = ++end) {
      while (end < to && bits[end] != Points.STALE_BITS) {
        end++;
      }
      floats.addFloats(rows + start - from, bits, start, end);
    }
  }

  @Override
  void textRow(long time, Slice utf8) throws IOException {
    if (rows >= rowsMax || texts.bytes() >= PAGE_TEXT_BYTES) {
      endPage();
    }
    times.add(new long[] {time}, 0, 1);
    texts.addText(rows++, utf8);
  }

  @Override
  void finish() throws IOException {
    endPage();
    file.endRowGroup(columns);
    file.finish();
  }

  /** Gives the rows that the current series has added to this page its metric and labels. */
  private void nameRows() {
    int count = rows - namedRows;
    if (count > 0) {
      metrics.name(metric);
      for (int index = 0; index < labels.size(); index += 2) {
        labelNames.name(labels.get(index));
        labelValues.name(labels.get(index + 1));
      }
      metrics.addRows(count);
      labelNames.addRows(count);
      labelValues.addRows(count);
      levels.addRows(count, labels.size() / 2);
      namedRows = rows;
    }
  }

  private void endPage() throws IOException {
    nameRows();
    file.endPage(columns, rows, levels);
    levels.reset();
    rows = 0;
    namedRows = 0;
    rowsMax = rowsThatFit();
    if (file.bufferedBytes() >= ROW_GROUP_BYTES || dictionariesAreFull()) {
      file.endRowGroup(columns);
    }
  }

  private int rowsThatFit() {
    return Math.min(
        PAGE_ROWS, rows + (PAGE_LABELS - levels.entries()) / Math.max(1, labels.size() / 2));
  }

  private boolean dictionariesAreFull() {
    return metrics.dictionaryBytes() + labelNames.dictionaryBytes() + labelValues.dictionaryBytes()
        >= DICTIONARY_BYTES;
  }
}
