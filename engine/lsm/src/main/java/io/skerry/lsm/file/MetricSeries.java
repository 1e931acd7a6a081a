package io.skerry.lsm.file;

import io.skerry.base.bytes.Slice;
import io.skerry.lsm.coding.Column;
import io.skerry.lsm.scan.KeyTable;
import io.skerry.series.ScanGuard;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * A list of all or some of one metric's series in a file, which wide scans share while the file is
 * open. With it they read no key and no chunk's header, and a series' last value is decoded once. A
 * file never changes, so it cannot grow stale.
 */
final class MetricSeries {
  private static final VarHandle TAGS = MethodHandles.arrayElementVarHandle(byte[].class);
  private static final int HEAP_PER_SERIES = Integer.BYTES + 3 * Long.BYTES + 1;
  private static final int OBJECT_BYTES = 256;
  private static final int COUNT_MAX = 1 << 15;
  static final int UNLISTED = -1;

  private final Object table;

  /** Or {@link #UNLISTED}, if there are too many or the table lacks a key. */
  final int count;

  /** The table's numbers, in the file's order. */
  final int[] keys;

  /** A series' only chunk, as its {@link FileScan#handle}. If it has more, its key, inverted. */
  final long[] chunks;

  final long[] lastNanos;
  final long maxNanos;
  private final long[] lastNumbers;

  /** One more than each last value's tag, or zero until a scan has read it. */
  private final byte[] lastTags;

  private MetricSeries(Object table, int count, int[] keys, long[] chunks, long[] lastNanos) {
    this.table = table;
    this.count = count;
    int size = Math.max(0, count);
    this.keys = Arrays.copyOf(keys, size);
    this.chunks = Arrays.copyOf(chunks, size);
    this.lastNanos = Arrays.copyOf(lastNanos, size);
    lastNumbers = new long[size];
    lastTags = new byte[size];
    long latest = Long.MIN_VALUE;
    for (int entry = 0; entry < size; entry++) {
      latest = Math.max(latest, lastNanos[entry]);
    }
    maxNanos = latest;
  }

  /** Blocks. */
  static MetricSeries read(FileScan.Opened file, Slice metric, KeyTable table, ScanGuard guard) {
    Blocks blocks = blocksOf(file, metric);
    int capacity = (int) Math.min(COUNT_MAX, blocks.keysBound(file.index().keyCount()));
    guard.reserve(2L * HEAP_PER_SERIES * capacity);
    willRead(file, blocks);
    int[] keys = new int[capacity];
    long[] chunks = new long[capacity];
    long[] lastNanos = new long[capacity];
    ChunkCursor cursor = new ChunkReader(file.index(), file.pages(), guard).cursor(blocks);
    int count = 0;
    for (cursor.next(); cursor.key() != ChunkCursor.END && count < capacity; count++) {
      keys[count] = cursor.key();
      chunks[count] = cursor.keyContinues() ? ~cursor.key() : FileScan.handle(cursor);
      lastNanos[count] = cursor.passKey();
    }
    boolean listed =
        cursor.key() == ChunkCursor.END
            && (count == 0
                || TableNumbers.translate(
                    keys, count, file, new KeyIndex(file.index(), file.pages()), table));
    guard.release(2L * HEAP_PER_SERIES * capacity);
    return new MetricSeries(table.identity(), listed ? count : UNLISTED, keys, chunks, lastNanos);
  }

  /** For a reader of most of a metric's chunks, and so of most runs of times. */
  static void willRead(FileScan.Opened file, Blocks blocks) {
    if (blocks.count() > 0) {
      file.willRead(blocks.offset(0), blocks.endOffset());
      file.willRead(file.index().chunksEndOffset(), file.index().keys().keys().offsets()[0]);
    }
  }

  /** The series whose keys pass a test. */
  MetricSeries only(IntPredicate isKept) {
    int[] entries = new int[keys.length];
    int size = 0;
    for (int entry = 0; entry < keys.length; entry++) {
      entries[size] = entry;
      size += isKept.test(keys[entry]) ? 1 : 0;
    }
    int[] keptKeys = new int[size];
    long[] keptChunks = new long[size];
    long[] keptNanos = new long[size];
    for (int at = 0; at < size; at++) {
      keptKeys[at] = keys[entries[at]];
      keptChunks[at] = chunks[entries[at]];
      keptNanos[at] = lastNanos[entries[at]];
    }
    var kept = new MetricSeries(table, size, keptKeys, keptChunks, keptNanos);
    for (int at = 0; at < size; at++) {
      byte tag = (byte) TAGS.getAcquire(lastTags, entries[at]);
      kept.lastTags[at] = tag;
      kept.lastNumbers[at] = tag == 0 ? 0 : lastNumbers[entries[at]];
    }
    return kept;
  }

  /** How many of its keys a set lacks. */
  int countOpen(long[] closed) {
    int open = 0;
    for (int key : keys) {
      open += (int) (~closed[key >>> 6] >>> key) & 1;
    }
    return open;
  }

  static Blocks blocksOf(FileScan.Opened file, Slice metric) {
    MetricCursor metrics = MetricCursor.of(file.index(), file.pages());
    return metrics.find(metric) ? metrics.blocks() : Blocks.NONE;
  }

  boolean isOf(KeyTable other) {
    return table.equals(other.identity());
  }

  long heapBytes() {
    return OBJECT_BYTES + (long) HEAP_PER_SERIES * keys.length;
  }

  /** Sets a point to a series' last one, if that has been read before. */
  boolean tryReadLast(int entry, Column into, int index) {
    byte tag = (byte) TAGS.getAcquire(lastTags, entry);
    into.times()[index] = lastNanos[entry];
    into.tags()[index] = (byte) (tag - 1);
    into.numbers()[index] = tag == 0 ? 0 : lastNumbers[entry];
    return tag != 0;
  }

  /** Threads that race write the same. */
  void rememberLast(int entry, byte tag, long number) {
    lastNumbers[entry] = number;
    TAGS.setRelease(lastTags, entry, (byte) (tag + 1));
  }
}
