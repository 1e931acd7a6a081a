package io.skerry.rows;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Writes runs of rows as a {@link Packing packed} batch. The same runs give the same bytes. */
public final class BatchPacker {
  /** Labels are written out again past this ratio, so a log entry's size bounds its rows'. */
  private static final int MAX_RATIO = 4;

  private static final int SCHEMA_SLOTS = 256;
  private static final int KEPT_BYTES = 2 << 20;

  private ByteWriter out = new ByteWriter();

  /**
   * The schemas of the batch in hand, each in one of two slots by its hash. One that loses its slot
   * is defined again, which costs only bytes.
   */
  private final @Nullable Schema[] schemas = new Schema[SCHEMA_SLOTS];

  private final int[] schemaNumbers = new int[SCHEMA_SLOTS];
  private final long[] schemaBatches = new long[SCHEMA_SLOTS];
  private long batches;
  private int schemasDefined;
  private long bodyBytes;

  private byte[] lastArray = Slice.EMPTY.array();
  private int lastKey;
  private int lastKeyEnd;
  private long lastTimestamp;

  public void begin() {
    if (out.array().length > KEPT_BYTES) {
      out = new ByteWriter();
    }
    out.reset();
    out.writeByte(Packing.VERSION);
    batches++;
    schemasDefined = 0;
    bodyBytes = 0;
    lastKeyEnd = 0;
    lastTimestamp = 0;
  }

  public void add(RoutedRows rows, int run) {
    int body = rows.offsets()[run];
    for (int row = rows.firstRows()[run]; row < rows.firstRows()[run + 1]; row++) {
      writeSchema(rows.schemas()[row]);
      body = writeBody(rows.bodies(), body);
    }
  }

  /** The batch, valid until the next {@link #begin}. */
  public Slice finish() {
    lastArray = Slice.EMPTY.array();
    return out.slice();
  }

  @SuppressWarnings("ReferenceEquality")
  private void writeSchema(Schema schema) {
    int slot = schema.hashCode() & (SCHEMA_SLOTS - 1);
    if (schemaBatches[slot] == batches && !schema.equals(schemas[slot])) {
      slot ^= 1;
    }
    if (schemaBatches[slot] == batches && schema.equals(schemas[slot])) {
      out.writeVarInt(schemaNumbers[slot]);
    } else {
      schemaBatches[slot] = batches;
      schemaNumbers[slot] = schemasDefined;
      out.writeVarInt(schemasDefined++);
      out.writeSized(schema.bytes());
    }
    if (schemas[slot] != schema) {
      // Each parser has its own copy of a schema, and the next rows most likely share this one.
      schemas[slot] = schema;
    }
  }

  /** Returns the end of the body. */
  private int writeBody(byte[] source, int body) {
    int key = Rows.keyOffset(body);
    int keyLength = Rows.keyLength(source, body);
    int valuesLength = Rows.valuesLength(source, body);
    byte[] array = out.reserve(2 * keyLength + valuesLength + 3 * Packing.SHORT_BYTES);
    int at = Bytes.putVarLong(array, out.size(), keyLength);
    at = Bytes.putVarLong(array, at, valuesLength);

    long timestamp = Rows.timestamp(source, body);
    long step = Bytes.zigzag(timestamp - lastTimestamp);
    int stepBytes = (Long.SIZE + 7 - Long.numberOfLeadingZeros(step)) >>> 3;
    array[at] = (byte) stepBytes;
    Bytes.putLong(array, at + 1, step);
    at += 1 + stepBytes;

    bodyBytes += Rows.HEADER_BYTES + keyLength + valuesLength;
    if (bodyBytes > (long) MAX_RATIO * at) {
      lastKeyEnd = 0;
    }
    at = writeKey(source, key, key + keyLength, array, at);
    Packing.copy(source, key + keyLength, valuesLength, array, at);
    out.setSize(at + valuesLength);
    lastArray = source;
    lastKey = key;
    lastKeyEnd = key + keyLength;
    lastTimestamp = timestamp;
    return lastKeyEnd + valuesLength;
  }

  private int writeKey(byte[] source, int text, int end, byte[] array, int at) {
    byte[] other = lastArray;
    int otherText = lastKey;
    while (text < end) {
      int group = at;
      at += Short.BYTES;
      int repeated = 0;
      for (int index = 0; index < Packing.GROUP_TEXTS && text < end; index++) {
        int length = Keys.textEnd(source, text) - text;
        if (otherText < lastKeyEnd && isSame(source, text, other, otherText, length)) {
          repeated |= 1 << index;
          otherText += length;
        } else {
          Packing.copy(source, text, length, array, at);
          at += length;
          otherText = otherText < lastKeyEnd ? Keys.textEnd(other, otherText) : otherText;
        }
        text += length;
      }
      array[group] = (byte) repeated;
      array[group + 1] = (byte) (repeated >>> 8);
    }
    return at;
  }

  /** Texts start with their lengths, so a match in those bytes is a match of whole texts. */
  private static boolean isSame(byte[] left, int leftAt, byte[] right, int rightAt, int length) {
    if (length <= Packing.SHORT_BYTES
        && leftAt <= left.length - Packing.SHORT_BYTES
        && rightAt <= right.length - Packing.SHORT_BYTES) {
      long first = Bytes.getLong(left, leftAt) ^ Bytes.getLong(right, rightAt);
      long second =
          Bytes.getLong(left, leftAt + Long.BYTES) ^ Bytes.getLong(right, rightAt + Long.BYTES);
      int sameBytes =
          (Long.numberOfTrailingZeros(first)
                  + (first == 0 ? Long.numberOfTrailingZeros(second) : 0))
              >>> 3;
      return sameBytes >= length;
    }
    return length <= right.length - rightAt
        && Arrays.equals(left, leftAt, leftAt + length, right, rightAt, rightAt + length);
  }
}
