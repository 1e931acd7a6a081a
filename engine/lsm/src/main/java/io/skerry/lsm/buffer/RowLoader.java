package io.skerry.lsm.buffer;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.Slice;
import io.skerry.lsm.coding.IntList;
import io.skerry.rows.BatchReader;
import io.skerry.rows.Partitioner;

/**
 * Moves batches into a {@link RowTable} a group of rows at a time. It holds nothing between calls,
 * and there is one for each thread rather than for each buffer, so that its arrays stay cached.
 */
final class RowLoader {
  private static final int GROUP_ROWS = 64;
  private static final ThreadLocal<RowLoader> OF_THREAD = ThreadLocal.withInitial(RowLoader::new);

  private final BatchReader batch = new BatchReader();
  private final ByteReader framing = new ByteReader(Slice.EMPTY);
  private final IntList schemasOfBatch = new IntList();
  private final int[] bodies = new int[GROUP_ROWS];
  private final int[] schemas = new int[GROUP_ROWS];
  private final int[] hashes = new int[GROUP_ROWS];
  private final int[] scratch = new int[GROUP_ROWS + 1];
  private int count;

  private RowLoader() {}

  static void loadBatch(RowTable table, Slice rows) {
    RowLoader loader = start(table, rows.length());
    loader.read(table, rows.array(), rows.offset(), rows.length());
    loader.addGroup(table, rows.array());
  }

  /** Loads batches that each follow their length as a varint. */
  static void loadBatches(RowTable table, byte[] source, int from, int to) {
    RowLoader loader = start(table, to - from);
    loader.framing.reset(source, from, to - from);
    while (loader.framing.hasRemaining()) {
      int length = loader.framing.readVarInt();
      loader.read(table, source, loader.framing.skip(length), length);
    }
    loader.addGroup(table, source);
  }

  private static RowLoader start(RowTable table, int bytes) {
    RowLoader loader = OF_THREAD.get();
    loader.count = 0;
    loader.scratch[GROUP_ROWS] = table.streams().warmAll(bytes);
    return loader;
  }

  private void read(RowTable table, byte[] source, int offset, int length) {
    batch.reset(source, offset, length);
    schemasOfBatch.clear();
    while (batch.next()) {
      if (batch.definesSchema()) {
        schemasOfBatch.add(table.schemaNumber(source, batch.schemaOffset(), batch.schemaLength()));
      }
      int schema = schemasOfBatch.get(batch.schemaNumber());
      bodies[count] = batch.bodyOffset();
      schemas[count] = schema;
      // The low half: the high bits chose the region, so they are alike for all its keys.
      hashes[count] = (int) Partitioner.hash(source, batch.keyOffset(), batch.keyLength());
      if (++count == GROUP_ROWS) {
        addGroup(table, source);
      }
    }
  }

  private void addGroup(RowTable table, byte[] source) {
    scratch[GROUP_ROWS] = table.streams().warm(hashes, schemas, count, scratch);
    for (int row = 0; row < count; row++) {
      table.add(source, bodies[row], schemas[row], hashes[row]);
    }
    count = 0;
  }
}
