package io.skerry.lsm;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.rows.Aliases;
import io.skerry.rows.DeltaRowsWriter;
import io.skerry.rows.HashedRows;
import io.skerry.rows.Numbering;

/** Numbers batches for a write buffer as a leader does, starting the numbers again now and then. */
final class BufferFeed {
  private final int batchesPerNumbering;

  private final WriteBuffer buffer;
  private Numbering numbering;
  private Aliases aliases;
  private int batches;

  BufferFeed(WriteBuffer buffer) {
    this(buffer, 23);
  }

  BufferFeed(WriteBuffer buffer, int batchesPerNumbering) {
    this.batchesPerNumbering = batchesPerNumbering;
    this.buffer = buffer;
  }

  void append(Slice batch) {
    if (batches++ % batchesPerNumbering == 0) {
      numbering = new Numbering();
      aliases = new Aliases();
    }
    HashedRows hashed = HashedRows.of(batch);
    ByteWriter defined = new ByteWriter();
    ByteWriter rows = new ByteWriter();
    numbering.write(hashed, 0, hashed.count(), defined, rows);
    aliases.define(defined.slice(), buffer.table().texts());
    buffer.onTableGrown();
    buffer.append(aliases, DeltaRowsWriter.of(rows.slice()));
  }
}
