package io.skerry.lsm;

import io.skerry.base.Invariant;
import io.skerry.base.bytes.Slice;
import io.skerry.lsm.buffer.Inbox;
import io.skerry.lsm.migration.MalformedRows;
import io.skerry.rows.Aliases;
import io.skerry.rows.Digests;
import io.skerry.rows.Spellings;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A region's committed rows that are not yet in a file. It belongs to one thread, and other threads
 * read it through {@link #snapshot}s. An empty buffer holds no memory, and keys are only numbers in
 * a {@link SeriesTable}.
 */
public final class WriteBuffer {
  private static final long FULL_BYTES = 256L << 20;
  private static final int FULL_ROWS = 16 << 20;

  /** A read of all takes 200 bytes for each, and must fit in a query's memory. */
  private static final int FULL_SCHEMAS = 1 << 18;

  /**
   * A flush lists the keys of each label: a range of postings, and the label's term if it is new.
   */
  private static final int FLUSH_HEAP_PER_LABEL = 100;

  /** A file is no larger than its rows, and is built in arrays that double and are then copied. */
  private static final int FLUSH_HEAP_PER_BYTE = 3;

  /** The most that was measured, for keys that alternate between overlapping sets of fields. */
  private static final int OVERLAP_HEAP_PER_BYTE = 16;

  /** All rows may be one stream's, which a flush orders by time. */
  private static final int FLUSH_HEAP_PER_ROW = 16;

  private final SeriesTable table;
  private final long paidBytes;
  private final Spellings spellings;
  private @Nullable Inbox inbox;
  private @Nullable BufferSnapshot snapshot;
  private long memoryBytes;
  private long keyBytes;
  private boolean frozen;

  /** The table's, as of {@link #onTableGrown}. Asking it for each part is three cache misses. */
  private long tableLabels;

  /** Makes a buffer with a table of its own. */
  public WriteBuffer() {
    this(new SeriesTable(SeriesTable.UNSTORED, new Digests(0)), 0, new Spellings());
  }

  /**
   * Makes a buffer that shares a table.
   *
   * @param paidBytes what the table takes beyond this counts as the buffer's, so that new keys fill
   *     it as rows do
   * @param spellings hears of its schemas. It is called in the order of the rows, on any thread,
   *     and for the last time by {@link #freeze}
   */
  public WriteBuffer(SeriesTable table, long paidBytes, Spellings spellings) {
    this.table = table;
    this.paidBytes = paidBytes;
    this.spellings = spellings;
  }

  public SeriesTable table() {
    return table;
  }

  /**
   * Copies in {@link io.skerry.rows.DeltaRows}. Later rows win over earlier ones.
   *
   * @param tableNumbers the table's number for each of the rows'. Any thread may call it, later
   */
  public void append(IntUnaryOperator tableNumbers, Slice rows) {
    Inbox open = openInbox();
    open.add(tableNumbers, rows);
    memoryBytes = open.heapBytes() + keyBytes;
  }

  /** Copies in a batch that spells out its keys and schemas, which is slower. */
  public void append(Slice batch) {
    Aliases aliases = new Aliases();
    Slice rows = aliases.number(batch, table.texts());
    onTableGrown();
    append(aliases, rows);
  }

  /** Has so many further bytes only copied, for a snapshot's {@link BufferSnapshot#load}. */
  public void reserve(int bytes) {
    if (inbox != null) {
      inbox.reserve(bytes);
    }
  }

  /** Counts the table's new keys, from the next call of another method. */
  public void onTableGrown() {
    keyBytes = table.heapBytes() - paidBytes;
    tableLabels = table.texts().labelCount();
  }

  private Inbox openInbox() {
    Invariant.check(!frozen, "a frozen buffer takes no rows");
    snapshot = null;
    if (inbox == null) {
      inbox = new Inbox(table.keys(), spellings);
      onTableGrown();
    }
    return inbox;
  }

  /** Whether nothing has been appended. */
  public boolean isEmpty() {
    return inbox == null;
  }

  /** Whether the buffer must be frozen before more is appended. Batches under 64 MiB then fit. */
  public boolean isFull() {
    return memoryBytes >= FULL_BYTES
        || (inbox != null
            && (inbox.rowCount() >= FULL_ROWS || inbox.schemaCount() >= FULL_SCHEMAS));
  }

  /** The heap that the rows and indexes took at the last call of one of the other methods. */
  public long memoryBytes() {
    return memoryBytes;
  }

  /**
   * Whether its flush would take so much heap just to index the labels, which the rows' size does
   * not show. It looks at the newest rows only if they could make the difference.
   */
  public boolean hasLabelsFor(long heapBytes) {
    long enough = heapBytes / FLUSH_HEAP_PER_LABEL;
    if (inbox == null || tableLabels < enough) {
      return false;
    }
    // A row can be a single byte.
    long mayWait = inbox.waitingBytes() * tableLabels / table.count();
    if (inbox.labelCount() + mayWait >= enough) {
      inbox.tryLoad();
    }
    return inbox.labelCount() >= enough;
  }

  /** About the most heap that its flush takes, beside the buffer itself. It must be frozen. */
  public long flushBytes() {
    long labels = inbox == null ? 0 : inbox.labelCount();
    long rows = inbox == null ? 0 : inbox.rowCount();
    return FLUSH_HEAP_PER_LABEL * labels
        + FLUSH_HEAP_PER_ROW * rows
        + FLUSH_HEAP_PER_BYTE * memoryBytes
        + overlapBytes();
  }

  /** The part of the {@link #flushBytes} for series that several sets of fields share, so far. */
  public long overlapBytes() {
    return inbox == null ? 0 : Math.min(inbox.overlapBytes(), OVERLAP_HEAP_PER_BYTE * memoryBytes);
  }

  /** The rows that it has not taken, if any. It must be frozen. */
  public @Nullable MalformedRows setAside() {
    return inbox == null ? null : inbox.setAside();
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
    memoryBytes = inbox.heapBytes() + keyBytes;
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
