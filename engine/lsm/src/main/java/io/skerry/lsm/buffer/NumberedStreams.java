package io.skerry.lsm.buffer;

import io.skerry.base.bytes.Slice;
import io.skerry.rows.Definitions;
import java.util.Arrays;
import java.util.function.UnaryOperator;

/**
 * Finds a buffer's stream by the numbers that the log gives its key and schema, so that only a
 * key's first row pays for a look-up by bytes. A key's first stream is found in an array, and its
 * further streams in a hash table.
 */
final class NumberedStreams {
  static final int NONE = -1;

  private static final int STRIDE = 3;
  private static final int KEY = 0;
  private static final int SCHEMA = 1;

  /** The stream plus one, or zero in a free slot. */
  private static final int STREAM = 2;

  private final Definitions definitions;
  private final UnaryOperator<Slice> storedSchema;

  /**
   * By a key's number: its first stream's schema plus one, above that stream plus one. Either is
   * zero until it is known.
   */
  private long[] firstStreams = {};

  /** Open addressing. Under the key {@link #NONE} it has the table's own number for each schema. */
  private int[] slots = new int[4 * STRIDE];

  private int count;

  NumberedStreams(Definitions definitions, UnaryOperator<Slice> storedSchema) {
    this.storedSchema = storedSchema;
    this.definitions = definitions;
  }

  /** Without the definitions, which belong to the region. */
  long heapBytes() {
    return (long) Long.BYTES * firstStreams.length + (long) Integer.BYTES * slots.length;
  }

  Slice text(int number) {
    return definitions.text(number);
  }

  /** Reads where a look-up will start, to bring it into the cache. */
  int touch(int key, int schema) {
    return firstStream(key) + slots[home(key, schema) + STREAM];
  }

  /** The key's first stream, or {@link #NONE} if no row has had this number yet. */
  int firstStream(int key) {
    return (int) entry(key) - 1;
  }

  /** The stream, or {@link #NONE} if no row has had these numbers yet. */
  int stream(int key, int schema) {
    long entry = entry(key);
    return (entry >>> Integer.SIZE == schema + 1L ? (int) entry : slots[find(key, schema) + STREAM])
        - 1;
  }

  /** Notes a stream, and the first of its key. */
  void add(int key, int schema, int first, int stream) {
    if (key >= firstStreams.length) {
      firstStreams = Arrays.copyOf(firstStreams, key + 4 + key / 2);
    }
    if (stream == first) {
      firstStreams[key] = (schema + 1L) << Integer.SIZE | (first + 1);
    } else {
      firstStreams[key] |= first + 1;
      put(key, schema, stream);
    }
  }

  /** Finds or makes the table's own number for a schema. */
  int schemaIn(RowTable table, int schema) {
    int own = slots[find(NONE, schema) + STREAM] - 1;
    if (own == NONE) {
      own = table.schemaNumber(storedSchema.apply(text(schema)));
      put(NONE, schema, own);
    }
    return own;
  }

  private long entry(int key) {
    return key < firstStreams.length ? firstStreams[key] : 0;
  }

  private int home(int key, int schema) {
    long mixed = (key * 0x9E37_79B9_7F4A_7C15L + schema * 0xC2B2_AE3D_27D4_EB4FL) >>> Integer.SIZE;
    return STRIDE * (int) ((mixed * (slots.length / STRIDE)) >>> Integer.SIZE);
  }

  private int find(int key, int schema) {
    int at = home(key, schema);
    while (slots[at + STREAM] != 0 && (slots[at + KEY] != key || slots[at + SCHEMA] != schema)) {
      at = at + STRIDE == slots.length ? 0 : at + STRIDE;
    }
    return at;
  }

  private void put(int key, int schema, int stream) {
    int at = find(key, schema);
    slots[at + KEY] = key;
    slots[at + SCHEMA] = schema;
    slots[at + STREAM] = stream + 1;
    if (4L * STRIDE * ++count > 3L * slots.length) {
      grow();
    }
  }

  private void grow() {
    int[] old = slots;
    slots = new int[2 * old.length];
    for (int from = 0; from < old.length; from += STRIDE) {
      if (old[from + STREAM] != 0) {
        System.arraycopy(old, from, slots, find(old[from + KEY], old[from + SCHEMA]), STRIDE);
      }
    }
  }
}
