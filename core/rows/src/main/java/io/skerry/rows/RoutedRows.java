package io.skerry.rows;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import java.util.Arrays;

/**
 * One request's rows in the order they were sent, each with the hash that chooses its region.
 * Immutable.
 *
 * @param bodies the rows' bodies, end to end
 * @param offsets where each row starts in {@code bodies}, and the last ends
 * @param partitions for each row, its {@link #partition} as it was when the row was parsed
 * @param schemaIndexes for each row, its schema's place in {@code schemas}
 * @param schemas which may list one twice
 * @param digests the rows' {@link Digests} if they are {@link #mostlyKeys}, and otherwise none
 */
public record RoutedRows(
    byte[] bodies,
    int[] offsets,
    int[] partitions,
    int[] schemaIndexes,
    Schema[] schemas,
    int points,
    long[] digests,
    Partitioner partitioner) {
  private static final long[] NO_DIGESTS = {};

  /** With less than this for each point, rows have many values to a key. */
  private static final int MIN_BYTES_PER_POINT_OF_KEYS = 24;

  /** A row's entries in the three arrays. */
  private static final int HEAP_PER_ROW = 3 * Integer.BYTES;

  /** A schema's objects and its place in the list. */
  private static final int HEAP_PER_SCHEMA = 80;

  /** Whether rows of this size are worth sending with numbers in place of their keys. */
  public static boolean mostlyKeys(long bytes, long points) {
    return bytes >= points * MIN_BYTES_PER_POINT_OF_KEYS;
  }

  /** The rows of a batch, whatever their regions. */
  public static RoutedRows of(Slice batch, Partitioner partitioner) {
    Builder builder = new Builder(partitioner);
    BatchReader rows = new BatchReader();
    rows.reset(batch);
    while (rows.next()) {
      byte[] out = builder.reserve(rows.bodyLength());
      System.arraycopy(rows.array(), rows.bodyOffset(), out, builder.end(), rows.bodyLength());
      builder.add(rows.schema(), rows.schema().size(), 0);
    }
    return builder.build();
  }

  /**
   * The heap that they keep alive. With a new measurement in each line it is ten times the text.
   */
  public long heapBytes() {
    long bytes = bodies.length + (long) HEAP_PER_ROW * count() + (long) Long.BYTES * digests.length;
    for (Schema schema : schemas) {
      bytes += HEAP_PER_SCHEMA + schema.bytes().length();
    }
    return bytes;
  }

  public int count() {
    return partitions.length;
  }

  /** Rows without partition labels may have begun to spread since they were parsed. */
  public int partition(int row) {
    if (partitions[row] != 0 || !partitioner.spreads()) {
      return partitions[row];
    }
    return partitioner.partitionOf(key(row));
  }

  /** Where a row's key starts in {@link #bodies}. */
  public int keyOffset(int row) {
    return Rows.keyOffset(offsets[row]);
  }

  public int keyLength(int row) {
    return Rows.keyLength(bodies, offsets[row]);
  }

  public Slice key(int row) {
    return new Slice(bodies, keyOffset(row), keyLength(row));
  }

  /** The low half of the key's hash by the partitioner's {@link Digests}. */
  public long keyHashLow(int row) {
    return digest(row, Digests.LOW);
  }

  /** The top 40 bits of the high half. The others are zero. */
  public long keyHashHigh(int row) {
    return digest(row, Digests.HIGH) & Digests.HASH_MASK;
  }

  /** Whether the row before this one has the same key. */
  public boolean sameKeyAsLast(int row) {
    return row > 0
        && keyHashLow(row) == keyHashLow(row - 1)
        && keyHashHigh(row) == keyHashHigh(row - 1);
  }

  public long nanos(int row) {
    return Rows.timestamp(bodies, offsets[row]);
  }

  /** Where a row's {@link Values} start in {@link #bodies}. */
  public int valuesOffset(int row) {
    return Rows.valuesOffset(bodies, offsets[row]);
  }

  public int valuesLength(int row) {
    return Rows.valuesLength(bodies, offsets[row]);
  }

  private long digest(int row, int word) {
    if (digests.length > 0) {
      return digests[Digests.WORDS * row + word];
    }
    long[] made = new long[Digests.WORDS];
    partitioner.digests().putRow(bodies, offsets[row], made, 0);
    return made[word];
  }

  public Schema schema(int row) {
    return schemas[schemaIndexes[row]];
  }

  /** The size of a row's body. */
  public int bytes(int row) {
    return offsets[row + 1] - offsets[row];
  }

  /**
   * What a row counts for on its way to a storage node: at least a third of its body and schema
   * together. Rows mostly share their schemas, so one of ordinary size adds nothing to the body.
   */
  public int weight(int row) {
    return Math.max(bytes(row), schema(row).bytes().length() - bytes(row));
  }

  /** The size of a row with its schema spelled out. It takes no more in a frame or an entry. */
  public int spelledBytes(int row) {
    return Builder.FRAMING_BYTES + bytes(row) + schema(row).bytes().length();
  }

  /** A copy of some rows, by ascending index. It keeps the whole request's count of points. */
  public RoutedRows only(int[] rows) {
    int[] starts = new int[rows.length + 1];
    int[] keptPartitions = new int[rows.length];
    int[] keptSchemas = new int[rows.length];
    for (int index = 0; index < rows.length; index++) {
      starts[index + 1] = starts[index] + bytes(rows[index]);
      keptPartitions[index] = partitions[rows[index]];
      keptSchemas[index] = schemaIndexes[rows[index]];
    }
    byte[] kept = new byte[starts[rows.length]];
    for (int index = 0; index < rows.length; index++) {
      System.arraycopy(bodies, offsets[rows[index]], kept, starts[index], bytes(rows[index]));
    }
    return new RoutedRows(
        kept, starts, keptPartitions, keptSchemas, schemas, points, NO_DIGESTS, partitioner);
  }

  /** Collects rows that a parser writes in place. It can be used again after {@link #reset}. */
  public static final class Builder {
    /** The most that a row needs besides body and schema: a version byte and two varints. */
    private static final int FRAMING_BYTES = 8;

    private static final int SCHEMA_SLOTS = 1024;

    /** A larger buffer grows by quarters, and is not kept for the next request. */
    private static final int KEPT_BYTES = 48 << 20;

    private final Partitioner partitioner;
    private ByteWriter bodies = new ByteWriter();

    /** By a schema's hash, its likely place. One that loses its slot is listed again. */
    private final int[] schemaSlots = new int[SCHEMA_SLOTS];

    private int[] offsets = new int[17];
    private int[] partitions = new int[16];
    private int[] schemaIndexes = new int[16];
    private Schema[] schemas = new Schema[16];
    private int count;
    private int schemaCount;
    private int points;
    private long batchBytes;
    private long schemaHeapBytes;

    public Builder(Partitioner partitioner) {
      this.partitioner = partitioner;
    }

    /** The array in which to write the next body, at {@link #end}. */
    public byte[] reserve(int bytes) {
      int size = bodies.size();
      if (size > KEPT_BYTES && bytes > bodies.array().length - size) {
        ByteWriter larger = new ByteWriter(size + size / 4 + bytes);
        larger.write(bodies.slice());
        bodies = larger;
      }
      return bodies.reserve(bytes);
    }

    public int end() {
      return bodies.size();
    }

    /**
     * Takes in the body that was written at {@link #end}.
     *
     * @param skip the size of some first labels of the key that are not partition labels, or 0
     */
    public void add(Schema schema, int values, int skip) {
      byte[] array = bodies.array();
      int body = bodies.size();
      if (count == partitions.length) {
        offsets = Arrays.copyOf(offsets, 2 * count + 1);
        partitions = Arrays.copyOf(partitions, 2 * count);
        schemaIndexes = Arrays.copyOf(schemaIndexes, 2 * count);
      }
      int length = Rows.length(array, body);
      partitions[count] =
          partitioner.partitionOf(array, Rows.keyOffset(body), Rows.keyLength(array, body), skip);
      schemaIndexes[count] = indexOf(schema);
      offsets[++count] = body + length;
      bodies.setSize(body + length);
      points += values;
      batchBytes += FRAMING_BYTES + length + schema.bytes().length();
    }

    private int indexOf(Schema schema) {
      int slot = schema.hashCode() & (SCHEMA_SLOTS - 1);
      int index = schemaSlots[slot];
      if (index < schemaCount && schema.equals(schemas[index])) {
        return index;
      }
      if (schemaCount == schemas.length) {
        schemas = Arrays.copyOf(schemas, 2 * schemaCount);
      }
      schemas[schemaCount] = schema;
      schemaHeapBytes += HEAP_PER_SCHEMA + schema.bytes().length();
      schemaSlots[slot] = schemaCount;
      return schemaCount++;
    }

    /** The size of these rows with each one's schema spelled out. */
    public long batchBytes() {
      return batchBytes;
    }

    /** The {@link RoutedRows#heapBytes} of the rows so far. */
    public long heapBytes() {
      int digestBytes = mostlyKeys(bodies.size(), points) ? Digests.WORDS * Long.BYTES : 0;
      return bodies.size() + (long) (HEAP_PER_ROW + digestBytes) * count + schemaHeapBytes;
    }

    /** Must be followed by {@link #reset} before the next use. */
    public RoutedRows build() {
      ByteWriter written = bodies;
      if (written.size() > KEPT_BYTES) {
        bodies = new ByteWriter();
      }
      return new RoutedRows(
          written.toArray(),
          Arrays.copyOf(offsets, count + 1),
          Arrays.copyOf(partitions, count),
          Arrays.copyOf(schemaIndexes, count),
          Arrays.copyOf(schemas, schemaCount),
          points,
          mostlyKeys(written.size(), points)
              ? partitioner.digests().of(written.array(), offsets, count)
              : NO_DIGESTS,
          partitioner);
    }

    public void reset() {
      bodies.reset();
      Arrays.fill(schemas, 0, schemaCount, null);
      count = 0;
      schemaCount = 0;
      points = 0;
      batchBytes = 0;
      schemaHeapBytes = 0;
    }
  }
}
