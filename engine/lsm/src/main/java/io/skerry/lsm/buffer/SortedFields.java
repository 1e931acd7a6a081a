package io.skerry.lsm.buffer;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.lsm.coding.StableOrder;

/**
 * Some fields of a buffer's schemas, in ascending order of their metric names. A field's
 * <em>place</em> is its position in that order. The fields of one metric are neighbours.
 */
final class SortedFields {
  /** A field's record, and its place in the sort's arrays. */
  static final int HEAP_PER_FIELD = 32;

  private static final int STRIDE = 3;

  private final Schemas schemas;
  private final ByteWriter left = new ByteWriter();
  private final ByteWriter right = new ByteWriter();

  /** For each field: its schema, its position in the schema, and where its suffix is. */
  private final int[] records;

  private int size;
  private int[] order = new int[0];

  SortedFields(Schemas schemas, int capacity) {
    this.schemas = schemas;
    records = new int[Math.multiplyExact(STRIDE, capacity)];
  }

  void add(int schema, int field, int suffixAt) {
    records[size * STRIDE] = schema;
    records[size * STRIDE + 1] = field;
    records[size * STRIDE + 2] = suffixAt;
    size++;
  }

  /** Ends the adding. */
  void sort() {
    order = new StableOrder().sort(size, this::compare);
  }

  private int compare(int a, int b) {
    int schemaA = records[a * STRIDE];
    int schemaB = records[b * STRIDE];
    int suffixA = records[a * STRIDE + 2];
    int suffixB = records[b * STRIDE + 2];
    return schemaA == schemaB && schemas.isPlain(schemaA)
        ? Slice.compare(schemas.text(suffixA), schemas.text(suffixB))
        : Slice.compare(nameOf(a, left), nameOf(b, right));
  }

  int size() {
    return size;
  }

  int schema(int place) {
    return records[order[place] * STRIDE];
  }

  int field(int place) {
    return records[order[place] * STRIDE + 1];
  }

  Slice name(int place, ByteWriter scratch) {
    return nameOf(order[place], scratch);
  }

  private Slice nameOf(int record, ByteWriter scratch) {
    int at = record * STRIDE;
    return schemas.name(records[at], records[at + 1], records[at + 2], scratch);
  }

  /** The place after the last field of the metric whose first field is at this place. */
  int metricEnd(int first) {
    int end = first + 1;
    while (end < size && compare(order[first], order[end]) == 0) {
      end++;
    }
    return end;
  }
}
