package io.skerry.api.read;

import io.skerry.base.bytes.Slice;
import io.skerry.promql.model.QueryBudget;
import io.skerry.series.Labels;
import io.skerry.series.Points;
import io.skerry.series.SeriesKey;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.io.api.RecordConsumer;
import org.apache.parquet.schema.MessageType;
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

  private enum Column {
    METRIC,
    LABELS,
    TIMESTAMP,
    VALUE,
    INTEGER,
    UNSIGNED,
    TEXT
  }

  private final MessageType schema;
  private final ParquetStream file;
  private final List<Binary> labels = new ArrayList<>();
  private Binary metric = Binary.EMPTY;

  ParquetRows(JsonResponse out, boolean inNanos, QueryBudget budget) throws IOException {
    super(inNanos);
    schema = MessageTypeParser.parseMessageType(schemaText(inNanos ? "NANOS" : "MILLIS"));
    file = new ParquetStream(schema, out, budget);
  }

  @Override
  public void begin(SeriesKey key) {
    metric = utf8(key.metric());
    labels.clear();
    key.toLabels()
        .without(Labels.METRIC_NAME)
        .forEach(
            (name, value) -> {
              labels.add(utf8(name));
              labels.add(utf8(value));
            });
  }

  @Override
  void numberRow(long time, byte kind, long bits) throws IOException {
    row(
        time,
        record -> {
          if (kind == Points.INTEGER) {
            put(record, Column.VALUE, () -> record.addDouble((double) bits));
            put(record, Column.INTEGER, () -> record.addLong(bits));
          } else if (kind == Points.UNSIGNED) {
            double nearest = new BigInteger(Long.toUnsignedString(bits)).doubleValue();
            put(record, Column.VALUE, () -> record.addDouble(nearest));
            put(record, Column.UNSIGNED, () -> record.addLong(bits));
          } else if (bits != Points.STALE_BITS) {
            put(record, Column.VALUE, () -> record.addDouble(Double.longBitsToDouble(bits)));
          }
        });
  }

  @Override
  void textRow(long time, Slice utf8) throws IOException {
    Binary text = Binary.fromConstantByteArray(utf8.toArray());
    row(time, record -> put(record, Column.TEXT, () -> record.addBinary(text)));
  }

  @Override
  void finish() throws IOException {
    file.finish();
  }

  private void row(long time, Consumer<RecordConsumer> value) throws IOException {
    file.write(
        record -> {
          put(record, Column.METRIC, () -> record.addBinary(metric));
          put(record, Column.LABELS, () -> putLabels(record));
          put(record, Column.TIMESTAMP, () -> record.addLong(time));
          value.accept(record);
        });
  }

  private void putLabels(RecordConsumer record) {
    record.startGroup();
    if (!labels.isEmpty()) {
      record.startField("key_value", 0);
      for (int index = 0; index < labels.size(); index += 2) {
        record.startGroup();
        putText(record, "key", 0, labels.get(index));
        putText(record, "value", 1, labels.get(index + 1));
        record.endGroup();
      }
      record.endField("key_value", 0);
    }
    record.endGroup();
  }

  private static void putText(RecordConsumer record, String field, int index, Binary text) {
    record.startField(field, index);
    record.addBinary(text);
    record.endField(field, index);
  }

  private void put(RecordConsumer record, Column column, Runnable content) {
    String name = schema.getFieldName(column.ordinal());
    record.startField(name, column.ordinal());
    content.run();
    record.endField(name, column.ordinal());
  }

  private static Binary utf8(String text) {
    return Binary.fromConstantByteArray(text.getBytes(StandardCharsets.UTF_8));
  }
}
