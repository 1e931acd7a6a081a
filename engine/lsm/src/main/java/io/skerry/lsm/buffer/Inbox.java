package io.skerry.lsm.buffer;

import io.skerry.base.Invariant;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;
import io.skerry.lsm.migration.MalformedRows;
import io.skerry.rows.Spellings;
import java.util.Arrays;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Parts on their way into a {@link RowTable}. A shuffled request brings a region a row or two, and
 * looking each up at once would wait for main memory at every step. So the one writer only copies
 * parts here, and they are loaded thousands of rows at a time: by the writer when the inbox is
 * full, or by a reader that needs them.
 *
 * <p>The lock guards the table. The writer adds to the array without it, beyond every {@link Mark}.
 * A reader may lose its core for long while it has the lock, so the writer then lets the array grow
 * rather than wait.
 */
public final class Inbox {
  /** Loading this much takes about a millisecond, which is the longest the writer can wait. */
  private static final int BYTES_MAX = 128 << 10;

  /** What it may grow to while a reader has the lock. */
  private static final int OVERFLOW_BYTES_MAX = 2 << 20;

  private static final int BYTES_MIN = 4 << 10;

  /** Otherwise the inbox takes at most this fraction of the table's memory. */
  private static final int SHARE_DIVISOR = 8;

  private static final int LENGTH_BYTES_MAX = 5;

  private final RowTable table;
  private final Queue<Mark> marks = new ConcurrentLinkedQueue<>();
  private final ReentrantLock lock = new ReentrantLock();
  private volatile byte[] array = Slice.EMPTY.array();
  private IntUnaryOperator numbers = IntUnaryOperator.identity();
  private int size;
  private int loaded;
  private @Nullable RuntimeException failure;
  private volatile long tableBytes;
  private volatile long spareBytes;
  private volatile int rowCount;
  private volatile int schemaCount;
  private volatile long labelCount;
  private volatile long overlapBytes;

  public Inbox(TableKeys keys, Spellings spellings) {
    table = new RowTable(keys, spellings);
    tableBytes = table.heapBytes();
  }

  /** A point between two parts, and the table as it is there. */
  public final class Mark {
    private final int position = size;
    private volatile @Nullable BufferContents contents;

    private Mark() {}

    /** For any thread. */
    public BufferContents contents() {
      if (contents == null) {
        lock.lock();
        try {
          reach(this);
        } finally {
          lock.unlock();
        }
      }
      return Objects.requireNonNull(contents);
    }
  }

  /** For the writer, like all that follow. */
  public void add(IntUnaryOperator tableNumbers, Slice rows) {
    if (!tableNumbers.equals(numbers)) {
      renumber(tableNumbers);
    }
    int needed = LENGTH_BYTES_MAX + rows.length();
    if (array.length - size >= needed) {
      copyIn(rows);
      return;
    }
    if (!lock.tryLock()) {
      if (needed <= OVERFLOW_BYTES_MAX - size) {
        array = Arrays.copyOf(array, Math.min(grownFor(needed), OVERFLOW_BYTES_MAX));
        copyIn(rows);
        return;
      }
      lock.lock();
    }
    try {
      if (makeRoom(needed)) {
        copyIn(rows);
      } else {
        loadDirectly(rows);
      }
    } finally {
      lock.unlock();
    }
  }

  /** Lets so many bytes be added without loading them, since a reader is about to. */
  public void reserve(int bytes) {
    if (array.length - size < bytes && lock.tryLock()) {
      try {
        empty();
        array = array.length < bytes ? new byte[bytes] : array;
      } finally {
        lock.unlock();
      }
    }
  }

  private void copyIn(Slice rows) {
    int start = Bytes.putVarLong(array, size, rows.length());
    System.arraycopy(rows.array(), rows.offset(), array, start, rows.length());
    size = start + rows.length();
  }

  private int grownFor(int needed) {
    return Math.max(2 * array.length, size + needed);
  }

  public Mark mark() {
    Mark mark = new Mark();
    marks.add(mark);
    return mark;
  }

  public long heapBytes() {
    return tableBytes + array.length;
  }

  /** The size of the rows that are not loaded yet, or more. */
  public int waitingBytes() {
    return size;
  }

  /** Loads them, unless a reader is doing so. */
  public void tryLoad() {
    if (lock.tryLock()) {
      try {
        empty();
      } finally {
        lock.unlock();
      }
    }
  }

  /** The labels of the keys that are loaded so far. */
  public long labelCount() {
    return labelCount;
  }

  /** The rows that are loaded so far. */
  public int rowCount() {
    return rowCount;
  }

  /** What a flush may take for their {@link Overlaps}. */
  public long overlapBytes() {
    return overlapBytes;
  }

  /** Their schemas. */
  public int schemaCount() {
    return schemaCount;
  }

  public long spareBytes() {
    return spareBytes;
  }

  /** Only once it is closed. */
  public @Nullable MalformedRows setAside() {
    return table.setAside();
  }

  /** Loads what is left and frees the array. */
  public void close() {
    renumber(IntUnaryOperator.identity());
    array = Slice.EMPTY.array();
  }

  private void renumber(IntUnaryOperator tableNumbers) {
    lock.lock();
    try {
      empty();
      numbers = tableNumbers;
    } finally {
      lock.unlock();
    }
  }

  private void measure() {
    tableBytes = table.heapBytes();
    spareBytes = table.spareBytes();
    rowCount = table.rowCount();
    schemaCount = table.schemaCount();
    labelCount = table.labelCount();
    overlapBytes = table.overlaps().flushBytes();
  }

  /** Grows or empties the array, and says whether the bytes now fit. */
  private boolean makeRoom(int needed) {
    int limit = Math.clamp(tableBytes / SHARE_DIVISOR, BYTES_MIN, BYTES_MAX);
    int grown = grownFor(needed);
    if (loaded == 0 && grown <= limit) {
      array = Arrays.copyOf(array, grown);
    } else {
      empty();
      if (array.length > limit) {
        array = new byte[limit];
      } else if (needed > array.length && needed <= limit) {
        array = new byte[needed];
      }
    }
    return array.length - size >= needed;
  }

  private void loadDirectly(Slice rows) {
    load(() -> RowLoader.loadPart(table, numbers, rows));
  }

  /** A load that has failed can neither be undone nor done again. */
  private void load(Runnable loading) {
    if (failure == null) {
      try {
        loading.run();
        measure();
        return;
      } catch (RuntimeException broken) {
        failure = broken;
      }
    }
    throw new Invariant.HalfChanged("a write buffer", failure);
  }

  private void empty() {
    while (!marks.isEmpty()) {
      reach(marks.element());
    }
    loadUpTo(size);
    size = 0;
    loaded = 0;
  }

  private void reach(Mark wanted) {
    while (wanted.contents == null) {
      Mark next = marks.element();
      loadUpTo(next.position);
      next.contents = table.contents();
      marks.remove();
    }
  }

  private void loadUpTo(int position) {
    if (position > loaded) {
      var parts = new Slice(array, loaded, position - loaded);
      load(() -> RowLoader.loadParts(table, numbers, parts));
      loaded = position;
    }
  }
}
