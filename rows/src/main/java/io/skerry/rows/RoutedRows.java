package io.skerry.rows;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import java.util.Arrays;

/**
 * One request's rows in the order they were sent, each with its region and schema. Immutable.
 *
 * @param bodies the rows' bodies, end to end
 * @param batchBytes at least what these rows add to the batches they join, however they are split
 */
public record RoutedRows(
    byte[] bodies, int[] regions, Schema[] schemas, int points, long batchBytes) {
  /** The most that a row needs besides body and schema: a version byte and two varints. */
  private static final int FRAMING_BYTES = 8;

  /** The rows of a batch, whatever their regions. */
  public static RoutedRows of(Slice batch, Partitioner partitioner) {
    Builder builder = new Builder(partitioner);
    BatchReader rows = new BatchReader();
    rows.reset(batch);
    while (rows.next()) {
      byte[] out = builder.reserve(rows.bodyLength());
      System.arraycopy(rows.array(), rows.bodyOffset(), out, builder.end(), rows.bodyLength());
      builder.add(rows.schema(), rows.schema().size());
    }
    return builder.build();
  }

  public int count() {
    return regions.length;
  }

  /** Collects rows that a parser writes in place. It can be used again after {@link #reset}. */
  public static final class Builder {
    private final Partitioner partitioner;
    private final ByteWriter bodies = new ByteWriter();
    private int[] regions = new int[16];
    private Schema[] schemas = new Schema[16];
    private int count;
    private int points;
    private long batchBytes;

    public Builder(Partitioner partitioner) {
      this.partitioner = partitioner;
    }

    /** The array in which to write the next body, at {@link #end}. */
    public byte[] reserve(int bytes) {
      return bodies.reserve(bytes);
    }

    public int end() {
      return bodies.size();
    }

    /** Takes in the body that was written at {@link #end}. */
    public void add(Schema schema, int values) {
      byte[] array = bodies.array();
      int body = bodies.size();
      if (count == regions.length) {
        regions = Arrays.copyOf(regions, 2 * count);
        schemas = Arrays.copyOf(schemas, 2 * count);
      }
      regions[count] =
          partitioner.regionOf(array, Rows.keyOffset(body), Rows.keyLength(array, body));
      schemas[count++] = schema;
      int length = Rows.length(array, body);
      bodies.setSize(body + length);
      points += values;
      batchBytes += FRAMING_BYTES + length + schema.bytes().length();
    }

    public long batchBytes() {
      return batchBytes;
    }

    public RoutedRows build() {
      return new RoutedRows(
          bodies.toArray(),
          Arrays.copyOf(regions, count),
          Arrays.copyOf(schemas, count),
          points,
          batchBytes);
    }

    public void reset() {
      bodies.reset();
      Arrays.fill(schemas, 0, count, null);
      count = 0;
      points = 0;
      batchBytes = 0;
    }
  }
}
