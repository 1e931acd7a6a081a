package io.skerry.lsm.buffer;

import io.skerry.base.Invariant;
import io.skerry.base.bytes.Slice;
import io.skerry.lsm.coding.IntList;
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
  /** Ends a key's list of streams. Above every stream. */
  static final int NO_STREAM = Integer.MAX_VALUE;

  /** The objects and array headers of an empty table. */
  private static final int FIXED_BYTES = 512;

  private static final int STRING_OVERHEAD_BYTES = 48;
  private static final int CACHE_LINE_BYTES = 64;
  private static final int STREAM_MASK = RowLog.STREAMS_MAX;

  private final RowLog rows = new RowLog();
  private final ByteKeyTable keys = new ByteKeyTable();
  private final ByteKeyTable schemas = new ByteKeyTable();
  private final IntList firstStreamOfKey = new IntList();
  private final IntList lastStreamOfKey = new IntList();
  private final IntList nextStreamOfKey = new IntList();
  private final LabelIndex labels;
  private String[][] metricsOfSchema = new String[2][];
  private long metricBytes;

  /** Open addressing: the top bits of a hash above the stream plus one, or zero when free. */
  private int[] slots = new int[8];

  private long[] records = new long[2 * Streams.STRIDE];
  private int streamCount;
  private int rowCount;
  private long minNanos = Long.MAX_VALUE;
  private long maxNanos = Long.MIN_VALUE;

  RowTable(LabelIndex labels) {
    this.labels = labels;
  }

  /** Without the label index, which readers grow. */
  long heapBytes() {
    return FIXED_BYTES
        + rows.heapBytes()
        + keys.heapBytes()
        + schemas.heapBytes()
        + metricBytes
        + firstStreamOfKey.heapBytes()
        + lastStreamOfKey.heapBytes()
        + nextStreamOfKey.heapBytes()
        + (long) Integer.BYTES * slots.length
        + (long) Long.BYTES * records.length;
  }

  /** What the table holds now, for any thread to read while rows keep coming. */
  BufferContents contents() {
    return new BufferContents(
        rows,
        rows.limit(),
        rowCount,
        keys.arena(),
        keys.size(),
        firstStreamOfKey.array(),
        nextStreamOfKey.array(),
        records,
        streamCount,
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

  /**
   * Pulls into the processor's cache what looking these hashes up will read. A look-up is three
   * misses in a chain. Doing one step for all rows at a time lets their misses overlap.
   *
   * @return a sum of what was read, which the caller must keep so that the reads are not dropped
   */
  int warm(int[] hashes, int count, int[] scratch) {
    int mask = slots.length - 1;
    int sum = 0;
    for (int row = 0; row < count; row++) {
      sum += slots[hashes[row] & mask];
    }
    for (int row = 0; row < count; row++) {
      scratch[row] = Math.max(0, (slots[probe(hashes[row], hashes[row])] & STREAM_MASK) - 1);
    }
    for (int row = 0; row < count; row++) {
      sum += Streams.touch(records, scratch[row]);
    }
    byte[] arena = keys.arena();

    for (int row = 0; row < count; row++) {
      int start = Streams.keyStart(records, scratch[row]);
      int end = start + Streams.keyLength(records, scratch[row]);

      sum += arena[Math.min(start, arena.length - 1)] + arena[Math.max(0, end - 1)];
    }
    return sum;
  }

  /** The first slot from {@code start} on that is free or has the top bits of this hash. */
  private int probe(int hash, int start) {
    int mask = slots.length - 1;
    int index = start & mask;
    while (slots[index] != 0 && ((slots[index] ^ hash) & ~STREAM_MASK) != 0) {
      index = (index + 1) & mask;
    }
    return index;
  }

  /**
   * Reads through the whole index if a load of this size would touch much of it anyway: a cache
   * line costs a tenth as much in sequence as at random. Returns a sum, as {@link #warm} does.
   */
  int warmIndex(int loadBytes) {
    int keyBytes = keys.start(keys.size());
    int recordLongs = streamCount * Streams.STRIDE;
    if (keyBytes + 4L * slots.length + 8L * recordLongs > 8L * loadBytes) {
      return 0;
    }
    int sum = 0;
    for (int index = 0; index < recordLongs; index += CACHE_LINE_BYTES / Long.BYTES) {
      sum += (int) records[index];
    }
    for (int index = 0; index < slots.length; index += CACHE_LINE_BYTES / Integer.BYTES) {
      sum += slots[index];
    }
    byte[] arena = keys.arena();
    for (int index = 0; index < keyBytes; index += CACHE_LINE_BYTES) {
      sum += arena[index];
    }
    return sum;
  }

  void add(byte[] source, int body, int schema, int hash) {
    int stream = stream(source, Rows.keyOffset(body), Rows.keyLength(source, body), schema, hash);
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

  private int stream(byte[] source, int key, int keyLength, int schema, int hash) {
    int index = probe(hash, hash);
    for (; slots[index] != 0; index = probe(hash, index + 1)) {
      int stream = (slots[index] & STREAM_MASK) - 1;
      int start = Streams.keyStart(records, stream);
      int end = start + Streams.keyLength(records, stream);
      if (Streams.schema(records, stream) == schema
          && Arrays.equals(keys.arena(), start, end, source, key, key + keyLength)) {
        return stream;
      }
    }
    int stream = addStream(source, key, keyLength, schema, hash);
    slots[index] = (hash & ~STREAM_MASK) | streamCount;
    if (2 * streamCount > slots.length) {
      growSlots();
    }
    return stream;
  }

  private int addStream(byte[] source, int keyOffset, int keyLength, int schema, int hash) {
    Invariant.check(streamCount < STREAM_MASK, "a full write buffer takes no more series");
    int stream = streamCount++;
    if (stream * Streams.STRIDE == records.length) {
      records = Arrays.copyOf(records, 2 * records.length);
    }
    int key = keys.intern(source, keyOffset, keyOffset + keyLength);
    Streams.initialize(records, stream, keys.start(key), keyLength, schema, hash);
    nextStreamOfKey.add(NO_STREAM);
    if (key == firstStreamOfKey.size()) {
      firstStreamOfKey.add(stream);
      lastStreamOfKey.add(stream);
    } else {
      nextStreamOfKey.set(lastStreamOfKey.get(key), stream);
      lastStreamOfKey.set(key, stream);
    }
    return stream;
  }

  private void growSlots() {
    slots = new int[2 * slots.length];
    int mask = slots.length - 1;
    for (int stream = 0; stream < streamCount; stream++) {
      int hash = Streams.hash(records, stream);
      int index = hash & mask;
      while (slots[index] != 0) {
        index = (index + 1) & mask;
      }
      slots[index] = (hash & ~STREAM_MASK) | (stream + 1);
    }
  }
}
