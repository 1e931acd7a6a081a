package io.skerry.rows;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import java.util.Arrays;

/**
 * A reusable cursor over a batch's rows that allocates nothing. Offsets are into {@link #array}.
 * Broken framing throws {@link MalformedException}; keys and values are not checked.
 */
public final class BatchReader {
  private final ByteReader in = new ByteReader(Slice.EMPTY);
  private int[] schemaOffsets = new int[4];
  private int[] schemaLengths = new int[4];
  private int schemaCount;
  private int schemaNumber;
  private boolean definesSchema;
  private int body;

  public void reset(Slice batch) {
    reset(batch.array(), batch.offset(), batch.length());
  }

  public void reset(byte[] array, int offset, int length) {
    in.reset(array, offset, length);
    schemaCount = 0;
    int version = in.readByte();
    if (version != Rows.BATCH_VERSION) {
      throw new MalformedException("unknown batch version " + version);
    }
  }

  /** Moves to the next row, if there is one. */
  public boolean next() {
    if (!in.hasRemaining()) {
      return false;
    }
    schemaNumber = in.readVarInt();
    definesSchema = Integer.compareUnsigned(schemaNumber, schemaCount) >= 0;
    if (definesSchema) {
      readSchema();
    }
    body = in.skip(Rows.HEADER_BYTES);
    in.skip(Rows.length(in.array(), body) - Rows.HEADER_BYTES);
    return true;
  }

  public byte[] array() {
    return in.array();
  }

  /** The row's schema, counted from 0 within this batch. */
  public int schemaNumber() {
    return schemaNumber;
  }

  /** Whether this is the batch's first row of its schema, and so the time to look it up. */
  public boolean definesSchema() {
    return definesSchema;
  }

  public int schemaOffset() {
    return schemaOffsets[schemaNumber];
  }

  public int schemaLength() {
    return schemaLengths[schemaNumber];
  }

  /** The row's schema as a new object, which shares the batch's array. */
  public Schema schema() {
    return new Schema(new Slice(array(), schemaOffset(), schemaLength()));
  }

  /** Where the row's body starts, for use with {@link Rows}. */
  public int bodyOffset() {
    return body;
  }

  /** Nanoseconds since 1970. */
  public long timestamp() {
    return Rows.timestamp(array(), body);
  }

  public int keyOffset() {
    return Rows.keyOffset(body);
  }

  public int keyLength() {
    return Rows.keyLength(array(), body);
  }

  public Slice key() {
    return new Slice(array(), keyOffset(), keyLength());
  }

  public int valuesOffset() {
    return Rows.valuesOffset(array(), body);
  }

  private void readSchema() {
    if (schemaNumber != schemaCount) {
      throw new MalformedException("schema " + schemaNumber + " is not defined");
    }
    if (schemaCount == schemaOffsets.length) {
      schemaOffsets = Arrays.copyOf(schemaOffsets, 2 * schemaCount);
      schemaLengths = Arrays.copyOf(schemaLengths, 2 * schemaCount);
    }
    int length = in.readVarInt();
    schemaOffsets[schemaCount] = in.skip(length);
    schemaLengths[schemaCount++] = length;
  }
}
