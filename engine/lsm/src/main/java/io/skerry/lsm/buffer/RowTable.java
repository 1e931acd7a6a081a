package io.skerry.lsm.buffer;

import io.skerry.base.bytes.Slice;
import io.skerry.rows.Rows;
import io.skerry.rows.Schema;
import io.skerry.series.ByteKeyTable;
import java.util.Arrays;

/**
 * The writer's side of a buffer: finds each row's {@link Streams stream} and appends it to the
 * {@link RowLog}. Arrays grow by copying and entries are never reused, so {@link BufferContents}
 * need only remember the arrays and their counts.
 */
final class RowTable {

  /** The objects and array headers of an empty table. */
  private static final int FIXED_BYTES = 512;

  private static final int STRING_OVERHEAD_BYTES = 48;

  private final RowLog rows = new RowLog();
  private final StreamIndex streams = new StreamIndex();
  private final ByteKeyTable schemas = new ByteKeyTable();

  private final LabelIndex labels;
  private String[][] metricsOfSchema = new String[2][];
  private long metricBytes;

  private int rowCount;
  private long minNanos = Long.MAX_VALUE;
  private long maxNanos = Long.MIN_VALUE;

  RowTable(LabelIndex labels) {
    this.labels = labels;
  }

  /** Without the label index, which readers grow. */
  long heapBytes() {
    return FIXED_BYTES + rows.heapBytes() + streams.heapBytes() + schemas.heapBytes() + metricBytes;
  }

  /** What the table holds now, for any thread to read while rows keep coming. */
  BufferContents contents() {
    return new BufferContents(
        rows,
        rows.limit(),
        rowCount,
        streams,
        metricsOfSchema,
        schemas.size(),
        labels,
        minNanos,
        maxNanos);
  }

  int schemaNumber(byte[] source, int offset, int length) {
    int known = schemas.size();
    int schema = schemas.intern(source, offset, offset + length);
    if (schema == known) {
      if (schema == metricsOfSchema.length) {
        metricsOfSchema = Arrays.copyOf(metricsOfSchema, 2 * schema);
      }
      String[] names = new Schema(new Slice(source, offset, length)).names().toArray(String[]::new);
      metricsOfSchema[schema] = names;
      metricBytes += 24;
      for (String name : names) {
        metricBytes += STRING_OVERHEAD_BYTES + name.length();
      }
    }
    return schema;
  }

  StreamIndex streams() {
    return streams;
  }

  void add(byte[] source, int body, int schema, int keyHash) {
    int stream =
        streams.stream(source, Rows.keyOffset(body), Rows.keyLength(source, body), keyHash, schema);
    long[] records = streams.records();
    long nanos = Rows.timestamp(source, body);
    int address =
        rows.append(
            stream,
            Streams.head(records, stream, Streams.turn(records, stream)),
            nanos >= Streams.maxNanos(records, stream),
            nanos,
            source,
            Rows.valuesOffset(source, body),
            Rows.valuesLength(source, body));
    Streams.addRow(records, stream, address, nanos);
    rowCount++;
    minNanos = Math.min(minNanos, nanos);
    maxNanos = Math.max(maxNanos, nanos);
  }
}
