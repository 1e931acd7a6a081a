package io.skerry.lsm.file;

import io.skerry.base.Spelling;
import io.skerry.base.bytes.Slice;
import io.skerry.lsm.coding.ChunkEncoder;
import io.skerry.lsm.coding.Column;
import io.skerry.lsm.migration.Overwritten;
import io.skerry.series.retention.Erasure;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Merges files of any size within a limit of heap, into as many files as that takes. No two of them
 * hold the same point.
 *
 * <p>It works through {@link KeyRanges}, each range by metric, and each metric a series at a time,
 * holding at most a chunk of each input. A file ends with its range, or sooner if it is full.
 */
public final class FileMerge {
  /**
   * A file to merge, and which of its points to leave out.
   *
   * @param keepsCoding whether its values need not be coded again
   */
  public record Input(
      FileIndex index,
      PageSource pages,
      Erasure erasure,
      Overwritten overwritten,
      boolean keepsCoding) {
    public Input(FileIndex index, PageSource pages) {
      this(index, pages, Erasure.NONE, Overwritten.NONE, false);
    }

    public static Input of(FileImage image) {
      Slice content = image.content();
      int indexOffset = content.length() - image.indexBytes();
      FileIndex index =
          FileIndex.decode(
              content.slice(indexOffset, image.indexBytes()),
              StoredIndex::decode,
              image.indexChecksum(),
              indexOffset);
      return new Input(
          index,
          page ->
              content.slice(
                  index.pageOffset(page), index.pageOffset(page + 1) - index.pageOffset(page)));
    }

    /** Whether it lists a key with no chunk, as files up to 0.5.0 can. Reads the whole file. */
    public boolean hasDeadKeys() {
      return new MergeInput(this, 0, Long.MIN_VALUE, Long.MAX_VALUE).hasDeadKeys();
    }

    /** The last time of each window that it has a point in. Reads all its timestamps' runs. */
    public Set<Long> windowEnds(LongUnaryOperator endOfWindow) {
      Set<Long> ends = new HashSet<>();
      TimeRuns runs = new TimeRuns(index, pages);
      long[] times = new long[Column.CHUNK_POINTS];
      for (int run = 0; run < index.runs().count(); run++) {
        long end = endOfWindow.applyAsLong(runs.at(run).minNanos());
        ends.add(end);
        if (runs.maxNanos() > end) {
          runs.read(times, 0);
          for (int at = 0; at < runs.count(); at++) {
            if (times[at] > end) {
              end = endOfWindow.applyAsLong(times[at]);
              ends.add(end);
            }
          }
        }
      }
      return ends;
    }

    public Input without(Erasure gone) {
      return new Input(index, pages, gone, overwritten, keepsCoding);
    }

    public Input without(Overwritten replaced) {
      return new Input(index, pages, erasure, replaced, keepsCoding);
    }

    public Input keepingCoding(boolean keeps) {
      return new Input(index, pages, erasure, overwritten, keeps);
    }
  }

  private record Written(FileImage image, boolean usesEveryKey) {}

  private static final long UNLIMITED_BYTES = 1L << 48;

  private final long retainFromNanos;
  private final KeyRanges ranges;
  private final ChunkEncoder encoder;

  /** The metric that is being merged, or null at the end of the range. */
  private @Nullable Slice metric;

  /** The inputs that have the current series. */
  private final MergeInput[] active;

  private int activeCount;
  private KeyRanges.Range range = KeyRanges.Range.empty();
  private long rangeChunkHeapBytes;

  /** The current series, or {@link ChunkCursor#END} between series. */
  private int rank = ChunkCursor.END;

  private int spelling;
  private long fromNanos;

  /** The series' points before {@link #fromNanos} that do not fill a chunk yet. */
  private final Column pending = new Column();

  /**
   * Prepares to merge files given oldest first, with only the points in an inclusive range of time.
   * It asks for each file again when it gets to its keys.
   */
  public FileMerge(
      List<Supplier<Input>> files,
      long retainFromNanos,
      long retainToNanos,
      long heapBytes,
      ChunkEncoder encoder) {
    this.encoder = encoder;
    this.retainFromNanos = retainFromNanos;
    ranges = new KeyRanges(files, retainFromNanos, retainToNanos, heapBytes);
    active = new MergeInput[files.size()];
  }

  public FileMerge(
      List<Supplier<Input>> files, long retainFromNanos, long heapBytes, ChunkEncoder encoder) {
    this(files, retainFromNanos, Long.MAX_VALUE, heapBytes, encoder);
  }

  /** A flush's file without some of its points. The writes that replaced them are in it. */
  public static FileImage without(FileImage image, Overwritten overwritten) {
    Input input = Input.of(image).without(overwritten);
    return new FileMerge(
            List.of(() -> input), Long.MIN_VALUE, UNLIMITED_BYTES, ChunkEncoder.quick())
        .next(UNLIMITED_BYTES)
        .orElseThrow();
  }

  public boolean isDone() {
    return metric == null && !ranges.hasNext();
  }

