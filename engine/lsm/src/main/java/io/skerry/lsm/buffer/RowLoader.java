package io.skerry.lsm.buffer;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.rows.DeltaRows;
import java.util.function.IntUnaryOperator;

/**
 * Moves numbered rows into a {@link RowTable} a group at a time. A row's look-up is a cache miss or
 * two, and doing each step for the whole group lets the misses overlap. There is one loader for
 * each thread rather than for each buffer, so that its own arrays stay cached.
 */
final class RowLoader {
  private static final int GROUP_ROWS = 128;
  private static final int GROUP_BYTES = 16 << 10;

  /** In place of a row's group. */
  private static final int SET_ASIDE = -1;

  private static final ThreadLocal<RowLoader> OF_THREAD = ThreadLocal.withInitial(RowLoader::new);

  private ByteWriter values = new ByteWriter();
  private final int[] keys = new int[GROUP_ROWS];
  private final int[] schemas = new int[GROUP_ROWS];
  private final long[] nanos = new long[GROUP_ROWS];

  /** Each row's values end where the next one's start. */
  private final int[] valueStarts = new int[GROUP_ROWS + 1];

  private final int[] groups = new int[GROUP_ROWS];
  private final int[] slots = new int[GROUP_ROWS];

  /** The rows that are not of their key's first stream, and what is known of each. */
  private final int[] others = new int[GROUP_ROWS];

  private final int[] ownSchemas = new int[GROUP_ROWS];
  private final int[] guesses = new int[GROUP_ROWS];

  /** Those of the rows that begin a stream, whose text is then read. */
  private final int[] freshKeys = new int[GROUP_ROWS];

  /** Keeps the warming reads from being dropped. */
  @SuppressWarnings("unused")
  private int touched;

  private int count;

  private RowLoader() {}

  static void loadPart(RowTable table, IntUnaryOperator numbers, Slice part) {
    RowLoader loader = OF_THREAD.get();
    var rows = new DeltaRows();
    rows.reset(part.array(), part.offset(), part.length());
    loader.read(table, numbers, rows);
    loader.finish(table, numbers);
  }

  /** Loads parts that each follow their length as a varint. */
  static void loadParts(RowTable table, IntUnaryOperator numbers, Slice parts) {
    RowLoader loader = OF_THREAD.get();
    var rows = new DeltaRows();
    rows.reset(parts.array(), 0, 0);
    for (ByteReader in = new ByteReader(parts); in.hasRemaining(); ) {
      int length = in.readVarInt();
      rows.moveTo(in.skip(length), length);
      loader.read(table, numbers, rows);
    }
    loader.finish(table, numbers);
  }

  private void read(RowTable table, IntUnaryOperator numbers, DeltaRows rows) {
    while (fill(rows)) {
      addGroup(table, numbers);
    }
  }

  /** Returns whether the group is full. */
  private boolean fill(DeltaRows rows) {
    ByteWriter out = values;
    int row = count;
    while (row < GROUP_ROWS && out.size() < GROUP_BYTES && rows.next()) {
      keys[row] = rows.key();
      schemas[row] = rows.schema();
      nanos[row] = rows.nanos();
      rows.readValues(out);
      valueStarts[++row] = out.size();
    }
    count = row;
    return row == GROUP_ROWS || out.size() >= GROUP_BYTES;
  }

  private void finish(RowTable table, IntUnaryOperator numbers) {
    addGroup(table, numbers);
    if (values.array().length > 4 * GROUP_BYTES) {
      values = new ByteWriter();
    }
  }

  private void addGroup(RowTable table, IntUnaryOperator numbers) {
    int size = count;
    count = 0;
    values.reset();
    if (!numbers.equals(IntUnaryOperator.identity())) {
      for (int row = 0; row < size; row++) {
        keys[row] = numbers.applyAsInt(keys[row]);
        schemas[row] = numbers.applyAsInt(schemas[row]);
      }
    }
    int left = table.firstStreams().find(keys, schemas, size, groups, slots, others);
    if (left > 0 && !findOthers(table, left)) {
      size = removeSetAside(size);
    }
    table.add(groups, slots, nanos, values.array(), valueStarts, size);
  }

  /** Closes the gaps, and returns how many rows are left. */
  private int removeSetAside(int size) {
    byte[] array = values.array();
    int kept = 0;
    for (int row = 0, start = 0; row < size; row++) {
      int end = valueStarts[row + 1];
      if (groups[row] != SET_ASIDE) {
        groups[kept] = groups[row];
        slots[kept] = slots[row];
        nanos[kept] = nanos[row];
        System.arraycopy(array, start, array, valueStarts[kept], end - start);
        valueStarts[kept + 1] = valueStarts[kept] + end - start;
        kept++;
      }
      start = end;
    }
    return kept;
  }

  /** Returns false if some row is set aside. */
  private boolean findOthers(RowTable table, int size) {
    boolean foundAll = true;
    StreamIndex index = table.streams();
    Overlaps overlaps = table.overlaps();
    for (int at = 0; at < size; at++) {
      ownSchemas[at] = table.ownSchema(schemas[others[at]]);
    }
    int sum = 0;
    for (int at = 0; at < size; at++) {
      sum += index.touch(keys[others[at]], ownSchemas[at]);
    }
    for (int at = 0; at < size; at++) {
      guesses[at] = index.guess(keys[others[at]], ownSchemas[at]);
    }
    int fresh = 0;
    for (int at = 0; at < size; at++) {
      if (guesses[at] == StreamIndex.NONE) {
        freshKeys[fresh++] = keys[others[at]];
      } else {
        sum += Streams.slot(index.records(), guesses[at]);
      }
    }
    touched = sum + table.touchKeys(freshKeys, fresh);
    for (int at = 0; at < size; at++) {
      int row = others[at];
      int stream = index.find(keys[row], ownSchemas[at], guesses[at]);
      if (stream == StreamIndex.NONE) {
        if (!table.admits(keys[row], nanos[row])) {
          groups[row] = SET_ASIDE;
          foundAll = false;
          continue;
        }
        stream = table.stream(keys[row], schemas[row]);
      }
      groups[row] = Streams.group(index.records(), stream);
      slots[row] = Streams.slot(index.records(), stream);
      if (overlaps.mayCome() && stream != StreamIndex.streamIn(index.firstOfKey()[keys[row]])) {
        overlaps.addRow(Streams.schema(index.records(), stream));
      }
    }
    return foundAll;
  }
}
