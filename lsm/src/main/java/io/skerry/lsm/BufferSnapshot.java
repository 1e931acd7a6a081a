package io.skerry.lsm;

import io.skerry.lsm.buffer.BufferContents;
import io.skerry.lsm.buffer.RowTable;

/**
 * The whole batches that a {@link WriteBuffer} had at one moment. Immutable, safe for any thread,
 * and freed by the collector once nothing refers to it.
 */
public final class BufferSnapshot {
  static final BufferSnapshot EMPTY = new BufferSnapshot(new RowTable().contents(), 0);

  private final BufferContents contents;
  private final long memoryBytes;

  BufferSnapshot(BufferContents contents, long memoryBytes) {
    this.contents = contents;
    this.memoryBytes = memoryBytes;
  }

  public boolean isEmpty() {
    return contents.rowCount() == 0;
  }

  /** The buffer's {@link WriteBuffer#memoryBytes} at that moment. */
  public long memoryBytes() {
    return memoryBytes;
  }

  BufferContents contents() {
    return contents;
  }
}
