package io.skerry.lsm.buffer;

import java.util.Arrays;

/**
 * The group and slot of each key's first stream, in four bytes. Most keys have no other, so most
 * rows need neither the {@link StreamIndex} nor their stream's record. For the one writer.
 */
final class FirstStreams {
  private static final int SLOT_MASK = StreamGroup.SLOTS_MAX - 1;

  /** The streams of later groups are not noted. */
  private static final int GROUPS_MAX = Integer.MAX_VALUE >>> RowTail.SLOT_BITS;

  // Nor are those of a few keys from a large table, or a trickle would fill its buffers.
  private static final int KEYS_MIN = 1 << 17;
  private static final long SPARSENESS_MAX = 256;

  /** By key: the group plus one above the slot, or zero. */
  private int[] places = {};

  /** By group plus one: the table's number for its schema. */
  private int[] schemas = {-1};

  private int keyCount;

  long heapBytes() {
    return (long) Integer.BYTES * (places.length + schemas.length);
  }

  /** The key and the schema are numbers of the table. */
  void add(int key, int schema, int group, int slot) {
    keyCount++;
    boolean isSparse = key >= Math.max(places.length, KEYS_MIN + SPARSENESS_MAX * keyCount);
    if (group >= GROUPS_MAX || isSparse) {
      return;
    }
    if (key >= places.length) {
      places = Arrays.copyOf(places, StreamIndex.grown(key));
    }
    if (group + 1 >= schemas.length) {
      schemas = Arrays.copyOf(schemas, StreamIndex.grown(group + 1));
    }
    places[key] = (group + 1) << RowTail.SLOT_BITS | slot;
    schemas[group + 1] = schema;
  }

  /**
   * Fills in the groups and slots of the rows that are of a first stream. Lists the other rows, and
   * returns their count.
   */
  int find(int[] keys, int[] rowSchemas, int count, int[] groups, int[] slots, int[] others) {
    // Nothing here waits for what it reads, so the misses overlap.
    for (int row = 0; row < count; row++) {
      slots[row] = keys[row] < places.length ? places[keys[row]] : 0;
    }
    int left = 0;
    for (int row = 0; row < count; row++) {
      int group = slots[row] >>> RowTail.SLOT_BITS;
      groups[row] = group - 1;
      slots[row] &= SLOT_MASK;
      if (schemas[group] != rowSchemas[row]) {
        others[left++] = row;
      }
    }
    return left;
  }
}
