package io.skerry.lsm.buffer;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.lsm.coding.IntList;
import io.skerry.rows.Schema;
import io.skerry.series.ByteKeyTable;
import java.util.function.UnaryOperator;
import org.agrona.collections.Int2IntHashMap;

/**
 * The writer's side of a buffer: finds each row's {@link Streams stream} and appends it to the
 * {@link RowLog}. Arrays grow by copying and entries are never reused, so {@link BufferContents}
 * need only remember the arrays and their counts.
 */
final class RowTable {

  /** The objects and array headers of an empty table. */
  private static final int FIXED_BYTES = 640;

  private final RowLog rows = new RowLog();
  private final StreamIndex streams = new StreamIndex();
  private final ByteKeyTable schemas = new ByteKeyTable();

  private final TableKeys keys;
  private final UnaryOperator<Slice> storedSchema;

  /** By a schema's number in the region's table. */
  private final Int2IntHashMap ownSchemas = new Int2IntHashMap(-1);

  private final Object identity = new Object();
  private final IntList schemaStarts = new IntList();
  private long fieldCount;

  private int rowCount;
  private long minNanos = Long.MAX_VALUE;
  private long maxNanos = Long.MIN_VALUE;

  RowTable(TableKeys keys, UnaryOperator<Slice> storedSchema) {
    this.keys = keys;
    this.storedSchema = storedSchema;
  }

  /**
   * Without the keys. With what a flush takes for each field of a schema, since a field can be just
   * five bytes of a row and its schema.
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
        keys,
        identity,
        minNanos,
        maxNanos);
  }

  StreamIndex streams() {
    return streams;
  }

  /** Finds or makes this buffer's own number for a schema of the region's table. */
  int ownSchema(int number) {
    int own = ownSchemas.get(number);
    if (own < 0) {
      own = intern(storedSchema.apply(keys.texts().text(number, new ByteWriter())));
      ownSchemas.put(number, own);
    }
    return own;
  }

  private int intern(Slice text) {
    int known = schemas.size();
    int schema = schemas.intern(text.array(), text.offset(), text.end());
    if (schema == known) {
      schemaStarts.add(schemas.start(schema));
      fieldCount += new Schema(text).size();
    }
    return schema;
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
