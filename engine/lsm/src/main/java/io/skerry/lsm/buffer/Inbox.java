package io.skerry.lsm.buffer;

import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;
import io.skerry.rows.BatchReader;
import io.skerry.rows.Definitions;
import io.skerry.rows.Rows;
import java.util.Arrays;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Parts on their way into a {@link RowTable}. A shuffled request brings a region a row or two, and
 * looking each up at once would wait for main memory at every step. So the one writer only copies
 * parts here, and they are loaded thousands of rows at a time: by the writer when the inbox is
 * full, or by a reader that needs them.
 *
 * <p>The lock guards the table and the array's identity. The writer adds to the array without it,
 * beyond every {@link Mark}.
 */
public final class Inbox {
  /** Loading this much takes about a millisecond, which is the longest the writer can wait. */
  private static final int BYTES_MAX = 1 << 20;

  private static final int BYTES_MIN = 4 << 10;

  /** Otherwise the inbox takes at most this fraction of the table's memory. */
  private static final int SHARE_DIVISOR = 8;

  private static final int LENGTH_BYTES_MAX = 5;

  private final LabelIndex labels = new LabelIndex();
  private final RowTable table = new RowTable(labels);
  private final Queue<Mark> marks = new ConcurrentLinkedQueue<>();
  private byte[] array = Slice.EMPTY.array();
  private @Nullable NumberedStreams numbers;
  private @Nullable Definitions definitions;
  private int size;
  private int loaded;
  private volatile long tableBytes = table.heapBytes();
  private volatile int spareBytes;

  /** A point between two parts, and the table as it is there. */
  public final class Mark {
    private final int position = size;
    private volatile @Nullable BufferContents contents;

    private Mark() {}

    /** For any thread. */
    public BufferContents contents() {
      if (contents == null) {
        reach(this);
      }
      return Objects.requireNonNull(contents);
    }
  }

  /** For the writer, like all that follow. */
  public void add(Definitions meanings, UnaryOperator<Slice> storedSchema, Slice rows) {
    if (!meanings.equals(definitions)) {
      renumber(meanings, new NumberedStreams(meanings, storedSchema));
    }
    int needed = LENGTH_BYTES_MAX + rows.length();
    if (array.length - size >= needed || makeRoom(needed)) {
      int start = Bytes.putVarLong(array, size, rows.length());
      System.arraycopy(rows.array(), rows.offset(), array, start, rows.length());
      size = start + rows.length();
    } else {
      loadDirectly(rows);
    }
  }

  /** Loads a batch that spells out its keys and schemas. */
  public synchronized void addBatch(Slice batch) {
    empty();
    BatchReader rows = new BatchReader();
    for (rows.reset(batch); rows.next(); ) {
      int stream = table.stream(rows.key(), rows.schema().bytes());
      int valuesLength = Rows.valuesLength(rows.array(), rows.bodyOffset());
      table.add(stream, rows.timestamp(), rows.array(), rows.valuesOffset(), valuesLength);
    }
    measure();
  }

  public Mark mark() {
    Mark mark = new Mark();
    marks.add(mark);
    return mark;
  }

  public long heapBytes() {
    return tableBytes + labels.heapBytes() + array.length;
  }

  public int spareBytes() {
    return spareBytes;
  }

  /** Loads what is left and frees the array. */
  public synchronized void close() {
    renumber(null, null);
    array = Slice.EMPTY.array();
  }

  private synchronized void renumber(
      @Nullable Definitions meanings, @Nullable NumberedStreams streams) {
    empty();
    definitions = meanings;
    numbers = streams;
    measure();
  }

  private synchronized void measure() {
    tableBytes = table.heapBytes() + (numbers == null ? 0 : numbers.heapBytes());
    spareBytes = table.spareBytes();
  }

  /** Grows or empties the array, and says whether the bytes now fit. */
  private synchronized boolean makeRoom(int needed) {
    int limit = Math.clamp(tableBytes / SHARE_DIVISOR, BYTES_MIN, BYTES_MAX);
    int grown = Math.max(2 * array.length, size + needed);
    if (loaded == 0 && grown <= limit) {
      array = Arrays.copyOf(array, grown);
    } else {
      empty();
      if (needed > array.length && needed <= limit) {
        array = new byte[needed];
      }
    }
    return array.length - size >= needed;
  }

  private synchronized void loadDirectly(Slice rows) {
    RowLoader.loadPart(table, Objects.requireNonNull(numbers), rows);
    measure();
  }

  private synchronized void empty() {
    while (!marks.isEmpty()) {
      reach(marks.element());
    }
    loadUpTo(size);
    size = 0;
    loaded = 0;
  }

  private synchronized void reach(Mark wanted) {
    while (wanted.contents == null) {
      Mark next = marks.element();
      loadUpTo(next.position);
      next.contents = table.contents();
      marks.remove();
    }
  }

  private synchronized void loadUpTo(int position) {
    if (position > loaded) {
      RowLoader.loadParts(
          table, Objects.requireNonNull(numbers), new Slice(array, loaded, position - loaded));
      loaded = position;
      measure();
    }
  }
}
