package io.skerry.lsm.file;

import static java.util.Objects.requireNonNull;

import io.skerry.base.bytes.Slice;
import io.skerry.lsm.coding.Column;
import io.skerry.lsm.coding.IntList;
import io.skerry.lsm.scan.KeyTable;
import io.skerry.lsm.scan.SourceScan;
import io.skerry.lsm.scan.Stretch;
import io.skerry.series.ByteKeyTable;
import io.skerry.series.Reservation;
import io.skerry.series.ScanGuard;
import io.skerry.series.ScanScope;
import io.skerry.series.Selection;
import io.skerry.series.SeriesKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A scan of a file. A piece is a chunk, and its handle is its run above its values' position. After
 * a series' first few chunks, all the rest are one piece, its <em>tail</em>, so that the list of
 * pieces does not grow with the length of a series. A tail's handle is negative.
 *
 * <p>A read can span more files than it has memory to keep open. So only the {@link Readers} refer
 * to the file's index and pages, and they may be let go at any time, by any thread.
 */
public final class FileScan implements SourceScan {
  /** Files are under 2 GiB. */
  private static final int POSITION_BITS = 34;

  private static final long POSITION_MASK = (1L << POSITION_BITS) - 1;

  private static final int CHUNKS_BEFORE_TAIL = 8;

  /** With more keys than this to a block, one walk over its headers beats a search for each. */
  private static final int KEYS_PER_BLOCK_MAX = 4;

  /** A scan of this many keys for each of a metric's blocks would read most of the blocks. */
  private static final int WIDE_KEYS_PER_BLOCK = ColumnWriter.BLOCK_CHUNKS_MAX / 2;

  /** A scan of no more keys looks at each for a mark, and so fetches no postings. */
  private static final int KEYS_READ_FOR_MARKS_MAX = 64;

  private static final int TAIL_HEAP_BYTES = 48;

  /** The readers' own arrays, and the pages that they hold on to. */
  private static final int READERS_HEAP_BYTES = 96 << 10;

  /** What a scan takes without its readers. */
  private static final int OWN_HEAP_BYTES = 1 << 10;

  /**
   * A file that is open.
   *
   * @param loaded whether its index was not cached, and so may well be evicted while it is held
   * @param tableNumbers gives an array that scans share, or null. For each of the file's keys it
   *     has one more than the table's number, or zero until a scan has looked that up
   */
  public record Opened(
      FileIndex index,
      PageSource pages,
      boolean loaded,
      long table,
      Function<KeyTable, int @Nullable []> tableNumbers,
      MetricExtent.Cache extents) {
    /** Says that most of the bytes between two offsets are about to be read. */
    void willRead(int from, int to) {
      if (from < to) {
        pages.willRead(index.pageAt(from), index.pageAt(to - 1L) + 1);
      }
    }
  }

  private final Supplier<Opened> opener;
  private final ScanGuard guard;
  private final Selection selection;
  private final int storedKeyCount;
  private final boolean mayHaveCopies;

  /** The file's number for each selected key, or null if all are selected. */
  private int @Nullable [] keys;

  /** Those of the metric that was listed last. */
  private final List<Tail> tails = new ArrayList<>();

  private final Reservation tailMemory;
  private volatile @Nullable Readers readers;

  /** The batch's current metric, or null before its first. */
  private @Nullable Slice metric;

  private int batchStart;
  private int batchEnd;

  /** Empty if nothing in the file is selected. The scan may open the file many times. */
  public static Optional<SourceScan> open(
      Supplier<Opened> opener, Selection selection, ScanGuard guard) {
    Opened file = opener.get();
    FileIndex index = file.index;
    PageSource pages = file.pages;
    if (index.keyCount() == 0 || !new SelectedMetrics(index, pages, selection, guard).next()) {
      return Optional.empty();
    }
    KeyIndex keyIndex = new KeyIndex(index, pages);
    int[] keys =
        keyIndex.select(
            selection, new MetricKeys(index, pages, file.extents, selection, guard), guard);
    if (keys != null && keys.length == 0) {
      return Optional.empty();
    }
    guard.reserve(OWN_HEAP_BYTES);
    FileScan scan =
        new FileScan(opener, selection, guard, index.keyCount(), keyIndex.mayHaveCopies(), keys);
    scan.hold(file, keyIndex);
    return Optional.of(scan);
  }

  private FileScan(
      Supplier<Opened> opener,
      Selection selection,
      ScanGuard guard,
      int storedKeyCount,
      boolean mayHaveCopies,
      int @Nullable [] keys) {
    this.opener = opener;
    this.selection = selection;
    this.guard = guard;
    this.storedKeyCount = storedKeyCount;
    this.mayHaveCopies = mayHaveCopies;
    this.keys = keys;
    tailMemory = new Reservation(guard);
  }

