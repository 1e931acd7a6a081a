package io.skerry.api.read;

import io.skerry.base.bytes.Slice;
import io.skerry.promql.model.QueryBudget;
import io.skerry.series.Points;
import io.skerry.series.SeriesKey;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;
import org.apache.parquet.schema.Types;
import org.jspecify.annotations.Nullable;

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

  /** The same, with a column for each label in place of the map. */
  private static MessageType withColumns(MessageType schema, LabelColumns labels) {
    List<Type> fields = new ArrayList<>(schema.getFields());
    int place = schema.getFieldIndex("labels");
    fields.remove(place);
    for (String heading : labels.headings()) {
      fields.add(
          place++,
          Types.optional(PrimitiveTypeName.BINARY)
              .as(LogicalTypeAnnotation.stringType())
              .named(heading));
    }
    return new MessageType(schema.getName(), fields);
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
  private final @Nullable LabelColumns apart;

  /** Each label's column, or else the map's two. */
  private final List<ParquetColumn.Names> ofLabels;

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

  /** The current series' label names and values in turn, or else a value for each column. */
  private List<Slice> labels = List.of();

  /** Each takes two places in dictionaries. A label that the series lacks takes none. */
  private int entriesPerRow;

  /** The rows in the open page, of which the first {@code namedRows} have their series' names. */
  private int rows;

  private int namedRows;

  /** The page is full at this many rows, if the current series goes on. */
  private int rowsMax;

  ParquetRows(JsonResponse out, boolean inNanos, @Nullable LabelColumns apart, QueryBudget budget)
      throws IOException {
    super(inNanos);
    this.apart = apart;
    budget.reserve(WORKING_BYTES);
    var schema = MessageTypeParser.parseMessageType(schemaText(inNanos ? "NANOS" : "MILLIS"));
    schema = apart == null ? schema : withColumns(schema, apart);
    file = new ParquetStream(schema, out, budget);
    Iterator<ColumnDescriptor> next = schema.getColumns().iterator();
    metrics = new ParquetColumn.Names(next.next());
    ofLabels =
        Stream.generate(() -> new ParquetColumn.Names(next.next()))
            .limit(apart == null ? 2 : apart.headings().size())
            .toList();
    times = new ParquetColumn.Times(next.next());
    floats = new ParquetColumn.Values(next.next());
    integers = new ParquetColumn.Values(next.next());
    unsigned = new ParquetColumn.Values(next.next());
    texts = new ParquetColumn.Values(next.next());
    columns =
        Stream.<ParquetColumn>concat(
                ofLabels.stream(), Stream.of(metrics, times, floats, integers, unsigned, texts))
            .toList();
  }

  @Override
  public void begin(SeriesKey key) {
    nameRows();
    metric = Slice.of(key.metric().getBytes(StandardCharsets.UTF_8));
    labels = apart == null ? LabelColumns.textsOf(key) : apart.valuesOf(key);
    int named = labels.size();
    for (int index = 0; apart != null && index < labels.size(); index++) {
      named -= labels.get(index).length() == 0 ? 1 : 0;
    }
    entriesPerRow = Math.ceilDiv(named, 2);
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
      for (int index = 0; index < labels.size(); index++) {
        if (apart == null || labels.get(index).length() > 0) {
          ofLabels.get(index % ofLabels.size()).name(labels.get(index));
        }
      }
      metrics.addRows(count);
      ofLabels.forEach(column -> column.addRows(count));
      levels.addRows(count, entriesPerRow);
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
        PAGE_ROWS, rows + (PAGE_LABELS - levels.entries()) / Math.max(1, entriesPerRow));
  }

  private boolean dictionariesAreFull() {
    long bytes = metrics.dictionaryBytes();
    for (ParquetColumn.Names column : ofLabels) {
      bytes += column.dictionaryBytes();
    }
    return bytes >= DICTIONARY_BYTES;
  }
}