  /**
   * The next file, or none if no point was left. A new range's files have about this size at most.
   */
  public Optional<FileImage> next(long fileBytes) {
    return write(fileBytes)
        .map(file -> file.usesEveryKey ? file.image : withoutDeadKeys(file.image));
  }

  /** A file that is cut within its range has all the range's keys, and so others' labels. */
  private FileImage withoutDeadKeys(FileImage image) {
    Input whole = Input.of(image).keepingCoding(true);
    return new FileMerge(List.of(() -> whole), Long.MIN_VALUE, UNLIMITED_BYTES, encoder)
        .write(UNLIMITED_BYTES)
        .orElseThrow()
        .image;
  }

  private Optional<Written> write(long fileBytes) {
    while (!isDone()) {
      if (metric == null) {
        startRange(fileBytes);
      }
      FileWriter output = new FileWriter(range.keys(), encoder);
      while (metric != null && mergeMetric(output, metric)) {
        startMetric();
      }
      rangeChunkHeapBytes += output.chunkHeapBytes();
      if (!output.isEmpty()) {
        return Optional.of(new Written(output.finish(), output.usesEveryKey()));
      }
    }
    return Optional.empty();
  }

  private void startRange(long fileBytes) {
    // The last range's keys and inputs must not be held while the next is gathered.
    range = KeyRanges.Range.empty();
    Arrays.fill(active, null);
    range = ranges.next(rangeChunkHeapBytes, fileBytes);
    rangeChunkHeapBytes = 0;
    range.inputs().forEach(MergeInput::rewindMetrics);
    startMetric();
  }

  private void startMetric() {
    Slice lowest = null;
    for (MergeInput input : range.inputs()) {
      Slice name = input.nextMetric();
      if (name != null && (lowest == null || Slice.compare(name, lowest) < 0)) {
        lowest = name;
      }
    }
    metric = lowest == null ? null : Slice.of(lowest.toArray());
    if (metric != null) {
      for (MergeInput input : range.inputs()) {
        input.start(metric);
      }
    }
  }

  /** Returns whether it got to the metric's end before the output was full. */
  private boolean mergeMetric(FileWriter output, Slice name) {
    ColumnWriter column = new ColumnWriter();
    boolean full = false;
    while (!full && (rank != ChunkCursor.END || startSeries())) {
      column.spell(rank, spelling);
      full = !output.isEmpty() && output.chunkHeapBytes() >= range.chunkHeapBytes();
      if (!full && !copyChunk(output, column)) {
        mergeSlice(output, column);
      }
    }
    output.endColumn(name, column);
    return !full;
  }

  /** Finds the lowest key that any input is at, and makes those inputs the active ones. */
  private boolean startSeries() {
    List<MergeInput> inputs = range.inputs();
    for (int at = 0; at < inputs.size(); at++) {
      MergeInput input = inputs.get(at);
      if (input.rank() < rank) {
        rank = input.rank();
        activeCount = 0;
        spelling = Spelling.NO_LINE;
      }
      if (input.rank() == rank && rank != ChunkCursor.END) {
        active[activeCount++] = input;
        spelling = Spelling.join(spelling, input.spelling());
      }
    }
    pending.clear();
    fromNanos = retainFromNanos;
    return rank != ChunkCursor.END;
  }

  /**
   * Copies the series' next chunk if nothing is to be merged into it, which is most of a month's.
   */
  private boolean copyChunk(FileWriter output, ColumnWriter column) {
    MergeInput first = null;
    long othersNanos = Long.MAX_VALUE;
    for (int index = 0; index < activeCount; index++) {
      MergeInput input = active[index];
      if (input.rank() == rank) {
        if (first != null) {
          othersNanos = Math.min(othersNanos, Math.max(first.nextNanos(), input.nextNanos()));
        }
        first = first == null || input.nextNanos() < first.nextNanos() ? input : first;
      }
    }
    if (first == null || !first.mayCopy(fromNanos, othersNanos)) {
      return false;
    }
    output.addPoints(column, rank, pending);
    pending.clear();
    fromNanos = first.maxNanos() + 1;
    first.copyTo(output, column);
    return true;
  }

  /**
   * Takes the series' next slice of time. All points are in the chunks at hand, up to the earliest
   * end of a chunk that has another after it. An oversized chunk is taken in several slices.
   */
  private void mergeSlice(FileWriter output, ColumnWriter column) {
    long to = Long.MAX_VALUE;
    for (int index = 0; index < activeCount; index++) {
      MergeInput input = active[index];
      if (input.rank() == rank) {
        to = Math.min(to, input.sliceEndNanos(fromNanos));
      }
    }
    for (int index = 0; index < activeCount; index++) {
      if (active[index].rank() == rank) {
        active[index].take(fromNanos, to, pending);
      }
    }
    pending.resolve();
    if (to == Long.MAX_VALUE) {
      output.addPoints(column, rank, pending);
      rank = ChunkCursor.END;
    } else {
      pending.dropFirst(output.addFullChunks(column, rank, pending));
      fromNanos = to + 1;
    }
  }
}
