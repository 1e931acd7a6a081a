package io.skerry.lsm.buffer;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.Slice;
import io.skerry.rows.NumberedRows;

/**
 * Moves numbered rows into a {@link RowTable} a group at a time. A row's look-up is two cache
 * misses in a chain, and doing each step for the whole group lets the misses overlap. There is one
 * loader for each thread rather than for each buffer, so that its own arrays stay cached.
 */
final class RowLoader {
  private static final int GROUP_ROWS = 64;
  private static final ThreadLocal<RowLoader> OF_THREAD = ThreadLocal.withInitial(RowLoader::new);

  private final NumberedRows rows = new NumberedRows();
  private final int[] keys = new int[GROUP_ROWS];
  private final int[] schemas = new int[GROUP_ROWS];
  private final long[] nanos = new long[GROUP_ROWS];
  private final int[] valueOffsets = new int[GROUP_ROWS];
  private final int[] valueLengths = new int[GROUP_ROWS];

  /** The last is a sum that keeps the warming reads from being dropped. */
  private final int[] streams = new int[GROUP_ROWS + 1];

  /** The rows whose numbers are new to the buffer, and by row what is worked out for each. */
  private final int[] unknownRows = new int[GROUP_ROWS];

  private final int[] ownSchemas = new int[GROUP_ROWS];
  private final int[] keyHashes = new int[GROUP_ROWS];

  private int count;

  private RowLoader() {}

  static void loadPart(RowTable table, NumberedStreams numbers, Slice part) {
    RowLoader loader = OF_THREAD.get();
    loader.read(table, numbers, part.array(), part.offset(), part.length());
    loader.finish(table, numbers, part.array());
  }

  /** Loads parts that each follow their length as a varint. */
  static void loadParts(RowTable table, NumberedStreams numbers, Slice parts) {
    RowLoader loader = OF_THREAD.get();
    for (ByteReader in = new ByteReader(parts); in.hasRemaining(); ) {
      int length = in.readVarInt();
      loader.read(table, numbers, parts.array(), in.skip(length), length);
    }
    loader.finish(table, numbers, parts.array());
  }

  private void read(
      RowTable table, NumberedStreams numbers, byte[] source, int offset, int length) {
    for (rows.reset(source, offset, length); rows.next(); ) {
      keys[count] = rows.key();
      schemas[count] = rows.schema();
      nanos[count] = rows.nanos();
      valueOffsets[count] = rows.valuesOffset();
      valueLengths[count] = rows.valuesLength();
      if (++count == GROUP_ROWS) {
        addGroup(table, numbers, source);
      }
    }
  }

  private void finish(RowTable table, NumberedStreams numbers, byte[] source) {
    addGroup(table, numbers, source);
    rows.reset(Slice.EMPTY.array(), 0, 0);
  }

  private void addGroup(RowTable table, NumberedStreams numbers, byte[] source) {
    int size = count;
    count = 0;
    int sum = 0;
    for (int row = 0; row < size; row++) {
      sum += numbers.touch(keys[row], schemas[row]);
    }
    int unknown = 0;
    for (int row = 0; row < size; row++) {
      streams[row] = numbers.stream(keys[row], schemas[row]);
      unknownRows[unknown] = row;
      unknown += streams[row] == NumberedStreams.NONE ? 1 : 0;
    }
    if (unknown > 0) {
      sum += warmUnknown(table, numbers, unknown);
      resolveUnknown(table, numbers, unknown);
    }
    for (int row = 0; row < size; row++) {
      sum += table.touch(streams[row]);
    }
    streams[GROUP_ROWS] = sum;
    for (int row = 0; row < size; row++) {
      table.add(streams[row], nanos[row], source, valueOffsets[row], valueLengths[row]);
    }
  }

  /** Each loop only starts misses or only computes, so that many misses are under way at once. */
  private int warmUnknown(RowTable table, NumberedStreams numbers, int unknown) {
    int sum = 0;
    for (int index = 0; index < unknown; index++) {
      int key = keys[unknownRows[index]];
      int first = numbers.firstStream(key);
      sum += first == NumberedStreams.NONE ? numbers.text(key).length() : table.touch(first);
    }
    for (int index = 0; index < unknown; index++) {
      int row = unknownRows[index];
      ownSchemas[row] = numbers.schemaIn(table, schemas[row]);
      if (numbers.firstStream(keys[row]) == NumberedStreams.NONE) {
        keyHashes[row] = StreamIndex.hash(numbers.text(keys[row]));
      }
    }
    for (int index = 0; index < unknown; index++) {
      int row = unknownRows[index];
      int first = numbers.firstStream(keys[row]);
      sum +=
          first == NumberedStreams.NONE
              ? table.streams().touchKey(keyHashes[row])
              : table.streams().touchFurther(first, ownSchemas[row]);
    }
    return sum;
  }

  private void resolveUnknown(RowTable table, NumberedStreams numbers, int unknown) {
    for (int index = 0; index < unknown; index++) {
      int row = unknownRows[index];
      int key = keys[row];
      // An earlier row of the group may have had the same key, or the same stream.
      streams[row] = numbers.stream(key, schemas[row]);
      if (streams[row] == NumberedStreams.NONE) {
        int first = numbers.firstStream(key);
        if (first == NumberedStreams.NONE) {
          first = table.streams().firstStream(numbers.text(key), keyHashes[row], ownSchemas[row]);
        }
        streams[row] = table.streams().stream(first, ownSchemas[row]);
        numbers.add(key, schemas[row], first, streams[row]);
      }
    }
  }
}
