package io.skerry.lsm.buffer;

import io.skerry.base.bytes.Slice;
import io.skerry.lsm.coding.IntList;
import io.skerry.rows.Schema;
import io.skerry.series.ByteKeyTable;

/**
 * The writer's side of a buffer: finds each row's {@link Streams stream} and appends it to the
 * {@link RowLog}. Arrays grow by copying and entries are never reused, so {@link BufferContents}
 * need only remember the arrays and their counts.
 */
final class RowTable {

  /** The objects and array headers of an empty table. */
  private static final int FIXED_BYTES = 512;

  private final RowLog rows = new RowLog();
  private final StreamIndex streams = new StreamIndex();
  private final ByteKeyTable schemas = new ByteKeyTable();

  private final LabelIndex labels;
  private final Object identity = new Object();
  private final IntList schemaStarts = new IntList();
  private long fieldCount;

  private int rowCount;
  private long minNanos = Long.MAX_VALUE;
  private long maxNanos = Long.MIN_VALUE;

  RowTable(LabelIndex labels) {
    this.labels = labels;
  }

  /**
   * Without the label index, which readers grow. With what a flush takes for each field of a
   * schema, since a field can be just five bytes of a row and its schema.
   */
  long heapBytes() {
    return FIXED_BYTES
        + rows.heapBytes()
        + streams.heapBytes()
        + schemas.heapBytes()
        + schemaStarts.heapBytes()
        + BufferFlush.HEAP_PER_FIELD * fieldCount;
  }

  int spareBytes() {
    return rows.spareBytes();
  }

  /** What the table holds now, for any thread to read while rows keep coming. */
  BufferContents contents() {
    return new BufferContents(
        rows,
        rows.limit(),
        rowCount,
        streams,
        new Schemas(schemas.arena(), schemaStarts.array(), schemas.size()),
        labels,
        identity,
        minNanos,
        maxNanos);
  }

  StreamIndex streams() {
    return streams;
  }

  /** Finds or makes the table's own number for a schema. */
  int schemaNumber(Slice text) {
    int known = schemas.size();
    int schema = schemas.intern(text.array(), text.offset(), text.end());
    if (schema == known) {
      schemaStarts.add(schemas.start(schema));
      fieldCount += new Schema(text).size();
    }
    return schema;
  }

  /** Finds or makes the stream of a key and a schema. */
  int stream(Slice key, Slice schema) {
    int number = schemaNumber(schema);
    return streams.stream(streams.firstStream(key, StreamIndex.hash(key), number), number);
  }

  /** Brings a stream's record into the cache. The caller must keep the result. */
  int touch(int stream) {
    return Streams.touch(streams.records(), stream);
  }

  void add(int stream, long nanos, byte[] source, int valuesOffset, int valuesLength) {
    long[] records = streams.records();
    int address =
        rows.append(
            stream,
            Streams.head(records, stream, Streams.turn(records, stream)),
            nanos >= Streams.maxNanos(records, stream),
            nanos,
            source,
            valuesOffset,
            valuesLength);
    Streams.addRow(records, stream, address, nanos);
    rowCount++;
    minNanos = Math.min(minNanos, nanos);
    maxNanos = Math.max(maxNanos, nanos);
  }
}
