package io.skerry.lsm;

import io.skerry.base.Invariant;
import io.skerry.base.bytes.Slice;
import io.skerry.lsm.buffer.Inbox;
import io.skerry.rows.Definitions;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A region's committed rows that are not yet in a file. It belongs to one thread, and other threads
 * read it through {@link #snapshot}s. An empty buffer holds no memory.
 */
public final class WriteBuffer {
  private static final long FULL_BYTES = 256L << 20;

  private final UnaryOperator<Slice> storedSchema;
  private @Nullable Inbox inbox;
  private @Nullable BufferSnapshot snapshot;
  private long memoryBytes;
  private boolean frozen;

  public WriteBuffer() {
    this(UnaryOperator.identity());
  }

  /**
   * Makes a buffer that stores numbered rows under the schemas that a function gives. It is called
   * in the order of the rows, on any thread, and for the last time by {@link #freeze}.
   */
  public WriteBuffer(UnaryOperator<Slice> storedSchema) {
    this.storedSchema = storedSchema;
  }

  /** Copies in {@link io.skerry.rows.NumberedRows}. Later rows win over earlier ones. */
  public void append(Definitions definitions, Slice rows) {
    Inbox open = openInbox();
    open.add(definitions, storedSchema, rows);
    memoryBytes = open.heapBytes();
  }

  /** Copies in a batch that spells out its keys and schemas, which is slower. */
  public void append(Slice batch) {
    Inbox open = openInbox();
    open.addBatch(batch);
    memoryBytes = open.heapBytes();
  }

  private Inbox openInbox() {
    Invariant.check(!frozen, "a frozen buffer takes no rows");
    snapshot = null;
    if (inbox == null) {
      inbox = new Inbox();
    }
    return inbox;
  }

  /** Whether nothing has been appended. */
  public boolean isEmpty() {
    return inbox == null;
  }

  /** Whether the buffer must be frozen before more is appended. Batches under 64 MiB then fit. */
  public boolean isFull() {
    return memoryBytes >= FULL_BYTES;
  }

  /** The heap that the rows and indexes took at the last call of one of the other methods. */
  public long memoryBytes() {
    return memoryBytes;
  }

  /** The part of the {@link #memoryBytes} that is set aside for rows to come. */
  public long spareBytes() {
    return inbox == null ? 0 : inbox.spareBytes();
  }

  /** Every batch appended so far, and none of those to come. Takes constant time. */
  public BufferSnapshot snapshot() {
    if (inbox == null) {
      return BufferSnapshot.EMPTY;
    }
    memoryBytes = inbox.heapBytes();
    if (snapshot == null) {
      snapshot = new BufferSnapshot(inbox.mark(), memoryBytes);
    }
    return snapshot;
  }

  /** Ends the appending and returns the last snapshot. */
  public BufferSnapshot freeze() {
    frozen = true;
    if (inbox != null) {
      inbox.close();
      snapshot = null;
    }
    return snapshot();
  }
}
