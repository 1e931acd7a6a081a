package io.skerry.storage.data;

import io.skerry.base.Invariant;
import io.skerry.base.bytes.Slice;
import io.skerry.lsm.BufferSnapshot;
import io.skerry.lsm.WriteBuffer;
import io.skerry.rows.Definitions;
import io.skerry.rows.Spellings;
import io.skerry.storage.services.MemoryBudget;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A write buffer that keeps the budget told of its size, until it and its readers are gone. */
public final class Buffer {
  private final MemoryBudget memory;
  private @Nullable WriteBuffer writable;
  private @Nullable BufferSnapshot frozen;
  private long bytes;
  private int readers;
  private boolean dropped;

  Buffer(MemoryBudget memory, Spellings spellings) {
    this.memory = memory;
    writable = new WriteBuffer(spellings::stored);
  }

  long bytes() {
    return bytes;
  }

  long spareBytes() {
    return writable == null ? 0 : writable.spareBytes();
  }

  /** Returns whether there is room for more. */
  boolean append(Definitions definitions, Slice rows) {
    WriteBuffer buffer = Objects.requireNonNull(writable);
    buffer.append(definitions, rows);
    return hasRoom(buffer);
  }

  /** The same for a batch that an earlier release logged. */
  boolean append(Slice batch) {
    WriteBuffer buffer = Objects.requireNonNull(writable);
    buffer.append(batch);
    return hasRoom(buffer);
  }

  private boolean hasRoom(WriteBuffer buffer) {
    resize(buffer.memoryBytes());
    return !buffer.isFull();
  }

  void freeze() {
    frozen = Objects.requireNonNull(writable).freeze();
    writable = null;
    resize(frozen.memoryBytes());
  }

  public BufferSnapshot snapshot() {
    if (writable == null) {
      return Objects.requireNonNull(frozen);
    }
    BufferSnapshot snapshot = writable.snapshot();
    resize(writable.memoryBytes());
    return snapshot;
  }

  /** Counts a reader or flush that may outlast the region's use of this buffer. */
  public void pin() {
    readers++;
  }

  public void unpin() {
    Invariant.check(readers > 0, "a buffer is unpinned once for each pin");
    if (--readers == 0 && dropped) {
      memory.addPinned(-bytes);
    }
  }

  void drop() {
    Invariant.check(!dropped, "a buffer is dropped once");
    dropped = true;
    memory.addBuffered(-bytes);
    if (readers > 0) {
      memory.addPinned(bytes);
    }
  }

  boolean dropped() {
    return dropped;
  }

  private void resize(long newBytes) {
    memory.addBuffered(newBytes - bytes);
    bytes = newBytes;
  }
}
