package io.skerry.lsm.buffer;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.rows.DeltaRows;
import java.util.function.IntUnaryOperator;

/**
 * Moves numbered rows into a {@link RowTable} a group at a time. A row's look-up is two cache
 * misses in a chain, and doing each step for the whole group lets the misses overlap. There is one
 * loader for each thread rather than for each buffer, so that its own arrays stay cached.
 */
final class RowLoader {
  private static final int GROUP_ROWS = 64;
  private static final int GROUP_BYTES = 16 << 10;
  private static final ThreadLocal<RowLoader> OF_THREAD = ThreadLocal.withInitial(RowLoader::new);

  private final DeltaRows rows = new DeltaRows();
  private ByteWriter values = new ByteWriter();
  private final int[] keys = new int[GROUP_ROWS];
  private final int[] schemas = new int[GROUP_ROWS];
  private final int[] ownSchemas = new int[GROUP_ROWS];
  private final long[] nanos = new long[GROUP_ROWS];
  private final int[] valueOffsets = new int[GROUP_ROWS];
  private final int[] valueLengths = new int[GROUP_ROWS];

  /** Those of the rows that begin a stream, whose text is then read. */
  private final int[] freshKeys = new int[GROUP_ROWS];

  /** The last is a sum that keeps the warming reads from being dropped. */
  private final int[] guesses = new int[GROUP_ROWS + 1];

  private int count;

  private RowLoader() {}

  static void loadPart(RowTable table, IntUnaryOperator numbers, Slice part) {
    RowLoader loader = OF_THREAD.get();
    loader.read(table, numbers, part.array(), part.offset(), part.length());
    loader.finish(table, numbers);
  }

  /** Loads parts that each follow their length as a varint. */
  static void loadParts(RowTable table, IntUnaryOperator numbers, Slice parts) {
    RowLoader loader = OF_THREAD.get();
    for (ByteReader in = new ByteReader(parts); in.hasRemaining(); ) {
      int length = in.readVarInt();
      loader.read(table, numbers, parts.array(), in.skip(length), length);
    }
    loader.finish(table, numbers);
  }

  private void read(
      RowTable table, IntUnaryOperator numbers, byte[] source, int offset, int length) {
    for (rows.reset(source, offset, length); rows.next(); ) {
      keys[count] = rows.key();
      schemas[count] = rows.schema();
      nanos[count] = rows.nanos();
      valueOffsets[count] = values.size();
      valueLengths[count] = rows.readValues(values);
      if (++count == GROUP_ROWS || values.size() >= GROUP_BYTES) {
        int last = count - 1;
        addGroup(table, numbers);
        // The next row may be a change to this one.
        values.reset();
        values.write(values.array(), valueOffsets[last], valueLengths[last]);
      }
    }
  }

  private void finish(RowTable table, IntUnaryOperator numbers) {
    addGroup(table, numbers);
    rows.reset(Slice.EMPTY.array(), 0, 0);
    values = values.array().length > 4 * GROUP_BYTES ? new ByteWriter() : values;
    values.reset();
  }

  private void addGroup(RowTable table, IntUnaryOperator numbers) {
    int size = count;
    count = 0;
    StreamIndex index = table.streams();
    for (int row = 0; row < size; row++) {
      keys[row] = numbers.applyAsInt(keys[row]);
    }
    for (int row = 0; row < size; row++) {
      schemas[row] = numbers.applyAsInt(schemas[row]);
      ownSchemas[row] = table.ownSchema(schemas[row]);
    }
    int sum = 0;
    for (int row = 0; row < size; row++) {
      sum += index.touch(keys[row], ownSchemas[row]);
    }
    for (int row = 0; row < size; row++) {
      guesses[row] = index.guess(keys[row], ownSchemas[row]);
    }
    int fresh = 0;
    for (int row = 0; row < size; row++) {
      if (guesses[row] == StreamIndex.NONE) {
        freshKeys[fresh++] = keys[row];
      } else {
        sum += table.touch(guesses[row]);
      }
    }
    guesses[GROUP_ROWS] = sum + table.touchKeys(freshKeys, fresh);
    for (int row = 0; row < size; row++) {
      int stream = index.find(keys[row], ownSchemas[row], guesses[row]);
      if (stream == StreamIndex.NONE) {
        stream = table.stream(keys[row], schemas[row]);
      }
      table.add(stream, nanos[row], values.array(), valueOffsets[row], valueLengths[row]);
    }
  }
}
