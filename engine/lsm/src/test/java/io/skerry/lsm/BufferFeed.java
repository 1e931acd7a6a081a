package io.skerry.lsm;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.rows.Definitions;
import io.skerry.rows.HashedRows;
import io.skerry.rows.Numbering;

/** Numbers batches for a write buffer as a leader does, starting the numbers again now and then. */
final class BufferFeed {
  private static final int BATCHES_PER_NUMBERING = 23;

  private final WriteBuffer buffer;
  private Numbering numbering;
  private Definitions definitions;
  private int batches;

  BufferFeed(WriteBuffer buffer) {
    this.buffer = buffer;
  }

  void append(Slice batch) {
    if (batches++ % BATCHES_PER_NUMBERING == 0) {
      numbering = new Numbering();
      definitions = new Definitions();
    }
    HashedRows hashed = HashedRows.of(batch);
    ByteWriter defined = new ByteWriter();
    ByteWriter rows = new ByteWriter();
    numbering.write(hashed, 0, hashed.count(), defined, rows);
    definitions.add(defined.slice());
    buffer.append(definitions, rows.slice());
  }
}
