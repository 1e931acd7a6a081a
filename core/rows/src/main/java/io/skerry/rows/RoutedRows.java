package io.skerry.rows;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import java.util.Arrays;

/**
 * One request's rows, in one <i>run</i> for each region that they touch. A run keeps its rows in
 * the order they were sent. Rows are grouped while the parser's core still has them in its cache,
 * so the gateway's loop works by the run and reads memory in order. Immutable.
 *
 * @param bodies the rows' bodies, end to end
 * @param schemas for each row
 * @param regions for each run
 * @param firstRows where each run starts in {@code schemas}, and the last ends
 * @param offsets where each run starts in {@code bodies}, and the last ends
 */
public record RoutedRows(
    byte[] bodies, Schema[] schemas, int[] regions, int[] firstRows, int[] offsets, int points) {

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
    return schemas.length;
  }

  public int runs() {
    return regions.length;
  }

  /** The size of a run's bodies. */
  public int bytes(int run) {
    return offsets[run + 1] - offsets[run];
  }

  /** Collects rows that a parser writes in place. It can be used again after {@link #reset}. */
  public static final class Builder {
    /** The most that a row needs besides body and schema: a version byte and two varints. */
    private static final int FRAMING_BYTES = 8;

    private final Partitioner partitioner;
    private final ByteWriter bodies = new ByteWriter();

    /** For each region, one more than its run; 0 if it has none. */
    private final int[] runOfRegion;

    private int[] runOfRow = new int[16];
    private Schema[] schemas = new Schema[16];
    private int[] regions = new int[16];
    private int[] rowsInRun = new int[16];
    private int[] bytesInRun = new int[16];
    private int count;
    private int runs;
    private int points;
    private long batchBytes;

    public Builder(Partitioner partitioner) {
      this.partitioner = partitioner;
      runOfRegion = new int[partitioner.regions()];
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
      if (count == schemas.length) {
        runOfRow = Arrays.copyOf(runOfRow, 2 * count);
        schemas = Arrays.copyOf(schemas, 2 * count);
      }
      int region = partitioner.regionOf(array, Rows.keyOffset(body), Rows.keyLength(array, body));
      int run = runOfRegion[region] > 0 ? runOfRegion[region] - 1 : beginRun(region);
      int length = Rows.length(array, body);
      rowsInRun[run]++;
      bytesInRun[run] += length;
      runOfRow[count] = run;
      schemas[count++] = schema;
      bodies.setSize(body + length);
      points += values;
      batchBytes += FRAMING_BYTES + length + schema.bytes().length();
    }

    /** At least what these rows add to the batches that they join. */
    public long batchBytes() {
      return batchBytes;
    }

    /** Must be followed by {@link #reset} before the next use. */
    public RoutedRows build() {
      int[] firstRows = new int[runs + 1];
      int[] offsets = new int[runs + 1];
      for (int run = 0; run < runs; run++) {
        firstRows[run + 1] = firstRows[run] + rowsInRun[run];
        offsets[run + 1] = offsets[run] + bytesInRun[run];
      }
      // From here on the two totals are each run's next row and next byte.
      System.arraycopy(firstRows, 0, rowsInRun, 0, runs);
      System.arraycopy(offsets, 0, bytesInRun, 0, runs);
      byte[] source = bodies.array();
      byte[] grouped = new byte[bodies.size()];
      Schema[] groupedSchemas = new Schema[count];
      for (int row = 0, body = 0; row < count; row++) {
        int run = runOfRow[row];
        int length = Rows.length(source, body);
        System.arraycopy(source, body, grouped, bytesInRun[run], length);
        groupedSchemas[rowsInRun[run]++] = schemas[row];
        bytesInRun[run] += length;
        body += length;
      }
      return new RoutedRows(
          grouped, groupedSchemas, Arrays.copyOf(regions, runs), firstRows, offsets, points);
    }

    public void reset() {
      for (int run = 0; run < runs; run++) {
        runOfRegion[regions[run]] = 0;
      }
      bodies.reset();
      Arrays.fill(schemas, 0, count, null);
      count = 0;
      runs = 0;
      points = 0;
      batchBytes = 0;
    }

    private int beginRun(int region) {
      if (runs == regions.length) {
        regions = Arrays.copyOf(regions, 2 * runs);
        rowsInRun = Arrays.copyOf(rowsInRun, 2 * runs);
        bytesInRun = Arrays.copyOf(bytesInRun, 2 * runs);
      }
      regions[runs] = region;
      rowsInRun[runs] = 0;
      bytesInRun[runs] = 0;
      runOfRegion[region] = runs + 1;
      return runs++;
    }
  }
}