  private Readers readers() {
    Readers open = readers;
    if (open != null) {
      return open;
    }
    guard.check();
    Opened file = opener.get();
    return hold(file, new KeyIndex(file.index, file.pages));
  }

  private Readers hold(Opened file, KeyIndex keyIndex) {
    Readers open = new Readers(file, keyIndex);
    readers = open;
    holdReaders(file, guard, () -> readers = null);
    return open;
  }

  static void holdReaders(Opened file, ScanGuard guard, Runnable letGo) {
    FileIndex index = file.index;
    guard.hold(
        Math.min(READERS_HEAP_BYTES, 4096L + index.pageOffset(index.pageCount())),
        file.loaded ? index.heapBytes() : 0,
        letGo);
  }

  @Override
  public boolean mayHaveCopies() {
    return mayHaveCopies;
  }

  @Override
  public void keep(ByteKeyTable set, boolean members) {
    guard.reserve((long) Integer.BYTES * keyCount() + storedKeyCount / Byte.SIZE);
    BitSet isMember = readers().keyIndex.numbersOf(set, guard);
    if (members) {
      keys =
          isMember.stream()
              .filter(stored -> keys == null || Arrays.binarySearch(keys, stored) >= 0)
              .toArray();
    } else if (!isMember.isEmpty()) {
      keys = IntList.filtered(keyCount(), this::storedNumber, stored -> !isMember.get(stored));
    }
  }

  @Override
  public int[] marked() {
    if (!mayHaveCopies) {
      return new int[0];
    }
    BitSet marked = keyCount() > KEYS_READ_FOR_MARKS_MAX ? allMarked() : null;
    int[] numbers =
        marked == null
            ? SourceScan.super.marked()
            : IntList.filtered(keyCount(), number -> number, at -> marked.get(storedNumber(at)));
    return numbers.length > 0 && mayHaveMetric(numbers) ? numbers : new int[0];
  }

  /** The file keeps them for later scans, as it does the keys of a metric. */
  private BitSet allMarked() {
    Readers open = readers();
    Supplier<MetricExtent> reader =
        () -> {
          BitSet marked = new BitSet();
          try (ScanScope scope = new ScanScope(guard)) {
            Arrays.stream(open.keyIndex.marked(scope)).forEach(marked::set);
          }
          return new MetricExtent(marked, Long.MAX_VALUE);
        };
    return open.file.extents.get(MetricExtent.Cache.OF_MARKED, reader).keys();
  }

