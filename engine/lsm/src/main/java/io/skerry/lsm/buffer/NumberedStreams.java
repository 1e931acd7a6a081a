package io.skerry.lsm.buffer;

import io.skerry.rows.Definitions;

/**
 * Finds a buffer's stream by the numbers that the log gives its key and schema, so that only a
 * stream's first row pays for a look-up by bytes.
 */
final class NumberedStreams {
  private static final int STRIDE = 3;
  private static final int KEY = 0;
  private static final int SCHEMA = 1;

  /** The stream plus one, or zero in a free slot. */
  private static final int STREAM = 2;

  private final Definitions definitions;

  /** Open addressing. */
  private int[] slots = new int[4 * STRIDE];

  private int count;

  NumberedStreams(Definitions definitions) {
    this.definitions = definitions;
  }

  /** Without the definitions, which belong to the region. */
  long heapBytes() {
    return (long) Integer.BYTES * slots.length;
  }

  /** Reads the slot where a look-up will start, to bring it into the cache. */
  int touch(int key, int schema) {
    return slots[home(key, schema) + STREAM];
  }

  int stream(int key, int schema, RowTable table) {
    int at = find(key, schema);
    return slots[at + STREAM] != 0 ? slots[at + STREAM] - 1 : add(at, key, schema, table);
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

  private int add(int at, int key, int schema, RowTable table) {
    int stream = table.stream(definitions.text(key), definitions.text(schema));
    slots[at + KEY] = key;
    slots[at + SCHEMA] = schema;
    slots[at + STREAM] = stream + 1;
    if (4L * STRIDE * ++count > 3L * slots.length) {
      grow();
    }
    return stream;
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
