package io.skerry.lsm.buffer;

/**
 * The layout of stream records in an {@code int[]}. A <em>stream</em> is the rows with one key and
 * one schema. It has a slot in a {@link StreamGroup}. A record never changes once a reader can know
 * of it.
 */
final class Streams {
  static final int STRIDE = 4;

  private static final int SCHEMA = 1;
  private static final int GROUP = 2;
  private static final int SLOT = 3;

  private Streams() {}

  /** The key is a number of the table, and the schema one of the buffer's own. */
  static void initialize(int[] records, int stream, int key, int schema) {
    records[stream * STRIDE] = key;
    records[stream * STRIDE + SCHEMA] = schema;
  }

  static void place(int[] records, int stream, int group, int slot) {
    records[stream * STRIDE + GROUP] = group;
    records[stream * STRIDE + SLOT] = slot;
  }

  static boolean isOf(int[] records, int stream, int key, int schema) {
    return key(records, stream) == key && schema(records, stream) == schema;
  }

  static int key(int[] records, int stream) {
    return records[stream * STRIDE];
  }

  static int schema(int[] records, int stream) {
    return records[stream * STRIDE + SCHEMA];
  }

  static int group(int[] records, int stream) {
    return records[stream * STRIDE + GROUP];
  }

  static int slot(int[] records, int stream) {
    return records[stream * STRIDE + SLOT];
  }
}