  /**
   * False if none of some selected keys has the one selected metric. A zone's label selects its
   * meters' keys too, and their marks must not slow a read of its substations.
   */
  private boolean mayHaveMetric(int[] numbers) {
    if (selection.metricLength() == Selection.ANY_LENGTH) {
      return true;
    }
    Readers open = readers();
    SelectedMetrics metrics = open.metricsAt(null);
    if (!metrics.next()) {
      return false;
    }
    ChunkCursor cursor = open.chunks.cursor(metrics.blocks());
    for (int number : numbers) {
      cursor.seek(storedNumber(number), Long.MIN_VALUE);
      if (cursor.key() == storedNumber(number)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public SourceScan handOver(int[] numbers) {
    guard.reserve(OWN_HEAP_BYTES + (keys == null ? (long) Integer.BYTES * storedKeyCount : 0));
    int[] given = Arrays.stream(numbers).map(this::storedNumber).toArray();
    keys = IntList.without(keys == null ? IntStream.range(0, keyCount()).toArray() : keys, numbers);
    var scan = new FileScan(opener, selection, guard, storedKeyCount, mayHaveCopies, given);
    Opened file = readers().file;
    scan.hold(file, new KeyIndex(file.index, file.pages));
    return scan;
  }

  @Override
  public int keyCount() {
    return keys == null ? storedKeyCount : keys.length;
  }

  @Override
  public int storedKeyCount() {
    return storedKeyCount;
  }

  @Override
  public int storedNumber(int number) {
    return keys == null ? number : keys[number];
  }

  @Override
  public void key(int number, String metric, SeriesKey into) {
    StringCursor key = readers().keyIndex.key(storedNumber(number));
    into.set(metric, key.bytes(), 0, key.length());
  }

  @Override
  public int @Nullable [] numbersIn(KeyTable table) {
    Readers open = readers();
    guard.reserve((long) Integer.BYTES * keyCount());
    int[] numbers = keys == null ? IntStream.range(0, storedKeyCount).toArray() : keys.clone();
    if (!TableNumbers.translate(numbers, numbers.length, open.file, open.keyIndex, table)) {
      guard.release((long) Integer.BYTES * keyCount());
      return null;
    }
    return numbers;
  }

  /** A file's keys are in order. */
  @Override
  public void sortKeys() {}

  @Override
  public void startBatch(int from, int to) {
    batchStart = from;
    batchEnd = to;
    metric = null;
    Readers open = readers;
    if (open != null) {
      open.metrics = null;
    }
  }

  @Override
  public @Nullable Slice nextMetric() {
    if (batchStart == batchEnd) {
      return null;
    }
    Readers open = readers();
    open.spelled = null;
    SelectedMetrics metrics = open.metrics();
    if (!metrics.next()) {
      return null;
    }
    metric = Slice.of(metrics.name().toArray());
    return metric;
  }

  @Override
  public void listPieces(PieceSink sink) {
    Readers open = readers();
    open.listed = open.metrics().blocks();
    tails.clear();
    ChunkCursor cursor = open.chunks.cursor(open.listed);
    for (int number = batchStart; number < batchEnd; number = firstFrom(number + 1, cursor.key())) {
      int key = storedNumber(number);
      cursor.seek(key, selection.minNanos());
      for (int listed = 0; isAt(cursor, key, selection.maxNanos()); listed++) {
        if (listed == CHUNKS_BEFORE_TAIL) {
          listTail(number, cursor.times().minNanos(), sink);
          break;
        }
        sink.accept(number, handle(cursor), cursor.times().maxNanos());
        cursor.nextUpTo(key);
      }
    }
  }

  /** Where series are long, each is one tail, so that their pages are visited only once. */
  @Override
  public void listLikelyPieces(PieceSink sink) {
    Readers open = readers();
    Blocks blocks = open.metrics().blocks();
    if (hasShortSeries(blocks)) {
      listPieces(sink);
      return;
    }
    open.listed = blocks;
    tails.clear();
    for (int number = batchStart; number < batchEnd; number++) {
      listTail(number, selection.minNanos(), sink);
    }
  }

  @Override
  public int spelling(int number) {
    Readers open = readers();
    if (open.spelled == null) {
      open.spelled = open.metrics().blocks();
    }
    return open.spelled.spellingOf(storedNumber(number));
  }

  private boolean hasShortSeries(Blocks blocks) {
    return (long) KEYS_PER_BLOCK_MAX * blocks.count() < storedKeyCount;
  }

  @Override
  public void offerLatest(LatestSink sink) {
    Readers open = readers();
    Blocks blocks = open.metrics().blocks();
    long minNanos = selection.minNanos();
    long maxNanos = Math.min(selection.maxNanos(), latestNanos(open.file, blocks));
    if (maxNanos < minNanos) {
      return;
    }
    ChunkCursor cursor = open.chunks.cursor(blocks);
    Column chunk = new Column(false);
    for (int number = batchStart; number < batchEnd; number = firstFrom(number + 1, cursor.key())) {
      if (sink.wants(number, maxNanos)) {
        offerLatest(number, cursor, chunk, sink);
      }
    }
  }

  /** The point is in the last chunk that begins by the end of the range. */
  private void offerLatest(int number, ChunkCursor cursor, Column chunk, LatestSink sink) {
    int key = storedNumber(number);
    long handle = -1;
    long lastNanos = 0;
    cursor.seek(key, selection.minNanos());
    for (; isAt(cursor, key, selection.maxNanos()); cursor.nextUpTo(key)) {
      handle = handle(cursor);
      lastNanos = Math.min(cursor.times().maxNanos(), selection.maxNanos());
    }
    if (handle >= 0 && sink.wants(number, lastNanos)) {
      chunk.clear();
      readChunk(handle, Long.MIN_VALUE, lastNanos, Integer.MAX_VALUE, chunk);
      int last = chunk.size() - 1;
      if (last >= 0 && chunk.times()[last] >= selection.minNanos()) {
        sink.offer(number, chunk.times()[last], 0, chunk.tags()[last], chunk.numbers()[last]);
      }
    }
  }

  /** No point of the metric is later. A scan of few of its series does not read all to know. */
  private long latestNanos(Opened file, Blocks blocks) {
    return MetricExtent.suits(blocks, file.index)
            && hasShortSeries(blocks)
            && keyCount() >= (long) WIDE_KEYS_PER_BLOCK * blocks.count()
        ? new MetricKeys(file.index, file.pages, file.extents, selection, guard)
            .extentOf(blocks)
            .maxNanos()
        : Long.MAX_VALUE;
  }

  private void listTail(int number, long minNanos, PieceSink sink) {
    tailMemory.growTo(TAIL_HEAP_BYTES * (tails.size() + 1L));
    sink.accept(number, ~tails.size(), selection.maxNanos());
    tails.add(new Tail(requireNonNull(metric), storedNumber(number), minNanos));
  }

  /** The first number from this one on whose key is not below the given key. */
  private int firstFrom(int number, int key) {
    if (keys == null) {
      return Math.max(number, key);
    } else if (number == batchEnd || keys[number] >= key) {
      return number;
    }
    int found = Arrays.binarySearch(keys, number, batchEnd, key);
    return found >= 0 ? found : -found - 1;
  }

  static boolean isAt(ChunkCursor cursor, int key, long maxNanos) {
    return cursor.key() == key && cursor.times().minNanos() <= maxNanos;
  }

  @Override
  public boolean read(long handle, int weightMax, Column into) {
    if (handle < 0) {
      Tail tail = tails.get((int) ~handle);
      return tail.read(tail.minNanos, selection.maxNanos(), weightMax, into);
    }
    return readChunk(handle, selection.minNanos(), selection.maxNanos(), weightMax, into);
  }

  /** Of the chunk that a cursor is at. It is not negative. */
  static long handle(ChunkCursor cursor) {
    return (long) cursor.run() << POSITION_BITS | (cursor.valuesBit() & POSITION_MASK);
  }

  private boolean readChunk(long handle, long fromNanos, long toNanos, int weightMax, Column into) {
    return readChunk(readers().chunks, handle, fromNanos, toNanos, weightMax, into);
  }

  static boolean readChunk(
      ChunkReader chunks, long handle, long fromNanos, long toNanos, int weightMax, Column into) {
    return chunks.read(runOf(handle), handle & POSITION_MASK, fromNanos, toNanos, weightMax, into);
  }

  static int runOf(long handle) {
    return (int) (handle >>> POSITION_BITS);
  }

  @Override
  public List<Stretch> split(long handle, int points) {
    if (handle < 0) {
      return tails.get((int) ~handle).split(points);
    }
    TimeRuns times = readers().chunks.times(runOf(handle));
    return List.of(
        new Stretch(
            Math.max(times.minNanos(), selection.minNanos()),
            Math.min(times.maxNanos(), selection.maxNanos()),
            (from, to, weightMax, into) -> readChunk(handle, from, to, weightMax, into)));
  }

  private final class Readers {
    private final Opened file;
    final KeyIndex keyIndex;
    final ChunkReader chunks;
    @Nullable SelectedMetrics metrics;

    /** Those of the metric that was listed last. */
    @Nullable Blocks listed;

    /** Those of the current metric, once a spelling has been asked for. */
    @Nullable Blocks spelled;

    Readers(Opened file, KeyIndex keyIndex) {
      this.file = file;
      this.keyIndex = keyIndex;
      chunks = new ChunkReader(file.index, file.pages, guard);
    }

    /** At the batch's current metric. */
    SelectedMetrics metrics() {
      if (metrics == null) {
        metrics = metricsAt(metric);
      }
      return metrics;
    }

    ChunkCursor listedChunks(Slice name, int key) {
      if (listed == null) {
        listed = metricsAt(name).blocks();
      }
      return chunks.cursorBefore(key, listed);
    }

    private SelectedMetrics metricsAt(@Nullable Slice name) {
      var found = new SelectedMetrics(file.index, file.pages, selection, guard);
      if (name != null) {
        found.resumeAt(name);
      }
      return found;
    }
  }

  /** One series' chunks from a time on, which are looked up each time they are read. */
  private final class Tail implements Stretch.Reader {
    private final Slice name;
    private final int key;
    private final long minNanos;

    Tail(Slice name, int key, long minNanos) {
      this.name = name;
      this.key = key;
      this.minNanos = minNanos;
    }

    @Override
    public boolean read(long fromNanos, long toNanos, int weightMax, Column into) {
      ChunkCursor cursor = readers().listedChunks(name, key);
      for (cursor.seek(key, fromNanos); isAt(cursor, key, toNanos); cursor.nextUpTo(key)) {
        if (!readChunk(handle(cursor), fromNanos, toNanos, weightMax, into)) {
          return false;
        }
        guard.admitPoints(into.weight());
      }
      return true;
    }

    List<Stretch> split(int points) {
      long maxNanos = selection.maxNanos();
      List<Stretch> stretches = new ArrayList<>();
      ChunkCursor cursor = readers().listedChunks(name, key);
      cursor.seek(key, minNanos);
      while (isAt(cursor, key, maxNanos)) {
        long first = Math.max(minNanos, cursor.times().minNanos());
        long last = first;
        for (int count = 0; count < points && isAt(cursor, key, maxNanos); cursor.nextUpTo(key)) {
          count += cursor.times().count();
          last = cursor.times().maxNanos();
        }
        stretches.add(new Stretch(first, Math.min(last, maxNanos), this));
        guard.admitPoints(stretches.size());
      }
      return stretches;
    }
  }
}
