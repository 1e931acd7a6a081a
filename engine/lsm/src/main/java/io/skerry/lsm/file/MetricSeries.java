package io.skerry.lsm.file;

import io.skerry.base.Invariant;
import io.skerry.base.bytes.Slice;
import io.skerry.lsm.scan.KeyTable;
import io.skerry.lsm.scan.RankedSet;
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

  private final Object table;

  final int count;

  /** The table's numbers. They ascend, as a wide scan's places do. */
  final int[] keys;

  /** A series' only chunk, as its {@link FileScan#handle}. If it has more, its key, inverted. */
  final long[] chunks;

  final long[] lastNanos;
  final long maxNanos;
  private final long[] lastNumbers;

  /** One more than each last value's tag, or zero until a scan has read it. */
  private final byte[] lastTags;

  /** A first reading of a file's metric. */
  record Listing(MetricOutline outline, MetricSeries all) {}

  private MetricSeries(Object table, int[] keys, long[] chunks, long[] lastNanos) {
    this.table = table;
    count = keys.length;
    this.keys = keys;
    this.chunks = chunks;
    this.lastNanos = lastNanos;
    lastNumbers = new long[count];
    lastTags = new byte[count];
    long latest = Long.MIN_VALUE;
    for (int entry = 0; entry < count; entry++) {
      latest = Math.max(latest, lastNanos[entry]);
    }
    maxNanos = latest;
  }

  static MetricSeries none(Object table) {
    return new MetricSeries(table, new int[0], new long[0], new long[0]);
  }

  /** Blocks. */
  static Listing read(FileScan.Opened file, Slice metric, KeyTable table, ScanGuard guard) {
    Blocks blocks = blocksOf(file, metric);
    int capacity = (int) Math.min(COUNT_MAX, blocks.keysBound(file.index().keyCount()));
    guard.reserve(2L * HEAP_PER_SERIES * capacity);
    willRead(file, blocks);
    int[] fileKeys = new int[capacity];
    long[] chunks = new long[capacity];
    long[] lastNanos = new long[capacity];
    ChunkCursor cursor = new ChunkReader(file.index(), file.pages(), guard).cursor(blocks);
    int count = 0;
    for (cursor.next(); cursor.key() != ChunkCursor.END && count < capacity; count++) {
      fileKeys[count] = cursor.key();
      chunks[count] = chunkAt(cursor);
      lastNanos[count] = cursor.passKey();
    }
    int[] keys = Arrays.copyOf(fileKeys, count);
    boolean listed =
        cursor.key() == ChunkCursor.END
            && (count == 0
                || TableNumbers.translate(
                    keys, count, file, new KeyIndex(file.index(), file.pages()), table));
    guard.release(2L * HEAP_PER_SERIES * capacity);
    if (!listed) {
      return new Listing(MetricOutline.unlisted(table), none(table.identity()));
    }
    RankedSet set = RankedSet.of(keys);
    Invariant.check(set.size() == count, "a file's keys have different numbers in a table");
    int[] rankedKeys = new int[count];
    long[] rankedChunks = new long[count];
    long[] rankedNanos = new long[count];
    for (int at = 0; at < count; at++) {
      int entry = set.rankOf(keys[at]);
      rankedKeys[entry] = fileKeys[at];
      rankedChunks[entry] = chunks[at];
      rankedNanos[entry] = lastNanos[at];
    }
    var all = new MetricSeries(table.identity(), set.members(), rankedChunks, rankedNanos);
    return new Listing(MetricOutline.of(all, set, rankedKeys, file.index().keyCount()), all);
  }

  /** Blocks. Those of an outline's series whose keys a set lacks. */
  static MetricSeries readOpen(
      FileScan.Opened file, Slice metric, MetricOutline outline, long[] closed, ScanGuard guard) {
    int count = outline.countOpen(closed);
    guard.reserve(2L * HEAP_PER_SERIES * count);
    Blocks blocks = blocksOf(file, metric);
    if (count == outline.count()) {
      willRead(file, blocks);
    }
    int[] keys = new int[count];
    long[] inFile = new long[count];
    outline.listOpen(closed, keys, inFile);
    Arrays.sort(inFile);
    long[] chunks = new long[count];
    long[] lastNanos = new long[count];
    ChunkCursor cursor = new ChunkReader(file.index(), file.pages(), guard).cursor(blocks);
    for (long each : inFile) {
      int fileKey = (int) (each >>> Integer.SIZE);
      cursor.seek(fileKey, Long.MIN_VALUE);
      Invariant.check(cursor.key() == fileKey, "a file has the series of its outline");
      chunks[(int) each] = chunkAt(cursor);
      lastNanos[(int) each] = cursor.passKey();
    }
    guard.release(2L * HEAP_PER_SERIES * count);
    return new MetricSeries(outline.table(), keys, chunks, lastNanos);
  }

  private static long chunkAt(ChunkCursor cursor) {
    return cursor.keyContinues() ? ~cursor.key() : FileScan.handle(cursor);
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
    var kept = new MetricSeries(table, keptKeys, keptChunks, keptNanos);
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

  Object table() {
    return table;
  }

  boolean isOf(KeyTable other) {
    return table.equals(other.identity());
  }

  long heapBytes() {
    return OBJECT_BYTES + (long) HEAP_PER_SERIES * keys.length;
  }

  /** The tag of a series' last value, which is negative until that has been read. */
  byte lastTag(int entry) {
    return (byte) ((byte) TAGS.getAcquire(lastTags, entry) - 1);
  }

  /** For a series that has its {@link #lastTag}. */
  long lastNumber(int entry) {
    return lastNumbers[entry];
  }

  /** Threads that race write the same. */
  void rememberLast(int entry, byte tag, long number) {
    lastNumbers[entry] = number;
    TAGS.setRelease(lastTags, entry, (byte) (tag + 1));
  }
}
