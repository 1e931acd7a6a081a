package io.skerry.storage.data;

import io.skerry.base.Invariant;
import io.skerry.base.bytes.Slice;
import io.skerry.lsm.BufferSnapshot;
import io.skerry.lsm.SeriesTable;
import io.skerry.lsm.WriteBuffer;
import io.skerry.lsm.migration.MalformedRows;
import io.skerry.rows.Spellings;
import io.skerry.storage.services.MemoryBudget;
import java.util.Objects;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** A write buffer that keeps the budget told of its size, until it and its readers are gone. */
public final class Buffer {
  private final MemoryBudget memory;
  private final SeriesTable table;
  private @Nullable WriteBuffer writable;
  private @Nullable BufferSnapshot frozen;

  /** What readers see while an entry is only partly appended. */
  private @Nullable BufferSnapshot shown;

  private @Nullable MalformedRows setAside;
  private long bytes;
  private long pinnedBytes;
  private long flushBytes;
  private int readers;
  private boolean dropped;

  /** See {@link WriteBuffer#WriteBuffer(SeriesTable, long, Spellings)}. */
  Buffer(MemoryBudget memory, SeriesTable table, long paidBytes, Spellings spellings) {
    this.memory = memory;
    this.table = table;
    writable = new WriteBuffer(table, paidBytes, spellings);
  }

  /** The one that has all of its keys. */
  public SeriesTable table() {
    return table;
  }

  void onTableGrown() {
    Objects.requireNonNull(writable).onTableGrown();
  }

  /** See {@link WriteBuffer#reserve}. */
  public void reserve(int rowBytes) {
    Objects.requireNonNull(writable).reserve(rowBytes);
  }

  /** Tells the budget what other threads' loading has added. */
  public void measure() {
    if (!dropped) {
      snapshot();
    }
  }

  public long bytes() {
    return bytes;
  }

  /** Once it is frozen. See {@link WriteBuffer#flushBytes}. */
  public long flushBytes() {
    return flushBytes;
  }

  /** Once it is frozen. See {@link WriteBuffer#setAside}. */
  @Nullable MalformedRows setAside() {
    return setAside;
  }

  long spareBytes() {
    return writable == null ? 0 : writable.spareBytes();
  }

  /** Returns whether there is room for more. */
  boolean append(IntUnaryOperator tableNumbers, Slice rows) {
    WriteBuffer buffer = Objects.requireNonNull(writable);
    buffer.append(tableNumbers, rows);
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
    return !buffer.isFull()
        && buffer.overlapBytes() < memory.flushHeapBytes()
        && !buffer.hasLabelsFor(memory.flushHeapBytes() / 2);
  }

  /** Keeps what is appended from now on out of snapshots, until {@link #showAll}. */
  void hideFurtherRows() {
    shown = snapshot();
  }

  void showAll() {
    shown = null;
  }

  void freeze() {
    frozen = Objects.requireNonNull(writable).freeze();
    flushBytes = writable.flushBytes();
    setAside = writable.setAside();
    writable = null;
    resize(frozen.memoryBytes());
  }

  public BufferSnapshot snapshot() {
    if (writable == null) {
      return Objects.requireNonNull(frozen);
    } else if (shown != null) {
      return shown;
    }
    BufferSnapshot snapshot = writable.snapshot();
    resize(writable.memoryBytes());
    return snapshot;
  }

  BufferSnapshot rows(boolean ranked) {
    return ranked ? snapshot() : snapshot().asOrdered();
  }

  /** Counts a reader or flush that may outlast the region's use of this buffer. */
  public void pin() {
    readers++;
  }

  public void unpin() {
    Invariant.check(readers > 0, "a buffer is unpinned once for each pin");
    if (--readers == 0 && dropped) {
      memory.addPinned(-pinnedBytes);
    }
  }

  /** Readers also answer for its table, unless the region keeps that. */
  void drop(@Nullable SeriesTable kept) {
    Invariant.check(!dropped, "a buffer is dropped once");
    dropped = true;
    pinnedBytes =
        bytes + (table.equals(kept) || table.id() == SeriesTable.UNSTORED ? 0 : table.heapBytes());
    memory.addBuffered(-bytes);
    if (readers > 0) {
      memory.addPinned(pinnedBytes);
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
