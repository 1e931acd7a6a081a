package io.skerry.lsm;

import io.skerry.base.Invariant;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.lsm.buffer.RowLoader;
import io.skerry.lsm.buffer.RowTable;
import org.jspecify.annotations.Nullable;

/**
 * A region's committed rows that are not yet in a file. It belongs to one thread, and other threads
 * read it through {@link #snapshot}s. An empty buffer holds no memory.
 *
 * <p>A shuffled request brings a region a row or two, whose look-ups would each wait for main
 * memory three times. So small batches first gather in an inbox, and are indexed together.
 */
public final class WriteBuffer {
  private static final long FULL_BYTES = 256L << 20;
  private static final int INBOX_BYTES = 8 * 1024;

  private @Nullable RowTable table;
  private @Nullable ByteWriter inbox;
  private @Nullable BufferSnapshot snapshot;
  private long tableBytes;
  private boolean frozen;

  /** Copies in a batch in the {@link io.skerry.rows} format. Later rows win over earlier ones. */
  public void append(Slice batch) {
    Invariant.check(!frozen, "a frozen buffer takes no rows");
    snapshot = null;
    if (inbox != null && inbox.size() + batch.length() + 2 * Long.BYTES > INBOX_BYTES) {
      emptyInbox();
    }
    if (batch.length() + 2 * Long.BYTES > INBOX_BYTES) {
      RowLoader.loadBatch(table(), batch);
      tableBytes = table().heapBytes();
    } else {
      if (inbox == null) {
        inbox = new ByteWriter(Integer.highestOneBit(batch.length() + 2 * Long.BYTES));
      }
      inbox.writeSized(batch);
    }
  }

  /** Whether nothing has been appended. */
  public boolean isEmpty() {
    return table == null && inbox == null;
  }

  /** Whether the buffer must be frozen before more is appended. Batches under 64 MiB then fit. */
  public boolean isFull() {
    return tableBytes >= FULL_BYTES;
  }

  /** The heap that the rows and indexes take. It changes only in this class's other methods. */
  public long memoryBytes() {
    return tableBytes + (inbox == null ? 0 : inbox.array().length);
  }

  /** Every batch appended so far, and none of those to come. */
  public BufferSnapshot snapshot() {
    if (isEmpty()) {
      return BufferSnapshot.EMPTY;
    }
    if (snapshot == null) {
      emptyInbox();
      snapshot = new BufferSnapshot(table().contents(), memoryBytes());
    }
    return snapshot;
  }

  /** Ends the appending and returns the last snapshot. */
  public BufferSnapshot freeze() {
    frozen = true;
    return snapshot();
  }

  private void emptyInbox() {
    if (inbox != null && inbox.size() > 0) {
      RowLoader.loadBatches(table(), inbox.array(), inbox.size());
      inbox.reset();
      tableBytes = table().heapBytes();
    }
  }

  private RowTable table() {
    if (table == null) {
      table = new RowTable();
    }
    return table;
  }
}
