package io.skerry.ingest.otlp;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.rows.Partitioner;
import java.util.Arrays;

/** A map from byte strings to ints, with no object for each entry that a collector must copy. */
final class TextTable {
  static final int ABSENT = -1;

  private final ByteWriter texts = new ByteWriter();

  /** By hash, an entry's number plus one. At most half are taken. */
  private int[] slots = new int[64];

  /** For each entry, where its text starts, and so where the one before it ends. */
  private int[] starts = new int[33];

  private int[] slotOf = new int[32];
  private int[] values = new int[32];
  private int count;

  /** The number of a text's entry, which is added with the value {@link #ABSENT} if it is new. */
  int entryOf(Slice text) {
    int slot = slotFor(text);
    if (slots[slot] != 0) {
      return slots[slot] - 1;
    } else if (count == values.length) {
      grow();
      slot = slotFor(text);
    }
    texts.write(text);
    slotOf[count] = slot;
    values[count] = ABSENT;
    starts[++count] = texts.size();
    slots[slot] = count;
    return count - 1;
  }

  Slice text(int entry) {
    return new Slice(texts.array(), starts[entry], starts[entry + 1] - starts[entry]);
  }

  int get(int entry) {
    return values[entry];
  }

  void set(int entry, int value) {
    values[entry] = value;
  }

  int size() {
    return count;
  }

  long bytes() {
    return texts.size() + 5L * Integer.BYTES * count;
  }

  void clear() {
    for (; count > 0; count--) {
      slots[slotOf[count - 1]] = 0;
    }
    texts.reset();
  }

  private int slotFor(Slice text) {
    int mask = slots.length - 1;
    int slot = (int) Partitioner.hash(text.array(), text.offset(), text.length()) & mask;
    while (slots[slot] != 0 && !text(slots[slot] - 1).equals(text)) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  private void grow() {
    slots = new int[4 * count];
    starts = Arrays.copyOf(starts, 2 * count + 1);
    slotOf = new int[2 * count];
    values = Arrays.copyOf(values, 2 * count);
    for (int entry = 0; entry < count; entry++) {
      slotOf[entry] = slotFor(text(entry));
      slots[slotOf[entry]] = entry + 1;
    }
  }
}
